#include "slices/owner.h"

#include <algorithm>

#include "slices/shares.h"

namespace tidegate {
namespace {

// One tick runs at most this many accounts, so that a storm leaves time for the leases.
constexpr std::size_t kAccountsPerTick = 64;

// A rebalance moves up the line when news has made it this much more pressing.
constexpr Duration kTurnGrain = 10ms;

// An earlier owner's overdrafts have ended, and paused, by then.
constexpr Duration kOverdraftWait = 2500ms;

constexpr Duration kReconsiderGap = 10ms;

// A roster may grow until the default slices add up to this.
constexpr double kMostDefaultPart = 0.65;

constexpr std::size_t kMaxStranded = 20'000;

}  // namespace

Owner::Owner(Instant now, Ballot ballot, const Region& region, const std::vector<GroupLimits>& limits,
             Outbox& outbox, SliceServiceStats& stats)
    : ballot_(ballot),
      roster_version_(region.roster_version),
      limits_(limits),
      outbox_(outbox),
      stats_(stats),
      peers_(region, stats),
      started_at_(now) {}

void Owner::set_mandate(Instant now, const Mandate& mandate) {
  if (now >= peers_.vouched_until && now < mandate.vouched_until) {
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
    if (cap >= slots_.size() || !slots_[cap].account) continue;
    slots_[cap].account->touch(now);
    schedule(cap);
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
  if (open_) run_accounts(now);
  for (const std::uint16_t server : peers_.take_news()) attend(now, server);
  while (!peer_timers_.empty() && peer_timers_.top().first <= now) {
    const auto [at, server] = peer_timers_.top();
    peer_timers_.pop();
    if (peers_[server].wake_at != at) continue;
    peers_[server].wake_at = kNever;
    attend(now, server);
  }
}

Instant Owner::next_deadline() const {
  if (!backlog_.empty() || peers_.has_news()) return kLongAgo;
  const Instant peers = std::min(reconsider_at_, peer_timers_.empty() ? kNever : peer_timers_.top().first);
  if (!open_) return std::min(peers, open_at_);
  return account_timers_.empty() ? peers : std::min(peers, account_timers_.top().first);
}

void Owner::collect_stranded(std::vector<Stranded>& stranded) {
  for (const auto& [key, fraction] : stranded_) stranded.push_back({key.first, key.second, fraction});
  stranded_.clear();
}

Account& Owner::account(CapId cap) {
  if (cap >= slots_.size()) slots_.resize(cap + 1);
  Slot& slot = slots_[cap];
  if (!slot.account) {
    slot.account = std::make_unique<Account>(cap, peers_, static_cast<Desks&>(*this));
    slot.place = caps_.size();
    caps_.push_back(cap);
  }
  return *slot.account;
}

void Owner::for_each_account(absl::FunctionRef<void(Account&)> visit) {
  for (const CapId cap : caps_) {
    visit(*slots_[cap].account);
    schedule(cap);
  }
}

void Owner::for_each_account_in(const CapSet& caps, absl::FunctionRef<void(CapId, Account&)> visit) {
  for (std::size_t bit = caps.find_first(); bit != CapSet::npos; bit = caps.find_next(bit)) {
    const auto cap = static_cast<CapId>(bit);
    if (!slots_[cap].account) continue;
    visit(cap, *slots_[cap].account);
    schedule(cap);
  }
}

void Owner::for_each_account_held_by(std::uint16_t server, absl::FunctionRef<void(Account&)> visit) {
  CapSet& may_hold = peers_[server].may_hold;
  CapSet held(may_hold.size());
  for_each_account_in(may_hold, [&](CapId cap, Account& books) {
    held[cap] = books.has_holder(server);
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
  for_each_account_in(unsettled_, [&](CapId, Account& books) { books.reconsider(now); });
  unsettled_.reset();
  reconsidered_at_ = now;
  reconsider_at_ = kNever;
}

TokenDesk* Owner::find_desk(CapId cap) {
  return cap < slots_.size() && slots_[cap].account ? slots_[cap].account->find_desk() : nullptr;
}

bool Owner::hand_over(Instant now, CapId cap, const AskedPacket& packet) {
  const bool taken = account(cap).take_handed(now, packet);
  schedule(cap);
  return taken;
}

void Owner::schedule(CapId cap) {
  Slot& slot = slots_[cap];
  Instant due = slot.account->serve_at();
  if (slot.turn == kNever) {
    due = std::min(due, slot.account->rebalance_at());
  } else if (const Instant turn = line_time_ + slot.account->handicap(); turn < slot.turn - kTurnGrain) {
    backlog_.emplace(slot.turn = turn, cap);
  }
  if (due < slot.wake_at) account_timers_.emplace(slot.wake_at = due, cap);
}

// Rebalances can wait, and then cover more news each. Tokens cannot, so every desk that is due is served.
void Owner::run_accounts(Instant now) {
  for (; !account_timers_.empty() && account_timers_.top().first <= now; account_timers_.pop()) {
    const auto [at, cap] = account_timers_.top();
    Slot& slot = slots_[cap];
    if (slot.wake_at != at) continue;
    slot.wake_at = kNever;
    woken_.push_back(cap);
    if (slot.turn == kNever && slot.account->rebalance_at() <= now)
      backlog_.emplace(slot.turn = line_time_ + slot.account->handicap(), cap);
  }
  for (std::size_t count = 0; count < kAccountsPerTick && !backlog_.empty();) {
    const auto [turn, cap] = backlog_.top();
    backlog_.pop();
    if (slots_[cap].turn != turn) continue;
    line_time_ = turn;
    rebalance(now, cap);
    ++count;
  }
  for (const CapId cap : woken_) {
    Account* const books = slots_[cap].account.get();
    if (books == nullptr) continue;
    if (books->serve_at() <= now) books->serve(now);
    schedule(cap);
  }
  woken_.clear();
}

void Owner::rebalance(Instant now, CapId cap) {
  Slot& slot = slots_[cap];
  slot.turn = kNever;
  slot.account->rebalance(now, limits(cap), started_at_ + kOverdraftWait, fresh_stranded_);
  ++stats_.rebalances;
  for (const Stranded& share : fresh_stranded_) {
    if (stranded_.size() >= kMaxStranded) break;
    double& fraction = stranded_[{share.cap, share.server}];
    fraction = std::max(fraction, share.fraction);
  }
  fresh_stranded_.clear();

  if (!slot.account->at_rest(now)) {
    schedule(cap);
    return;
  }
  slot.account.reset();
  slot.wake_at = kNever;
  slots_[caps_.back()].place = slot.place;
  caps_[slot.place] = caps_.back();
  caps_.pop_back();
}

const GroupLimits& Owner::limits(CapId cap) const {
  static constexpr GroupLimits kUnused{};
  return group_of(cap) < limits_.size() ? limits_[group_of(cap)] : kUnused;
}

}  // namespace tidegate
