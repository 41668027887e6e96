// What the owner knows of the roster: who has said what it holds, and whose lease is over.
#include "session/owner.h"

#include <algorithm>

#include "session/shard_agent.h"

namespace tidegate {
namespace {

// The news of a zone's servers comes one by one. The accounts hear of it together, after this long.
constexpr Duration kReplanDelay = 10ms;

}  // namespace

Owner::Owner(Instant now, const OwnerLease& owner_lease, Shard shard, const Region& region,
             const std::vector<GroupLimits>& limits, Links& links, OwnerStats& stats, Planner chosen)
    : began_(now),
      ballot_(owner_lease.ballot),
      shard_(shard),
      roster_version_(region.roster_version),
      links_(&links),
      stats_(stats),
      opening_(now, region, owner_lease.inherited_token_debt, terms.withheld),
      accounts_(*this, shard.map, limits),
      tokens_(*this, accounts_) {
  planner = chosen;
  frame_gap = longest_frame_gap_ = frame_gap_of(region);
  terms.even = even_share(region);
  terms.default_slice = default_slice(region);
  terms.alone = kept_alone_share(region);
  terms.overdrafts_from = now + kOverdraftLength + kOverdraftPause;
  for (const RosterEntry& entry : region.servers) add_to_roster(entry.id.index);
}

void Owner::inherit(Instant now, std::span<const KeptReserve> reserves) {
  for (const KeptReserve& kept : reserves) {
    accounts_.visit(now, kept.cap, [&](Account& account) {
      kept.is_orphan || !knows(kept.server) ? account.adopt_orphan(kept) : account.inherit(now, kept);
    });
  }
}

void Owner::set_owner_lease(Instant now, const OwnerLease& owner_lease) {
  const bool vouched_anew = now >= terms.vouched_until && now < owner_lease.vouched_until;
  terms.vouched_until = std::max(terms.vouched_until, owner_lease.vouched_until);
  terms.token_debt = owner_lease.token_debt;
  is_moving = owner_lease.is_moving;
  if (vouched_anew) {
    terms.vouched_since = now;
    accounts_.for_each(now, [](Account& account) { account.touch(); });
  }
  for (const Silence& silence : owner_lease.silences) take_silence(now, silence);
  for (const Silence& silence : owner_lease.short_silences) take_short_silence(now, silence);
  lay_blame(now);
}

void Owner::hear(Instant now, const OutlineNews& news) {
  if (news.ballot != ballot_) return;
  if (news.inherited && !is_open()) opening_.inherit(news.inherited);
  if (news.begins && !std::exchange(terms.keeps_outlines, true)) floor_falls_at_ = now + kTokenPaidWithin;
  for (const CapId cap : news.recorded) {
    accounts_.visit(now, cap, [](Account& account) {
      account.ledger().note_outline_recorded();
      account.touch();
    });
  }
}

// The floor covers what was done without an outline, under this ballot or an earlier one.
std::vector<OutlineEntry> Owner::take_outlines(Instant now) {
  std::vector<OutlineEntry> entries;
  for (const CapId cap : std::exchange(terms.outlines_due, {}))
    entries.push_back({cap, accounts_.open(cap).ledger().take_outline()});
  if (now >= floor_falls_at_) {
    floor_falls_at_ = kNever;
    entries.push_back({.outline = {.token_debt = kUnrecordedDebt}});
  }
  return entries;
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
  longest_frame_gap_ = frame_gap_of(region);
  terms.even = std::max(terms.even, even_share(region));
  terms.alone = std::max(terms.alone, kept_alone_share(region));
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
  announces_roster_ = true;
  for (const ServerIndex server : roster) {
    if (peers_[server].live) announce_roster(now, server);
  }
  return true;
}

// A server keeps to the even share of the roster that it was invited under, unless it is told of a later one.
void Owner::announce_roster(Instant now, ServerIndex server) {
  if (announces_roster_) batch(server, now).set_roster_version(roster_version_);
}

void Owner::tick(Instant now) {
  backlog = links_->backlog().peak(now);
  if (!is_open() && now >= opening_.earliest()) open(now);
  if (is_open()) terms.withheld.forget_before(now - kWindow);
  if (now >= replan_at_) {
    replan_at_ = kNever;
    accounts_.for_each(now, [](Account& account) { account.touch(); });
  }
  if (is_open()) accounts_.tick(now);
  tokens_.tick(now);
  timers_.run(
      now, [&](ServerIndex server) { return &peers_[server]; },
      [&](ServerIndex server, Peer&) { attend(now, server); });
}

Instant Owner::next_deadline() const {
  return std::min({is_open() ? accounts_.next_deadline() : opening_.earliest(), replan_at_,
                   tokens_.next_deadline(), timers_.next()});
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
  if (opening_.note_lease_end(silence.server, silence.lease_ended_by)) replan_soon(now);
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
  opening_.note_short_lease_end(silence.server, silence.lease_ended_by);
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
  peer.live = true;
  peer.takes_no_tokens = greeting.takes_no_tokens();
  peer.default_slice = held_share(greeting.default_slice());
  servers[server].process = greeting.process();
  adopt_holdings(now, server);
  if (greeting.farewell()) {
    // It holds nothing, so it needs no grace. Its stream stays, to acknowledge this.
    peer.stream->acknowledge_by(now);
    return set_gone(now, server, now - at_least(kGraceLength));
  }
  if (is_open()) welcome(now, server);
}

// A server's first greeting may come after the opening. It then still has its default slices. It may also
// have listed a large slice before its short lease ended, of which the excess has gone to others since.
void Owner::adopt_holdings(Instant now, ServerIndex server) {
  Peer& peer = peers_[server];
  const bool is_late = is_open() && opening_.awaits(server);
  accounts_.for_each_claimed_by(
      now, server, [&](Account& account) { account.forget(now, server, is_late ? peer.default_slice : 0); });
  for (Holding& holding : std::exchange(peer.greeting, {})) {
    if (is_late) holding.slice = std::min(holding.slice, opening_.largest_late_slice());
    accounts_.visit(now, holding.report.cap, [&](Account& account) { account.adopt(now, server, holding); });
  }
  opening_.note_greeting(server, is_open() ? now : kLongAgo);
  if (is_late) replan_soon(now);
}

void Owner::set_gone(Instant now, ServerIndex server, Instant lease_ended_by) {
  peers_[server].live = false;
  ServerView& view = servers[server];
  view.reach = Reach::kSilent;
  view.gone = true;
  view.session = 0;
  view.process.reset();
  view.lease_ended_by = lease_ended_by;
  accounts_.for_each_claimed_by(now, server, [&](Account& account) { account.reclaim(now, server); });
}

void Owner::replan_soon(Instant now) {
  if (is_open()) replan_at_ = std::min(replan_at_, now + kReplanDelay);
}

void Owner::open(Instant now) {
  opening_.brief(now, shard_, accounts_);
  std::vector<ServerIndex> short_of_default;
  for (const ServerIndex server : roster) {
    if (opening_.awaits(server)) peers_[server].default_slice = terms.default_slice;  // It may have one.
    if (!peers_[server].live || peers_[server].default_slice < terms.default_slice)
      short_of_default.push_back(server);
  }
  accounts_.for_each(now, [&](Account& account) {
    if (account.has_room_for_defaults(now)) return;
    for (const ServerIndex server : short_of_default)
      account.adopt_short_default(now, server, peers_[server].default_slice);
  });
  terms.known_since = now;
  for (const ServerIndex server : roster) {
    if (peers_[server].live) welcome(now, server);
  }
}

void Owner::welcome(Instant now, ServerIndex server) {
  accounts_.for_each_claimed_by(now, server, [&](Account& account) { account.restate(now, server); });
  announce_roster(now, server);
  wire::Welcome& welcome = *batch(server, now).mutable_welcome();
  welcome.set_default_slice(terms.default_slice);
  welcome.set_age_us(micros_since(now, terms.known_since));
  // A server applies a batch's grants before its welcome, so later grants must go in a later batch.
  peers_[server].stream->close_batch();
  judge_reach(now, server);
}

}  // namespace tidegate
