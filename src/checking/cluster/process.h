#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/time.h"

namespace tidegate {

// The null-terminated list that exec takes. It points into `words`.
[[nodiscard]] std::vector<char*> as_arguments(std::vector<std::string>& words);

// Of all its threads. Zero if there is no such process.
[[nodiscard]] Duration cpu_time_of(pid_t pid);

// How long its threads have been ready to run without a core, in all. Those of a lower priority than the
// first are left out: they wait by design, and no packet waits for them.
[[nodiscard]] Duration cpu_wait_of(pid_t pid);

}  // namespace tidegate
