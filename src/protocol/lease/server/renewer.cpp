#include "lease/server/renewer.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"
#include "wire/levels.h"

namespace tidegate::lease {
namespace {

constexpr std::size_t kRememberedBeats = kLeaseLength / kHurriedGap;

// Nobody can prove a lease over while a majority counts its heartbeats without a break. So their answers may
// be read after its end, until the server may have pledged.
bool may_renew(const LeaseTerms& terms, Instant now, Instant sent, Instant last_beat) {
  if (now < terms.lease_until) return true;
  // With later heartbeats, it was the path that was slow, and such a lease only keeps a new owner waiting.
  const bool was_unread = last_beat <= sent + 1us;  // Stamps round down.
  return was_unread && sent < terms.lease_until && now < terms.lease_until + kPledgeDelay;
}

}  // namespace

LeaseRenewer::LeaseRenewer(Instant now, ServerContext& context, std::uint64_t random)
    : context_(context),
      sender_(context.outbox),
      stop_detector_(now, context),
      renew_from_(now + kServerStartWait),
      pacer_(now, random),
      renewal_wait_(now, 1ms),
      first_lease_(random / 2 + 1) {}

void LeaseRenewer::set_region(const Region& region) {
  Quorum next(region);
  replica_states_ = next.reseat(quorum_, replica_states_);
  if (next.members() != quorum_.members()) counts_.clear();
  quorum_ = std::move(next);
  pacer_.set_roster_size(region.servers.size());
  const auto own = std::ranges::find(region.servers, context_.self, &RosterEntry::id);
  address_ = own == region.servers.end() ? "" : own->address;
  update_renewal();
}

void LeaseRenewer::version_changed() {
  for (ReplicaState& replica_state : replica_states_) replica_state.current.advance(context_.version);
  bound_.advance(context_.version);
  update_renewal();
}

void LeaseRenewer::end_start_wait(Instant now) {
  renew_from_ = std::min(renew_from_, now);
  extra_beat_at_ = now;
  awaits_first_ask_ = true;
}

void LeaseRenewer::on_answer(Instant now, NodeId from, const wire::HeartbeatAnswer& answer) {
  const auto seat = quorum_.seat_of(from);
  const auto sent = context_.stamper.read(now, answer.echo());
  if (!seat || !sent) return;
  ReplicaState& replica_state = replica_states_[*seat];
  if (has_clock_stopped(now, *sent, replica_state, answer)) return revoke(now);
  if (*sent > replica_state.answered) {
    replica_state.answered = *sent;
    replica_state.heard = now;
    if (!Stamper::are_related(replica_state.echo, answer.stamp())) replica_state.met = now;
    replica_state.echo = answer.stamp();
    std::ranges::rotate(replica_state.answers, replica_state.answers.end() - 1);
    replica_state.answers.front() = {answer.stamp(), *sent};
    majority_.newest = {answer.stamp(), now};
    follow_majority();
  }
  // Stamps round down, so the first beat from `sent` on is the one that was answered.
  const auto age = static_cast<std::size_t>(beats_.end() - std::ranges::lower_bound(beats_, *sent)) - 1;
  replica_state.path.on_answer(age, now - *sent);
  judge_path(now, *sent, answer.version() != 0 || answer.counts_early(), replica_state);
  if (*sent >= replica_state.relays_as_of) {
    replica_state.relays.clear();
    replica_state.relays.merge(answer.ballots(), answer.relays());
    replica_state.relays_as_of = *sent;
  }
  // One owner will do. Shards that have none soon get one, and their lack must not end every lease.
  if (answer.relays() != 0) owner_reached_ = std::max(owner_reached_, *sent);
  if (answer.version() != 0) replica_state.current.offer(answer.version(), *sent, context_.version);
  const VersionBound bound = VersionBound::read(*sent, answer.bound());
  bound_.offer(bound.version, bound.as_of, context_.version);
  if (bound.as_of > owners_bound_.as_of) owners_bound_ = bound;
  if (answer.version() != 0 && *sent > replica_state.named.as_of)
    replica_state.named = {answer.version(), *sent};

  LeaseTerms& terms = context_.terms;
  ballots_.merge(answer.ballots());
  terms.vouched_until = std::max(terms.vouched_until, holds_until(*sent, answer.vouched_us()));
  if (answer.counted()) extend_lease(now, *seat, *sent, answer);
  update_renewal();
  if (asks(now) && std::exchange(awaits_first_ask_, false)) extra_beat_at_ = now;
  choose_routes(now);
}

VersionBound LeaseRenewer::newest_version() const {
  VersionBound newest{
      .as_of = quorum_.latest([&](std::size_t seat) { return replica_states_[seat].named.as_of; })};
  for (const ReplicaState& replica_state : replica_states_) {
    if (replica_state.named.as_of >= newest.as_of)
      newest.version = std::max(newest.version, replica_state.named.version);
  }
  return owners_bound_.as_of > newest.as_of ? owners_bound_ : newest;
}

Instant LeaseRenewer::behind_until() const {
  Instant until = kLongAgo;
  for (const ReplicaState& replica_state : replica_states_) {
    if (replica_state.named.version != 0 && replica_state.current.passed() == kLongAgo)
      until = std::max(until, replica_state.heard + kLeaseLength);
  }
  return until;
}

void LeaseRenewer::follow_majority() {
  const Instant answered = quorum_.latest([&](std::size_t seat) { return replica_states_[seat].answered; });
  const Instant heard = quorum_.latest([&](std::size_t seat) { return replica_states_[seat].heard; });
  majority_.round_trip = answered == kLongAgo ? 0s : heard - answered;
  const auto unanswered = std::ranges::lower_bound(beats_, answered + 1us);  // Stamps round down.
  majority_.overdue_at =
      unanswered == beats_.end() ? kNever : *unanswered + majority_.round_trip + kReminderGap;
  // After a pause of its own, a peer that shared it may be waking too.
  if (heard != kLongAgo) majority_.overdue_at = std::min(majority_.overdue_at, heard + kLeaseLength);
}

bool LeaseRenewer::has_clock_stopped(Instant now, Instant sent, const ReplicaState& replica_state,
                                     const wire::HeartbeatAnswer& answer) const {
  if (shows_stopped_clock(now - sent, answer.late_us()) || replica_state.is_outrun_by(now, answer.stamp()))
    return true;
  if (sent > replica_state.answered && replica_state.is_outlived_by(now, answer.stamp(), answer.up_us()))
    return true;
  // On running clocks, nobody is vouched for and headless at once.
  return now < std::min(holds_until(sent, answer.vouched_us()), context_.proved_headless_until);
}

void LeaseRenewer::on_reminder(Instant now, NodeId from, const wire::Reminder& reminder) {
  const auto seat = quorum_.seat_of(from);
  if (!seat && !context_.roster.contains(from)) return;
  if (stop_detector_.are_in(now, reminder, seat ? &replica_states_[*seat] : nullptr)) return revoke(now);
  suspects_stop_ |= !seat && stop_detector_.raises_doubt(now, reminder);
  if (!seat) return on_passed_stamp(now, reminder.echo(), reminder.held_us());
  const auto asked = context_.stamper.read(now, reminder.request());
  if (!asked || !stop_detector_.has_recent_echo(now, reminder)) return;
  // One that has started since knows nothing of the time before.
  if (doubted_at_ && replica_states_[*seat].met >= *doubted_at_) return;
  replica_states_[*seat].saw_no_stop =
      std::max(replica_states_[*seat].saw_no_stop, *asked + 1us);  // Stamps round down.
  // One replica may have been paused with this server, on the same host.
  const Instant cleared =
      quorum_.latest([&](std::size_t other) { return replica_states_[other].saw_no_stop; });
  if (doubted_at_ && cleared > *doubted_at_) doubted_at_.reset();
}

void LeaseRenewer::on_passed_stamp(Instant now, std::uint64_t stamp, std::uint32_t held_us) {
  const auto is_outrun = [&](const ReplicaState& replica_state) {
    return replica_state.is_outrun_by(now, stamp, held_us);
  };
  if (std::ranges::any_of(replica_states_, is_outrun)) revoke(now);
}

bool LeaseRenewer::judge_clock(Instant now, bool wall_clock_jumped) {
  if (wall_clock_jumped) doubted_at_ = next_question_ = now;
  if (!doubted_at_) return false;
  // There is no point in waiting for replicas that have long been silent.
  const Instant heard = quorum_.latest([&](std::size_t seat) { return replica_states_[seat].heard; });
  if (now >= *doubted_at_ + kMaxRoundTrip || heard + kLeaseLength <= *doubted_at_) revoke(now);
  ask_for_reminders(now);
  return doubted_at_.has_value();
}

void LeaseRenewer::ask_for_reminders(Instant now) {
  if (!doubted_at_ || now < next_question_) return;
  next_question_ = now + kHurriedGap;
  Sender sender(context_.outbox);
  sender.message().mutable_reminder_request()->set_stamp(context_.stamper.stamp(now));
  for (const NodeId replica : quorum_.members()) sender.send(replica);
}

void LeaseRenewer::revoke(Instant now) {
  LeaseTerms& terms = context_.terms;
  terms.lease_until = std::min(terms.lease_until, now - kGraceLength);
  terms.short_lease_until = terms.vouched_until = terms.headless_until = kLongAgo;
  context_.proved_headless_until = kLongAgo;
  context_.stamper.void_stamps(now);
  std::ranges::fill(replica_states_, ReplicaState{});
  counts_.clear();
  bound_ = {};
  owners_bound_ = {};
  owner_reached_ = lease_won_ = kLongAgo;
  adrift_since_ = kNever;
  revoked_ = true;
  doubted_at_.reset();
  update_renewal();
  extra_beat_at_ = now;
}

void LeaseRenewer::forget_ballots() {
  ballots_.clear();
  context_.terms.owners.clear();
}

// A lease that will not last does harm: the owner can neither talk to the server nor take its share back. So
// a new lease needs quick answers, and after a brief one, it needs nearly all of them too.
void LeaseRenewer::judge_path(Instant now, Instant sent, bool counts, ReplicaState& replica_state) const {
  const Instant lease_until = context_.terms.lease_until;
  const bool lasting = may_renew(context_.terms, now, sent, last_beat_) && now - lease_won_ > kLeaseLength;
  if (sent <= replica_state.recent.front() || (!lasting && now - sent > kMaxRoundTrip)) return;
  std::ranges::rotate(replica_state.recent, replica_state.recent.end() - 1);
  replica_state.recent.front() = sent;
  if (!counts) return;

  const bool wary =
      leases_won_ > 0 && !lasting && now >= lease_until && lease_until - lease_won_ < kBriefLease;
  // Stamps round down, so this counts the beats from the oldest of `recent` to the one before `sent`.
  const auto tries =
      std::ranges::lower_bound(beats_, sent) - std::ranges::lower_bound(beats_, replica_state.recent.back());
  const bool one_lost_at_most =
      replica_state.recent.back() != kLongAgo && tries <= std::ssize(replica_state.recent);
  if (one_lost_at_most) replica_state.clean = now;
  if (!wary || one_lost_at_most) replica_state.sound = sent;
}

void LeaseRenewer::on_takeover(Instant now, NodeId from, const wire::Takeover& takeover) {
  const auto seat = quorum_.seat_of(from);
  if (!seat) return;
  ballots_.raise(takeover.ballot(), takeover.shards());
  if (ballots_.with(takeover.ballot()).none()) return;
  replica_states_[*seat].relays.raise(takeover.ballot(), takeover.shards());
  replica_states_[*seat].relays_as_of = now;
  choose_routes(now);
  if (now >= renew_until_) met_owner_at_ = std::min(met_owner_at_, now);
}

void LeaseRenewer::extend_lease(Instant now, std::size_t counter, Instant sent,
                                const wire::HeartbeatAnswer& answer) {
  LeaseTerms& terms = context_.terms;
  const Instant until = sent + at_most(kLeaseLength);
  const Instant to_beat = std::max(now, terms.lease_until);
  if (until <= to_beat || sent <= waived_through_) return;
  std::erase_if(counts_, [&](const Count& count) { return count.until <= to_beat; });
  counts_.push_back({counter, until, sent - micros(answer.counted_for_us())});
  const auto is_counted_since = [&](Instant renewed_by) {
    return until == quorum_.latest([&](std::size_t seat) {
      const auto extends = [&](const Count& count) {
        return count.seat == seat && count.until == until && count.unbroken_from <= renewed_by;
      };
      return std::ranges::any_of(counts_, extends) ? until : kLongAgo;
    });
  };
  const Instant renewed_by = terms.lease_until - at_most(kLeaseLength);
  const bool goes_on = may_renew(context_.terms, now, sent, last_beat_) && is_counted_since(renewed_by);
  if (!goes_on && (now < terms.lease_until || !is_counted_since(kNever))) return;
  if (!goes_on) terms.lease = begin_lease(now);
  terms.lease_until = until;
  vouches_until_ = until + kPledgeDelay;
  renewed_at_ = sent;
  if (goes_on) renewal_wait_.note(now, now - renewed_by);
  extend_short_lease(now, std::min(until, sent + at_most(answer.short_lease_ms() * 1ms)));
}

void LeaseRenewer::extend_short_lease(Instant now, Instant until) {
  LeaseTerms& terms = context_.terms;
  if (until <= std::max(now, terms.short_lease_until)) return;
  if (now >= terms.short_lease_until) ++terms.short_lease;
  terms.short_lease_until = until;
}

std::uint64_t LeaseRenewer::begin_lease(Instant now) {
  lease_won_ = now;
  return first_lease_ + leases_won_++;
}

void LeaseRenewer::set_greeted(Instant now, bool greeted) {
  if (std::exchange(greeted_, greeted) != greeted) note_progress(now);
}

void LeaseRenewer::note_progress(Instant now) {
  if (greeted_ && now < context_.terms.lease_until) {
    adrift_since_ = kNever;
  } else if (asks(now)) {
    adrift_since_ = std::min(adrift_since_, now);
  }
  update_renewal();
}

// A new owner waits for each server's greeting or silence, and on a lossy path a server may give neither.
void LeaseRenewer::update_renewal() {
  const Instant current =
      quorum_.latest([&](std::size_t seat) { return replica_states_[seat].current.passed(); });
  current_until_ = std::max(current, bound_.passed()) + at_most(kMaxConfigLag);
  const Instant sound = quorum_.latest([&](std::size_t seat) { return replica_states_[seat].sound; });
  renew_until_ = context_.roster.is_active(context_.self)
                     ? std::min({sound + kEchoLife, current_until_, owner_reached_ + kMaxOwnerless})
                     : kLongAgo;
  if (adrift_since_ == kNever) return;
  const Instant clean = quorum_.latest([&](std::size_t seat) { return replica_states_[seat].clean; });
  renew_until_ = std::min(renew_until_, std::max(adrift_since_ + kMaxAdrift, clean + kLately));
}

void LeaseRenewer::choose_routes(Instant now) {
  auto& routes = context_.terms.owners;
  const auto last_routes = routes;
  routes.clear();
  for (const Ballots::Entry& entry : ballots_) {
    const auto* const last = std::ranges::find_if(
        last_routes, [&](const OwnerRoute& route) { return (route.shards & entry.shards).any(); });
    OwnerRoute& route = routes.emplace_back(last == last_routes.end() ? OwnerRoute{} : *last);
    route.ballot = entry.ballot;
    route.shards = entry.shards;
    choose_route(now, route);
  }
}

// The owner itself, else the relay in use, else any relay. A way that has gone quiet is kept only for want of
// a better one.
void LeaseRenewer::choose_route(Instant now, OwnerRoute& route) const {
  const std::optional<NodeId> in_use = std::exchange(route.via, std::nullopt);
  route.is_lossy = false;
  int best_rank = 0;
  for (std::size_t seat = 0; seat < replica_states_.size(); ++seat) {
    const ReplicaState& replica_state = replica_states_[seat];
    if (replica_state.relays.with(route.ballot).none()) continue;
    const NodeId replica = quorum_.members()[seat];
    const int rank = 1 + (now - replica_state.heard < kLately ? 4 : 0) +
                     (replica == owner_of(route.ballot) ? 2 : 0) + (replica == in_use ? 1 : 0);
    if (rank <= best_rank) continue;
    best_rank = rank;
    route.via = replica;
    route.is_lossy = replica_state.path.has_missed_any();
    route.round_trip = replica_state.answered == kLongAgo ? 0s : replica_state.heard - replica_state.answered;
  }
}

std::vector<NodeId> LeaseRenewer::ways_to(Instant now, NodeId owner) const {
  std::vector<NodeId> ways;
  for (std::size_t seat = 0; seat < replica_states_.size(); ++seat) {
    const ReplicaState& replica_state = replica_states_[seat];
    if (now - replica_state.heard < kLately && replica_state.relays.owned_by(owner).any())
      ways.push_back(quorum_.members()[seat]);
  }
  return ways;
}

bool LeaseRenewer::hears_majority(Instant now) const {
  return now < quorum_.latest([&](std::size_t seat) { return replica_states_[seat].heard; }) + kLately;
}

// It hurries to save or win a lease, and at the end of its pledge to give its vouch and hear of the others'.
Instant LeaseRenewer::wants_to_hurry_at(Instant soonest) const {
  const LeaseTerms& terms = context_.terms;
  const Instant to_vouch = std::max(soonest, terms.pledged_until);
  const bool awaits_vouches = to_vouch >= terms.vouched_until && to_vouch < terms.pledged_until + kLately;
  const Instant at =
      std::min(std::max(soonest, terms.lease_until - kLowLease), awaits_vouches ? to_vouch : kNever);
  return !leaving_ && at < renew_until_ ? at : kNever;
}

// Slow answers may come from replicas that are behind, and more heartbeats would put them further behind. The
// server then repeats only a heartbeat that seems lost, and only while it has a lease to save.
Instant LeaseRenewer::next_hurry() const {
  const Instant soonest = std::max(last_beat_ + kHurriedGap, pacer_.may_hurry_from());
  if (!are_answers_slow())
    return std::min(wants_to_hurry_at(std::max(soonest, renew_from_)), std::max(soonest, met_owner_at_));
  const Instant at = wants_to_hurry_at(std::max(soonest, majority_.overdue_at));
  return at < context_.terms.lease_until - majority_.round_trip ? at : kNever;
}

Instant LeaseRenewer::next_deadline() const {
  return std::min({pacer_.next_beat(), extra_beat_at_, next_hurry(), doubted_at_ ? next_question_ : kNever});
}

void LeaseRenewer::tick(Instant now, LeaseState lease_state, bool ready) {
  ask_for_reminders(now);
  if (now < next_deadline()) return;
  const LeaseTerms& terms = context_.terms;
  const bool has_routes =
      std::ranges::all_of(terms.owners, [](const OwnerRoute& route) { return route.via.has_value(); });
  const bool steady = ready && has_routes && now < std::min(terms.lease_until, terms.vouched_until);
  pacer_.on_beat(now, !steady && !(are_answers_slow() && hears_majority(now)));
  extra_beat_at_ = met_owner_at_ = kNever;
  // A lease that this process's own stall cut short says nothing about its paths.
  if (now - last_beat_ > kLowLease) lease_won_ = kLongAgo;
  last_beat_ = now;
  if (beats_.size() == kRememberedBeats) beats_.pop_front();
  beats_.push_back(now);
  follow_majority();
  stop_detector_.step(now);
  note_progress(now);
  choose_routes(now);

  const bool vouches = now < terms.lease_until && now >= terms.pledged_until;
  const bool waives = now >= terms.lease_until && !asks(now);
  // Replicas that hear a waiver forget the heartbeats before it, so late answers to those must win nothing.
  if (waives) waived_through_ = now;
  wire::Heartbeat& heartbeat = *sender_.message().mutable_heartbeat();
  heartbeat.set_stamp(context_.stamper.stamp(now));
  ballots_.write(*heartbeat.mutable_ballots());
  heartbeat.set_version(context_.version);
  heartbeat.set_limits_version(context_.roster.limits_version());
  heartbeat.set_unprepared(context_.unprepared);
  heartbeat.set_unrecorded(context_.unrecorded);
  heartbeat.set_renew(asks(now));
  heartbeat.set_short_lease_ms(std::clamp(renewal_wait_.at(now) * 3 / 2, kShortestLease, kLeaseLength) / 1ms);
  heartbeat.set_vouch_us(vouches ? to_wire(vouches_until_ - now) : 0);
  heartbeat.set_waived_us(waives ? to_wire(now - renewed_at_) : 0);
  heartbeat.set_lease_state(static_cast<std::uint32_t>(lease_state));
  heartbeat.set_ready(ready);
  heartbeat.set_outage_on_disk(context_.outage_on_disk);
  heartbeat.set_disk_fails(context_.disk_fails);
  heartbeat.set_unproved_exit(context_.has_port_fault);
  heartbeat.set_port_fault(context_.port_fault);
  heartbeat.set_override_mode(static_cast<std::uint32_t>(context_.override.mode));
  heartbeat.set_override_s(static_cast<std::uint32_t>(context_.override.left / 1s));
  heartbeat.set_policy_in_use(static_cast<std::uint32_t>(context_.policy_in_use));
  heartbeat.set_newest_level(level_to_wire(newest_level()));
  heartbeat.set_idle_ms(std::min<Duration>(context_.idle, 24h) / 1ms);
  heartbeat.set_vouched(now < terms.vouched_until);
  heartbeat.set_wants_attestation(context_.wants_attestation);

  Duration nearest = Duration::max();
  for (const ReplicaState& replica_state : replica_states_)
    nearest = std::min(nearest, replica_state.path.round_trip());
  for (std::size_t seat = 0; seat < replica_states_.size(); ++seat) {
    heartbeat.set_echo(replica_states_[seat].echo);
    heartbeat.set_held_us(to_wire(now - replica_states_[seat].heard));
    heartbeat.set_distant(replica_states_[seat].heard - replica_states_[seat].answered > kQuickRoundTrip);
    heartbeat.set_close(replica_states_[seat].path.round_trip() <= kCloseRoundTrip);
    heartbeat.set_grade(replica_states_[seat].path.grade(nearest));
    replica_states_[seat].path.on_beat();
    heartbeat.set_address(now - replica_states_[seat].heard > kLately ? address_ : "");
    sender_.send(quorum_.members()[seat]);
  }
}

}  // namespace tidegate::lease
