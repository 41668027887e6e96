#include "watch/quota_watch.h"

#include <algorithm>

namespace tidegate::monitor {
namespace {

using telemetry::Serial;

// A running server's bytes are in the book within an interval and a round of questions.
constexpr double kUnbookedSeconds = 2 * telemetry::kInterval;

constexpr Duration kRecordedAfter = 200ms;  // The end of a second, on a server that is not late.
constexpr std::size_t kMostGroupsNamed =
    2'000;  // Past that, the servers are asked for all their busy groups.
constexpr std::size_t kGroupsPerCommand = 1'000;

// So long does a replica leave a decision to the first.
constexpr Duration kFirstsTurn = 700ms;

// How long this replica waits before it decides, if it does. A server may reach only a majority, so a
// majority decides: the leader first, and then the others in order, but for those whose books are out of
// order or still being copied.
std::optional<Duration> patience_of(const Look& seen, const telemetry::Hub& hub) {
  if (!seen.serving) return std::nullopt;
  std::vector<NodeId> fit;
  for (const auto& [replica, book] : hub.holdings()) {
    if (book.whole && !book.silent)
      fit.insert(replica == seen.fleet.leader ? fit.begin() : fit.end(), replica);
  }
  if (fit.empty() ? seen.leads : fit.front() == seen.fleet.self) return 0ms;
  fit.resize(std::min(fit.size(), seen.fleet.replicas.size() / 2 + 1));
  return std::ranges::count(fit, seen.fleet.self) > 0 ? std::optional(kFirstsTurn) : std::nullopt;
}

// Empty for all.
std::vector<telemetry::Key> keys_of(const QuotaCounts::Serials& serials) {
  std::vector<telemetry::Key> keys;
  if (serials.size() > kMostGroupsNamed) return keys;
  for (const Serial serial : serials) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress})
      keys.push_back(telemetry::key_of(serial, direction));
  }
  return keys;
}

}  // namespace

void QuotaWatch::watch(const Look& seen, telemetry::Hub& hub) {
  if (seen.view) counts_.follow(seen.view->groups, seen.view->departures);
  if (seen.view) version_ = seen.view->version;
  if (!hub.clock().can_be_read()) return;
  counts_.set_time(hub.clock().second_at(seen.at));
  counts_.read_book(hub);
  if (!*is_submitting_) {
    for (const Serial serial : std::exchange(submitted_, {}))
      counts_.mark_changed(serial);  // It may have failed.
  }
  for (const std::vector<Serial>& sharers : counts_.take_changed()) judge(sharers);
  due_since_ = due_.empty() ? kNever : std::min(due_since_, seen.at);
  const std::optional<Duration> patience = counts_.members().empty() ? std::nullopt : patience_of(seen, hub);
  is_behind_ = patience && due_since_ <= seen.at - *patience;
  if (!patience) return;
  if (is_behind_ && !*is_submitting_) submit_due(seen.at, hub);
  if (!near_.empty() && !is_polling_) poll(seen.at, hub);
}

void QuotaWatch::judge(std::span<const Serial> sharers) {
  if (!counts_.members().contains(sharers.front())) {
    near_.erase(sharers.front());
    due_.erase(sharers.front());
    return;
  }
  const QuotaUse all = counts_.use_of(sharers);
  double reach = 0;
  for (const Serial serial : sharers) {
    const QuotaCounts::Member& member = counts_.members().at(serial);
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      const Rate cap = member.highest_caps.at(static_cast<std::size_t>(direction));
      if (counts(member.group->plan, direction))
        reach += static_cast<double>(cap.bits_per_second) / 8 * kUnbookedSeconds;
    }
  }
  const bool is_near =
      all.allowance != 0 && !all.is_over() && static_cast<double>(all.bytes_to_next_mark()) <= reach;
  for (const Serial serial : sharers) {
    is_near ? void(near_.insert(serial)) : void(near_.erase(serial));
    due_.erase(serial);
    const QuotaCounts::Member& member = counts_.members().at(serial);
    if (member.is_deleted || (all.mark() == 0 && !member.group->passing.month)) continue;
    const QuotaUse own = counts_.own_use(member);
    wire::QuotaMonth counted;
    counted.set_until_unix_ms(1000 * counts_.month().until);
    counted.mutable_used()->set_ingress(member.bytes[0]);
    counted.mutable_used()->set_egress(member.bytes[1]);
    counted.set_pool(member.group->plan.quota_pool);
    counted.set_others_used(all.used - own.used);
    counted.set_others_allowance(all.allowance - own.allowance);
    if (after_count(member.group->plan, *member.group->passing.month, counted))
      due_[serial] = std::move(counted);
  }
}

// Once for each second. A short list is asked for again half a second later, for servers that were late.
void QuotaWatch::poll(Instant now, telemetry::Hub& hub) {
  const Duration again = near_.size() > kMostGroupsNamed ? 0ms : 500ms;
  const telemetry::Second turn =
      hub.clock().second_at(now - kRecordedAfter) + hub.clock().second_at(now - kRecordedAfter - again);
  if (std::exchange(polled_for_, turn) == turn) return;
  is_polling_ = true;
  hub.preview(now, counts_.month(), keys_of(near_), [this, &hub](const telemetry::Previews& previews) {
    is_polling_ = false;
    counts_.add_previews(previews, hub);
  });
}

void QuotaWatch::submit_due(Instant now, telemetry::Hub& hub) {
  wire::Command command;
  command.set_actor("tidegate");
  command.set_rules(kPresentRules);
  const telemetry::Second second = hub.clock().second_at(now);
  command.set_unix_ms(1000 * second + (now - hub.clock().start_of(second)) / 1ms);
  while (!due_.empty() && submitted_.size() < kGroupsPerCommand) {
    auto due = due_.extract(due_.begin());
    wire::GroupChange& change = *command.mutable_groups()->add_changes();
    change.set_name(counts_.members().at(due.key()).group->name);
    change.set_serial(due.key());
    if (!due.mapped().pool().empty()) change.set_if_version(version_);  // See config/state/stale_counts.h.
    *change.mutable_passing()->mutable_counted() = std::move(due.mapped());
    submitted_.push_back(due.key());
  }
  *is_submitting_ = true;
  submit_(std::move(command), [is_submitting = is_submitting_] { *is_submitting = false; });
}

void QuotaWatch::report(Instant now, Serial serial, telemetry::Hub& hub,
                        telemetry::Hub::Done<QuotaReport> done) {
  const auto sharers = [this, serial] {
    const auto found = counts_.members().find(serial);
    return found == counts_.members().end() ? QuotaCounts::Serials() : counts_.sharers(found->second);
  };
  const absl::Status no_quota = absl::NotFoundError("the group has no quota");
  if (sharers().empty()) return done(no_quota);
  if (!hub.is_whole())
    return done(absl::UnavailableError("this replica is still copying usage from the others"));
  hub.preview(now, counts_.month(), keys_of(sharers()),
              [=, this, &hub, done = std::move(done)](const telemetry::Previews& previews) {
                const QuotaCounts::Serials all = sharers();
                if (all.empty()) return done(no_quota);
                if (!counts_.add_previews(previews, hub, all))
                  return done(absl::UnavailableError("this replica is still adding up the month's usage"));
                const QuotaCounts::Member& member = counts_.members().at(serial);
                QuotaReport report{member.group, counts_.month(), member.bytes,
                                   counts_.saved(member).extra()};
                report.use = counts_.use_of(std::vector(all.begin(), all.end()));
                done(std::move(report));
              });
}

void QuotaWatch::count_all(Instant now, telemetry::Hub& hub, std::function<void(wire::BackupCounts)> done) {
  if (counts_.members().empty()) return done({});
  const telemetry::Second at = hub.clock().second_at(now);
  hub.preview(now, counts_.month(), {},
              [this, &hub, at, done = std::move(done)](const telemetry::Previews& previews) {
                counts_.add_previews(previews, hub);
                wire::BackupCounts all;
                all.set_at(std::clamp(at, counts_.month().from, counts_.month().until - 1));
                for (const auto& [serial, member] : counts_.members()) {
                  if (member.bytes[0] + member.bytes[1] == 0) continue;
                  all.add_serials(serial);
                  all.add_ingress(member.bytes[0]);
                  all.add_egress(member.bytes[1]);
                }
                done(std::move(all));
              });
}

}  // namespace tidegate::monitor
