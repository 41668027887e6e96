#include "datapath/lanes.h"

#include <algorithm>
#include <bit>

namespace tidegate {
namespace {

// Below this load, a settled estimate shows that a slice has room.
constexpr double kLaneLoad = 1 - tuning::kFairnessChange;

constexpr Duration kRecallPoll = 100us;
constexpr Duration kRetryGap = 4ms;
constexpr std::size_t kMostOpenedAtOnce = 1024;

// A short lease that is renewed in time always has more than this left.
constexpr Duration kDeepestLargeLane = 64ms;

// No deadline stops a thread that freezes inside a system call. This much of a cap's second is left for all
// such calls of a region, of the 1% by which a strict cap may be passed.
constexpr double kCallSlack = 0.0055;

// Each costs a gate. In a larger region, the other groups get theirs with their first packet, and lose it
// when they have been idle.
constexpr GroupId kMostGroupsOpenedAhead = 40'000;

// Workers report demand above this part of a default slice, well before the owner must hear of it.
constexpr double kWatchedLoad = tuning::kStillDense * tuning::kDefaultSliceUse;

[[nodiscard]] bool is_long_idle(Instant now, const Gate& gate) {
  constexpr Duration kLongIdle = 10s;
  return std::max(gate.demand.last_arrival(), gate.lane.used_at) + kLongIdle < now;
}

[[nodiscard]] double rate_of(const Gate& gate) {
  return bytes_per_second(gate.allowance.meter().share(), gate.allowance.cap());
}

[[nodiscard]] double packets_per_second(const Gate& gate) {
  return gate.demand.rate() / gate.lane.packet_bytes;
}

// The depth at which a light address's long packet fits above the excess packets. Short packets say little
// of the next one's length, but a small lane cannot afford to expect a jumbo.
[[nodiscard]] Duration packet_depth(Instant now, const Gate& gate, bool is_small) {
  const bool expects_jumbo = !is_small || now < gate.lane.had_jumbo_at + tuning::kStallMemory;
  const double bytes = expects_jumbo ? tuning::kFullLaneBytes : 3 * tuning::kFullPacket;
  const Duration depth = from_seconds(bytes / std::max(bytes, rate_of(gate)));
  return is_small ? depth : std::min(depth, kDeepestBucket);
}

// The depth at which a slice that is offered more than its rate hardly ever idles.
[[nodiscard]] Duration busy_depth(const Gate& gate) {
  const double rate = std::max(1.0, rate_of(gate));
  const double overload = std::max(gate.demand.rate() / rate - 1, tuning::kFinestChange);
  const double bytes = 2 * gate.demand.scatter() / overload + 2 * gate.lane.packet_bytes;
  return std::max(tuning::kSliceBurst,
                  from_seconds(std::min(1.0, 2 * bytes / rate)) + tuning::kSliceBurst / 2);
}

[[nodiscard]] bool is_dense(Instant now, const Gate& gate) {
  return packets_per_second(gate) > tuning::kDensePackets &&
         std::max(busy_depth(gate), packet_depth(now, gate, /*is_small=*/false)) <= tuning::kDeepestFullLane;
}

// Only check_depth() can tell whether it would then idle too much.
[[nodiscard]] bool fits_small_lane(Instant now, const Gate& gate, double lump) {
  return packet_depth(now, gate, /*is_small=*/true) <= kDeepestBucket &&
         tuning::kFewestLumps * lump <= rate_of(gate) * to_seconds(kDeepestBucket);
}

[[nodiscard]] Duration shallow_depth(Instant now, const Gate& gate) {
  return std::max(std::min(busy_depth(gate), gate.lane.is_small ? kDeepestBucket : tuning::kDeepestFullLane),
                  packet_depth(now, gate, gate.lane.is_small));
}

[[nodiscard]] Duration roomy_depth(const Gate& gate) {
  constexpr double kBytes = tuning::kCreditParts * tuning::kDrawBytes;  // Enough for draws of the full size.
  const double seconds = kBytes / std::max(kBytes, rate_of(gate));
  return std::clamp(from_seconds(seconds), tuning::kBatchSpan, kDeepestBucket);
}

// Whether an ordinary bucket would hold too few packets.
[[nodiscard]] bool is_thin(const Gate& gate) {
  return rate_of(gate) * to_seconds(kDeepestBucket) < tuning::kSmallestLaneBytes;
}

// The estimate of the demand is too rough to say that it fits a bucket, which is a little slower than its
// slice.
[[nodiscard]] bool is_tight(const Gate& gate) { return gate.demand.rate() >= kLaneLoad * rate_of(gate); }

// Then the meter's log can show it, if that reaches back far enough and the flow is even. On a full cap such
// lanes cost rate: see journal/kernel-speed.md.
[[nodiscard]] bool may_fit_tightly(Instant now, const Gate& gate) {
  constexpr Duration kShortestLog = 300ms;
  const double rate = rate_of(gate);
  const double spare_bytes = tuning::kFinestChange * rate * to_seconds(roomy_depth(gate));
  return !gate.fairness.full && gate.demand.rate() < rate && now >= gate.lane.closed_at + kShortestLog &&
         spare_bytes >= tuning::kFewestLumps * gate.demand.scatter();
}

// Gives each busy address 1,000 samples a second, and a cap at most 100,000 on one server.
[[nodiscard]] double sample_bytes(const Gate& gate) {
  const double rate = rate_of(gate);
  const double fair_rate = gate.fairness.fair_rate > 0 ? gate.fairness.fair_rate : rate;
  return std::clamp(std::max(fair_rate / 1000, rate / 100'000), 1.0, 0x1p22);
}

[[nodiscard]] bool has_minimum_in_use(const Gate& gate) {
  return gate.addresses != nullptr && gate.addresses->has_minimum_in_use();
}

// Without a pool, such a slice lasts only while its addresses are listed. A lane with room samples none.
[[nodiscard]] bool rests_on_minimums(const GateTable& gates, const Gate& gate) {
  return gate.fairness.full && !gates.has_pool(gate) && has_minimum_in_use(gate);
}

// While a raise is withheld, a group keeps its old caps in its new mode. Those come first.
[[nodiscard]] std::uint8_t flags_of(const GroupLimits& limits, Direction direction) {
  const Rate cap = limits.cap(direction);
  const bool is_exempt = limits.mode == Mode::kExempt && std::ranges::min(limits.caps) == kUnlimited;
  return (cap == kUnlimited ? LaneTerms::kUncapped : 0) | (limits.shadow ? LaneTerms::kShadow : 0) |
         (is_exempt ? LaneTerms::kExempt : 0) | (cap == kBlocked && !limits.shadow ? LaneTerms::kBlocked : 0);
}

// After a takeover, an attached server's traffic waits for each step up the ladder, which takes a pass over
// all gates, and then for each turn.
std::size_t most_opened_ahead(const Lanes::Options& options, LeaseState state) {
  if (options.kernel == nullptr) return kMostOpenedAtOnce;
  return state == LeaseState::kLeased || state == LeaseState::kHeadless ? kMostOpenedAtOnce / 8 : 0;
}

}  // namespace

Lanes::Lanes(GateTable& gates, Options options, OnLimits on_limits)
    : gates_(gates), options_(options), on_limits_(std::move(on_limits)), buckets_(options.kernel) {
  if (options.kernel != nullptr) {
    options.kernel->share(&terms_[0]);
    options.kernel->share(&gates.address_chances());
  }
  gates.attach(*this);
}

bool Lanes::prepares(GroupId slot) const { return options_.threaded && slot < kMostGroupsOpenedAhead; }

std::size_t Lanes::credit_holders() const {
  return workers_.size() + (options_.kernel == nullptr ? 0 : options_.kernel->cores());
}

void Lanes::poll(Instant now) {
  polled_at_ = now;
  opened_at_once_ = 0;
  gates_.keep_up(now);
  const double even_part = to_fraction(gates_.ladder().even) / static_cast<double>(workers_.size());
  even_part_.update(static_cast<float>(even_part));
  call_part_.update(static_cast<float>(kCallSlack * even_part));
  buckets_.conclude(now);
  read_arrivals(now);
  open_ahead(now);
}

// A few at a time, which takes no pass over the others.
void Lanes::take_back_shed(Instant now) {
  if (!allows_tokens(gates_.state())) shed_.calm_since = now;
  if (now < shed_.calm_since + kWindow) return;
  while (shed_.next < shed_.end && new_caps_.size() <= kMostOpenedAtOnce) new_caps_.push_back(shed_.next++);
}

void Lanes::open_ahead(Instant now, CapId cap) {
  if (const Rate rate = gates_.rate_of(cap); rate != kUnlimited && rate != Rate{})
    review(now, gates_.open(now, cap));
}

void Lanes::open_ahead(Instant now) {
  if (shed_.next < shed_.end) take_back_shed(now);
  const std::size_t most = most_opened_ahead(options_, gates_.state());
  for (std::size_t i = 0; i < most && !new_caps_.empty(); ++i, new_caps_.pop_front())
    open_ahead(now, new_caps_.front());
  if (now < retry_at_ || retries_.empty()) return;
  retry_at_ = now + kRetryGap;
  for (std::size_t left = std::min<std::size_t>(retries_.size(), 4 * kMostOpenedAtOnce); left > 0; --left) {
    Gate* const gate = gates_.find(retries_.front());
    retries_.pop_front();
    if (gate == nullptr) continue;
    gate->lane.retry_due = false;
    review(now, *gate);
  }
}

Instant Lanes::next_deadline() const {
  if (!new_caps_.empty() && most_opened_ahead(options_, gates_.state()) > 0) return polled_at_;
  return std::min(buckets_.has_recalls() ? polled_at_ + kRecallPoll : kNever,
                  retries_.empty() ? kNever : retry_at_);
}

void Lanes::overflow(Instant now, CapId cap) {
  Gate* const gate = gates_.find(cap);
  if (gate == nullptr || !gate->allowance.is_lent() || (terms_[cap].flags.get() & LaneTerms::kDrops) != 0)
    return;
  close(now, *gate);
  publish(now, *gate);
}

void Lanes::set_limits(Instant now, GroupId group, const GroupLimits& before) {
  on_limits_(group, before);
  const GroupLimits& limits = gates_.limits(group);
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    const CapId cap = cap_id(group, direction);
    if (prepares(group)) {
      for (LanePolicer* const worker : workers_) worker->populate(cap);
    }
    if (before.cap(direction) == kUnlimited) gathered_[cap] = count(cap);
    LaneTerms& terms = terms_[cap];
    cap_bytes_[cap].update(static_cast<float>(limits.cap(direction).bits_per_second) / 8);
    if (options_.kernel != nullptr) terms.cap_bytes.update(cap_bytes(cap));
    const std::uint8_t was = terms.flags.get();
    // A worker may just have found a packet in a slot that closes. One that refused nothing goes on so.
    constexpr std::uint8_t kUnenforced = LaneTerms::kUncapped | LaneTerms::kShadow;
    const bool lingers = limits == GroupLimits{} && (was & kUnenforced) != 0;
    const std::uint8_t flags =
        (was & ~LaneTerms::kFromLimits) | (lingers ? LaneTerms::kUncapped : flags_of(limits, direction));
    const GroupId parent = lingers ? terms.parent.get() : limits.parent;
    if (flags != was || parent != terms.parent.get()) {
      if (parent != kNoGroup) has_had_ceilings_.update(true);
      terms.flags.set(flags);
      terms.parent.set(parent);
      buckets_.recall(cap);
    }
    if (Gate* const gate = gates_.find(cap)) {
      review(now, *gate);
    } else if (options_.never_holds && opened_at_once_ < kMostOpenedAtOnce) {
      ++opened_at_once_;  // Its addresses come next, and their packets cannot wait for the lane.
      open_ahead(now, cap);
    } else if (keeps_gate(cap)) {
      new_caps_.push_back(cap);
    }
  }
}

// Reports that wait for a control thread which is behind add up, and look like trains. Lanes that closed for
// those would put it further behind.
double Lanes::lump_to_fit(const Gate& gate) const {
  return is_pressed() ? std::min<double>(gate.demand.lump(), gate.lane.packet_bytes) : gate.demand.lump();
}

// Such TCP needs a queue, but the control thread's would cost too much, or slow it down by its delay alone.
// Only that one knows minimums.
bool Lanes::is_fast_tcp(const Gate& gate) const {
  if (!gate.tcp.has_tcp() || options_.never_holds || gates_.limits(group_of(gate.cap)).shadow) return false;
  const double could_carry = has_minimum_in_use(gate) ? 0 : rate_of(gate) / tuning::kFullPacket;
  const double bar = tuning::kCheapPackets * (gate.allowance.is_lent() ? tuning::kStillDense : 1);
  return std::max(could_carry, gate.tcp.is_mostly_tcp() ? packets_per_second(gate) : 0) >= bar &&
         !is_thin(gate);
}

// More than any thread should be asked to hold.
bool Lanes::is_flood(const Gate& gate) const {
  const double leniency = gate.allowance.is_lent() ? tuning::kStillDense : 1;
  const double packets = packets_per_second(gate) / leniency;
  if (packets > tuning::kFloodPackets) return true;
  if (!is_fast_tcp(gate)) return is_pressed() && packets > tuning::kDensePackets;
  // Senders that do not back off gain nothing by a queue.
  const double tcp = gate.demand.rate() * gate.tcp.part();
  if (tcp / gate.lane.tcp_packet_bytes > leniency * tuning::kCheapPackets)
    return is_pressed() || (gate.fairness.full && tcp > 2 * rate_of(gate));
  // Offloaded packets are few, but cost by their bytes. They give up their queue only once the thread that
  // holds them, and not their lane, has long been what slows them down.
  return polled_at_ < overrun_at_ + tuning::kStallMemory && queued_until(gate.cap) + kWindow < overrun_at_ &&
         tcp > leniency * tuning::kDensePackets * tuning::kFullPacket;
}

void Lanes::note_behind(Instant at) {
  if (at <= behind_at_) return;
  if (at > std::exchange(behind_at_, at) + tuning::kTimerSlack) behind_since_ = at;
  if (at >= behind_since_ + kWindow) overrun_at_ = at;
}

// All caps together may send the control thread what it carries easily. On a router each packet also goes
// through a TAP, so there they may send only as many as one dense flow has.
void Lanes::count_held(Instant now, double packets) {
  const double most = options_.kernel == nullptr ? tuning::kCheapPackets : tuning::kDensePackets;
  strained_until_ =
      std::min(std::max(strained_until_, now) + from_seconds(packets / most), now + tuning::kOverloadMemory);
}

bool Lanes::holds_too_many(Instant now, bool is_relieved) const {
  return is_pressed() || strained_until_ > now + (is_relieved ? 0s : tuning::kLaneRest);
}

// Whether held packets cost so much that the gate's are worth a lane, which loses its depth from each second.
// A server that is behind loses packets unseen, so that its full caps need not look full.
bool Lanes::is_strained(Instant now, const Gate& gate) const {
  const bool is_open = gate.allowance.is_lent() && gate.lane.is_small;
  const bool is_costly = options_.kernel == nullptr ? is_pressed() : holds_too_many(now, is_open);
  return (gate.fairness.full ? is_costly : is_pressed() && !has_slow_room(gate)) &&
         packets_per_second(gate) > tuning::kDenseArrivals * (is_open ? tuning::kStillDense : 1) &&
         !gate.joint.is_in_use(now);
}

// Whether nothing but its slice is coming for an overloaded flow, and it is dense enough to need no queue.
bool Lanes::needs_no_queue(Instant now, const Gate& gate) const {
  if ((gate.tcp.is_mostly_tcp() || has_minimum_in_use(gate)) &&
      packets_per_second(gate) < tuning::kCheapPackets)
    return false;
  const bool has_spare = gate.demand.rate() < rate_of(gate) && !rests_on_minimums(gates_, gate);
  if (gates_.has_pool(gate) ? !gate.slice_is_all : has_spare) return false;
  if (gate.allowance.is_lent() && gate.lane.shallow) {
    return gate.lane.is_small ? is_strained(now, gate)
                              : packets_per_second(gate) > tuning::kDensePackets * tuning::kStillDense;
  }
  // Until then, packets may be waiting long for tokens.
  const bool calm = now >= gate.lane.unsettled_at + tuning::kLaneRest &&
                    now >= gate.lane.too_shallow_at + tuning::kStallMemory;
  return calm &&
         (is_dense(now, gate) || (is_strained(now, gate) && fits_small_lane(now, gate, lump_to_fit(gate))));
}

// A screen goes by the owner's advice, so the cap falls a little short whenever that lags.
bool Lanes::wants_screen(Instant now, const Gate& gate) const {
  if (!gate.fairness.full || gate.allowance.is_lent() || !holds_too_many(now, gate.lane.screens))
    return false;
  // Reports must look to the estimator as the packets would, and what is left must still overfill the slice.
  const double least_packets = (gate.lane.screens ? tuning::kStillDense : 1) / to_seconds(tuning::kTrainSpan);
  const unsigned halvings = halvings_for(to_chance(gate.fairness.chance));
  const bool is_flooded = halvings > 0 && packets_per_second(gate) > least_packets &&
                          gate.demand.rate() > 2 * rate_of(gate) * (1U << halvings);
  const bool is_advised = allows_tokens(gates_.state()) && gate.fairness_version != kStaleFairness;
  // Another full cap, a shadow cap and minimums need to see every packet.
  return is_flooded && is_advised && now > gate.met_full_at + tuning::kFullMemory &&
         !gates_.limits(group_of(gate.cap)).shadow && gate.addresses != nullptr &&
         !gate.addresses->has_minimums();
}

bool Lanes::wants_shallow(Instant now, const Gate& gate) const {
  if (options_.never_holds || (is_fast_tcp(gate) && !is_flood(gate))) return false;
  const double tight = gate.allowance.is_lent() && gate.lane.shallow ? tuning::kStillDense : kLaneLoad;
  const bool stays_deep = gate.allowance.is_lent() && !gate.lane.shallow && !gate.fairness.full;
  return needs_no_queue(now, gate) ||
         (is_flood(gate) && !stays_deep && gate.demand.rate() > tight * rate_of(gate));
}

// A slice above the even share must have paid its debt when its short lease ends.
Duration Lanes::slow_depth(const Gate& gate) const {
  const bool is_large = gate.allowance.meter().share() > gates_.ladder().grace_share;
  return std::min(
      from_seconds(tuning::kSmallestLaneBytes / std::max(tuning::kSmallestLaneBytes, rate_of(gate))),
      is_large ? kDeepestLargeLane : kDeepestSlowBucket);
}

// An overflow costs a slow lane its savings, so it must have so much room that random arrivals hardly ever
// cause one. One thread alone would gain nothing by it.
bool Lanes::has_slow_room(const Gate& gate) const {
  if (!options_.threaded || gate.fairness.full || !gates_.has_pool(gate)) return false;
  // A kernel queue's reserve keeps moving the slice, and each move would leave the lane's debt to the meter.
  if (!gate.allowance.is_lent() && gates_.queued().has(gate.cap)) return false;
  const double seconds = to_seconds(slow_depth(gate));
  const double spare = (rate_of(gate) / (1 + seconds) - gate.demand.rate()) * seconds;
  return spare >=
         tuning::kFewestLumps * lump_to_fit(gate) * (gate.allowance.is_lent() ? tuning::kStillDense : 1);
}

bool Lanes::has_room(Instant now, const Gate& gate) const {
  if (rests_on_minimums(gates_, gate)) return false;
  const double rate = rate_of(gate);
  const double depth = rate * to_seconds(roomy_depth(gate));
  const bool is_slow = gate.allowance.is_lent() ? gate.allowance.is_lent_slowly() : is_thin(gate);
  if (is_slow ? !has_slow_room(gate) : is_thin(gate)) return false;
  // Packets that are deferred for another cap's sake draw from the bucket too, and no worker sees them
  // overflow.
  const Bucket& bucket = buckets_[gate.cap];
  if (gate.allowance.is_lent())
    return !gate.lane.shallow && (gate.held_bytes == 0 || bucket.backlog(now) < bucket.depth() * 3 / 4);
  if (!keeps_idle_lanes() && gate.demand.last_arrival() + kWindow < now) return false;
  return gate.held_bytes == 0 && (!is_tight(gate) || (options_.threaded && may_fit_tightly(now, gate))) &&
         (is_slow || 2 * tuning::kFewestLumps * lump_to_fit(gate) < depth);
}

// A lane that both drops and lies idle is too shallow for its trains, or for its workers' stalls. One stall
// sends a slow flow back to its queue. A fast one gets more depth, which is lost from every second and saves
// only as much from each stall, so that takes more. A cut can make a lane too shallow for a packet.
void Lanes::check_depth(Instant now, Gate& gate) {
  LaneState& lane = gate.lane;
  const Bucket& bucket = buckets_[gate.cap];
  if (bucket.depth() < tuning::kStillDense * packet_depth(now, gate, lane.is_small)) return close(now, gate);
  if (now < lane.checked_at + tuning::kDepthCheck) return;
  const Instant since = std::exchange(lane.checked_at, now);
  const Duration idle = bucket.idle();
  const std::uint64_t dropped = count(gate.cap).dropped_bytes;
  const double lost = std::min(to_seconds(idle - std::exchange(lane.idle_then, idle)),
                               static_cast<double>(dropped - std::exchange(lane.dropped_then, dropped)) /
                                   std::max(1.0, rate_of(gate)));
  const double elapsed = to_seconds(std::min<Duration>(now - since, kWindow));
  const bool stalled = since != kLongAgo && lost >= tuning::kHarmlessHole * elapsed;
  const double stall = lane.is_small ? std::min(1.0, lost / to_seconds(2 * bucket.depth())) : 1;
  lane.stalls = static_cast<float>(lane.stalls * (1 - elapsed / to_seconds(kWindow)) + (stalled ? stall : 0));
  const bool queue_is_cheap =
      !lane.is_small && !is_flood(gate) && packets_per_second(gate) < tuning::kCheapPackets;
  if (lane.stalls < (queue_is_cheap ? 1 : tuning::kMostStalls) ||
      (lane.is_small ? is_pressed() : bucket.depth() == kDeepestBucket)) {
    const bool calm = lane.stalls < 1 && now >= std::max(lane.tried_at + tuning::kLaneRest,
                                                         lane.too_shallow_at + tuning::kStallMemory);
    if (calm && shallow_depth(now, gate) < tuning::kStillDense * bucket.depth()) close(now, gate);
    return;
  }
  lane.too_shallow_at = now;
  lane.too_shallow = bucket.depth();
  close(now, gate);
}

void Lanes::review(Instant now, Gate& gate) {
  if (const DropCause cause = gates_.drop_cause(gate, false); cause != gate.lane.cause) {
    gather(gate);
    gate.lane.cause = cause;
  }
  Allowance& allowance = gate.allowance;
  allowance.widen(now);
  // A lane that opened and closed with each pulse would cost the slice its savings each time.
  if (gates_.has_pool(gate) && (!gate.slice_is_all || gate.pulse.is_holding(now)))
    gate.lane.unsettled_at = now;
  if (allowance.is_lent() && gate.lane.shallow) check_depth(now, gate);
  const bool shallow = wants_shallow(now, gate);
  if (allowance.is_lent_slowly() && is_flood(gate)) close(now, gate);
  const bool wanted =
      shallow || options_.never_holds || is_flood(gate) || is_fast_tcp(gate) || has_room(now, gate);
  if (allowance.is_lent() && (!wanted || shallow != gate.lane.shallow)) close(now, gate);
  // With its lane back, a gate that is being shed would stay.
  const bool is_shed =
      gate.cap < shed_.end && gate.cap >= shed_.next && gate.demand.last_arrival() + kWindow < now;
  if (!allowance.is_lent() && wanted && !is_shed && !allowance.price().is_void() &&
      allowance.meter().share() > 0) {
    gate.lane.shallow = shallow;
    gate.lane.is_small = shallow && !is_flood(gate) && !is_dense(now, gate);
    open(now, gate);
  }
  publish(now, gate);
}

void Lanes::prefetch(CapId cap) const {
  __builtin_prefetch(&terms_[cap]);
  __builtin_prefetch(&buckets_[cap]);
  if (options_.kernel != nullptr) options_.kernel->prefetch(cap);
}

void Lanes::open(Instant now, Gate& gate) {
  Duration depth = gate.lane.shallow ? shallow_depth(now, gate) : roomy_depth(gate);
  if (now < gate.lane.too_shallow_at + tuning::kStallMemory)
    depth = std::clamp(3 * gate.lane.too_shallow, depth, kDeepestBucket);
  gate.lane.checked_at = kLongAgo;
  if (options_.never_holds) depth = kDeepestBucket;
  const bool must = options_.never_holds || is_flood(gate);
  if (!must && !gate.lane.shallow && is_thin(gate)) depth = slow_depth(gate);
  Duration least_room = is_tight(gate) ? depth * 7 / 8 : depth / 2;
  if (gate.lane.shallow || is_fast_tcp(gate)) least_room = -kDeepestBucket;
  if (must) least_room = -kWindow;
  // A lane that overflowed would again, unless its slice has grown since.
  const bool rests = !must && !gate.lane.shallow && now < gate.lane.closed_at + tuning::kLaneRest &&
                     gate.raised_at <= gate.lane.closed_at;
  const bool has_bucket = options_.kernel == nullptr || options_.kernel->knows(gate.cap);
  // A try reads the meter's whole log.
  if (!rests && has_bucket && (must || now >= gate.lane.tried_at + kRetryGap)) {
    gate.lane.tried_at = now;
    if (gate.allowance.try_lend(now, buckets_, gate.cap, depth, least_room)) return;
  }
  if (keeps_idle_lanes() && !std::exchange(gate.lane.retry_due, true)) retries_.push_back(gate.cap);
}

void Lanes::close(Instant now, Gate& gate) {
  gate.allowance.take_back(now);
  gate.lane.closed_at = now;
}

void Lanes::publish(Instant now, Gate& gate) {
  LaneTerms& terms = terms_[gate.cap];
  std::uint8_t flags = terms.flags.get() & LaneTerms::kFromLimits;
  flags |= gate.fairness != Fairness{} ? LaneTerms::kBusy : 0;
  terms.repays_backlog.update(!gates_.queued().has_room(gates_, gate));
  const bool queues = gate.allowance.is_lent() && is_fast_tcp(gate) && !is_flood(gate);
  const bool has_more = gates_.has_pool(gate) && !gate.slice_is_all;
  terms.queue.update(!queues ? LaneQueue::kNone : has_more ? LaneQueue::kThenDefer : LaneQueue::kThenDrop);
  // Powers of two, so that the workers' copies of the terms seldom go stale.
  const auto rounded = [](double bytes) {
    return std::bit_floor(static_cast<std::uint32_t>(std::min(bytes, 0x1p30)));
  };
  gate.lane.screens = wants_screen(now, gate);
  if (gate.lane.screens || gate.allowance.is_lent()) {
    terms.sample_bytes.update(rounded(sample_bytes(gate)));
    terms.newcomers_chance.update(
        to_chance(gate.addresses == nullptr ? 1 : gate.addresses->newcomers_chance()));
  }
  terms.screens.update(gate.lane.screens);
  if (!gate.allowance.is_lent())
    return terms.flags.update(flags | (gate.lane.screens ? LaneTerms::kWatched : 0));

  const double rate = rate_of(gate);
  const double demand = gate.demand.rate();
  const bool drops = !queues && (gate.lane.shallow || options_.never_holds || is_flood(gate));
  const bool watched = drops || gate.has_own_slice || gate.told.rate > 0 || demand > kWatchedLoad * rate;
  flags |= (drops ? LaneTerms::kDrops : 0) | ((drops || queues) && gate.fairness.full ? LaneTerms::kFull : 0);
  // Without a queue or tokens, only the owner can make room, but a default slice that is hardly used has it.
  const bool quiet = options_.never_holds && !gate.has_own_slice && gate.told.rate == 0 &&
                     demand < kWatchedLoad * rate &&
                     rate * to_seconds(kDeepestBucket) > tuning::kSmallestLaneBytes;
  flags |= watched && !quiet ? LaneTerms::kWatched : 0;

  const Duration depth = buckets_[gate.cap].depth();
  const double report = watched && !quiet
                            ? std::min(demand * to_seconds(tuning::kLaneReport), tuning::kDrawBytes)
                            : tuning::kDrawBytes;
  const double bucket = rate * to_seconds(depth);
  const auto workers = static_cast<double>(credit_holders());
  const double idle_limit = bucket / (tuning::kCreditParts * (watched ? workers : 1));
  terms.report_bytes.update(watched && !quiet ? rounded(std::min(report / 2, tuning::kDrawBytes / 4)) : 0);
  // However fast the flow, a core need not draw more often than it reports.
  const double draw =
      rounded(std::min(idle_limit, std::max(report, demand * to_seconds(tuning::kLaneReport) / workers)));
  // As a WorkerCredit does, all cores together keep no more than half the bucket.
  terms.draw_bytes.update(static_cast<std::uint32_t>(std::min(draw, bucket / (2 * workers))));
  terms.depth_ns.update(depth.count());
  terms.flags.update(flags);
}

bool Lanes::lets_go(Instant now, Gate& gate, bool at_once) {
  if (keeps_gate(gate.cap)) {
    if (!at_once || group_of(gate.cap) < kMostGroupsOpenedAhead) return false;
    shed_ = {.next = cap_id(kMostGroupsOpenedAhead, Direction::kIngress),
             .end = std::max(shed_.end, gate.cap + 1),
             .calm_since = now};
  }
  if (gate.allowance.is_lent() && (at_once || is_long_idle(now, gate))) {
    close(now, gate);
    publish(now, gate);
  }
  return true;
}

}  // namespace tidegate
