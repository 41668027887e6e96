#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace tidegate {

// Bounds the asks that one server has on their way to the owner. The bound falls steeply with the owner's
// backlog, which is how much longer an ask takes than a heartbeat. So the excess waits on the servers, where
// it can be charged to the customer that causes it, and not in the owner's socket, ahead of everyone's.
class AskBrake {
 public:
  // `path` is the round trip without any backlog.
  void set_terms(std::size_t servers, Duration path) {
    servers_ = servers;
    path_ = path;
  }

  // These asks, or reports worth as many, are in the stream's frames up to `sequence`.
  void count(Instant now, std::uint64_t sequence, std::size_t asks);
  void acknowledge(Instant now, std::uint64_t sequence);

  // How many more asks may be made. It grows only with an acknowledgement.
  [[nodiscard]] std::size_t room(Instant now) const;

  [[nodiscard]] Duration backlog() const { return backlog_; }

 private:
  struct Batch {
    std::uint64_t sequence = 0;
    std::size_t asks = 0;
    Instant sent;
  };

  std::size_t servers_ = 1;
  Duration path_{};
  std::deque<Batch> batches_;  // Unacknowledged, oldest first.
  std::size_t asks_ = 0;       // In those.
  Duration backlog_{};
  Instant measured_at_ = kLongAgo;
};

}  // namespace tidegate
