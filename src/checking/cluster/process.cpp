#include "cluster/process.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "net/clock.h"

namespace tidegate {

std::vector<char*> as_arguments(std::vector<std::string>& words) {
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  return arguments;
}

Duration cpu_time_of(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return to_duration(time);
}

Duration cpu_wait_of(pid_t pid) {
  Duration total{};
  std::error_code gone;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), gone), end; task != end;
       task.increment(gone)) {
    const auto thread = static_cast<id_t>(std::stoul(task->path().filename()));
    if (getpriority(PRIO_PROCESS, thread) > getpriority(PRIO_PROCESS, pid)) continue;
    std::int64_t running_ns = 0;
    std::int64_t waiting_ns = 0;
    std::ifstream(task->path() / "schedstat") >> running_ns >> waiting_ns;
    total += Duration{waiting_ns};
  }
  return total;
}

}  // namespace tidegate
