#include "slices/account.h"

#include <algorithm>
#include <numeric>

#include "lease/standing.h"

namespace tidegate {
namespace {

// Reports that come closer together than this share a rebalance.
constexpr Duration kRebalanceGap = 1ms;

// The same, for asks that bring no news.
constexpr Duration kLazyRebalanceGap = 25ms;

}  // namespace

Account::Account(CapId id, Peers& peers) : id_(id), peers_(peers) {
  ledger_.charge(std::int64_t{peers.default_slice} * std::ssize(peers.roster()));
}

void Account::forget_holding(Instant now, std::uint16_t server) {
  Holder* holder = find(server);
  if (holder == nullptr) return;
  reconsider(now, server);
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
  thin_level_since_ = now;
  if (holding.terms.patience < kLongestHold) overloaded_since_ = kLongAgo;
}

void Account::welcome(Instant now, std::uint16_t server, Instant default_since) {
  const Share held = peers_[server].default_slice;
  if (held == peers_.default_slice) return;
  Holder* holder = find(server);
  if (holder == nullptr || holder->regime == Regime::kQuiet) {
    // An earlier owner may have given this server's default to others.
    if (ledger_.free_since(default_since) >= 0) return;
    holder = &hold(now, server);
    ledger_.release(now, holder->charged - held, now);
    holder->granted = holder->charged = held;
    holder->regime = Regime::kRoomy;
  }
  peers_.grant(now, server, id_, {.slice = holder->granted, .regime = holder->regime}, now, false);
  holder->patience_ms = 0;
}

void Account::reclaim(Instant now, std::uint16_t server) {
  Holder* holder = find(server);
  if (holder == nullptr) return;
  reconsider(now, server);
  reclaim(now, *holder);
}

void Account::reconsider(Instant now, std::uint16_t server) {
  const Holder* holder = find(server);
  if (holder != nullptr && (holder->charged > peers_.alone || holder->rate > 0)) touch(now);
}

void Account::reclaim(Instant now, Holder& holder) {
  const Instant lease_ended = peers_[holder.server].lease_ended_by;
  const Share in_grace = std::min(holder.charged, peers_.even);
  const Share alone = std::min(in_grace, peers_.alone);
  ledger_.release(now, holder.charged - in_grace, lease_ended);
  ledger_.release(now, in_grace - alone, lease_ended + at_least(kGraceLength));
  holder = {
      .granted = alone, .charged = alone, .server = holder.server, .regime = Regime::kRoomy, .heard_at = now};
}

void Account::confirm_cut(Instant now, std::uint16_t server, Instant free_from) {
  Holder* holder = find(server);
  if (holder == nullptr || !holder->confirming()) return;
  ledger_.release(now, holder->charged - holder->granted, free_from);
  holder->charged = holder->granted;
  touch(now);
}

void Account::take_report(Instant now, std::uint16_t server, const Report& report, Rate cap) {
  if (report.late_bytes > 0 && cap.bits_per_second > 0) desk().charge_late(now, report.late_bytes, cap);
  if (report.demand.rate == 0 && report.ask.lengths.empty() && find(server) == nullptr) {
    touch(now);
    return;
  }
  Holder& holder = hold(now, server);
  urgency_ += std::abs(report.demand.rate - holder.rate);
  record(now, holder, report.demand);
  if (report.ask.lengths.empty()) {
    touch(now);
    return;
  }

  desk().add(now, server, report.ask, peers_);
  serve_at_ = now;
  const std::uint64_t bytes =
      std::accumulate(report.ask.lengths.begin(), report.ask.lengths.end(), std::uint64_t{0});
  if (holder.thin || (regime_ < Regime::kFull && holder.rate < 100 * holder.lump))
    desk_->demand().add(now, bytes);
  const double desk_rate = to_fraction(desk_->share()) * static_cast<double>(cap.bits_per_second) / 8;
  const bool settled = holder.thin && holder.arrivals > 32 && holder.charged == 0 &&
                       regime_ >= Regime::kFull && !desk_->demand().has_news(now, regime_, desk_rate, false);
  if (settled) {
    rebalance_at_ = std::min(rebalance_at_, std::max(now, rebalanced_at_ + kLazyRebalanceGap));
  } else {
    touch(now);
  }
}

void Account::close_desk(Instant now) {
  if (desk_) set_desk_share(now, 0, 0);
}

bool Account::involves(std::uint16_t server) const {
  return std::ranges::binary_search(holders_, server, {}, &Holder::server);
}

void Account::touch(Instant now) {
  rebalance_at_ = std::min(rebalance_at_, std::max(now, rebalanced_at_ + kRebalanceGap));
}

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
  if (!desk_) desk_ = std::make_unique<TokenDesk>();
  return *desk_;
}

void Account::set_desk_share(Instant now, Share slice, Share overdraft) {
  const Instant since = slice > desk_slice_ ? ledger_.take(now, slice - desk_slice_) : now;
  const Instant free_from = desk().set_share(now, slice + overdraft, overdraft > 0 ? now : since, peers_);
  if (slice < desk_slice_) ledger_.release(now, desk_slice_ - slice, free_from);
  desk_slice_ = slice;
}

}  // namespace tidegate
