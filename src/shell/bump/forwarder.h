#pragma once

#include <array>
#include <cstdint>
#include <stop_token>

#include "base/published.h"
#include "embed/handles.h"
#include "ports/port.h"

namespace tidegate::bump {

// Moves the frames of one queue of each port to the other port, through a worker of the library.
class Forwarder {
 public:
  static constexpr std::size_t kMostFrames = TIDEGATE_MAX_TICKETS;  // That it holds.

  Forwarder(ServerHost& host, std::size_t queue, ports::Port& outside, ports::Port& members);

  void run(const std::stop_token& stop);

  // Of a few packets each second, for any thread: how many had a member at the end that pays, and how many
  // had one only at the other end.
  [[nodiscard]] std::uint64_t paying_samples() const { return paying_samples_.get(); }
  [[nodiscard]] std::uint64_t reversed_samples() const { return reversed_samples_.get(); }

 private:
  // A frame carries this as the port of its `from`, for as long as it is held.
  enum Side : std::uint8_t { kOutside, kMembers };

  static constexpr std::size_t kBurst = 64;

  void police(Side side, std::span<ports::Frame> frames);
  void drop_too_big(const ports::Frame& frame, tidegate_format format);
  void sample(const ports::Frame& frame, tidegate_format format);
  [[nodiscard]] tidegate_data_plane plane(tidegate_format format);

  std::size_t queue_;
  std::array<ports::Port*, 2> ports_;
  bool wants_sample_ = false;
  Published<std::uint64_t> paying_samples_;
  Published<std::uint64_t> reversed_samples_;
  std::array<std::array<ports::Frame, kBurst>, 2> frames_{};
  tidegate_worker worker_;
};

}  // namespace tidegate::bump
