#pragma once

#include <array>
#include <cstdint>
#include <stop_token>

#include "base/published.h"
#include "bump/port.h"
#include "embed/handles.h"

namespace tidegate::bump {

// Moves the frames of one queue of each port to the other port, through a worker of the library.
class Forwarder {
 public:
  // What it may have in hand at once: held, in its four queues, and in its thread's cache.
  static constexpr std::size_t kBuffers = TIDEGATE_MAX_TICKETS + 4 * Port::kQueueLength + 1024;

  Forwarder(ServerHost& host, std::uint16_t queue, const Port& outside, const Port& members);

  void run(const std::stop_token& stop);

  // Of a few packets each second, for any thread: how many had a member at the end that pays, and how many
  // had one only at the other end.
  [[nodiscard]] std::uint64_t paying_samples() const { return paying_samples_.get(); }
  [[nodiscard]] std::uint64_t reversed_samples() const { return reversed_samples_.get(); }

 private:
  static constexpr std::size_t kBurst = 2 * TIDEGATE_MAX_BURST;

  [[nodiscard]] const Port& opposite(const Port& port) const {
    return &port == &outside_ ? members_ : outside_;
  }
  [[nodiscard]] bool take_from(const Port& port, tidegate_format format);
  void drop_too_big(rte_mbuf* frame, tidegate_format format);
  void sample(const tidegate_buffer& buffer, tidegate_format format);
  [[nodiscard]] tidegate_data_plane plane(tidegate_format format);

  std::uint16_t queue_;
  const Port& outside_;
  const Port& members_;
  bool wants_sample_ = false;
  Published<std::uint64_t> paying_samples_;
  Published<std::uint64_t> reversed_samples_;
  std::array<tidegate_buffer, kBurst> buffers_{};
  tidegate_worker worker_;
};

}  // namespace tidegate::bump
