#pragma once

#include <functional>

namespace tidegate {

// Runs jobs in the order given, and destroys each where it ran. That may be on another thread.
using Offload = std::function<void(std::function<void()> job)>;

inline void run_at_once(const std::function<void()>& job) { job(); }

}  // namespace tidegate
