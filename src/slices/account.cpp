#include "slices/account.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lease/standing.h"
#include "slices/rebalance.h"

namespace tidegate {
namespace {

// News shares a rebalance with what follows it: for at least this long, and the smaller it is the longer.
constexpr Duration kRebalanceGap = 1ms;
constexpr Duration kLazyRebalanceGap = 40ms;
constexpr Duration kDeskRebalanceGap = 4ms;

// A rebalance passes over every holder, and more holders bring more news.
constexpr Duration kGapForEachHolder = 40us;

// Asks that the token desk serves as it is can wait longer still.
constexpr Duration kSettledRebalanceGap = 150ms;

constexpr std::size_t kFewestSurprisePackets = 5;

// An overloaded owner lets a rebalance wait until this many bytes are lost, but no longer than that.
constexpr double kTurnBytes = 3000;
constexpr Duration kLongestTurn = 400ms;

// A server's figure follows a first large train only slowly, in case it came from a stall of its own.
[[nodiscard]] bool is_surprise(const Holder& holder, const Ask& ask, Rate cap) {
  const double expected = std::max<double>(holder.rate, bytes_per_second(holder.granted, cap));
  const double bytes = std::reduce(ask.lengths.begin(), ask.lengths.end(), 0.0);
  return ask.lengths.size() >= kFewestSurprisePackets && bytes > expected * to_seconds(kWindow);
}

}  // namespace

Account::Account(CapId id, AccountNumber number, Peers& peers, Desks& desks)
    : id_(id), number_(number), peers_(peers), desks_(desks) {
  ledger_.charge(std::int64_t{peers.default_slice} * std::ssize(peers.roster()));
}

void Account::forget_holding(Instant now, std::uint16_t server) {
  Holder* holder = find(server);
  if (holder == nullptr) return;
  if (matters(*holder)) touch(now);
  ledger_.release(now, holder->charged, now);
  *holder = {.server = server, .regime = Regime::kRoomy, .heard_at = now};
}

void Account::adopt(Instant now, std::uint16_t server, const Holding& holding) {
  ledger_.charge(holding.owed);
  ledger_.release(now, holding.owed, holding.owed_until);
  touch(now);
  if (holding.terms.regime == Regime::kQuiet) return;
  Holder& holder = hold(now, server);
  ledger_.charge(holding.terms.slice);
  ledger_.release(now, holder.charged, kLongAgo);
  holder.granted = holder.charged = holding.terms.slice;
  holder.regime = holding.terms.regime;
  holder.patience_ms = static_cast<std::uint16_t>(holding.terms.patience / 1ms);
  holder.thin = holder.granted == 0;
  record(now, holder, holding.demand);
  regime_ = std::max(regime_, holder.regime);
  if (holding.terms.patience < kLongestHold) overload_.assume_overloaded();
}

void Account::welcome(Instant now, std::uint16_t server, Instant default_since) {
  const Share held = peers_[server].default_slice;
  if (held == peers_.default_slice) return;
  Holder* holder = find(server);
  if (holder == nullptr || holder->regime == Regime::kQuiet) {
    // An earlier owner may have given this server's default to others.
    if (fits_since(default_since)) return;
    holder = &hold(now, server);
    ledger_.release(now, holder->charged - held, now);
    holder->granted = holder->charged = held;
    holder->regime = Regime::kRoomy;
  }
  peers_.grant(now, server, id_, {.slice = holder->granted, .regime = holder->regime}, now, Reply::kNone);
  holder->patience_ms = kLongestHold / 1ms;
}

void Account::reclaim(Instant now, std::uint16_t server) {
  Holder* holder = find(server);
  if (holder == nullptr) return;
  if (matters(*holder)) touch(now);
  reclaim(now, *holder);
}

void Account::reconsider(Instant now) {
  // A cap with room loses nothing by a silent server, until other news comes.
  if (passed_over_ || regime_ != Regime::kRoomy) touch(now);
}

bool Account::matters(const Holder& holder) const { return holder.charged > peers_.alone || holder.rate > 0; }

void Account::reclaim(Instant now, Holder& holder) {
  const Instant lease_ended = peers_[holder.server].lease_ended_by;
  const Share in_grace = std::min(holder.charged, peers_.even);
  const Share alone = std::min(in_grace, peers_.alone);
  ledger_.release(now, holder.charged - in_grace, lease_ended);
  ledger_.release(now, in_grace - alone, lease_ended + at_least(kGraceLength));
  holder = {
      .granted = alone, .charged = alone, .server = holder.server, .regime = Regime::kRoomy, .heard_at = now};
}

void Account::confirm_cut(Instant now, std::uint16_t server, Instant free_from, Rate cap) {
  Holder* holder = find(server);
  if (holder == nullptr || !holder->confirming()) return;
  ledger_.release(now, holder->charged - holder->granted, free_from);
  note_change(now, bytes_per_second(holder->charged - holder->granted, cap));
  holder->charged = holder->granted;
}

void Account::take_report(Instant now, std::uint16_t server, const Report& report, Rate cap) {
  if (report.late_bytes > 0 && cap.bits_per_second > 0) desk().charge_late(now, report.late_bytes, cap);
  rebalance_within(now, kSettledRebalanceGap);
  if (report.demand.rate == 0 && report.ask.lengths.empty() && find(server) == nullptr) return;
  Holder& holder = hold(now, server);
  const double change = report.demand.rate - holder.rate;
  if (holder.granted == 0 && holder.rate == 0) holder.thin = true;
  holder.coupled = report.coupled;
  note_bridged(now, holder, report);
  record(now, holder, report.demand);
  const bool stays_thin = holder.thin && !holder.bridged && holders_.size() > 1 && holder.granted == 0 &&
                          (holder.arrivals < 2 || holder.rate < holder.lump * thin_below_);
  if (!stays_thin) note_change(now, holder.thin ? holder.rate : change);
  if (report.ask.lengths.empty()) return;

  const bool joint = report.ask.with != 0;
  // A slice overflows only until it is raised, and its demand is known already.
  const bool overflow = !holder.thin && !joint && !is_surprise(holder, report.ask, cap);
  desk().add(now, server, report.ask, overflow);
  if (!overflow) count_asked(now, report.ask, report.ask.with);
  note_asked(now, cap);
}

// The packets that such a server has asked for are about to be demand for its slice, and must not count
// twice.
void Account::note_bridged(Instant now, Holder& holder, const Report& report) {
  if (report.bridged && !holder.bridged && desk_) {
    desk_->forget_joint(holder.server);
    touch(now);
  }
  const bool goes_on = holder.bridged && report.demand.rate > holder.rate / 2;
  holder.bridged = report.demand.rate > 0 && (report.bridged || goes_on);
}

void Account::expect_handed(Instant now, const Ask& ask, CapId first, Rate cap) {
  count_asked(now, ask, first);
  rebalance_within(now, kSettledRebalanceGap);
  note_asked(now, cap);
}

void Account::count_asked(Instant now, const Ask& ask, CapId other_cap) {
  const TokenDesk* const other = other_cap == 0 ? nullptr : desks_.find_desk(other_cap);
  if (other_cap != 0) desk().expect_joint_traffic(now);
  float part = part_passed(other == nullptr ? 0 : other->load());
  if (other_cap != 0 && ask.with == id_) part *= desk().yield().part(now);
  for (const std::uint32_t length : ask.lengths) desk().demand().add(now, length, part);
}

bool Account::take_handed(Instant now, const AskedPacket& packet) {
  serve_at_ = now;
  return desk().take_handed(now, packet);
}

void Account::note_asked(Instant now, Rate cap) {
  serve_at_ = now;
  const double desk_rate = bytes_per_second(desk_->share(), cap);
  if (desk_->share() == 0) {
    touch(now);
  } else if (desk_->demand().has_news(now, regime_, desk_rate, false)) {
    note_change(now, desk_->demand().current(now, regime_).rate - desk_->demand().reported());
  }
}

void Account::note_change(Instant now, double bytes_per_second) {
  urgency_ += std::abs(bytes_per_second);
  const Duration wait = news_due(now, urgency_, regime_ >= Regime::kFull) - now;
  rebalance_within(now, std::clamp<Duration>(wait, kRebalanceGap, kLazyRebalanceGap));
}

void Account::rebalance_within(Instant now, Duration gap) {
  gap = std::max(gap, std::ssize(holders_) * kGapForEachHolder);
  rebalance_at_ = std::min(rebalance_at_, std::max(now, rebalanced_at_ + gap));
}

void Account::close_desk(Instant now) {
  if (desk_) set_desk_share(now, 0, 0);
}

void Account::rebalance(Instant now, const GroupLimits& limits, Instant overdrafts_from,
                        std::vector<Stranded>& stranded) {
  rebalance_at_ = Rebalance(*this, now, limits).run(overdrafts_from, stranded);
  rebalanced_at_ = now;
  urgency_ = 0;
  serve(now);
}

void Account::serve(Instant now) {
  serve_at_ = desk_ ? desk_->serve(now, desks_) : kNever;
  // Packets that wait at the desk of a cap with room are waiting for the desk's share to be raised.
  if (regime_ < Regime::kFull && desk_ && desk_->has_waiting()) rebalance_within(now, kDeskRebalanceGap);
}

Duration Account::handicap() const {
  const double at_stake = urgency_ + (desk_ ? desk_->least_rate() : 0);
  return from_seconds(std::min(to_seconds(kLongestTurn), kTurnBytes / std::max(1.0, at_stake)));
}

void Account::list_stranded(std::vector<Stranded>& stranded) const {
  for (const Holder& holder : holders_) {
    if (!peers_[holder.server].answering() && holder.charged > peers_.alone) {
      stranded.push_back({id_, holder.server, to_fraction(holder.charged)});
    }
  }
}

void Account::touch(Instant now) { rebalance_within(now, kRebalanceGap); }

bool Account::at_rest(Instant now) const {
  constexpr Duration kOverdraftMemory = 3s;
  return holders_.empty() && !desk_ && now > overdraft_until_ + kOverdraftMemory &&
         ledger_.next_release(now - kWindow) == kNever;
}

Holder* Account::find(std::uint16_t server) {
  const auto place = std::ranges::lower_bound(holders_, server, {}, &Holder::server);
  return place != holders_.end() && place->server == server ? &*place : nullptr;
}

Holder& Account::hold(Instant now, std::uint16_t server) {
  if (Holder* holder = find(server)) return *holder;
  peers_.note_holder(server, number_);
  const Holder fresh{
      .granted = peers_.default_slice, .charged = peers_.default_slice, .server = server, .heard_at = now};
  return *holders_.insert(std::ranges::lower_bound(holders_, server, {}, &Holder::server), fresh);
}

void Account::record(Instant now, Holder& holder, const Demand& demand) {
  holder.rate = static_cast<float>(demand.rate);
  holder.lump = static_cast<float>(demand.lump);
  holder.arrivals = static_cast<std::uint16_t>(std::min(demand.arrivals, 60000.0));
  holder.heard_at = now;
}

TokenDesk& Account::desk() {
  if (!desk_) desk_ = std::make_unique<TokenDesk>(id_, peers_);
  return *desk_;
}

void Account::set_desk_share(Instant now, Share slice, Share overdraft) {
  const Instant since = slice > desk_slice_ ? ledger_.take(now, slice - desk_slice_) : now;
  const Instant free_from = desk().set_share(now, slice + overdraft, overdraft > 0 ? now : since);
  if (slice < desk_slice_) ledger_.release(now, desk_slice_ - slice, free_from);
  desk_slice_ = slice;
}

}  // namespace tidegate
