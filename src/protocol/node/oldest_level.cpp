#include "node/oldest_level.h"

#include <fmt/core.h>

namespace tidegate {
namespace {

bool is_of_earlier_release(const wire::LeaseMessage& lease) {
  if (lease.has_heartbeat()) return lease.heartbeat().newest_level() <= kOldestLevel;
  return lease.has_presence() && lease.presence().newest_level() <= kOldestLevel;
}

}  // namespace

// A node of any release stamps the first level until it has learnt of a higher one. Only an allocator that is
// led vouches for its stamp, and one of this release never says so below kOldestLevel.
absl::Status check_level_spoken(Level own, bool is_current, NodeId from, const wire::Envelope& message) {
  const Level level = std::max(own, level_from_wire(message.level()));
  if (level >= kOldestLevel) return absl::OkStatus();
  if (!message.led() && !(is_current && is_of_earlier_release(message.lease()))) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} runs an earlier release at level {}, and this program speaks no level below {}. Run 0.5.0 on every "
      "node, and `tidegate upgrade finish`, first. Or stop the whole region, and start it on this release",
      to_string(from), level, kOldestLevel));
}

}  // namespace tidegate
