// What the owner knows of the roster: who has said what it holds, and whose lease is over.
#include "session/owner.h"

#include <algorithm>

#include "lease/timing.h"
#include "session/shard_agent.h"

namespace tidegate {
namespace {

// An earlier owner may lend until its mandate ends. No wait for a server that died with it is any longer.
constexpr Duration kLongestInheritance = kLeaseLength + kGraceLength;
static_assert(kLongestInheritance > lease::kOwnerLeaseLength + kLongestTokenDebt);

// A server may go by an older roster, but no lease or grace rests on one that lacks an active server.
Share largest_grace_share(const Region& region) {
  const auto active = std::ranges::count(region.servers, ServerState::kActive, &RosterEntry::state);
  return kWholeCap / static_cast<Share>(std::max<std::ptrdiff_t>(1, active));
}

}  // namespace

Owner::Owner(Instant now, Ballot ballot, Shard shard, const Region& region,
             const std::vector<GroupLimits>& limits, Outbox& outbox, OwnerStats& stats, Planner chosen)
    : ballot_(ballot),
      shard_(shard),
      roster_version_(region.roster_version),
      outbox_(outbox),
      stats_(stats),
      inherited_debts_end_(now + at_least(kLongestInheritance)),
      largest_grace_share_(largest_grace_share(region)),
      accounts_(*this, shard.map, limits),
      tokens_(*this, accounts_) {
  planner = chosen;
  frame_gap = frame_gap_of(region);
  terms = {.even = even_share(region),
           .default_slice = default_slice(region),
           .alone = alone_share(region),
           .overdrafts_from = now + kOverdraftLength + kOverdraftPause};
  for (const RosterEntry& entry : region.servers) add_to_roster(entry.id.index);
}

void Owner::set_owner_lease(Instant now, const OwnerLease& owner_lease) {
  const bool vouched_anew = now >= terms.vouched_until && now < owner_lease.vouched_until;
  terms.vouched_until = std::max(terms.vouched_until, owner_lease.vouched_until);
  if (vouched_anew) {
    terms.vouched_since = now;
    accounts_.for_each(now, [](Account& account) { account.touch(); });
  }
  for (const Silence& silence : owner_lease.silences) take_silence(now, silence);
  for (const Silence& silence : owner_lease.short_silences) take_short_silence(now, silence);
}

// The default slice stays as it is, and servers use the smaller of that and the new roster's. A server
// without a lease may go by either roster, so it is charged the larger even share.
bool Owner::follow_roster(Instant now, const Region& region) {
  const double defaults = to_fraction(terms.default_slice) * static_cast<double>(region.servers.size());
  if (!is_open() || defaults > kMostDefaultPart) return false;
  std::vector<ServerIndex> leavers = roster;
  for (const RosterEntry& entry : region.servers) std::erase(leavers, entry.id.index);
  // A fresh account would hand out the last window of a leaver's default slice.
  const auto may_still_send = [&](ServerIndex server) {
    return !servers[server].gone || now < servers[server].lease_ended_by + at_least(kGraceLength) + kWindow;
  };
  const auto is_unsafe_newcomer = [&](const RosterEntry& entry) {
    return !knows(entry.id.index) && entry.state != ServerState::kJoining;
  };
  if (std::ranges::any_of(leavers, may_still_send) || std::ranges::any_of(region.servers, is_unsafe_newcomer))
    return false;

  roster_version_ = region.roster_version;
  frame_gap = frame_gap_of(region);
  terms.even = std::max(terms.even, even_share(region));
  for (const ServerIndex server : leavers) {
    accounts_.for_each(now, [&](Account& account) { account.dismiss(now, server); });
    std::erase(roster, server);
    --terms.servers;
    peers_[server] = {.void_through = now};
  }
  for (const RosterEntry& entry : region.servers) {
    const ServerIndex server = entry.id.index;
    if (knows(server)) continue;
    add_to_roster(server);
    servers[server] = {.gone = true};
    accounts_.for_each(now, [&](Account& account) { account.admit(server); });
  }
  return true;
}

void Owner::tick(Instant now) {
  lasting_backlog = backlog_gauge_.lasting(now);
  if (!is_open() && now >= open_at_) open(now);
  if (now > withheld_until + kWindow) withheld = 0;
  if (is_open()) accounts_.tick(now);
  tokens_.tick(now);
  timers_.run(
      now, [&](ServerIndex server) { return &peers_[server]; },
      [&](ServerIndex server, Peer&) { attend(now, server); });
}

Instant Owner::next_deadline() const {
  return std::min(
      {is_open() ? accounts_.next_deadline() : open_at_, tokens_.next_deadline(), timers_.next()});
}

void Owner::add_to_roster(ServerIndex server) {
  peers_.resize(std::max<std::size_t>(peers_.size(), server + 1));
  servers.resize(peers_.size());
  peers_[server].in_roster = true;
  roster.push_back(server);
  ++terms.servers;
}

void Owner::take_silence(Instant now, const Silence& silence) {
  if (!knows(silence.server)) return;
  Peer& peer = peers_[silence.server];
  // A session offered after the proof belongs to a newer lease.
  if (silence.proved_at <= peer.void_through ||
      (peer.stream && instant_at_micros(peer.session) > silence.proved_at))
    return;
  peer.void_through = silence.proved_at;
  peer.stream.reset();
  peer.greeting.clear();
  if (servers[silence.server].gone) return;
  if (peer.live) {
    peer.shaky_until = now + tuning::kShakyTime;
    count_silence(now, silence.server, kLeaseLength);
  }
  set_gone(now, silence.server, silence.lease_ended_by);
}

void Owner::take_short_silence(Instant now, const Silence& silence) {
  if (!knows(silence.server) || !is_open()) return;
  const Peer& peer = peers_[silence.server];
  // A short lease that was named after the proof may be a newer one.
  if (!peer.live || silence.proved_at <= peer.short_lease_heard) return;
  if (std::exchange(servers[silence.server].lapsed, true)) return;
  accounts_.for_each_claimed_by(now, silence.server, [&](Account& account) {
    account.reclaim_excess(now, silence.server, silence.lease_ended_by);
  });
}

void Owner::confirm_short_lease(Instant now, ServerIndex server, std::uint64_t short_lease) {
  peers_[server].short_lease_heard = now;
  batch(server, now).set_short_lease(short_lease);
  if (std::exchange(servers[server].lapsed, false))
    accounts_.for_each_claimed_by(now, server, [](Account& account) { account.touch(); });
}

void Owner::take_greeting(Instant now, ServerIndex server, const wire::Greeting& greeting) {
  Peer& peer = peers_[server];
  accounts_.for_each_claimed_by(now, server, [&](Account& account) { account.forget(now, server); });
  for (const Holding& holding : std::exchange(peer.greeting, {}))
    accounts_.visit(now, holding.report.cap, [&](Account& account) { account.adopt(now, server, holding); });
  peer.live = peer.has_greeted = true;
  peer.takes_no_tokens = greeting.takes_no_tokens();
  peer.default_slice = held_share(greeting.default_slice());
  if (greeting.farewell()) {
    // It holds nothing, so it needs no grace. Its stream stays, to acknowledge this.
    peer.stream->acknowledge_by(now);
    return set_gone(now, server, now - at_least(kGraceLength));
  }
  is_open() ? welcome(now, server) : plan_opening(now);
}

void Owner::set_gone(Instant now, ServerIndex server, Instant lease_ended_by) {
  peers_[server].live = false;
  ServerView& view = servers[server];
  view.reach = Reach::kSilent;
  view.gone = true;
  view.session = 0;
  view.lease_ended_by = lease_ended_by;
  accounts_.for_each_claimed_by(now, server, [&](Account& account) { account.reclaim(now, server); });
  plan_opening(now);
}

// A server that never greeted may have held anything until its lease ended, and the even share through its
// grace. Every cap is charged for that, but only time covers what it may have had of an earlier owner's
// tokens.
void Owner::plan_opening(Instant now) {
  static_assert(kGraceLength >= kLongestTokenDebt, "the wait must cover an earlier owner's tokens too");
  if (is_open()) return;
  open_at_ = now;
  for (const ServerIndex server : roster) {
    if (peers_[server].has_greeted) continue;
    const ServerView& view = servers[server];
    const Instant paid_by =
        std::clamp(inherited_debts_end_, view.lease_ended_by, view.lease_ended_by + at_least(kGraceLength));
    open_at_ = std::max(open_at_, view.gone ? paid_by : kNever);
  }
}

void Owner::open(Instant now) {
  std::vector<ServerIndex> short_of_default;
  for (const ServerIndex server : roster) {
    const Instant grace_ends = servers[server].lease_ended_by + at_least(kGraceLength);
    if (!peers_[server].has_greeted && grace_ends > open_at_) {
      // Every ledger charges it the default slice anyway.
      withheld = std::min(kWholeCap, withheld + largest_grace_share_ - terms.default_slice);
      withheld_until = std::max(withheld_until, grace_ends);
    }
    if (!peers_[server].live || peers_[server].default_slice < terms.default_slice)
      short_of_default.push_back(server);
  }
  accounts_.for_each(now, [&](Account& account) {
    if (withheld > 0) account.withhold();
    if (account.has_room_for_defaults(open_at_)) return;
    for (const ServerIndex server : short_of_default)
      account.adopt_short_default(now, server, peers_[server].default_slice);
  });
  terms.known_since = open_at_;
  for (const ServerIndex server : roster) {
    if (peers_[server].live) welcome(now, server);
  }
}

void Owner::welcome(Instant now, ServerIndex server) {
  accounts_.for_each_claimed_by(now, server, [&](Account& account) { account.restate(now, server); });
  wire::Welcome& welcome = *batch(server, now).mutable_welcome();
  welcome.set_default_slice(terms.default_slice);
  welcome.set_age_us(micros_since(now, terms.known_since));
  // A server applies a batch's grants before its welcome, so later grants must go in a later batch.
  peers_[server].stream->close_batch();
  judge_reach(now, server);
}

}  // namespace tidegate
