#pragma once

#include <cstdint>

#include "policy/derived.h"

namespace tidegate {

// How much of one cap's traffic at a server gets through its packets' other caps, where one of those is
// another group's and full. A larger slice than that would lie idle. That cap's advice says it only roughly,
// since its own slice may be shared, on its way, or planned from a rough report.
class JointLimit {
 public:
  // Call it for each such packet. `passing` is the part that the other caps' advice would pass. Returns how
  // far the packet counts as demand: each cap's advice follows the other's, so sudden steps would swing.
  [[nodiscard]] double follow(Instant now, double passing, double lump);

  // Any packet that was sent, or that only this cap refused.
  void count(std::uint32_t bytes) { bytes_ += bytes; }

  [[nodiscard]] bool is_in_use(Instant now) const { return now < followed_at_ + 2 * tuning::kUseCheck; }

  // Such a packet's other cap has no slice here, so it may wait long at that cap's pool.
  void note_pooled(Instant now) { pooled_at_ = now; }
  [[nodiscard]] bool is_pooled(Instant now) const { return now < pooled_at_ + 2 * tuning::kUseCheck; }

  // In bytes a second; `demand` until it has been measured, and 0 if there is no such traffic.
  [[nodiscard]] double rate(Instant now, double demand) const;

  // A change by less than this part is noise.
  [[nodiscard]] double tolerance() const { return tuning::kLimitRoom - 1 + 2 * lump_ / (bytes_ + lump_); }

 private:
  double bytes_ = 0;  // Both fade.
  double seconds_ = 0;
  double lump_ = tuning::kFullPacket;
  double weight_ = 1;
  Instant followed_at_ = kLongAgo;
  Instant pooled_at_ = kLongAgo;
};

}  // namespace tidegate
