// Where an Account puts its pool: with the owner while it is seldom asked, and otherwise on a server.
#include <algorithm>

#include "allocate/account.h"

namespace tidegate {
namespace {

[[nodiscard]] bool can_host(Instant now, const ServerView& server) {
  return server.reach == Reach::kNear && !server.lapsed && now >= server.unfit_until;
}

[[nodiscard]] bool differ(double one, double other) {
  return std::abs(one - other) > tuning::kFairnessChange * std::max(one, other);
}

}  // namespace

void Account::adopt(Instant now, ServerIndex host, const HostedHolding& holding) {
  if (holding.owed_until > now) ledger_.adopt_debt(now, holding.owed, holding.owed_until);
  ledger_.adopt_hosted(now, host, holding.share);
  claim(host);
  touch();
  if (holding.share == 0 || host_ != kAtOwner || has_plan()) return;
  move_pool(now, host);
  load_ = holding.load;
}

void Account::report(Instant now, ServerIndex host, const PoolLoad& load) {
  if (load.lapsed) fleet_.servers[host].unfit_until = now + tuning::kUnfitTime;
  if (host != host_) return fleet_.send(now, host, cap_, std::nullopt);
  const bool pressed = load_.pressed;
  load_ = load;
  load_.pressed |= pressed;
  touch();
}

void Account::confirm_hosted(Instant now, ServerIndex host, Instant free_from) {
  ledger_.confirm_hosted(now, host, free_from);
  touch();
}

void Account::choose_host(Instant now) {
  const double arrivals = load_.asked.arrivals();
  const bool is_busy = arrivals > fleet_.hosted_arrivals || (terms_.fairness.full && arrivals > 0);
  if (is_busy || arrivals > fleet_.hosted_arrivals / 4) asked_often_at_ = now;
  // Only the owner's own pool can overdraw.
  const bool overdraws = mode_ == Mode::kLoose && recoverable_ > to_share(tuning::kFinestChange);
  // A host's debt must end with its short lease, which is too soon for huge trains.
  if (load_.huge_trains) huge_seen_at_ = now;
  const bool needs_owner = overdraws || now < huge_seen_at_ + tuning::kHostedIdle;
  if (host_ != kAtOwner) {
    const ServerView& view = fleet_.servers[host_];
    // A host that is late once keeps its pool: the share could not follow before the short lease ends.
    const bool stays = !view.gone && !view.lapsed && now >= view.unfit_until && view.reach != Reach::kFar &&
                       view.reach != Reach::kShaky;
    if (needs_owner || !stays || now > asked_often_at_ + tuning::kHostedIdle) move_pool(now, kAtOwner);
  }
  if (host_ != kAtOwner || !is_busy || needs_owner || fleet_.roster.empty()) return;
  const std::uint64_t hash = cap_ * 0x9e37'79b9'7f4a'7c15 >> 32U;
  const auto step = static_cast<std::size_t>(hash % 7 + 1);
  for (std::size_t i = 0; i < std::min<std::size_t>(fleet_.roster.size(), 16); ++i) {
    const ServerIndex server = fleet_.roster[(hash / 7 + i * step) % fleet_.roster.size()];
    if (can_host(now, fleet_.servers[server])) return move_pool(now, server);
  }
}

void Account::move_pool(Instant now, Host host) {
  if (host_ != kAtOwner && fleet_.servers[host_].session != 0) fleet_.send(now, host_, cap_, std::nullopt);
  host_ = host;
  moved_at_ = asked_often_at_ = now;
  host_told_at_ = kLongAgo;
  for (Holder& holder : holders_) holder.told_version = kStaleFairness;
}

void Account::place_pool(Instant now, Share overdraft) {
  const auto propose = [&](ServerIndex host, Share share) {
    if (const std::optional<Grant> grant = ledger_.propose_hosted(now, host, share))
      fleet_.send(now, cap_, *grant);
  };
  for (const Ledger::Entry& entry : std::vector(ledger_.hosts())) {
    if (entry.server != host_ && fleet_.servers[entry.server].reach != Reach::kSilent)
      propose(entry.server, 0);
  }
  ledger_.propose_pool(now, host_ == kAtOwner ? planned_pool_ : 0, overdraft, mode_);
  wants_share_ = host_ == kAtOwner && ledger_.pool_share() < planned_pool_;
  if (host_ == kAtOwner || !can_host(now, fleet_.servers[host_])) return;
  propose(host_, planned_pool_);
  const Ledger::Entry entry = ledger_.hosted(host_);
  wants_share_ = entry.granted < planned_pool_ && entry.charged == entry.granted;
}

bool Account::host_lacks_terms() const {
  const Limits& told = host_terms_.limits;
  const Limits& limits = terms_.limits;
  return host_told_at_ == kLongAgo || host_terms_.version != terms_.version ||
         differ(host_terms_.capacity, terms_.capacity) || differ(told.burst, limits.burst) ||
         differ(to_seconds(told.queue), to_seconds(limits.queue)) || differ(told.lump, limits.lump) ||
         differ(told.spread, limits.spread) || told.catch_up != limits.catch_up;
}

void Account::tell_host(Instant now) {
  if (fleet_.servers[host_].reach == Reach::kSilent) return;
  host_terms_ = terms_;
  host_told_at_ = now;
  fleet_.send(now, host_, cap_, terms_);
}

}  // namespace tidegate
