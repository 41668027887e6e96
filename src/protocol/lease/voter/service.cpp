#include "lease/voter/service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate {
namespace {

constexpr Duration kPresenceGap = 200ms;
constexpr Duration kUnreachedAfter = 1s;
constexpr Duration kHandOverWithin = 100ms;

}  // namespace

bool PeerRecord::is_serving(Instant now) const { return serving && now - heard < 4 * kPresenceGap; }

LeaseService::LeaseService(Instant now, NodeId self, std::uint64_t seed, Outbox& outbox)
    : self_(self),
      start_(now),
      outbox_(self, outbox),
      stamper_(now, lease::scramble(seed)),
      grantor_(now, roster_, stamper_, outbox_),
      proposer_(self, roster_, stamper_, ~seed, outbox_),
      watch_(now),
      election_(self, quorum_, watch_, stamper_, outbox_),
      next_presence_(now),
      stalls_(now),
      next_placement_(now) {}

void LeaseService::set_region(Instant now, const Region& region) {
  const lease::Roster old = std::exchange(roster_, lease::Roster(region));
  const bool same_roster =
      old.version() == roster_.version() && old.servers() == roster_.servers() && !quorum_.members().empty();
  quorum_ = lease::Quorum(region);
  proposer_.set_quorum(quorum_);
  being_removed_ = !region.next_replicas.empty() &&
                   std::ranges::count(region.next_replicas, self_, &ReplicaEntry::id) == 0;
  if (being_removed_) proposer_.call_soon(now);
  if (!same_roster) grantor_.roster_changed();
  settle(now);
}

void LeaseService::resign(Instant now) {
  give_up("the roster has changed");
  settle(now);
}

void LeaseService::leave(Instant now) {
  leave_by_ = std::min(leave_by_, now + kHandOverWithin);
  proposer_.call_soon(now);
  settle(now);
  announce(now);
}

void LeaseService::set_version(std::uint64_t version) {
  version_ = version;
  grantor_.set_version(version);
  introductions_.set_version(version);
}

void LeaseService::set_consensus(Instant now, bool current, std::optional<NodeId> leader) {
  if (current == current_ && leader == leader_) return;
  current_ = current;
  leader_ = leader;
  settle(now);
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
    grantor_.on_heartbeat(now, from, message.heartbeat());
    if (const lease::ServerRecord known = grantor_.record(from); known.heard == now)
      lag_.shown(now, known.version, version_);
    return;
  }
  if (message.has_reminder_request()) grantor_.on_reminder_request(now, from, message.reminder_request());
  if (!quorum_.seat_of(from)) return;
  if (message.has_roll_call()) {
    check_clock(now, message.roll_call().echo(), message.roll_call().held_us());
    grantor_.on_roll_call(now, from, message.roll_call(), proposer_.ballot());
    watch_.set_ballot(now, grantor_.promised(), open_);
    watch_.on_roll_call(now, message.roll_call());
  }
  if (message.has_roll_call_reply()) proposer_.on_reply(now, from, message.roll_call_reply());
  for (const std::uint16_t server : proposer_.take_lapsed()) grantor_.remind_through_all(now, server);
  if (message.has_pre_vote() && open_ && grantor_.is_newest_roster(message.pre_vote().roster_version()))
    election_.on_pre_vote(now, from, message.pre_vote(), grantor_.promised());
  if (message.has_support()) election_.on_support(now, from, message.support());
  if (message.has_presence()) {
    const wire::Presence& presence = message.presence();
    peers_[from] = {now, presence.serving(), presence.version(), presence.placement(),
                    presence.trusts_disk()};
    lag_.shown(now, presence.version(), version_);
    if (presence.serving()) reach_.note(now, from, presence.unreached(), roster_.servers());
    watch_.on_presence(now, presence);
    election_.note_placement(now, from, presence.placement());
  }
}

// A replica whose clock has stood still would pass on vouches that have run out, and trust its owner lease.
void LeaseService::check_clock(Instant now, std::uint64_t echo, std::uint32_t held_us) {
  const auto echoed = stamper_.read(now, echo);
  if (!echoed || !lease::shows_stopped_clock(now - *echoed, held_us)) return;
  stamper_.void_stamps(now);
  grantor_.clock_stopped();
  give_up("its clock has stood still");
}

// Brings the grantor, the election and the proposer in line with whatever has just changed.
void LeaseService::settle(Instant now) {
  const auto deliver_own = [&] {
    outbox_.deliver([&](const wire::LeaseMessage& message) { dispatch(now, self_, message); });
  };
  watch_.step(now);
  watch_.set_ballot(now, grantor_.promised(), open_);
  open_ = now >= opens_at();
  grantor_.set_open(open_);
  stalls_.note(now);
  if (now >= next_placement_) {
    next_placement_ = now + lease::kRollCallGap;
    has_stragglers_ = grantor_.has_stragglers(now);
    placement_ = being_removed_ || lag_.is_behind(now, version_) ? 0 : grantor_.sum_of_grades(now);
    // A successor would keep the pools still until the stragglers' grace was over. Stalls from before this
    // replica took office are not worth that.
    const bool is_spared =
        has_stragglers_ && proposer_.ballot() != 0 && !stalls_.has_stalled_since(stood_at_);
    if (!is_spared) placement_ = stalls_.discount(now, placement_);
  }
  proposer_.set_profile({version_, placement_, being_removed_ || leave_by_ != kNever});
  review_ballot(now);

  const bool free = proposer_.ballot() == 0 && leave_by_ == kNever;
  election_.tick(now, {free && is_eligible(now), placement_, roster_.version(), turn(now), has_stragglers_});
  deliver_own();
  if (std::optional<lease::Election::Win> win = election_.take_win(now)) {
    proposer_.stand(now, std::max(win->highest, grantor_.promised()));
    stood_at_ = now;
    stood_because_ = std::move(win->reason);
    if (win->is_challenge) stalls_.note_challenge(now);
  }
  proposer_.tick(now);
  deliver_own();
  if (owner_lease().ballot != 0 && !stood_because_.empty())
    news_.add(fmt::format("owns the slices under ballot {:x}: {}", owner_lease().ballot,
                          std::exchange(stood_because_, {})));
}

void LeaseService::review_ballot(Instant now) {
  if (proposer_.ballot() == 0) return;
  if (const Ballot highest = std::max(grantor_.promised(), proposer_.highest());
      highest > proposer_.ballot()) {
    give_up(to_string(owner_of(highest)) + " has a higher ballot");
  } else if (proposer_.has_lapsed(now)) {
    give_up("no majority confirmed its mandate in time");
  } else if (now >= leave_by_) {
    give_up("it is stopping");
  } else if (!is_eligible(now)) {
    proposer_.take_leave(now);
    give_up("it has been removed, or lacks changes");
  }
}

void LeaseService::give_up(std::string_view reason) {
  if (owner_lease().ballot != 0) news_.add(fmt::format("no longer owns the slices: {}", reason));
  proposer_.resign();
}

// A replica that is behind would price tokens by old caps. It may also have missed changes to the list of
// replicas, and count as a majority what is none any more. The servers show it that it is behind before a
// change must bind, and before a second one of replicas can be made.
bool LeaseService::is_eligible(Instant now) const {
  return open_ && quorum_.is_voter(self_) && !lag_.is_behind(now, version_);
}

// The better placed go first. Among equals, the leader does, and then whoever follows the owner in the list.
int LeaseService::turn(Instant now) const {
  const std::optional<NodeId> owner = watch_.owner();
  const auto order = [&](NodeId replica) {
    const auto after = static_cast<std::uint16_t>(replica.index - (owner ? owner->index : 0));
    return std::pair(replica != leader_, after);
  };
  return static_cast<int>(std::ranges::count_if(quorum_.members(), [&](NodeId replica) {
    const PeerRecord other = peer(replica);
    if (replica == self_ || replica == owner || now - other.heard > 2 * kPresenceGap) return false;
    return lease::outdoes(other.placement, placement_) ||
           (!lease::outdoes(placement_, other.placement) && order(replica) < order(self_));
  }));
}

void LeaseService::tick(Instant now) {
  settle(now);
  grantor_.tick(now);
  if (now >= next_presence_) announce(now);
}

void LeaseService::announce(Instant now) {
  // Without an owner, the order in which replicas stand needs fresh placements.
  next_presence_ = now + (owner(now) ? kPresenceGap : lease::kRollCallGap);
  lease::Sender sender(outbox_);
  wire::Presence& presence = *sender.message().mutable_presence();
  presence.set_serving(serving(now));
  presence.set_stamp(stamper_.stamp(now));
  presence.set_version(version_);
  presence.set_trusts_disk(trusts_disk_);
  presence.set_placement(has_caught_up() && leave_by_ == kNever ? placement_ : 0);
  if (presence.serving()) {
    std::vector<NodeId> unreached = roster_.servers();
    std::erase_if(unreached, [&](NodeId server) { return now < record(server).heard + kUnreachedAfter; });
    presence.set_unreached(lease::Reachability::to_bits(unreached));
    reach_.note(now, self_, presence.unreached(), roster_.servers());
  }
  for (const NodeId replica : quorum_.members()) {
    if (replica != self_) sender.send(replica);
  }
}

Instant LeaseService::next_deadline() const {
  return std::min({next_presence_, next_placement_, stalls_.next_deadline(), election_.next_deadline(),
                   grantor_.next_deadline(), proposer_.next_deadline(), open_ ? kNever : opens_at()});
}

PeerRecord LeaseService::peer(NodeId replica) const {
  const auto found = peers_.find(replica);
  return found == peers_.end() ? PeerRecord{} : found->second;
}

}  // namespace tidegate
