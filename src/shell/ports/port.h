#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "embed/c_interface.h"

namespace tidegate::ports {

using Frame = tidegate_buffer;

// One side of a wire server. It takes every Ethernet frame, and has a pair of queues for each thread. Both
// ports of a wire keep their frames in the same memory, so either can send or free the other's.
class Port {
 public:
  enum class Link : std::uint8_t { kUp, kDown, kGone };

  Port() = default;
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  virtual ~Port() = default;

  // ---- Each queue's thread

  // Sets `bytes`, `size` and `handle`. A frame that is too long to be sent may have only its first bytes.
  [[nodiscard]] virtual std::size_t receive(std::size_t queue, std::span<Frame> frames) = 0;

  // Returns how many it has taken, from the first. None may be longer than longest_frame().
  [[nodiscard]] virtual std::size_t send(std::size_t queue, std::span<const Frame> frames) = 0;

  virtual void free(std::size_t queue, std::span<const Frame> frames) = 0;
  [[nodiscard]] virtual std::size_t longest_frame() const = 0;

  // ---- One other thread, as these may take milliseconds

  virtual Link check_link() = 0;
  [[nodiscard]] virtual std::uint64_t overflowed() const = 0;  // Frames that found a receive queue full.
};

}  // namespace tidegate::ports
