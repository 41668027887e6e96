#include "cluster/process.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <utility>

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

void ProcessMeter::read(pid_t pid) {
  if (pid != pid_) *this = {};
  pid_ = pid;
  if (std::chrono::steady_clock::now() >= next_survey_) return survey();
  for (auto& [id, thread] : threads_) {
    if (!thread.sleeps) read(id, thread);
  }
}

Duration ProcessMeter::cpu_wait() const {
  Duration total{};
  for (const auto& [id, thread] : threads_) total += Duration{thread.waiting_ns};
  return total;
}

void ProcessMeter::survey() {
  next_survey_ = std::chrono::steady_clock::now() + 1s;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid_), gone), end; task != end;
       task.increment(gone)) {
    const pid_t id = std::stoi(task->path().filename());
    if (getpriority(PRIO_PROCESS, static_cast<id_t>(id)) > getpriority(PRIO_PROCESS, static_cast<id_t>(pid_)))
      continue;
    Thread& thread = threads_[id];
    read(id, thread);
    thread.sleeps =
        std::exchange(thread.surveyed_running_ns, thread.running_ns) == thread.running_ns && id != pid_;
  }
  std::ifstream status(fmt::format("/proc/{}/status", pid_));
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  peak_memory_bytes_ = kibibytes * 1024;
}

void ProcessMeter::read(pid_t id, Thread& thread) const {
  std::ifstream(fmt::format("/proc/{}/task/{}/schedstat", pid_, id)) >> thread.running_ns >>
      thread.waiting_ns;
}

}  // namespace tidegate
