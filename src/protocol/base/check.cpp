#include "base/check.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <cstdlib>

namespace tidegate {

void invariant_failed(const char* invariant, const std::source_location& where) {
  // A log that is stuck must not turn the crash into a hang.
  if (pollfd log{.fd = STDERR_FILENO, .events = POLLOUT}; poll(&log, 1, 1000) != 0)
    fmt::print(stderr, "tidegate: broken invariant at {}:{}: {}\n", where.file_name(), where.line(),
               invariant);
  std::abort();
}

}  // namespace tidegate
