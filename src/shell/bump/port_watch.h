#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <thread>

#include "bump/forwarder.h"

namespace tidegate::bump {

// Looks at both ports ten times a second, on a thread of its own. Any thread may read what it has found.
class PortWatch {
 public:
  PortWatch(ports::Port& outside, ports::Port& members, const std::deque<Forwarder>& forwarders);

  // Each is a sentence that lasts for ever, or null if all is well.
  [[nodiscard]] const char* dead_link() const { return dead_link_; }
  [[nodiscard]] const char* reversal() const { return reversal_; }

  // A port's device has been deleted. Only a new process can open its successor.
  [[nodiscard]] bool has_lost_device() const { return has_lost_device_; }

  [[nodiscard]] std::uint64_t overflowed() const { return overflowed_; }

 private:
  void look();
  void judge_samples();

  ports::Port& outside_;
  ports::Port& members_;
  const std::deque<Forwarder>& forwarders_;
  std::uint64_t paying_ = 0;  // As last judged.
  std::uint64_t reversed_ = 0;
  std::atomic<const char*> dead_link_ = nullptr;
  std::atomic<const char*> reversal_ = nullptr;
  std::atomic<bool> has_lost_device_ = false;
  std::atomic<std::uint64_t> overflowed_ = 0;
  std::jthread thread_;
};

}  // namespace tidegate::bump
