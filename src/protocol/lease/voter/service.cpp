#include "lease/voter/service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lease/timing.h"
#include "wire/levels.h"

namespace tidegate {
namespace {

constexpr Duration kUnreachedAfter = 1s;
constexpr Duration kHandOverWithin = 100ms;

// In a large and busy fleet, some server is often out of touch. That puts off the taking of an offer, but
// does not call the offer off unless it outlasts a server's death and return.
constexpr Duration kStillCloseFor = kLeaseLength + lease::kServerStartWait;

}  // namespace

LeaseService::LeaseService(Instant now, NodeId self, std::uint64_t seed, ShardMap shards, Outbox& outbox)
    : self_(self),
      start_(now),
      all_shards_(all_shards_of(shards)),
      outbox_(self, outbox),
      stamper_(now, lease::scramble(seed)),
      grantor_(now, roster_, stamper_, outbox_),
      offices_({self, roster_, quorum_, profile_, stamper_, outbox_}, ~seed, news_),
      watch_(now, all_shards_),
      lineup_(self, shards, quorum_),
      election_(self, quorum_, watch_, lineup_, stamper_, outbox_),
      next_presence_(now),
      stalls_(now),
      next_placement_(now) {}

void LeaseService::set_region(Instant now, const Region& region) {
  const lease::Roster old = std::exchange(roster_, lease::Roster(region));
  const bool same_roster = old.key() == roster_.key();
  quorum_ = lease::Quorum(region);
  outsiders_.follow(roster_);
  being_removed_ = !region.next_replicas.empty() &&
                   std::ranges::count(region.next_replicas, self_, &ReplicaEntry::id) == 0;
  takes_offers_ &= !being_removed_;
  for (lease::Proposer& proposer : offices_.proposers()) {
    proposer.set_quorum(quorum_);
    if (being_removed_) proposer.call_soon(now);
  }
  if (!same_roster) grantor_.roster_changed();
  settle(now);
}

void LeaseService::resign(Instant now, ShardSet shards) {
  for (lease::Proposer& proposer : offices_.proposers()) {
    if ((proposer.shards() & shards).any()) offices_.give_up(proposer, kEveryShard, "the roster has changed");
  }
  settle(now);
}

void LeaseService::leave(Instant now) {
  leave_by_ = std::min(leave_by_, now + kHandOverWithin);
  for (lease::Proposer& proposer : offices_.proposers()) proposer.call_soon(now);
  settle(now);
  announce(now);
}

void LeaseService::set_version(std::uint64_t version) {
  version_ = version;
  grantor_.set_version(version);
  introductions_.set_version(version);
}

void LeaseService::set_overdue(Instant now, const std::set<std::uint16_t>& servers, ShardSet open,
                               ShardSet deaf) {
  if (!std::ranges::includes(overdue_, servers)) announce_soon(now);
  overdue_ = servers;
  deafness_.note(now, open, deaf);
}

void LeaseService::set_consensus(Instant now, bool current, std::optional<NodeId> leader) {
  lineup_.set_leader(leader);
  if (std::exchange(current_, current) != current) settle(now);
}

void LeaseService::set_restart_bound(Instant now, std::uint64_t version) {
  if (std::exchange(restart_bound_, version) == version) return;
  settle(now);
}

bool LeaseService::has_caught_up() const {
  return current_ || (restart_bound_ && version_ >= *restart_bound_);
}

Instant LeaseService::opens_at() const {
  if (!has_caught_up() || !quorum_.seat_of(self_)) return kNever;
  return start_ + lease::replica_start_wait(quorum_.members().size());
}

void LeaseService::receive(Instant now, NodeId from, const wire::LeaseMessage& message) {
  watch_.step(now);
  dispatch(now, from, message);
  settle(now);
}

void LeaseService::dispatch(Instant now, NodeId from, const wire::LeaseMessage& message) {
  if (message.has_heartbeat()) {
    if (from.role != Role::kServer) return;
    check_clock(now, message.heartbeat().echo(), message.heartbeat().held_us());
    grantor_.is_current(now) ? introductions_.forget()
                             : introductions_.on_heartbeat(from, message.heartbeat());
    if (open_ && !roster_.contains(from) && message.heartbeat().version() < version_) {
      outsiders_.on_heartbeat(now, from, message.heartbeat());
      return grantor_.tell_version(now, from, message.heartbeat());
    }
    if (!roster_.contains(from)) outsiders_.note_heard(now, from);
    grantor_.on_heartbeat(now, from, message.heartbeat());
    if (const lease::ServerRecord known = grantor_.record(from); known.heard == now)
      lag_.shown(now, known.version, version_);
    return;
  }
  if (message.has_reminder_request()) grantor_.on_reminder_request(now, from, message.reminder_request());
  if (!quorum_.seat_of(from)) return;
  if (message.has_roll_call()) {
    check_clock(now, message.roll_call().echo(), message.roll_call().held_us());
    grantor_.on_roll_call(now, from, message.roll_call(), offices_.ballots());
    watch_.set_ballots(now, grantor_.promises().promised(), open_);
    watch_.on_roll_call(now, message.roll_call());
  }
  if (message.has_roll_call_reply()) on_roll_call_reply(now, from, message.roll_call_reply());
  if (const lease::Promises& promises = grantor_.promises();
      message.has_pre_vote() && open_ && promises.is_newest_roster(message.pre_vote().roster_version())) {
    watch_.note_placement(now, from, message.pre_vote().placement());
    election_.on_pre_vote(now, from, message.pre_vote(), promises.promised().highest());
  }
  if (message.has_support()) election_.on_support(now, from, message.support());
  if (message.has_presence()) {
    const wire::Presence& presence = message.presence();
    lineup_.note(from,
                 {now, presence.serving(), presence.version(), presence.placement(), presence.trusts_disk(),
                  presence.takes_offers(), level_from_wire(presence.newest_level())});
    lag_.shown(now, presence.version(), version_);
    if (presence.serving()) reach_.note(now, from, presence.unreached(), roster_.servers());
    reach_.note_awaited(presence.awaited(), roster_.servers());
    for (const std::uint32_t server : presence.overdue()) grantor_.refuse(now, server);
    watch_.on_presence(now, presence);
    watch_.note_placement(now, from, presence.placement());
  }
}

void LeaseService::on_roll_call_reply(Instant now, NodeId from, const wire::RollCallReply& reply) {
  if (!stamper_.read(now, reply.echo())) return;
  grantor_.promises().learn(reply.promised());
  for (lease::Proposer& proposer : offices_.proposers()) {
    yield_to_higher_ballots(proposer);
    proposer.on_reply(now, from, reply);
    for (const std::uint16_t server : proposer.take_lapsed()) grantor_.remind_through_all(now, server);
  }
}

// A replica whose clock has stood still would pass on vouches that have run out, and trust its owner lease.
void LeaseService::check_clock(Instant now, std::uint64_t echo, std::uint32_t held_us) {
  const auto echoed = stamper_.read(now, echo);
  if (!echoed || !lease::shows_stopped_clock(now - *echoed, held_us)) return;
  stamper_.void_stamps(now);
  grantor_.clock_stopped();
  offices_.give_up_all("its clock has stood still");
}

// Brings the grantor, the election and the proposers in line with whatever has just changed.
void LeaseService::settle(Instant now) {
  const auto deliver_own = [&] {
    outbox_.deliver([&](const wire::LeaseMessage& message) { dispatch(now, self_, message); });
  };
  watch_.step(now);
  watch_.set_ballots(now, grantor_.promises().promised(), open_);
  for (const NodeId replica : watch_.take_fallen()) lineup_.note_fall(now, replica);
  open_ = now >= opens_at();
  open_since_ = open_ ? std::min(open_since_, now) : kNever;
  grantor_.set_open(open_);
  stalls_.note(now);
  if (now >= next_placement_) {
    next_placement_ = now + lease::kRollCallGap;
    judge_placement(now);
    make_offers(now);
  }
  profile_ = {version_, placement_, being_removed_ || leave_by_ != kNever};
  for (lease::Proposer& proposer : offices_.proposers()) review(now, proposer);
  offices_.tidy();

  const bool eligible = leave_by_ == kNever && is_eligible(now);
  watch_.note_placement(now, self_, placement_);
  election_.tick(now, {eligible, placement_, roster_.version(), has_stragglers_,
                       takes_offers_ && now - close_at_ < lease::kRollCallGap, offices_.ballots().above(0)});
  deliver_own();
  if (std::optional<lease::Election::Win> win = election_.take_win(now)) {
    const Ballot highest = std::max(win->highest, grantor_.promises().promised().highest());
    offices_.stand(now, win->shards, highest, std::move(win->reason));
    if (win->is_offered) offices_.proposers().back().note_inherited(now);
    if (win->is_challenge) stalls_.note_challenge(now);
  }
  for (lease::Proposer& proposer : offices_.proposers()) proposer.tick(now);
  deliver_own();
  offices_.tidy();
}

void LeaseService::judge_placement(Instant now) {
  has_stragglers_ = grantor_.has_stragglers(now);
  // If every replica's threads are stuck, as after one huge change, none outdoes another, and nothing moves.
  const bool is_stuck = slice_lag_ > lease::kLeastPatience || deafness_.is_deaf();
  grantor_.promises().set_stuck(is_stuck);
  const bool is_unfit = being_removed_ || lag_.is_behind(now, version_) || is_stuck;
  placement_ = is_unfit ? 0 : grantor_.sum_of_grades(now);
  // A takeover stops the pools until the slowest server has answered. Stalls from before this replica took
  // office are not worth that.
  const bool is_spared =
      !offices_.proposers().empty() && !stalls_.has_stalled_since(offices_.last_stood_at());
  if (!is_spared) placement_ = stalls_.discount(now, placement_);
  placement_ = deafness_.discount(now, placement_, quorum_.members().size());
  lineup_.set_placement(placement_);
  if (grantor_.is_close_to_all(now)) close_at_ = now;
  takes_offers_ =
      is_eligible(now) && !is_unfit && !deafness_.is_last_resort(now) && now - close_at_ < kStillCloseFor;
}

// A move stops a shard's pools, which can cost a full cap its floor. That is worth it only if this replica
// has more shards in use than its part of all. Otherwise those stay until they fall idle, and the others go.
// All ballots go together, or a flow that pays caps in two of them would be stopped twice in a second.
void LeaseService::make_offers(Instant now) {
  const lease::Ballots known = owners(now);
  ShardSet kept;
  for (const lease::Proposer& proposer : offices_.proposers()) kept |= proposer.in_use(now);
  if (kept.count() * quorum_.voters() > all_shards_.count()) kept.reset();
  const auto offer_of = [&](const lease::Proposer& proposer) {
    return lineup_.offer(now, proposer.shards() & ~kept, known);
  };
  const bool are_due = std::ranges::all_of(offices_.proposers(), [&](const lease::Proposer& proposer) {
    return proposer.may_move(now, offer_of(proposer).shards);
  });
  for (lease::Proposer& proposer : offices_.proposers())
    proposer.plan_offer(now, offer_of(proposer), are_due);
}

void LeaseService::yield_to_higher_ballots(lease::Proposer& proposer) {
  for (const auto& [ballot, shards] : grantor_.promises().promised()) {
    if (ballot > proposer.ballot() && (shards & proposer.shards()).any())
      offices_.give_up(proposer, shards, to_string(owner_of(ballot)) + " has a higher ballot");
  }
}

void LeaseService::review(Instant now, lease::Proposer& proposer) {
  yield_to_higher_ballots(proposer);
  if (proposer.shards().none()) return;
  if (proposer.has_lapsed(now)) {
    offices_.give_up(proposer, kEveryShard, "no majority confirmed its mandate in time");
  } else if (now >= leave_by_) {
    offices_.give_up(proposer, kEveryShard, "it is stopping");
  } else if (!is_eligible(now)) {
    proposer.take_leave(now);
    offices_.give_up(proposer, kEveryShard, "it has been removed, or lacks changes");
  }
}

const OwnerLease& LeaseService::owner_lease(ShardId shard) const {
  static const OwnerLease none;
  const auto has_shard = [&](const lease::Proposer& proposer) { return proposer.shards().test(shard); };
  const auto proposer = std::ranges::find_if(offices_.proposers(), has_shard);
  return proposer == offices_.proposers().end() ? none : proposer->owner_lease();
}

ShardSet LeaseService::owned_shards(Instant now) const {
  ShardSet shards;
  for (const lease::Proposer& proposer : offices_.proposers()) {
    if (now < proposer.owner_lease().until) shards |= proposer.shards();
  }
  return shards;
}

void LeaseService::need_token_debt(Instant now, Duration debt, ShardSet shards) {
  for (lease::Proposer& proposer : offices_.proposers()) {
    if ((proposer.shards() & shards).any()) proposer.need_token_debt(now, debt, shards);
  }
}

// A replica that is behind would price tokens by old caps. It may also have missed changes to the list of
// replicas, and count as a majority what is none any more. The servers show it that it is behind before a
// change must bind, and before a second one of replicas can be made.
bool LeaseService::is_eligible(Instant now) const {
  return open_ && quorum_.is_voter(self_) && !lag_.is_behind(now, version_);
}

void LeaseService::tick(Instant now) {
  settle(now);
  grantor_.tick(now);
  if (now >= next_presence_) announce(now);
}

void LeaseService::announce(Instant now) {
  // Without an owner, the order in which replicas stand needs fresh placements.
  next_presence_ = now + (has_all_owners(now) ? lease::kPresenceGap : lease::kRollCallGap);
  lease::Sender sender(outbox_);
  wire::Presence& presence = *sender.message().mutable_presence();
  presence.set_serving(serving(now));
  presence.set_stamp(stamper_.stamp(now));
  presence.set_version(version_);
  presence.set_digest(digest_);
  presence.set_takes_offers(takes_offers_ && leave_by_ == kNever);
  presence.set_trusts_disk(trusts_disk_);
  presence.set_newest_level(level_to_wire(newest_level()));
  if (slice_load_.threads() > 0) *presence.mutable_slice_load() = slice_load_;
  presence.set_placement(has_caught_up() && leave_by_ == kNever ? placement_ : 0);
  for (const std::uint16_t server : overdue_) {
    presence.add_overdue(server);
    grantor_.refuse(now, server);
  }
  if (presence.serving()) {
    std::vector<NodeId> unreached = roster_.servers();
    std::erase_if(unreached, [&](NodeId server) { return now < record(server).heard + kUnreachedAfter; });
    presence.set_unreached(lease::Reachability::to_bits(unreached));
    presence.set_awaited(reach_.awaited_to_tell());
    reach_.note(now, self_, presence.unreached(), roster_.servers());
  }
  for (const NodeId replica : quorum_.members()) {
    if (replica != self_) sender.send(replica);
  }
}

Instant LeaseService::next_deadline() const {
  Instant deadline =
      std::min({next_presence_, next_placement_, stalls_.next_deadline(), election_.next_deadline(),
                grantor_.next_deadline(), open_ ? kNever : opens_at()});
  for (const lease::Proposer& proposer : offices_.proposers())
    deadline = std::min(deadline, proposer.next_deadline());
  return deadline;
}

}  // namespace tidegate
