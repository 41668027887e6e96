#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/published.h"
#include "session/loss_gauge.h"

namespace tidegate {

// Numbers the datagrams to one node, and gauges the loss of those from it. An allocator's threads share one
// for each server, as they share the datagrams. Any thread may call it, and a datagram may be counted twice.
class DatagramCount {
 public:
  [[nodiscard]] std::uint32_t next_number() { return ++sent_ % LossGauge::kNumbers; }

  void start_from(std::uint32_t number) {
    const std::scoped_lock lock(mutex_);
    gauge_.start_from(number);
  }

  void count(Instant now, std::uint32_t number) {
    const std::scoped_lock lock(mutex_);
    if (gauge_.count(number)) note_loss(now);
    loss_.update(gauge_.loss());
  }

  void note_loss(Instant now) { lossy_until_.set(now + tuning::kLossMemory); }

  [[nodiscard]] double loss() const { return loss_.get(); }
  [[nodiscard]] bool has_lost_lately(Instant now) const { return now < lossy_until_.get(); }

 private:
  std::mutex mutex_;  // For the gauge.
  LossGauge gauge_;
  std::atomic<std::uint32_t> sent_ = 0;

  // Every frame reads these, and on a sound path nothing writes them.
  alignas(64) Published<double> loss_;
  Published<Instant> lossy_until_{kLongAgo};
};

}  // namespace tidegate
