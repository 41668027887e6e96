#include "sim/rival.h"

#include <algorithm>
#include <array>
#include <vector>

#include "audit/contract.h"
#include "audit/fleet.h"
#include "audit/terms.h"

namespace tidegate::sim {
namespace {

using scenario::FaultAction;
using scenario::ProcessState;

// A lease lasts this many intervals. With one, every lease would lapse just before its renewal.
constexpr int kLeaseIntervals = 2;

// Demand has surely died away after this many times Rival::memory.
constexpr int kMemoriesToForget = 8;

// What every cap shares. Server i polls at the turns whose number is i modulo the number of servers.
struct Setting {
  Rival rival;
  std::vector<Duration> down_since;  // By server; kForever while it runs.

  [[nodiscard]] std::int64_t servers() const { return std::ssize(down_since); }
  [[nodiscard]] std::int64_t turns_by(Duration time) const { return time * servers() / *rival.poll_interval; }
};

// One cap on every server, with the master's books for it. Rates are bytes a second.
class Limiter {
 public:
  Limiter(const Setting& setting, Rate cap) : setting_(&setting), cap_(audit::bytes_per_second(cap)) {}

  void expect_packets_of(double bytes) { least_depth_ = std::max(least_depth_, 2 * bytes); }

  // Counts the packet as demand, and says whether the server's bucket has room for it.
  bool offer(const scenario::TimedPacket& packet) {
    if (buckets_.empty()) open();
    catch_up(packet.at);
    busy_at_ = packet.at;
    Bucket& bucket = buckets_[packet.server];
    refill(bucket, packet.at);
    bucket.offered += packet.bytes;
    return bucket.tokens >= packet.bytes;
  }
  void take(const scenario::TimedPacket& packet) { buckets_[packet.server].tokens -= packet.bytes; }

  void set_cap(Duration now, Rate cap) {
    const double ratio = audit::bytes_per_second(cap) / cap_;
    for (Bucket& bucket : buckets_) {
      refill(bucket, now);
      bucket.rate *= ratio;
    }
    cap_ *= ratio;
    granted_ *= ratio;
    busy_at_ = now;
  }

  // Plays the polls up to `now`. They are played only when needed, as most caps are idle.
  void catch_up(Duration now) {
    if (!setting_->rival.poll_interval || buckets_.empty()) return;
    const Duration interval = *setting_->rival.poll_interval;
    const Duration settled = busy_at_ + kMemoriesToForget * setting_->rival.memory + 3 * interval;
    for (const std::int64_t last = setting_->turns_by(std::min(now, settled)); next_turn_ < last;
         ++next_turn_) {
      poll(static_cast<std::size_t>(next_turn_ % setting_->servers()),
           (next_turn_ + 1) * interval / setting_->servers());
    }
    next_turn_ = setting_->turns_by(now);
  }

 private:
  struct Bucket {
    double rate = 0;
    double tokens = 0;
    double offered = 0;  // Bytes since the last poll.
    double demand = 0;
    Duration filled_at = -1s;
  };

  void open() {
    buckets_.resize(setting_->down_since.size(), {.rate = cap_ / static_cast<double>(setting_->servers())});
    for (Bucket& bucket : buckets_) bucket.tokens = depth(bucket);
    granted_ = cap_;
  }

  [[nodiscard]] double depth(const Bucket& bucket) const {
    return std::max(least_depth_, bucket.rate * to_seconds(setting_->rival.depth));
  }

  void refill(Bucket& bucket, Duration now) const {
    bucket.tokens = std::min(depth(bucket), bucket.tokens + bucket.rate * to_seconds(now - bucket.filled_at));
    bucket.filled_at = now;
  }

  // As in Doorman, a server gets no more than what nobody else holds.
  void poll(std::size_t server, Duration now) {
    const Rival& rival = setting_->rival;
    const Duration down_for = now - setting_->down_since[server];
    if (down_for > 0ns && down_for < (kLeaseIntervals - 1) * *rival.poll_interval) return;
    Bucket& bucket = buckets_[server];
    refill(bucket, now);
    const double interval = to_seconds(*rival.poll_interval);
    const double weight = interval / std::max(interval, to_seconds(rival.memory));
    const double seen = std::exchange(bucket.offered, 0) / interval;
    const double demand = down_for > 0ns ? 0 : bucket.demand + weight * (seen - bucket.demand);
    demand_ += demand - std::exchange(bucket.demand, demand);
    const double rate = down_for > 0ns ? 0 : std::clamp(cap_ - granted_ + bucket.rate, 0.0, due(demand));
    granted_ += rate - std::exchange(bucket.rate, rate);
  }

  [[nodiscard]] double due(double demand) const {
    const double headroom = setting_->rival.headroom;
    if (demand_ * headroom >= cap_) return cap_ * demand / demand_;
    return demand * headroom + (cap_ - demand_ * headroom) / static_cast<double>(setting_->servers());
  }

  const Setting* setting_;
  double cap_;
  double least_depth_ = 0;
  std::vector<Bucket> buckets_;  // By server. Empty until the first packet.
  double granted_ = 0;
  double demand_ = 0;
  std::int64_t next_turn_ = 0;
  Duration busy_at_{};
};

class RivalRun {
 public:
  RivalRun(const Rival& rival, const scenario::Scenario& scenario);

  absl::StatusOr<Outcome> run(const audit::AuditOptions& audit_options);

 private:
  absl::Status fire(std::uint32_t event);
  void police(const scenario::TimedPacket& packet);

  const scenario::Scenario& scenario_;
  Setting setting_;
  std::vector<Limiter> limiters_;  // By group, then direction.
  std::vector<std::vector<Limiter*>> row_limiters_;
  scenario::FleetState fleet_;
  audit::History history_;
  std::vector<audit::PacketRecord> packets_;
};

RivalRun::RivalRun(const Rival& rival, const scenario::Scenario& scenario)
    : scenario_(scenario),
      setting_{rival, std::vector(scenario.servers, kForever)},
      row_limiters_(scenario.rows.size()),
      fleet_{std::vector(scenario.servers, ProcessState::kRunning),
             std::vector(scenario.allocators, ProcessState::kRunning), allocator_id(0)} {
  for (const scenario::Group& group : scenario.groups) {
    for (const Rate cap : group.limits.caps) limiters_.emplace_back(setting_, cap);
  }
  const audit::Fleet calm = audit::replay_fleet(scenario, history_);
  const audit::Contract contract(scenario, history_, calm);
  for (std::uint32_t row = 0; row < scenario.rows.size(); ++row) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      const std::uint32_t group = contract.tenures(row, direction).front().group;
      if (group == audit::kNone) continue;
      row_limiters_[row].push_back(&limiters_[cap_id(group, direction)]);
      row_limiters_[row].back()->expect_packets_of(scenario.rows[row].largest_bytes());
    }
  }
}

absl::StatusOr<Outcome> RivalRun::run(const audit::AuditOptions& audit_options) {
  std::uint32_t event = 0;
  packets_.reserve(static_cast<std::size_t>(scenario::expected_packets(scenario_) * 1.05));
  for (scenario::Schedule schedule(scenario_); !schedule.done(); schedule.advance()) {
    for (; event < scenario_.events.size() && scenario_.events[event].at <= schedule.packet().at; ++event) {
      if (absl::Status status = fire(event); !status.ok()) return status;
    }
    police(schedule.packet());
  }
  Outcome outcome{.report = audit::audit(scenario_, history_, packets_, audit_options)};
  outcome.violations = broken_promises(outcome.report);
  if (setting_.rival.poll_interval) {
    const std::uint64_t entries = limiters_.size() * setting_.turns_by(1s);
    outcome.slice_traffic.assign(scenario_.duration / 1s, {.grants = entries, .reports = entries});
  }
  return outcome;
}

absl::Status RivalRun::fire(std::uint32_t event) {
  const auto& [at, what] = scenario_.events[event];
  absl::Status refusal = absl::InvalidArgumentError(fmt::format(
      "the event at {} ms: the rivals model only kill, stop, pause, start, resume and set_cap", at / 1ms));
  for (Limiter& limiter : limiters_) limiter.catch_up(at);
  if (const auto* const change = std::get_if<scenario::Change>(&what)) {
    if (change->action != scenario::ChangeAction::kSetCap) return refusal;
    for (std::size_t direction = 0; direction < change->caps.size(); ++direction) {
      if (change->caps[direction])
        limiters_[change->group * 2 + direction].set_cap(at, *change->caps[direction]);
    }
    history_.changes.push_back({event, at, at});
    return absl::OkStatus();
  }
  const absl::StatusOr<scenario::ResolvedFault> fault = resolve(std::get<scenario::Fault>(what), fleet_);
  if (!fault.ok()) return fault.status();
  if (fault->action > FaultAction::kResume) return refusal;
  history_.faults.push_back({at, at, *fault});
  const bool runs = is_repair(fault->action);
  const ProcessState stopped =
      fault->action == FaultAction::kPause ? ProcessState::kPaused : ProcessState::kDown;
  for (const NodeId node : fault->target) {
    (node.role == Role::kServer ? fleet_.servers : fleet_.allocators)[node.index] =
        runs ? ProcessState::kRunning : stopped;
    if (node.role == Role::kServer) setting_.down_since[node.index] = runs ? kForever : at;
  }
  return absl::OkStatus();
}

void RivalRun::police(const scenario::TimedPacket& packet) {
  audit::PacketRecord& record = packets_.emplace_back(record_of(packet));
  if (fleet_.servers[packet.server] != ProcessState::kRunning) return;
  bool passes = true;
  for (Limiter* limiter : row_limiters_[packet.row]) passes &= limiter->offer(packet);
  if (!passes) return;
  for (Limiter* limiter : row_limiters_[packet.row]) limiter->take(packet);
  record.received_us = record.sent_us;
}

}  // namespace

absl::StatusOr<Outcome> simulate_rival(const Rival& rival, const scenario::Scenario& scenario,
                                       const audit::AuditOptions& audit_options) {
  return RivalRun(rival, scenario).run(audit_options);
}

}  // namespace tidegate::sim
