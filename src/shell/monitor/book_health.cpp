#include "monitor/book_health.h"

#include <fmt/format.h>

#include "monitor/foreign_usage_api.h"
#include "monitor/words.h"
#include "node/fleet_health.h"

namespace tidegate::monitor {
namespace {

constexpr Duration kBriefCopying = 5s;  // A new region's books take a moment, which is nothing to report.

std::vector<std::string> clock_gaps_in_words(Instant now, const telemetry::RegionClock& clock) {
  std::vector<std::string> lines;
  if (!clock.is_set()) return lines;
  const telemetry::Second present = clock.second_at(now);
  for (const telemetry::Span gap : clock.stop_log().doubted()) {
    const char* cause = gap.until > present && clock.stop_log().awaits_daemons()
                            ? "no time daemon has yet confirmed"
                            : "clocks disagree on";
    if (gap.until < present - telemetry::kBookRetention) continue;
    lines.push_back(fmt::format("Bills have a gap from {} {}, as {} how long all nodes were stopped.",
                                format_time(gap.from),
                                gap.until > present ? "on" : "to " + format_time(gap.until), cause));
  }
  return lines;
}

}  // namespace

void BookHealth::observe(Instant now, const FleetStatus& fleet, telemetry::Hub* hub, Progress progress) {
  const std::scoped_lock lock(mutex_);
  holdings_ = hub != nullptr ? hub->holdings() : telemetry::Holdings{};
  for (const FleetReplica& replica : fleet.replicas) {
    if (holdings_.contains(replica.id)) holdings_[replica.id].runs = is_heard(replica.last_heard);
  }
  note_failing_books(now, fleet.self, progress);
  if (hub != nullptr) clock_notes_ = clock_gaps_in_words(now, hub->clock());
  std::map<NodeId, Instant> copying;
  for (const auto& [replica, holding] : holdings_) {
    if (holding.whole || holding.silent) continue;
    copying[replica] = copying_since_.contains(replica) ? copying_since_[replica] : now;
  }
  copying_since_ = std::move(copying);
  reported_copying_.clear();
  has_long_copying_ = false;
  // An operator who replaces one disk after another goes by the status.
  const bool has_history = hub != nullptr && hub->has_history(now);
  for (const auto& [replica, since] : copying_since_) {
    const bool is_long = now - since > kBriefCopying;
    has_long_copying_ = has_long_copying_ || is_long;
    if (is_long || has_history) reported_copying_.push_back(to_string(replica));
  }
}

// A peer's book that cannot be opened, or is on a stuck disk, does not answer. Nor may any in time, while
// all store the names of a large import.
void BookHealth::note_failing_books(Instant now, NodeId self, Progress progress) {
  std::map<NodeId, Instant> failing;
  if (!progress.can_write) failing[self] = now;
  for (const auto& [replica, holding] : holdings_) {
    if (holding.runs && holding.silent && !progress.stores_names) failing[replica] = now;
  }
  reported_failing_.clear();
  for (auto& [replica, since] : failing) {
    if (failing_since_.contains(replica)) since = failing_since_[replica];
    if (now - since > kBriefCopying) reported_failing_.push_back(to_string(replica));
  }
  failing_since_ = std::move(failing);
}

void BookHealth::observe_foreign_usage(const telemetry::Hub& hub) {
  const std::scoped_lock lock(mutex_);
  foreign_usage_problems_ = foreign_usage_problems(hub.foreign_usage_holders());
}

std::vector<std::string> BookHealth::problems(std::optional<NodeId> stuck) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> problems = foreign_usage_problems_;
  if (!reported_copying_.empty())
    problems.push_back(fmt::format("copying usage: {}", fmt::join(reported_copying_, " ")));
  const std::vector<std::string> failing = stuck ? std::vector{to_string(*stuck)} : reported_failing_;
  if (!failing.empty())
    problems.push_back(fmt::format("cannot keep usage, see the log: {}", fmt::join(failing, " ")));
  return problems;
}

std::vector<std::string> BookHealth::notes() const {
  const std::scoped_lock lock(mutex_);
  return clock_notes_;
}

absl::Status BookHealth::check_removal(NodeId leaver, const std::vector<NodeId>& remaining,
                                       bool for_good) const {
  const std::scoped_lock lock(mutex_);
  const absl::Status safe = telemetry::check_removal(holdings_, leaver, remaining, for_good);
  // Clients repeat a call that is unavailable, which helps only with a brief wait.
  return safe.ok() || !has_long_copying_ ? safe : absl::AbortedError(safe.message());
}

}  // namespace tidegate::monitor
