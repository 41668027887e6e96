#include <algorithm>
#include <cmath>
#include <numeric>

#include "slices/account.h"
#include "slices/shares.h"

namespace tidegate {
namespace {

// A move makes demand look doubled for a moment. Queues are shortened only for an overload that outlasts
// that.
constexpr double kOverloadLevel = 0.97;
constexpr Duration kOverloadProof = 200ms;
constexpr Duration kLongestDip = 150ms;

constexpr auto kThinLevelDwell = from_seconds(0.2);

// A share that becomes free sooner than this is planned with.
constexpr Duration kSoon = 30ms;

// Loose mode: an episode's worth, at the whole cap, keeps the worst second under 140%.
constexpr Duration kOverdraftLength = 380ms;
constexpr Duration kOverdraftPause = 2s;

// A server that has had no demand for this long goes back to the default slice, if the cap is quiet.
constexpr Duration kIdleLife = 12s;
constexpr Duration kHousekeepingGap = 4s;

constexpr auto kUnfairnessProof = from_seconds(0.2);
constexpr auto kProbeGap = from_seconds(0.06);
constexpr double kProbeWorth = 0.04;

constexpr double kShakyPart = 0.03;

// Less than this is not worth a message.
constexpr double kCrumb = 0.0005;

}  // namespace

// One pass over a cap: measure, plan, cut what others need, hand out what is free, and tell the servers.
class Account::Rebalance {
 public:
  Rebalance(Account& account, Instant now, const GroupLimits& limits)
      : account_(account),
        peers_(account.peers_),
        now_(now),
        cap_(limits.cap(direction_of(account.id_))),
        cap_bytes_(std::max(1.0, static_cast<double>(cap_.bits_per_second) / 8)),
        loose_(limits.mode == Mode::kLoose),
        tokens_allowed_(now < peers_.vouched_until && cap_.bits_per_second > 0) {}

  // Returns when to rebalance again if no report comes.
  Instant run(Instant overdrafts_from, std::vector<Stranded>& stranded) {
    gather();
    choose_thin_level();
    if (sort_out_thin()) gather();
    if (defaults_ > 0 && !is_roomy(pressure_, budget_)) {
      recall_defaults();
      gather();
    }
    account_.regime_ = choose_regime(pressure_, budget_, account_.regime_);
    track_overload();

    const double reserve = divide(claims_, pressure_, budget_, account_.regime_);
    cut(reserve);
    set_desk(std::min(account_.desk_slice_, shares_.back().slice), 0);
    raise();
    if (loose_ && now_ >= overdrafts_from) overdraw();
    publish();
    if (pressure_.demand > budget_ && stuck_ > kCrumb) list_stranded(stranded);
    if (account_.regime_ == Regime::kRoomy) retire_idle();
    wake_at(account_.ledger_.next_release(now_));
    return next_;
  }

 private:
  // What a claim is to be given.
  struct Outcome {
    Holder* holder = nullptr;  // Null for the token desk, which is the last claim.
    Share slice = 0;
    Share overdraft = 0;
    Instant since;
  };

  [[nodiscard]] Claim claim_of(double rate, double lump, double arrivals, Share held) const {
    return {.demand = rate / cap_bytes_,
            .lump = std::max(1.0, lump) / cap_bytes_,
            .error = 1 / std::sqrt(std::max(1.0, arrivals)),
            .held = to_fraction(held)};
  }

  [[nodiscard]] Claim claim_of(const Holder& holder) const {
    return claim_of(cap_.bits_per_second == 0 ? 0 : holder.rate, holder.lump, holder.arrivals,
                    holder.granted);
  }

  void gather() {
    claims_.clear();
    shares_.clear();
    claims_.reserve(account_.holders_.size() + 1);
    shares_.reserve(account_.holders_.size() + 1);
    stuck_ = 0;
    double idle_bytes = 0;
    for (Holder& holder : account_.holders_) {
      if (!peers_[holder.server].answering()) {
        stuck_ += to_fraction(holder.charged);
        continue;
      }
      if (holder.rate == 0 && holder.charged == 0 && holder.overdraft == 0) continue;
      const Claim& claim =
          claims_.emplace_back(holder.thin ? Claim{.held = to_fraction(holder.granted)} : claim_of(holder));
      if (claim.demand > 0) idle_bytes += std::min<double>(holder.lump, 3000);
      shares_.push_back({&holder, holder.granted, 0, now_});
    }
    gather_desk();
    discount_shaky();
    pressure_ = measure(claims_);

    // Each slice wastes about a packet a second, and tokens the time that they spend in flight. Handing out a
    // little more than the cap makes up for that, and for the drift allowance.
    const double waste = 2 * idle_bytes / cap_bytes_ + 0.008 * std::min(1.0, claims_.back().demand);
    total_ = std::min(to_fraction(kLedgerLimit), to_seconds(kWindow) + 0.0005 + waste);
    const Ledger& ledger = account_.ledger_;
    stuck_ += static_cast<double>(ledger.free_since(kNever) - ledger.free_since(now_ + kSoon)) / kWholeCap;
    defaults_ = to_fraction(peers_.default_slice) *
                static_cast<double>(peers_.roster().size() - account_.holders_.size());
    budget_ = std::max(0.0, total_ - stuck_ - defaults_);
  }

  // Where the others could fill the cap, servers on a bad path get only a little: it would be stuck with
  // them.
  void discount_shaky() {
    double sound = claims_.back().demand;
    double shaky = 0;
    const auto is_shaky = [&](std::size_t i) { return peers_[shares_[i].holder->server].shaky(now_); };
    for (std::size_t i = 0; i + 1 < claims_.size(); ++i) (is_shaky(i) ? shaky : sound) += claims_[i].demand;
    const double allowed = sound > 1.1 ? kShakyPart * sound : shaky;
    for (std::size_t i = 0; i + 1 < claims_.size() && shaky > allowed; ++i) {
      if (!is_shaky(i)) continue;
      claims_[i].demand *= allowed / shaky;
      wake_at(std::max(now_ + 100ms, peers_[shares_[i].holder->server].shaky_until));
    }
  }

  // The desk sees a stop sooner than any one server does, but clumped asks can mislead it for long.
  [[nodiscard]] double most_thin_rate() const {
    constexpr double kNewcomerLumps = 60;
    double rate = 0;
    for (const Holder& holder : account_.holders_) {
      if (!holder.thin || holder.rate == 0) continue;
      rate += holder.arrivals < 3 ? std::max<double>(holder.rate, kNewcomerLumps * holder.lump)
                                  : holder.rate * (1 + 1 / std::sqrt(holder.arrivals));
    }
    return std::min(1.1 * rate, 8 * cap_bytes_);
  }

  [[nodiscard]] double least_thin_rate() const {
    double rate = 0;
    for (const Holder& holder : account_.holders_) {
      if (holder.thin && holder.arrivals >= 3 && now_ < holder.heard_at + kLongestHold) rate += holder.rate;
    }
    return rate;
  }

  void gather_desk() {
    Demand demand;
    if (account_.desk_ && tokens_allowed_) {
      DemandWatch& watch = account_.desk_->demand();
      demand = watch.report(now_, account_.regime_);
      wake_at(watch.silence_due(account_.regime_));
      // A share must pay for a whole packet within the desk's horizon to be of any use.
      demand.rate =
          std::min(demand.rate, account_.regime_ >= Regime::kFull ? most_thin_rate() : 8 * cap_bytes_);
      // Asks come in waves, so a fall is believed only once the desk has run out of work.
      if (account_.regime_ >= Regime::kFull && account_.desk_->busy(now_)) {
        const double steady = 0.8 * least_thin_rate();
        if (steady > demand.rate) wake_at(now_ + 15ms);
        demand.rate = std::max(demand.rate, steady);
      }
      if (const double least = account_.desk_->least_rate(); least > demand.rate) {
        demand.rate = least;
        wake_at(now_ + 10ms);
      }
    }
    claims_.push_back(claim_of(demand.rate, demand.lump, demand.arrivals, account_.desk_slice_));
    shares_.push_back({nullptr, account_.desk_slice_, 0, now_});
  }

  // Gives every server a Holder, so that its default slice can be cut like any other.
  void recall_defaults() {
    for (const std::uint16_t server : peers_.roster()) {
      if (account_.involves(server)) continue;
      Holder& holder = account_.hold(now_, server);
      if (peers_[server].state == Peer::State::kGone) account_.reclaim(now_, holder);
    }
  }

  void choose_thin_level() {
    std::vector<Claim> all;
    all.reserve(shares_.size());
    for (const Outcome& share : shares_) {
      if (share.holder != nullptr && share.holder->rate > 0) all.push_back(claim_of(*share.holder));
    }
    const ThinMargins margins = thin_margins(all);
    const double spare = budget_ + defaults_ - pressure_.demand - 0.04;
    int& level = account_.thin_level_;
    Instant& since = account_.thin_level_since_;
    if (const int needed = thin_level(margins, spare); needed > level) {
      level = needed;
      since = now_;
    } else if (const int enough = thin_level(margins, 0.6 * spare); enough >= level) {
      since = now_;
    } else if (now_ >= since + kThinLevelDwell) {
      level = enough;
    } else {
      wake_at(since + kThinLevelDwell);
    }
  }

  // Moves servers between slices and the token desk. Returns whether any moved.
  bool sort_out_thin() {
    double reported = 0;
    for (const Holder& holder : account_.holders_) reported += holder.rate / cap_bytes_;
    const double load = reported;
    account_.thin_below_ = fewest_lumps(account_.thin_level_) * std::max(1.0, load);
    const double desk_demand = claims_.back().demand;
    double moved = 0;
    bool changed = false;
    bool any_thin = false;
    for (const Outcome& share : shares_) {
      Holder* holder = share.holder;
      if (holder == nullptr) continue;
      Claim claim = claim_of(*holder);
      // A server without a slice does not report silence.
      if (holder->thin && holder->granted == 0 &&
          to_seconds(now_ - holder->heard_at) * claim.demand > 5 * claim.lump + 0.02 * claim.demand) {
        claim.demand = holder->rate = 0;
      }
      // One server that carries it all is a central policer already.
      const bool sole = holder->arrivals >= 3 && claim.demand > (holder->thin ? 0.97 : 0.85) * reported;
      const bool thin = tokens_allowed_ && peers_[holder->server].prompt() && !sole &&
                        is_thin(claim, load, account_.thin_level_, holder->thin);
      any_thin = any_thin || (thin && claim.demand > 0);
      if (thin == holder->thin) continue;
      holder->thin = thin;
      moved += thin ? claim.demand : -claim.demand;
      changed = true;
    }
    if (changed && desk_demand > 0)
      account_.desk_->demand().rescale(any_thin ? std::max(0.05, 1 + moved / desk_demand) : 0);
    return changed;
  }

  void track_overload() {
    Instant& since = account_.overloaded_since_;
    Instant& dip = account_.dip_since_;
    if (dip != kNever && now_ >= dip + kLongestDip) since = dip = kNever;
    if (pressure_.demand >= (since == kNever ? kOverloadLevel : kOverloadLevel - 0.03)) {
      since = std::min(since, now_);
      dip = kNever;
    } else if (since != kNever) {
      dip = std::min(dip, now_);
      wake_at(dip + kLongestDip);
    }
    if (since != kNever) wake_at(since + kOverloadProof);
    overloaded_ = since != kNever && std::min(now_, dip) >= since + kOverloadProof;
  }

  [[nodiscard]] bool may_change(std::size_t i) const {
    return shares_[i].holder == nullptr || !shares_[i].holder->confirming();
  }

  void set(std::size_t i, Share slice) {
    shares_[i].slice = slice;
    claims_[i].held = to_fraction(slice);
  }

  // The claims for which `gap` is positive, widest first.
  template <typename Gap>
  [[nodiscard]] std::vector<std::pair<double, std::size_t>> ranked(Gap gap) const {
    std::vector<std::pair<double, std::size_t>> order;
    for (std::size_t i = 0; i < claims_.size(); ++i) {
      if (const double width = gap(claims_[i]); width > 1e-7 && may_change(i)) order.emplace_back(width, i);
    }
    std::ranges::sort(order, std::greater{});
    return order;
  }

  // On a full cap, a share that is all in use is moved only for fairness. Each move wastes a little, and more
  // if the demand that called for it was a flicker, so that waits until the imbalance has lasted. Meanwhile
  // the holders are asked whether they really still have their traffic.
  [[nodiscard]] bool fairness_due() {
    if (account_.regime_ < Regime::kFull) return true;
    const bool fair = std::ranges::none_of(
        claims_, [](const Claim& claim) { return claim.held < claim.low || claim.held > claim.high; });
    Instant& since = account_.unfair_since_;
    if (fair) since = kNever;
    if (fair) account_.fair_load_ = pressure_.demand;
    if (fair || now_ >= since + kUnfairnessProof) return !fair;
    since = std::min(since, now_);
    wake_at(since + kUnfairnessProof);
    return false;
  }

  void cut(double reserve) {
    const bool fairness = fairness_due();
    const auto spares = [&](const Claim& claim) {
      return fairness || claim.held > claim.demand * (1 - claim.error / 2);
    };
    double missing = reserve - budget_;
    double starved = 0;
    for (std::size_t i = 0; i < claims_.size(); ++i) {
      const Claim& claim = claims_[i];
      const Holder* holder = shares_[i].holder;
      // A server that has a slice of a full cap does not ask for tokens.
      const bool in_the_way =
          holder != nullptr && holder->thin && holder->rate > 0 && account_.regime_ >= Regime::kFull;
      if (may_change(i) && ((claim.held > claim.high && spares(claim)) || in_the_way)) {
        set(i, std::min(shares_[i].slice, to_share(claim.target)));
      }
      missing += claim.held < claim.low ? claim.target : claim.held;
      if (claim.held < claim.target / 2) starved += claim.target - claim.held;
    }
    if (missing <= kCrumb) return;
    for (const auto& [excess, i] :
         ranked([&](const Claim& claim) { return spares(claim) ? claim.held - claim.target : 0; })) {
      // What the desk holds is as good as kept in reserve.
      if (shares_[i].holder != nullptr || missing > reserve + kCrumb) set(i, to_share(claims_[i].target));
      missing -= excess;
      if (missing <= 0) break;
    }
    if (fairness && account_.regime_ >= Regime::kFull) account_.unfair_since_ = kNever;
    probing_ =
        !fairness && std::min(missing, starved) > kProbeWorth && now_ >= account_.probed_at_ + kProbeGap;
    if (!probing_) return;
    account_.probed_at_ = now_;
    // A cap that was only just full can catch up on what waits through a move.
    if (account_.fair_load_ < 1.03) {
      account_.overloaded_since_ = now_;
      overloaded_ = false;
      wake_at(now_ + kOverloadProof);
    }
    if (account_.desk_) account_.desk_->demand().suspect_move(now_);
    if (account_.desk_) wake_at(std::max(now_ + 1ms, account_.desk_->demand().silence_due(account_.regime_)));
  }

  void raise() {
    const auto unallotted = static_cast<std::int64_t>(kLedgerLimit - total_ * kWholeCap);
    auto free = static_cast<Share>(
        std::clamp<std::int64_t>(account_.ledger_.free_since(now_) - unallotted, 0, kLedgerLimit));
    const auto give = [&](std::size_t i, Share amount) {
      amount = std::min(amount, free);
      if (amount <= 0) return;
      free -= amount;
      set(i, shares_[i].slice + amount);
      if (shares_[i].holder == nullptr) {
        set_desk(shares_[i].slice, 0);
      } else {
        shares_[i].since = account_.ledger_.take(now_, amount);
      }
    };

    // Packets that wait at the desk come first, if there is room: their servers have nothing else.
    const bool full = account_.regime_ >= Regime::kFull;
    if (!full && tokens_allowed_ && account_.desk_ && account_.desk_->has_waiting()) {
      give(claims_.size() - 1, std::min(free / 2, account_.desk_->share_wanted(cap_) - account_.desk_slice_));
    }
    const auto starved = [](const Claim& claim) {
      return claim.held < claim.low ? claim.target - claim.held : 0;
    };
    for (const auto& [gap, i] : ranked(starved)) {
      if (free > to_share(std::min(kCrumb, gap / 4))) give(i, to_share(gap));
    }
    if (!full || free < to_share(2 * kCrumb)) return;
    for (const auto& [gap, i] : ranked([](const Claim& claim) { return claim.target - claim.held; })) {
      if (free > to_share(kCrumb / 2) && shares_[i].since == now_) give(i, to_share(gap));
    }
  }

  // Lends what silent servers hold, outside the ledger, for one episode.
  void overdraw() {
    const double amount = std::min({stuck_, 1.0, 1.15 * pressure_.demand - budget_});
    Instant& until = account_.overdraft_until_;
    if (amount < 0.02 || pressure_.demand < budget_) return;
    if (now_ >= until + kOverdraftPause) until = now_ + kOverdraftLength;
    if (now_ >= until) return;
    wake_at(until);
    for (std::size_t i = 0; i < claims_.size(); ++i)
      shares_[i].overdraft = to_share(amount * claims_[i].demand / pressure_.demand);
  }

  void set_desk(Share slice, Share overdraft) {
    if (!account_.desk_) return;
    // Lowering an overdraft and raising it again would lose the desk's savings.
    const Share kept = now_ < account_.overdraft_until_ ? account_.desk_->share() - account_.desk_slice_ : 0;
    account_.set_desk_share(now_, slice, std::max(overdraft, kept));
  }

  [[nodiscard]] Duration patience(const Claim& claim) const {
    if (!overloaded_ || claim.held <= 0 || account_.regime_ < Regime::kFull) return kLongestHold;
    return overload_patience(claim.lump, claim.held, pressure_.demand);
  }

  [[nodiscard]] float load() const {
    return account_.regime_ < Regime::kFull ? 0 : static_cast<float>(std::max(1.0, pressure_.demand));
  }

  void publish() {
    if (account_.desk_) account_.set_desk_share(now_, shares_.back().slice, shares_.back().overdraft);
    account_.desk_manner_ = {patience(claims_.back()), load()};
    for (std::size_t i = 0; i + 1 < claims_.size(); ++i) {
      if (may_change(i))
        publish(*shares_[i].holder, shares_[i],
                shares_[i].holder->coupled ? kLongestHold : patience(claims_[i]));
    }
  }

  void publish(Holder& holder, const Outcome& outcome, Duration patience) {
    const auto patience_ms = static_cast<std::uint16_t>(patience / 1ms);
    const bool new_slice = outcome.slice != holder.granted;
    const bool new_overdraft =
        outcome.overdraft < holder.overdraft || outcome.overdraft > holder.overdraft + holder.overdraft / 4;
    const std::uint16_t old_ms = holder.patience_ms == 0 ? kLongestHold / 1ms : holder.patience_ms;
    const bool new_manner = (holder.regime != account_.regime_ &&
                             (holder.rate > 100 * holder.lump ||
                              (holder.regime >= Regime::kFull) != (account_.regime_ >= Regime::kFull))) ||
                            patience_ms > 2 * old_ms || old_ms > 2 * patience_ms;
    const auto load_tenths = static_cast<std::uint8_t>(std::min(255.0F, load() * 10));
    const bool new_load = holder.coupled && std::abs(load_tenths - holder.load_tenths) > 2 + load_tenths / 5;
    const bool listens = holder.granted > 0 && holder.rate > 0 && !holder.thin;
    if (!new_slice && !new_overdraft && !(listens && (new_manner || new_load || probing_))) return;

    const bool is_cut = outcome.slice < holder.granted;
    peers_.grant(
        now_, holder.server, account_.id_,
        {outcome.slice, account_.regime_, patience, load(), outcome.overdraft, account_.overdraft_until_},
        outcome.since,
        is_cut                   ? Reply::kRelease
        : probing_ && !new_slice ? Reply::kIfSilent
                                 : Reply::kNone,
        news_due(now_,
                 to_fraction((probing_ ? holder.granted : 0) + outcome.slice + outcome.overdraft -
                             holder.granted - holder.overdraft) *
                     cap_bytes_,
                 account_.regime_ >= Regime::kFull));
    holder.granted = outcome.slice;
    holder.charged = std::max(holder.charged, outcome.slice);
    holder.overdraft = outcome.overdraft;
    holder.regime = account_.regime_;
    holder.patience_ms = patience_ms;
    holder.load_tenths = load_tenths;
  }

  void list_stranded(std::vector<Stranded>& stranded) const {
    for (const Holder& holder : account_.holders_) {
      if (!peers_[holder.server].answering() && holder.charged > peers_.alone) {
        stranded.push_back({account_.id_, holder.server, to_fraction(holder.charged)});
      }
    }
  }

  // Undoes, for a cap that has gone quiet, everything that costs memory or makes a first packet wait.
  void retire_idle() {
    wake_at(now_ + kHousekeepingGap);
    if (pressure_.demand + pressure_.margin > 0.25 * (budget_ + defaults_)) return;
    std::erase_if(account_.holders_, [&](Holder& holder) { return retire(holder); });
    if (account_.desk_ && !account_.desk_->has_waiting() &&
        now_ > account_.desk_->demand().last_arrival() + kIdleLife) {
      account_.set_desk_share(now_, 0, 0);
      account_.desk_.reset();
    }
  }

  // Returns whether the holder is now like any server without one.
  bool retire(Holder& holder) {
    const Peer& peer = peers_[holder.server];
    const bool idle = now_ > holder.heard_at + kIdleLife && (holder.rate == 0 || holder.thin);
    if (!idle || holder.confirming() || !(peer.answering() || peer.state == Peer::State::kGone)) return false;
    const Share slice = peers_.default_slice;
    if (holder.granted < slice) {
      // A default slice is taken to have been held for a whole window.
      if (account_.ledger_.free_since(now_ - kWindow) < slice - holder.granted + kWholeCap / 8) return false;
      account_.ledger_.take(now_, slice - holder.granted);
      holder.charged = slice;
    }
    if (peer.answering() && holder.regime != Regime::kQuiet) {
      peers_.grant(now_, holder.server, account_.id_, {.slice = slice}, now_ - kWindow,
                   holder.granted > slice ? Reply::kRelease : Reply::kNone);
    }
    holder.granted = slice;
    holder.regime = Regime::kQuiet;
    return !holder.confirming();
  }

  void wake_at(Instant time) {
    if (time > now_) next_ = std::min(next_, time);
  }

  Account& account_;
  Peers& peers_;
  Instant now_;
  Rate cap_;
  double cap_bytes_;
  bool loose_;
  bool tokens_allowed_;

  std::vector<Claim> claims_;    // Of the servers that answer, and last the token desk's.
  std::vector<Outcome> shares_;  // One for each claim.
  Pressure pressure_;
  double total_ = 0;     // What to hand out in all.
  double stuck_ = 0;     // Held by servers that do not answer, or in their grace.
  double defaults_ = 0;  // Held by servers without a Holder.
  double budget_ = 0;    // What is left for the claims.
  bool overloaded_ = false;
  bool probing_ = false;
  Instant next_ = kNever;
};

bool Account::run(Instant now, const GroupLimits& limits, Instant overdrafts_from,
                  std::vector<Stranded>& stranded) {
  const bool due = now >= rebalance_at_;
  if (due) {
    rebalance_at_ = Rebalance(*this, now, limits).run(overdrafts_from, stranded);
    rebalanced_at_ = now;
    urgency_ = 0;
  }
  const Rate cap = limits.cap(direction_of(id_));
  serve_at_ = desk_ && cap.bits_per_second > 0 ? desk_->serve(now, id_, cap, desk_manner_, peers_) : kNever;
  // Packets that wait at the desk of a cap with room are waiting for the desk's share to be raised.
  if (regime_ < Regime::kFull && desk_ && desk_->has_waiting()) rebalance_within(now, 4ms);
  return due;
}

}  // namespace tidegate
