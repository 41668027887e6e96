#include "slices/owner.h"

#include <algorithm>

#include "slices/shares.h"

namespace tidegate {
namespace {

// An earlier owner's overdrafts have ended, and paused, by then.
constexpr Duration kOverdraftWait = 2500ms;

constexpr Duration kReconsiderGap = 10ms;

constexpr std::size_t kMaxStranded = 20'000;

}  // namespace

Owner::Owner(Instant now, Ballot ballot, const Region& region, const std::vector<GroupLimits>& limits,
             Outbox& outbox, Crew& crew, SliceServiceStats& stats)
    : peers_(region, stats),
      ballot_(ballot),
      roster_version_(region.roster_version),
      outbox_(outbox),
      crew_(crew),
      stats_(stats) {
  while (shards_.size() < kShards)
    shards_.emplace_back(shards_.size(), peers_, static_cast<Desks&>(*this), limits, now + kOverdraftWait);
}

void Owner::set_mandate(Instant now, const Mandate& mandate) {
  if (now >= peers_.vouched_until && now < mandate.vouched_until) {
    catch_up();
    peers_.vouched_since = now;
    for_each_account([&](Account& account) {
      account.close_desk(now);
      account.touch(now);
    });
  }
  peers_.vouched_until = std::max(peers_.vouched_until, mandate.vouched_until);
  for (const Silence& silence : mandate.silences) take_silence(now, silence);
}

// The default slice stays as it is, and servers use the smaller of that and the new roster's. A server
// without a lease may go by either roster, so it is charged the larger even share.
bool Owner::follow_roster(Instant now, const Region& region) {
  const double defaults = to_fraction(peers_.default_slice) * static_cast<double>(region.servers.size());
  if (!open_ || defaults > kMostDefaultPart) return false;
  std::vector<std::uint16_t> leavers = peers_.roster();
  for (const RosterEntry& entry : region.servers) std::erase(leavers, entry.id.index);
  // A fresh account would hand out the last window of a leaver's default slice.
  const auto may_still_send = [&](std::uint16_t server) {
    return peers_[server].state != Peer::State::kGone ||
           now < peers_[server].lease_ended_by + at_least(kGraceLength) + kWindow;
  };
  const auto is_unsafe_newcomer = [&](const RosterEntry& entry) {
    return !peers_.knows(entry.id.index) && entry.state != ServerState::kJoining;
  };
  if (std::ranges::any_of(leavers, may_still_send) || std::ranges::any_of(region.servers, is_unsafe_newcomer))
    return false;

  catch_up();
  roster_version_ = region.roster_version;
  peers_.even = std::max(peers_.even, even_share(region));
  for (const std::uint16_t server : leavers) {
    peers_.remove(server);
    for_each_account([&](Account& books) { books.dismiss(now, server); });
  }
  for (const RosterEntry& entry : region.servers) {
    const std::uint16_t server = entry.id.index;
    if (peers_.knows(server)) continue;
    peers_.add(server);
    peers_[server].state = Peer::State::kGone;
    peers_[server].lease_ended_by = kLongAgo;
    for_each_account([&](Account& books) { books.admit(now, server); });
  }
  return true;
}

void Owner::limits_changed(Instant now, GroupId group) {
  for (const CapId cap : {cap_id(group, Direction::kIngress), cap_id(group, Direction::kEgress)}) {
    Account* const books = shard(cap).find(cap);
    if (books == nullptr) continue;
    books->touch(now);
    shard(cap).schedule(cap);
  }
}

void Owner::tick(Instant now) {
  if (!open_ && now >= open_at_) {
    open_ = true;
    peers_.known_since = open_at_;
    for (const std::uint16_t server : peers_.roster()) {
      if (peers_[server].state == Peer::State::kLive) welcome(now, server);
    }
    for_each_account([&](Account& account) { account.touch(now); });
  }
  if (now >= reconsider_at_) reconsider(now);
  open_ ? run_shards(now) : catch_up();
  for (const std::uint16_t server : peers_.take_news()) attend(now, server);
  peer_timers_.run(
      now, [&](std::uint16_t server) { return &peers_[server]; },
      [&](std::uint16_t server, Peer&) { attend(now, server); });
}

Instant Owner::next_deadline() const {
  if (peers_.has_news()) return kLongAgo;
  Instant next = std::min(reconsider_at_, peer_timers_.next());
  for (const Shard& shard : shards_)
    next = std::min(next, shard.has_reports() ? kLongAgo : open_ ? shard.next_run() : open_at_);
  return next;
}

std::size_t Owner::busy_caps() const {
  std::size_t count = 0;
  for (const Shard& shard : shards_) count += shard.size();
  return count;
}

void Owner::collect_stranded(std::vector<Stranded>& stranded) {
  for (const auto& [key, fraction] : stranded_) stranded.push_back({key.first, key.second, fraction});
  stranded_.clear();
}

// Reports wait for the next tick. This applies them now, and must come before a change to a server's state.
void Owner::catch_up() {
  for (Shard& shard : shards_) shard.take_reports();
  peers_.post();
}

void Owner::for_each_account(absl::FunctionRef<void(Account&)> visit) {
  for (Shard& shard : shards_) shard.for_each(visit);
  peers_.post();
}

void Owner::for_each_account_in(const AccountSet& accounts, absl::FunctionRef<void(Account&)> visit) {
  for (std::size_t bit = accounts.find_first(); bit != AccountSet::npos; bit = accounts.find_next(bit)) {
    const auto number = static_cast<AccountNumber>(bit);
    shards_[shard_of(number)].visit(number, visit);
  }
  peers_.post();
}

void Owner::for_each_account_held_by(std::uint16_t server, absl::FunctionRef<void(Account&)> visit) {
  AccountSet& may_hold = peers_[server].may_hold;
  AccountSet held(may_hold.size());
  for_each_account_in(may_hold, [&](Account& books) {
    held[books.number()] = books.has_holder(server);
    visit(books);
  });
  may_hold = std::move(held);
}

// Most of a region's servers can fall silent or return in one turn, so one pass covers them all.
void Owner::reconsider_soon(Instant now, std::uint16_t server) {
  merge(unsettled_, peers_[server].may_hold);
  reconsider_at_ = std::min(reconsider_at_, std::max(now, reconsidered_at_ + kReconsiderGap));
}

void Owner::reconsider(Instant now) {
  for_each_account_in(unsettled_, [&](Account& books) { books.reconsider(now); });
  unsettled_.reset();
  reconsidered_at_ = now;
  reconsider_at_ = kNever;
}

TokenDesk* Owner::find_desk(CapId cap) {
  const Account* const books = shard(cap).find(cap);
  return books == nullptr ? nullptr : books->find_desk();
}

bool Owner::hand_over(Instant now, CapId cap, const AskedPacket& packet) {
  const bool taken = shard(cap).open_joint(now, cap).take_handed(now, packet);
  shard(cap).schedule(cap);
  return taken;
}

void Owner::run_shards(Instant now) {
  crew_.run(kShards, [&](std::size_t i) {
    shards_[i].take_reports();
    shards_[i].run_apart(now);
  });
  for (Shard& shard : shards_) {
    shard.run_joint(now);
    stats_.rebalances += std::exchange(shard.rebalances, 0);
    for (const Stranded& share : shard.stranded) {
      if (stranded_.size() >= kMaxStranded) break;
      double& fraction = stranded_[{share.cap, share.server}];
      fraction = std::max(fraction, share.fraction);
    }
    shard.stranded.clear();
  }
  peers_.post();
}

}  // namespace tidegate
