#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/region.h"
#include "session/frame_gap.h"

namespace tidegate {

// A server's index plus 1, as in SliceBundle.concentrator.
using Concentrator = std::uint32_t;
inline constexpr Concentrator kDirect = 0;

// The servers that share their concentrators with `self`: a twelfth of the roster, and neighbours by zone and
// number. Empty in a region that is too small to need any.
[[nodiscard]] std::vector<Concentrator> cell_of(const Region& region, NodeId self);

// A server's choice of the way to one allocator. The whole cell has the same few candidates in the same
// order, so its servers agree with no message between them.
//
// A server that doubts its way holds a *race*: it sends a probe along each, and takes the first candidate
// whose probe is back about as soon as any. An allocator that is busy or has stalled delays them all alike,
// and so drives nobody to the direct way, which would cost it most. See journal/concentrators.md.
class ConcentratorChoice {
 public:
  void set_cell(std::span<const Concentrator> cell, NodeId self, NodeId allocator);

  // Takes up the result of a race that is over by now.
  [[nodiscard]] Concentrator get(Instant now);
  [[nodiscard]] Instant result_at() const { return result_at_; }

  // Whether to race though answers come. Unless the way is direct, that can wait.
  [[nodiscard]] bool could_be_better(Instant now, Duration round_trip) const;

  // Does nothing before next_race(). The whole fleet may race at once, so a probe goes directly only when the
  // doubt has lasted for the longest gap.
  void race(Instant now, const FrameGap& gap, absl::FunctionRef<void(Concentrator)> probe);
  [[nodiscard]] Instant next_race() const { return next_race_; }
  void note_probe(Instant now, Concentrator through, Instant sent);

  // The allocator's frames have come that way. It goes direct when it gets no answer through a concentrator.
  void note_answer(Concentrator through);

  void give_up() { choose(kDirect); }

 private:
  void choose(Concentrator way);

  std::vector<Concentrator> ways_;  // The best first, and kDirect last.
  Concentrator chosen_ = kDirect;
  bool is_mutual_ = false;  // The allocator has used it too.

  Instant next_race_ = kLongAgo;
  Duration pause_{};    // Between races. It doubles while they follow each other.
  double stretch_ = 1;  // Of that, so that servers drift apart.

  // Of the latest race from which a probe is back.
  Instant began_ = kLongAgo;
  Concentrator leader_ = kDirect;
  Instant result_at_ = kNever;  // kNever once it is over.
};

}  // namespace tidegate
