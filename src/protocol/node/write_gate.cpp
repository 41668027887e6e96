#include "node/write_gate.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "config/state/uploads.h"

namespace tidegate {
namespace {

constexpr Duration kCheckGap = 5ms;
constexpr Duration kLongestWait = 2s;  // Leaves a call the time to be saved.
constexpr Duration kLongestHold = 10s;

// Enough for a change of caps, or of a few dozen members.
constexpr std::uint64_t kMostSmallWork = 512;

// Writes never stop altogether. These are the region's rates, in work a second, for small writes while the
// fleet has no room, and for the others while a straggler catches up.
constexpr double kSmallTrickle = 24 << 10;
constexpr double kLargeTrickle = 128 << 10;
constexpr Duration kLongestTrickleGap = 5s;

// A delta names the members that a group loses as well as those that it gains.
std::uint64_t estimate_work(const ConfigMachine& config, const wire::Command& command) {
  std::uint64_t work = kSlotWeight + command.groups().ByteSizeLong() + command.stage().ByteSizeLong();
  for (const wire::GroupChange& change : command.groups().changes()) {
    if (change.has_patch() || change.has_passing()) continue;
    if (const GroupPtr replaced = config.find(change.name())) work += replaced->packed_members.size();
  }
  return work;
}

absl::Status refusal_of(Instant now, const WriteGate::Write& write) {
  if (write.called_off.stop_requested()) return absl::AbortedError("the caller hung up");
  if (now < write.since + kLongestWait) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      "the servers are still applying earlier changes, so this one was not made; try again");
}

}  // namespace

WriteGate::Write WriteGate::write_for(Instant now, const wire::Command& command) const {
  const std::uint64_t work = estimate_work(config_, command);
  if (command.ByteSizeLong() > kCommandPartBytes || config_.is_heavy(command))
    return {Size::kHeavy, work, now};
  return {work <= kMostSmallWork ? Size::kSmall : Size::kMedium, work, now};
}

void WriteGate::enter(Instant now, const Write& write, Turn turn) {
  observe_servers(now);
  std::deque<Waiter>& waiting = lane_of(write.size).waiting;
  if (waiting.empty()) {
    if (write.size != Size::kHeavy && take_room(now, write)) return turn(now, absl::OkStatus());
    next_check_ = now;
  }
  const auto since = [](const Waiter& waiter) { return waiter.write.since; };
  waiting.insert(std::ranges::upper_bound(waiting, write.since, {}, since), {write, std::move(turn)});
}

void WriteGate::leave(Instant now, const Write& write) {
  lane_of(write.size).in_flight -= write.work;
  next_check_ = now;
}

WriteGate::Submitted WriteGate::hold_answer(Submitted done) {
  return [this, done = std::move(done)](Instant now, absl::StatusOr<wire::CommandResult> result) {
    observe_servers(now);
    const ConfigVersion version = result.ok() ? result->version() : 0;
    if (version == 0 || backlog_.is_within_reach(version)) return done(now, std::move(result));
    held_.emplace(version, HeldAnswer{now, *std::move(result), done});
  };
}

void WriteGate::tick(Instant now, absl::FunctionRef<bool()> heavy_may_start) {
  next_check_ = now + kCheckGap;
  observe_servers(now);
  release_answers(now);
  for (Lane& lane : lanes_) {
    while (!lane.waiting.empty()) {
      const Write write = lane.waiting.front().write;
      const absl::Status refusal = refusal_of(now, write);
      if (refusal.ok() && write.size == Size::kHeavy && !heavy_may_start()) break;
      if (refusal.ok() && !take_room(now, write)) break;
      const Turn turn = std::move(lane.waiting.front().turn);
      lane.waiting.pop_front();
      turn(now, refusal);
    }
  }
}

Instant WriteGate::next_deadline() const {
  const bool none_waits = std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.waiting.empty(); });
  return none_waits && held_.empty() ? kNever : next_check_;
}

void WriteGate::observe_servers(Instant now) {
  if (now < next_observation_) return;
  next_observation_ = now + kCheckGap;
  std::vector<FeedBacklog::Server> servers;
  for (const RosterEntry& entry : config_.region().servers) {
    const lease::ServerRecord record = lease_.record(entry.id);
    if (now < record.heard + kLeaseLength && record.version != 0 &&
        record.lease_state != LeaseState::kStopped)
      servers.push_back({entry.id.index, record.version, record.is_leased(now)});
  }
  backlog_.observe(now, servers);
}

bool WriteGate::take_room(Instant now, const Write& write) {
  Lane& lane = lane_of(write.size);
  // Every other replica may be letting in as much as this one, unseen until it is saved.
  const std::uint64_t replicas = config_.region().replicas.size();
  const bool has_room = backlog_.has_room(replicas * lane.in_flight);
  const bool is_small = write.size == Size::kSmall;
  if (!is_small && !has_room) return false;
  if (is_small ? !has_room : backlog_.has_straggler()) {
    if (now < lane.next_trickle) return false;
    const double gap =
        static_cast<double>(replicas * write.work) / (is_small ? kSmallTrickle : kLargeTrickle);
    lane.next_trickle = now + std::min(from_seconds(gap), kLongestTrickleGap);
  }
  lane.in_flight += write.work;
  return true;
}

void WriteGate::release_answers(Instant now) {
  while (!held_.empty()) {
    const bool is_due = backlog_.is_within_reach(held_.begin()->first);
    if (!is_due && now < held_.begin()->second.since + kLongestHold) return;
    HeldAnswer answer = std::move(held_.extract(held_.begin()).mapped());
    if (is_due) {
      answer.done(now, std::move(answer.result));
    } else {
      answer.done(now,
                  absl::DeadlineExceededError("the change is saved, but the servers have yet to apply it"));
    }
  }
}

}  // namespace tidegate
