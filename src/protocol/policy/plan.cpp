#include "policy/plan.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "policy/advance.h"
#include "policy/busy_limits.h"

namespace tidegate {
namespace {

// What far servers are to pass has been cut to size already, so it counts as a few addresses.
constexpr std::array kFarAddresses{AddressBand{.part = 1, .addresses = 4}};

// In bytes. A larger lump is a train.
constexpr double kLongestLonePacket = 2 * kSmallestBuffer;

[[nodiscard]] bool has_large_slice(const Claim& claim) { return claim.has_own_slice && claim.slice > 0; }

[[nodiscard]] bool is_steady_and_near(const Claim& claim) {
  return claim.is_steady() && claim.reach != Reach::kSilent && claim.reach != Reach::kFar;
}

// Its workers can serve it without a queue.
[[nodiscard]] bool is_fast(const Claim& claim) {
  return claim.demand.rate > tuning::kDensePackets * tuning::kFullPacket;
}

// Whether its lumps look like jumbo packets, of which a slice of `rate` could pay for none. Larger ones are
// trains, whose packets may pass one by one.
[[nodiscard]] bool is_too_thin_for_jumbos(const Demand& demand, double rate) {
  return demand.lump > std::max(kSmallestBuffer, rate * to_seconds(tuning::kLongestDebt)) &&
         demand.lump < kLongestLonePacket;
}

[[nodiscard]] double within_minimums(const Demand& demand) { return demand.rate - demand.beyond_minimums(); }

// What it could send, if this cap had room for all.
[[nodiscard]] double usable(const Demand& demand) { return demand.limit > 0 ? demand.limit : demand.rate; }

// What its TCP asks for, beyond its mean rate.
[[nodiscard]] double wish(const Claim& claim) {
  return claim.reach == Reach::kNear ? std::max(0.0, claim.demand.wanted - claim.demand.rate) : 0;
}

// By how much the bar for a slice rises. Tokens cost more on a longer path, and slices if their moves are
// slow. Only a cap that drops traffic loses by those moves, so there it is what passes that must be dense.
[[nodiscard]] double cheapness_of_tokens(const Claim& claim) {
  const Duration path = claim.round_trip - claim.frame_wait;
  const double cost = to_seconds(path - claim.frame_wait) / to_seconds(tuning::kCheapRoundTrip);
  // Tokens of two caps often wait for each other in vain.
  return 1 / std::max({cost, claim.demand.pays_other_caps ? 1 : claim.passing, tuning::kStillDense});
}

// Only a dense flow shows its end quickly enough to be given a slice of a cap without room. One that is alone
// need not show it: the first ask of another server takes its slice away.
[[nodiscard]] bool is_dense(const Claim& claim, double cap) {
  if (claim.is_alone || wish(claim) > 0) return true;
  if (claim.demand.rate == 0) return false;  // As most are, once the default slices have been recalled.
  if (claim.may_hop && claim.demand.rate < tuning::kCheapPackets * tuning::kFullPacket) return false;
  // Trains need the pool's long queue, however dear its tokens are. A token costs the cap its round trip, out
  // of each second, and a slice with lulls costs about kSpreadLoss.
  // Where tokens cost more, so does giving up a slice, which the noise in a lump's measure must not cause.
  const bool is_long_path = to_seconds(claim.round_trip) >= tuning::kSpreadLoss;
  const double leniency = has_large_slice(claim) || claim.awaits_slice ? tuning::kStillDense : 1;
  const bool prefers_pool = claim.demand.lump * (is_long_path ? leniency : 1) >= tuning::kLumpy * cap ||
                            (claim.has_lulls && !is_long_path);
  const double cheapness = std::max(cheapness_of_tokens(claim), prefers_pool ? 1.0 : 0.0);
  // What passes of a flood may be thin too, but not if it would be dense even in the longest packets. Packets
  // that come so fast count as few arrivals.
  const bool passes_fast = claim.passing * claim.demand.rate > tuning::kDenseArrivals * kLongestLonePacket;
  const double bar = std::max(tuning::kFewestDenseArrivals / (passes_fast ? 1 : claim.passing),
                              tuning::kDenseArrivals * cheapness) *
                     leniency;
  return claim.reach == Reach::kNear && claim.demand.arrivals() >= bar;
}

class Division {
 public:
  explicit Division(const Situation& situation)
      : situation_(situation),
        cap_(std::max(1.0, bytes_per_second(kWholeCap, situation.cap))),
        capacity_(cap_ * to_fraction(std::min(situation.capacity, kWholeCap))) {}

  Plan run() && {
    add_up();
    const double lendable = capacity_ + cap_ * to_fraction(situation_.overdraft);
    plan_.load = total_ / std::max(1.0, lendable);
    plan_.fairness = share_fairly(demands_, lendable);
    favour_steady_flows(lendable);
    own_part_ = capacity_ / std::max(1.0, lendable);
    judge_load(lendable);
    if (plan_.fairness.full) follow_limits();
    divide();
    limit_churn();
    double pool = lendable;
    for (std::size_t i = 0; i < plan_.slices.size(); ++i) {
      if (situation_.claims[i].reach != Reach::kSilent)
        pool -= bytes_per_second(plan_.slices[i].share, situation_.cap);
    }
    limit_pool(std::max(0.0, pool), lendable);
    // All servers are told one fair rate, which should be right for most of the traffic.
    if (far_ > total_ / 2) plan_.fairness.fair_rate = far_fairness_.fair_rate;
    return std::move(plan_);
  }

 private:
  // A share that follows a pulse or a flapping server lies idle each time that those stop. So the slices of
  // steady flows are planned without them, and they have what is left.
  void favour_steady_flows(double lendable) {
    steady_fairness_ = plan_.fairness;
    double unsteady = 0;
    for (const Claim& claim : situation_.claims) unsteady += claim.is_steady() ? 0 : claim.demand.rate;
    if (unsteady == 0) return;
    std::vector<Demand> steady;
    for (const Claim& claim : situation_.claims) {
      if (is_steady_and_near(claim)) steady.push_back(claim.demand);
    }
    steady_fairness_ = share_fairly(steady, lendable - std::min(unsteady, tuning::kFarPart * lendable));
    double gained = 0;
    double yielding = 0;
    for (const Claim& claim : situation_.claims) {
      const double part = plan_.fairness.passing(claim.demand);
      if (is_steady_and_near(claim)) gained += steady_fairness_.passing(claim.demand) - part;
      if (!claim.is_steady() && is_dense(claim, cap_)) yielding += part;
    }
    unsteady_part_ = std::clamp(1 - gained / std::max(1.0, yielding), 0.0, 1.0);
  }

  [[nodiscard]] double far_rate(const Claim& claim) const {
    if (far_are_short_) return far_fairness_.passing(claim.demand);
    return std::max(least_far_rate_,
                    claim.demand.rate * (1 + headroom_) + far_margin_ * within_minimums(claim.demand));
  }

  // What another cap keeps a flow from using goes to those that want more, as far as they do.
  void follow_limits() {
    double blocked = 0;
    double wanted = std::max(
        0.0, tuning::kTakenPart * situation_.pooled.rate - plan_.fairness.passing(situation_.pooled));
    for (const Claim& claim : situation_.claims) {
      if (claim.reach != Reach::kNear || !claim.demand_is_reported(cap_)) continue;
      const double gap = lack(claim);
      (gap < 0 ? blocked : wanted) += std::abs(gap);
    }
    given_ = std::min(1.0, wanted / std::max(1.0, blocked));
    taken_ = given_ * blocked / std::max(1.0, wanted);
  }

  // How much more than its even part it could keep busy. Negative if it cannot use all of that.
  [[nodiscard]] double lack(const Claim& claim) const {
    const double part = even_part(claim);
    const double most = tuning::kLimitRoom * claim.demand.limit;
    if (most > 0 && most < part) return most - part;
    return std::max(0.0, tuning::kTakenPart * usable(claim.demand) - part);
  }

  [[nodiscard]] double fair_part(const Claim& claim) const {
    const double gap = taken_ > 0 ? lack(claim) : 0;
    return even_part(claim) + gap * (gap < 0 ? given_ : taken_);
  }

  [[nodiscard]] double even_part(const Claim& claim) const {
    return own_part_ * (claim.is_steady() ? steady_fairness_.passing(claim.demand)
                                          : unsteady_part_ * plan_.fairness.passing(claim.demand));
  }

  // Demand that another cap thins is only an estimate. A pool that is swamped is a fact.
  void judge_load(double lendable) {
    const auto alone = std::ranges::find_if(situation_.claims, &Claim::is_alone);
    const Demand& thin = alone != situation_.claims.end() ? alone->demand : situation_.pooled;
    const double doubt = thin.noise * thin.rate / std::max(1.0, lendable);
    plan_.is_loaded = plan_.load + doubt >= tuning::kFullLoad || situation_.swamped;
    const bool stays_full =
        plan_.load + tuning::kErrors * doubt > tuning::kNoLongerFull || situation_.swamped;
    plan_.fairness.full = situation_.was_full
                              ? stays_full
                              : situation_.may_be_full && plan_.is_loaded && !is_overstated(lendable);
    plan_.fairness.huge_trains = plan_.fairness.full && situation_.huge_trains;
  }

  // An estimate that has just started afresh can be a third too high. Until a cap is full, what its slices
  // cannot take is asked for, which bounds the demand. And a remnant may be only two estimates' difference.
  [[nodiscard]] bool is_overstated(double lendable) const {
    if (situation_.swamped || situation_.was_full_lately) return false;
    if (situation_.pooled_is_remnant && situation_.pooled.rate > 0 &&
        total_ - situation_.pooled.rate < tuning::kFullLoad * lendable)
      return true;
    double most = situation_.asked.rate;
    for (const Claim& claim : situation_.claims) {
      most += claim.reach == Reach::kFar
                  ? claim.demand.rate
                  : std::min(claim.demand.rate, bytes_per_second(claim.slice, situation_.cap));
    }
    return most < tuning::kFullLoad * lendable;
  }

  void limit_pool(double share, double lendable) {
    Limits& pool = plan_.pool;
    const bool is_busy = plan_.fairness.full || situation_.was_full_lately || plan_.is_loaded ||
                         dense_ + thin_ >= tuning::kFullLoad * lendable;
    if (is_busy) {
      // A pool that has just opened has only the servers' reports to go by.
      Demand asked = situation_.asked;
      if (asked.rate == 0) asked.rate = thin_;
      pool = busy_pool(asked, situation_.evenness, share, cap_, plan_.fairness.huge_trains,
                       situation_.round_trip);
    } else {
      pool.burst = tuning::kMostLumps * situation_.asked.lump + cap_ * to_seconds(tuning::kBatchSpan);
    }
    // On a cap with room, huge trains could not be held for long enough to spread them.
    if (!situation_.huge_trains || plan_.fairness.full) {
      pool.burst = std::min(pool.burst, cap_ * to_seconds(tuning::kLongestBurst));
      pool.most_ahead = tuning::kLongestBurst;
    }
    if (plan_.fairness.full || situation_.was_full_lately) return;
    // On a cap with room, a packet that must wait is waiting for a share to come free. One that only looks
    // full may have had a burst, or a move that is counted twice.
    const Duration in_doubt =
        std::max({pool.queue, tuning::kLoadProof, from_seconds(tuning::kLongestBurstBytes / cap_)});
    pool.queue = plan_.is_loaded ? std::min(in_doubt, tuning::kLongestHold) : tuning::kLongestHold;
  }

  // Far servers get their minimums, and what the others cannot fill.
  void add_up() {
    std::vector<Demand> far_demands;
    double thin_reports = 0;
    double far_minimums = 0;
    demands_.push_back(situation_.pooled);
    total_ = thin_ = situation_.pooled.rate;
    for (const Claim& claim : situation_.claims) {
      if (claim.reach == Reach::kSilent) continue;
      if (claim.reach == Reach::kFar) {
        far_demands.push_back(claim.demand);
        far_ += claim.demand.rate;
        far_minimums += within_minimums(claim.demand);
        continue;
      }
      if (!is_dense(claim, cap_)) thin_reports += claim.demand.rate;
      if (!claim.demand_is_reported(cap_)) continue;
      demands_.push_back(claim.demand);
      total_ += claim.demand.rate;
      (is_dense(claim, cap_) ? dense_ : thin_) += claim.demand.rate;
      if (claim.demand.is_tcp && is_dense(claim, cap_)) dense_tcp_ += claim.demand.rate;
      wishes_ += wish(claim);
      if (wish(claim) > 0) wishing_ += claim.demand.rate;
    }
    // While the pool is swamped, what it is asked for is a surer measure of the others than the estimate.
    const double unseen =
        situation_.swamped ? std::max(0.0, situation_.asked.rate - situation_.pooled.rate) : 0;
    const double far_room = std::max(capacity_ - total_ - unseen,
                                     std::min(far_minimums + tuning::kFarPart * capacity_, capacity_));
    far_fairness_ = share_fairly(far_demands, far_room);
    far_are_short_ = far_ > far_room;
    far_ = std::min(far_, far_room);
    // No token takes what overflows such a slice by chance.
    const double margin = std::min({far_room - far_, far_minimums, tuning::kFarPart * capacity_});
    far_margin_ = margin / std::max(1.0, far_minimums);
    far_ += margin;
    demands_.push_back(
        {.rate = far_, .bands = kFarAddresses, .guaranteed = static_cast<float>(far_minimums + margin)});
    total_ += far_;
    dense_ += far_;
    thin_ = std::max(thin_, thin_reports);
  }

  void divide() {
    const double defaults =
        cap_ * to_fraction(situation_.unclaimed + situation_.least_slice * std::ssize(situation_.claims));
    const double needed = dense_ + tuning::kPoolReserve * thin_;
    plan_.needs_defaults =
        situation_.least_slice > 0 && tuning::kPoolReserve * needed + wishes_ + defaults > capacity_;
    double shared = capacity_ - (plan_.needs_defaults ? 0 : defaults);
    grant_wishes(std::max(0.0, shared - needed));
    shared -= granted_ * wishes_;
    headroom_ = std::max(0.0, shared - needed) / 2 / std::max(1.0, dense_);
    // TCP sends its windows at the speed of its link, and ends its slow start for good if they have to wait.
    if (dense_tcp_ <= dense_ / 2) headroom_ = std::min(tuning::kMostHeadroom, headroom_);
    // A far server has no tokens. Once its senders had backed off, a slice that followed them would keep them
    // so.
    const auto far_servers =
        static_cast<double>(std::ranges::count(situation_.claims, Reach::kFar, &Claim::reach));
    const bool pool_is_useless = situation_.largest_slice < kWholeCap;  // Nobody is vouched for.
    if (pool_is_useless || (!plan_.fairness.full && !situation_.was_full_lately)) {
      least_far_rate_ = std::min(bytes_per_second(situation_.default_slice, situation_.cap),
                                 std::max(0.0, shared - needed) / 2 / std::max(1.0, far_servers));
    }
    find_stretch();

    plan_.slices.resize(situation_.claims.size());
    absl::InlinedVector<ThinFlow, 128> thin;
    for (std::size_t i = 0; i < situation_.claims.size(); ++i) {
      const Claim& claim = situation_.claims[i];
      if (claim.reach == Reach::kSilent) {
        plan_.slices[i].share = claim.slice;
      } else if (is_dense(claim, cap_) || claim.reach == Reach::kFar) {
        plan_.slices[i] = dense_slice(claim);
      } else {
        plan_.slices[i].share = settle(claim, 0, 0);
        const bool keeps_slice = has_large_slice(claim) && claim.reach == Reach::kNear;
        // A packet that overflows would wait a long round trip behind others, and lose its other cap's token.
        // If that cap is full, so would its whole queue, each time that the slice is taken back.
        const bool delays_others = claim.demand.pays_other_caps &&
                                   (claim.round_trip > tuning::kCheapRoundTrip || claim.demand.limit > 0);
        if (claim.demand.rate > 0 && !delays_others)
          thin.push_back({&claim, keeps_slice ? bytes_per_second(claim.slice, situation_.cap) : 0});
      }
    }
    if (pool_needs_the_rest()) return;
    pay_in_advance(situation_, thin, shared - (1 + headroom_) * dense_ - far_servers * least_far_rate_);
    for (const ThinFlow& flow : thin) {
      plan_.slices[flow.claim - situation_.claims.data()].share =
          settle(*flow.claim, flow.slice, tuning::kFinestChange);
    }
  }

  // Where the `room` is short, the other flows keep enough of it to grow too.
  void grant_wishes(double room) {
    if (wishes_ == 0 || plan_.fairness.full) return;
    const double others = tuning::kMostHeadroom * (dense_ - wishing_) + tuning::kSurgeRise * thin_;
    granted_ = std::min(1.0, room / (wishes_ + others + tuning::kFarPart * capacity_));
  }

  // However low the estimates have sunk. The next huge train needs all of it too.
  [[nodiscard]] bool pool_needs_the_rest() const {
    return plan_.fairness.full || situation_.was_full_lately || situation_.was_pressed_lately ||
           situation_.asked.train > tuning::kHugeLump * cap_;
  }

  // A share lies idle for two round trips when it changes hands. One that is in use moves only to be fairer
  // or cheaper, so on long paths it moves a little at a time. A busy cap with room would lose packets too.
  void limit_churn() {
    struct Move {
      double held = 0;  // These are fractions of the cap.
      double used = 0;
      double planned = 0;
      double idle_seconds = 0;
    };
    absl::InlinedVector<Move, 16> moves;
    moves.reserve(plan_.slices.size() + 1);
    double capacity = to_fraction(situation_.capacity - (plan_.needs_defaults ? 0 : situation_.unclaimed));
    double rest = capacity;
    for (std::size_t i = 0; i < plan_.slices.size(); ++i) {
      const Claim& claim = situation_.claims[i];
      // Trains that need the pool's long queue leave a slice idle, however much they offer. On a cap with
      // room, a thin flow's slice is only an advance, which must come back as soon as the pool is short.
      const bool has_room = !plan_.fairness.full && !situation_.was_full_lately;
      const bool uses_slice = is_dense(claim, cap_) || (!has_room && claim.reach == Reach::kNear &&
                                                        claim.demand.lump <= tuning::kLumpy * cap_);
      const bool is_silent = claim.reach == Reach::kSilent;
      moves.push_back({is_silent ? 0 : to_fraction(claim.slice),
                       uses_slice ? std::min(claim.demand.rate, usable(claim.demand)) / cap_ : 0,
                       is_silent ? 0 : to_fraction(plan_.slices[i].share), to_seconds(2 * claim.round_trip)});
      rest -= moves.back().planned;
    }
    // The others can use a tied pool at once by asking, though they have not done so yet.
    const double pool_used = situation_.pool_tied_for > 0s ? 1 : situation_.asked.rate / cap_;
    moves.push_back({to_fraction(situation_.pool), pool_used, std::max(0.0, rest),
                     to_seconds(2 * situation_.round_trip + situation_.pool_tied_for)});

    const auto costly = [](const Move& move) {
      return std::max(0.0, std::min(move.held, move.used) - move.planned);
    };
    double cost = 0;
    for (const Move& move : moves) cost += costly(move) * move.idle_seconds;
    // Small steps would cost many messages.
    plan_.churn =
        situation_.churn >= std::min(cost, tuning::kChurn / 4) ? std::min(cost, situation_.churn) : 0;
    if (plan_.churn == cost) return;

    double raises = 0;
    for (Move& move : moves) {
      move.planned += (1 - plan_.churn / cost) * costly(move);
      capacity -= std::min(move.held, move.planned);
      raises += std::max(0.0, move.planned - move.held);
    }
    const double raised = capacity >= raises ? 1 : std::max(0.0, capacity) / raises;
    for (std::size_t i = 0; i < plan_.slices.size(); ++i) {
      if (situation_.claims[i].reach == Reach::kSilent) continue;
      const Move& move = moves[i];
      const double share =
          std::min(move.planned, move.held + raised * std::max(0.0, move.planned - move.held));
      Plan::Slice& slice = plan_.slices[i];
      slice.is_all = slice.is_all && to_share(share) >= slice.share * (1 - tuning::kFinestChange);
      slice.share = std::abs(to_share(share) - situation_.claims[i].slice) <= 2 ? situation_.claims[i].slice
                                                                                : to_share(share);
    }
  }

  [[nodiscard]] bool is_spared(const Claim& claim) const {
    return plan_.fairness.is_thinning() &&
           fair_part(claim) >= claim.demand.rate * (1 - tuning::kAllTolerance);
  }

  // By how much the dense flows' fair parts could all grow, or must shrink, with a trickle left for the pool.
  // A share that stays there is lost if nobody asks for it. Flows that are spared keep a little more than
  // their demand, if the others can spare that.
  void find_stretch() {
    double room =
        cap_ * (to_fraction(situation_.capacity) - tuning::kLeastPool) - tuning::kPoolReserve * thin_;
    // A light flow's rate is too rough to plan by, and the slices' tolerance must not come out of its part.
    if (situation_.has_light)
      room -= cap_ * tuning::kAllTolerance + std::min(cap_ * tuning::kFinestChange, kSmallestUsefulRate);
    double parts = 0;
    double spared = 0;
    for (const Claim& claim : situation_.claims) {
      if (claim.reach == Reach::kFar) parts += far_rate(claim);
      if (is_dense(claim, cap_)) (is_spared(claim) ? spared : parts) += fair_part(claim);
    }
    const auto stretch = [](double left, double sum) {
      return std::clamp(left / std::max(1.0, sum), tuning::kNoLongerFull, 1 / tuning::kNoLongerFull);
    };
    stretch_ = stretch(room - (1 + tuning::kFinestChange) * spared, parts);
    spared_stretch_ = stretch(room - stretch_ * parts, spared);
  }

  // A slice of a full cap is so far below its demand that it never idles. The pool has the difference.
  [[nodiscard]] Plan::Slice dense_slice(const Claim& claim) const {
    if (claim.reach == Reach::kFar) {
      if (far_are_short_ && situation_.asked.rate > 0 &&
          is_too_thin_for_jumbos(claim.demand, far_rate(claim)))
        return {settle(claim, 0, 0)};
      // No token fills what such a slice lacks, and a list of addresses is less noisy than a report.
      const bool is_exact = claim.demand.guaranteed > 0 || (far_are_short_ && !claim.demand.bands.empty());
      return {settle(claim, far_rate(claim), is_exact ? tuning::kFinestChange : tuning::kFairnessChange)};
    }
    const double fair = fair_part(claim);
    const double overload = std::max(claim.demand.rate, claim.demand.limit) / std::max(1.0, fair) - 1;
    const double margin = std::clamp(tuning::kErrors * claim.demand.noise - overload, 0.0, 0.5);
    const bool is_tight =
        plan_.fairness.full || (plan_.load > tuning::kNoLongerFull && situation_.least_slice == 0);
    // A thin flow would keep neither a part of the cap nor the pool beside it busy.
    if (claim.is_alone)
      return {settle(claim, cap_ * (to_fraction(situation_.capacity) - tuning::kLeastPool), 0),
              situation_.overdraft == 0};
    const bool is_all = is_tight && (is_fast(claim) || margin < tuning::kFinestChange) &&
                        thin_ < tuning::kFinestChange * capacity_ && situation_.overdraft == 0;
    if (is_all)
      return {settle(claim, fair * (is_spared(claim) ? spared_stretch_ : stretch_), tuning::kAllTolerance),
              true};
    const double tightness =
        std::clamp((plan_.load - tuning::kNoLongerFull) / (1 - tuning::kNoLongerFull), 0.0, 1.0);
    const double kept = std::max(margin, tuning::kErrors * claim.demand.noise / 2) + tuning::kFinestChange;
    const double rate = fair * (1 + headroom_ - tightness * kept);
    if (const double more = granted_ * wish(claim); more > 0)
      return {settle(claim, rate + more, tuning::kFinestChange)};
    return {settle(claim, rate, (std::min(headroom_, tuning::kMostHeadroom) + tightness * kept) / 2)};
  }

  // The slice for `rate`, unless the present one is within `tolerance` of it.
  [[nodiscard]] Share settle(const Claim& claim, double rate, double tolerance) const {
    const Share least = plan_.needs_defaults ? 0 : situation_.least_slice;
    const Share share =
        std::max(least, std::min(to_share(std::min(rate / cap_, 1.0)), situation_.largest_slice));
    return share > least && std::abs(claim.slice - share) <= tolerance * share ? claim.slice : share;
  }

  const Situation& situation_;
  double cap_;  // This and the other rates are in bytes a second.
  double capacity_;
  Plan plan_;
  absl::InlinedVector<Demand, 8> demands_;
  double total_ = 0;
  double dense_ = 0;
  double dense_tcp_ = 0;
  double wishes_ = 0;
  double wishing_ = 0;  // The demand of the flows that have those.
  double granted_ = 0;  // The part of each wish.
  double thin_ = 0;
  double far_ = 0;  // What far servers are to pass.
  double least_far_rate_ = 0;
  double far_margin_ = 0;  // Over their traffic within minimums.
  bool far_are_short_ = false;
  Fairness far_fairness_;  // Among them.
  Fairness steady_fairness_;
  double unsteady_part_ = 1;  // Of their fair parts.
  double own_part_ = 1;       // Of what can be lent, that is no overdraft.
  double given_ = 0;          // Of what flows cannot use,
  double taken_ = 0;          // and of what others lack.
  double headroom_ = 0;
  double stretch_ = 1;
  double spared_stretch_ = 1;
};

}  // namespace

bool Claim::demand_is_reported(double cap) const {
  return !is_steady() || is_dense(*this, cap) || has_large_slice(*this);
}

Plan plan(const Situation& situation) { return Division(situation).run(); }

}  // namespace tidegate
