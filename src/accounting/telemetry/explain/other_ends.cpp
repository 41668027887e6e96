#include "telemetry/explain/other_ends.h"

#include <algorithm>
#include <cmath>
#include <memory>

namespace tidegate::telemetry {
namespace {

// The provider's faults for which a cap refuses a packet.
constexpr std::array kFaults = {Cause::kNoLease, Cause::kStrandedShare, Cause::kSliceLag, Cause::kBurst};

void blame_other_end(Serial other, const ExplainedDirection& theirs, ExplainedDirection& ours) {
  if (theirs.seconds.size() != ours.seconds.size()) return;
  const std::uint64_t stranded = ours.total.dropped_by(Cause::kStrandedShare);
  for (std::size_t index = 0; index < ours.seconds.size(); ++index) {
    ExplainedSecond& second = ours.seconds[index];
    if (!second.refusals.contains(other)) continue;
    const Traffic before = second.traffic;
    share_causes(second.refusals.at(other), theirs.seconds[index].traffic,
                 second.shadow ? kUnlimited : second.cap, second.traffic);
    for (const Cause cause : kCauses) ours.total.dropped_by(cause) += second.traffic.dropped_by(cause);
    ours.total = ours.total.without_drops_of(before);
  }
  if (ours.total.dropped_by(Cause::kStrandedShare) > stranded)
    ours.stranded_on.insert(theirs.stranded_on.begin(), theirs.stranded_on.end());
}

}  // namespace

void share_causes(std::uint64_t refused, const Traffic& theirs, Rate cap, Traffic& ours) {
  std::uint64_t all = theirs.dropped_by(Cause::kOverCap) + theirs.dropped_by(Cause::kOverCeiling) +
                      theirs.dropped_by(Cause::kBlocked);
  for (const Cause cause : kFaults) all += theirs.dropped_by(cause);
  if (all == 0) return;
  for (const Cause cause : kFaults) {
    const std::uint64_t part = std::llround(static_cast<double>(refused) * theirs.dropped_by(cause) / all);
    const std::uint64_t room = minus(cap.bits_per_second / 8, ours.forwarded + ours.dropped_below_cap());
    const std::uint64_t bytes = std::min({part, room, ours.dropped_by(Cause::kOtherCap)});
    ours.dropped_by(Cause::kOtherCap) -= bytes;
    ours.dropped_by(cause) += bytes;
    ours.at_other_end[static_cast<std::size_t>(cause)] += bytes;
  }
}

void blame_other_ends(Explanation explanation, const std::function<void(Serial, Explained)>& explain_other,
                      Explained done) {
  std::set<Serial> others;
  for (const ExplainedDirection& direction : explanation.directions) {
    for (const NamedGroup& group : direction.other_groups) others.insert(group.serial);
  }
  if (others.empty()) return done(std::move(explanation));
  struct Progress {
    Explanation explanation;
    std::size_t awaited = 0;
    Explained done;
  };
  const auto progress =
      std::make_shared<Progress>(Progress{std::move(explanation), others.size(), std::move(done)});
  for (const Serial other : others) {
    explain_other(other, [progress, other](const absl::StatusOr<Explanation>& theirs) {
      for (std::size_t direction = 0; direction < 2 && theirs.ok(); ++direction)
        blame_other_end(other, theirs->directions[1 - direction],
                        progress->explanation.directions[direction]);
      if (--progress->awaited == 0) progress->done(std::move(progress->explanation));
    });
  }
}

}  // namespace tidegate::telemetry
