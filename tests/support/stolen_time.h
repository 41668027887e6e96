#pragma once

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <deque>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

namespace tidegate {

// Measures what the hypervisor takes from this process's cores, by the rule of tests/network/host.py.
class StolenTime {
 public:
  // The largest part of a second that one core has lost since this was made.
  [[nodiscard]] double worst() const { return worst_; }

  [[nodiscard]] bool has_starved() const { return worst_ >= 0.1; }

 private:
  static constexpr std::size_t kSamplesEachSecond = 4;

  struct Sample {
    std::chrono::steady_clock::time_point at = std::chrono::steady_clock::now();
    std::vector<double> seconds;  // For each core.
  };

  // See proc_stat(5).
  static Sample take_sample() {
    constexpr int kStolenColumn = 8;
    cpu_set_t own{};
    sched_getaffinity(0, sizeof own, &own);
    Sample sample;
    std::ifstream stat("/proc/stat");
    for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
      if (line.starts_with("cpu ")) continue;
      std::istringstream words(line.substr(3));
      std::size_t core = 0;
      double ticks = 0;
      words >> core;
      for (int column = 0; column < kStolenColumn; ++column) words >> ticks;
      if (CPU_ISSET(core, &own)) sample.seconds.push_back(ticks / static_cast<double>(sysconf(_SC_CLK_TCK)));
    }
    return sample;
  }

  void watch(const std::stop_token& stop) {
    for (std::deque samples{take_sample()}; !stop.stop_requested();) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1000 / kSamplesEachSecond));
      const Sample& last = samples.emplace_back(take_sample());
      if (samples.size() <= kSamplesEachSecond) continue;
      const Sample& first = samples.front();
      const double span = std::chrono::duration<double>(last.at - first.at).count();
      for (std::size_t core = 0; core < std::min(first.seconds.size(), last.seconds.size()); ++core)
        worst_ = std::max(worst_.load(), (last.seconds[core] - first.seconds[core]) / span);
      samples.pop_front();
    }
  }

  std::atomic<double> worst_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace tidegate
