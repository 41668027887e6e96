#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ring.h"
#include "base/time.h"

namespace tidegate {

// Bounds the asks that one server has on their way to the owner: a few, and as many more as the owner has
// taken from it in the last moments. So the window doubles with each round trip to a quick owner, and a slow
// owner never has more than a few milliseconds of work waiting. The excess waits on the servers, where it can
// be charged to the customer that causes it, and not in the owner's socket, ahead of everyone's.
class AskWindow {
 public:
  // `senders` is how many such windows share the owner's thread. `path` is the round trip without any
  // backlog.
  void set_terms(std::size_t senders, Duration path, Duration frame_gap);

  // So many asks and reports are in the stream's frames up to `sequence`.
  void count(std::uint64_t sequence, std::size_t asks);
  void acknowledge(Instant now, std::uint64_t sequence);

  // How many more asks may be made. It grows only with an acknowledgement.
  [[nodiscard]] std::size_t room(Instant now) const;

 private:
  struct Batch {
    std::uint64_t sequence = 0;
    std::size_t asks = 0;
  };

  [[nodiscard]] double taken(Instant now) const;

  double least_ = 1;
  Duration memory_ = 1ms;
  Ring<Batch> batches_;   // Unacknowledged, oldest first.
  std::size_t asks_ = 0;  // In those.
  double taken_ = 0;      // The asks lately acknowledged. It decays from `taken_at_` on.
  Instant taken_at_ = kLongAgo;
};

}  // namespace tidegate
