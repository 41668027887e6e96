#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace tidegate {

// The null-terminated list that exec takes. It points into `words`.
[[nodiscard]] std::vector<char*> as_arguments(std::vector<std::string>& words);

// Of all its threads. Zero if there is no such process.
[[nodiscard]] Duration cpu_time_of(pid_t pid);

// Follows one process through /proc, cheaply enough to poll a thousand. Most of a server's threads sleep for
// good, so it reads those, and the memory, only in a survey once a second.
class ProcessMeter {
 public:
  // Another `pid` than the last starts afresh.
  void read(pid_t pid);

  // How long its threads have been ready to run without a core, in all. Those of a lower priority than the
  // first are left out: they wait by design, and no packet waits for them.
  [[nodiscard]] Duration cpu_wait() const;

  [[nodiscard]] std::uint64_t peak_memory_bytes() const { return peak_memory_bytes_; }

 private:
  struct Thread {
    std::int64_t running_ns = 0;
    std::int64_t waiting_ns = 0;
    std::int64_t surveyed_running_ns = -1;
    bool sleeps = false;
  };

  void survey();
  void read(pid_t id, Thread& thread) const;

  pid_t pid_ = 0;
  std::map<pid_t, Thread> threads_;
  std::chrono::steady_clock::time_point next_survey_;
  std::uint64_t peak_memory_bytes_ = 0;
};

}  // namespace tidegate
