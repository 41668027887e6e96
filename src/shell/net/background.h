#pragma once

#include <functional>

namespace tidegate {

// Runs a job that may wait for a disk on a thread of its own, which takes no signals. Nothing waits for it,
// and it is left undone if the process may start no more threads.
void try_in_background(std::function<void()> job);

}  // namespace tidegate
