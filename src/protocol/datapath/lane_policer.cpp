#include "datapath/lane_policer.h"

#include "datapath/lanes.h"

namespace tidegate {
namespace {

constexpr std::size_t kArrivalsKept = 16'384;  // Beyond that, demand is reported later.

[[nodiscard]] MemberKey key_at(CapId cap, const PacketHeader& header) {
  return key_of(direction_of(cap) == Direction::kEgress ? header.source : header.destination);
}

}  // namespace

LanePolicer::LanePolicer(Lanes& lanes, std::uint64_t seed)
    : lanes_(lanes), worker_credit_(lanes.buckets()), random_(seed), arrivals_(kArrivalsKept) {
  lanes.add(*this);
}

inline LanePolicer::Route LanePolicer::route_of(const Charge& charge) const {
  Route route;
  for (const Direction direction : {Direction::kEgress, Direction::kIngress}) {
    GroupId slot = direction == Direction::kEgress ? charge.source : charge.destination;
    for (std::size_t level = 0; slot != kNoGroup && level < kMostCaps / 2; ++level) {
      const CapId cap = cap_id(slot, direction);
      const LaneTerms& terms = lanes_.terms(cap);
      route.stops[route.size++] = {cap, &terms, terms.flags.get(), 0, LaneTerms::kCertain, false};
      slot = terms.parent.get();
    }
  }
  return route;
}

// From 0 to kCertain, by Knuth's linear congruential generator.
inline std::uint32_t LanePolicer::roll() {
  random_ = random_ * 6'364'136'223'846'793'005U + 1'442'695'040'888'963'407U;
  return random_ >> 48U;
}

void LanePolicer::begin(Instant now, bool current) {
  may_draw_ = worker_credit_.begin(now);
  if (std::exchange(current_, current) && !current) worker_credit_.void_credit();
  report_slot_ = now.time_since_epoch() / tuning::kLaneReport;
  for (const Direction direction : {Direction::kIngress, Direction::kEgress})
    worker_credit_.waive(cap_id(kNoGroup, direction), false);
}

void LanePolicer::prefetch(CapId cap) const {
  __builtin_prefetch(&lanes_.terms(cap));
  __builtin_prefetch(&notes_[cap], 1);
  worker_credit_.prefetch_draw(cap);
}

inline Priority LanePolicer::classify(const PacketHeader& header, auto& route) {
  std::uint32_t chance = LaneTerms::kCertain;
  for (Stop& stop : route) {
    stop.key = key_at(stop.cap, header);
    if (!stop.is(LaneTerms::kFull)) continue;
    stop.chance = stop.terms->chance(stop.key);
    chance = std::min(chance, stop.chance);
  }
  if (chance == LaneTerms::kCertain) return Priority::kLight;
  return roll() < chance ? Priority::kFair : Priority::kExcess;
}

// Makes sure of the credit for a packet that fits.
inline Fit LanePolicer::fit(Instant now, const Stop& stop, std::uint32_t length, Precedence precedence) {
  const bool set_aside =
      stop.is(LaneTerms::kFull | LaneTerms::kShadow) || stop.terms->parent.get() != kNoGroup;
  if (stop.is(LaneTerms::kUncapped)) {
    worker_credit_.waive(stop.cap, set_aside || !current_);
    return Fit::kRoom;
  }
  if (!may_draw_) return Fit::kNoRoom;
  const bool in_hand = worker_credit_.has(stop.cap, length);
  if (in_hand && !stop.is(LaneTerms::kFull)) return Fit::kRoom;

  const Bucket& bucket = lanes_.buckets()[stop.cap];
  Notes& notes = notes_[stop.cap];
  Duration limit = kDeepestBucket;
  Fit fit = Fit::kRoom;
  if (stop.is(LaneTerms::kFull)) {
    const Duration eighth = stop.terms->depth.get() / 8;
    const Duration backlog = notes.drained_at - now;
    int eighths = precedence.priority == Priority::kLight ? 8 : tuning::kFairEighths;
    if (precedence.priority == Priority::kExcess)
      eighths = tuning::kExcessEighths + (precedence.markable ? 1 : 0);
    limit = eighths * eighth;
    if (backlog > limit) return Fit::kNoRoom;
    if (precedence.markable && precedence.priority != Priority::kLight &&
        backlog > tuning::kExcessEighths * eighth)
      fit = Fit::kMarked;
    if (in_hand) return fit;
    // Credit serves all priorities, so a draw for any may go beyond the limit by its own size.
    limit += eighth;
  }
  const bool drawn =
      worker_credit_.try_draw(now, stop.cap, length, stop.terms->draw_bytes.get(), limit, set_aside);
  notes.drained_at = now + bucket.backlog(now);
  return drawn ? fit : Fit::kNoRoom;
}

// Most packets have one cap, and the compiler makes short work of a route that is known to.
[[gnu::flatten]] LanePolicer::Ruling LanePolicer::police(Instant now, const PacketHeader& header,
                                                         const Charge& charge) {
  const CapId cap = charge.source != kNoGroup ? cap_id(charge.source, Direction::kEgress)
                                              : cap_id(charge.destination, Direction::kIngress);
  const LaneTerms& terms = lanes_.terms(cap);
  if (std::min(charge.source, charge.destination) == kNoGroup && terms.parent.get() == kNoGroup) {
    std::array only = {Stop{cap, &terms, terms.flags.get(), 0, LaneTerms::kCertain, false}};
    return police_along(now, header, only);
  }
  Route route = route_of(charge);
  return police_along(now, header, route);
}

inline LanePolicer::Ruling LanePolicer::police_along(Instant now, const PacketHeader& header, auto& route) {
  const Precedence precedence{classify(header, route), header.markable};
  Ruling ruling{Verdict::kForward};
  bool defers = false;
  for (Stop& stop : route) {
    const Fit fits = fit(now, stop, header.length, precedence);
    const bool enforced = !stop.is(LaneTerms::kShadow);
    if (fits == Fit::kMarked && enforced && ruling.verdict == Verdict::kForward)
      ruling.verdict = Verdict::kMark;
    if (fits != Fit::kNoRoom) continue;
    if (lanes_.never_holds() || (may_draw_ && stop.is(LaneTerms::kDrops))) {
      stop.refuses = true;
      if (enforced) ruling.verdict = Verdict::kDrop;
    } else {
      defers = true;
      if (may_draw_ && Bucket::is_open(lanes_.buckets()[stop.cap].generation()))
        ruling.overflowed[stop.cap % 2] = stop.cap;
    }
  }
  if (defers && ruling.verdict != Verdict::kDrop) {
    // The control thread will draw for it, so this worker's own draws do not show how full its lanes are.
    for (const Stop& stop : route) {
      if (stop.is(LaneTerms::kFull))
        notes_[stop.cap].drained_at = now + lanes_.buckets()[stop.cap].backlog(now);
    }
    return {Verdict::kHold, ruling.overflowed};
  }
  book(now, route, header.length, ruling.verdict);
  return {ruling.verdict};
}

// As in the Policer, only one cap counts a drop, and a packet is demand at each cap as far as the others are
// likely to pass it.
inline void LanePolicer::book(Instant now, auto& route, std::uint32_t length, Verdict verdict) {
  bool counted = false;
  for (const Stop& stop : route) {
    if (stop.is(LaneTerms::kUncapped)) continue;
    Notes& notes = notes_[stop.cap];
    const bool pays = passes(verdict) && !stop.refuses;
    const bool shadow = stop.is(LaneTerms::kShadow);
    if (pays) worker_credit_.spend(stop.cap, length);
    if (pays && verdict == Verdict::kMark) notes.counts.marked_bytes.add(length);
    if (stop.refuses && (shadow ? passes(verdict) : !std::exchange(counted, true))) {
      notes.counts.dropped_bytes.add(length);
      const auto other_end = std::ranges::find_if(
          route, [&](const Stop& other) { return direction_of(other.cap) != direction_of(stop.cap); });
      if (!shadow && other_end != route.end()) other_end_drops_.count(other_end->cap, stop.cap, length);
    }

    std::uint32_t chance = LaneTerms::kCertain;
    for (const Stop& other : route) chance = &other == &stop ? chance : std::min(chance, other.chance);
    const double passing = chance / (LaneTerms::kCertain * tuning::kFairPart);
    notes.other_demand += passing >= 1 ? length : static_cast<std::int64_t>(passing * length);
    notes.other_demand -= pays ? length : 0;
    report(now, stop, length);
  }
}

inline void LanePolicer::report(Instant now, const Stop& stop, std::uint32_t length) {
  Notes& notes = notes_[stop.cap];
  // On one grid for all workers and caps, so that the control thread sees one even flow.
  if (report_slot_ == notes.reported_slot) return;
  const std::uint64_t spent = worker_credit_.spent(stop.cap);
  const std::int64_t bytes = static_cast<std::int64_t>(spent - notes.reported_spent) + notes.other_demand;
  if (stop.is(LaneTerms::kWatched) || stop.refuses || lanes_.buckets()[stop.cap].debt(now) > 0ns) {
    if (bytes <= 0 || bytes < stop.terms->report_bytes.get()) return;
    // The packet stands for all the bytes. One that ends a credit is drawn by its length, and so must these
    // be.
    if ((stop.refuses || stop.is(LaneTerms::kFull)) &&
        roll() * tuning::kFullPacket >= double{LaneTerms::kCertain} * length)
      return;
    if (!arrivals_.push({now, stop.cap, static_cast<float>(bytes), length, stop.key})) return;
    notes.reported_slot = report_slot_;
  }
  notes.reported_spent = spent;
  notes.other_demand = 0;
}

bool LanePolicer::has_lanes(const Charge& charge) const {
  Route route = route_of(charge);
  return std::ranges::all_of(route, [&](const Stop& stop) {
    return stop.is(LaneTerms::kUncapped) || Bucket::is_open(lanes_.buckets()[stop.cap].generation());
  });
}

bool LanePolicer::is_enforced(const Charge& charge) const {
  Route route = route_of(charge);
  return std::ranges::any_of(
      route, [](const Stop& stop) { return !stop.is(LaneTerms::kShadow | LaneTerms::kUncapped); });
}

bool LanePolicer::meets_full_lane(const Charge& charge) const {
  Route route = route_of(charge);
  return std::ranges::any_of(
      route, [](const Stop& stop) { return stop.is(LaneTerms::kFull) && !stop.is(LaneTerms::kShadow); });
}

// Caps that share a place in `bytes` only make a call shorter.
std::size_t LanePolicer::fit_in_one_call(std::span<const Charge> charges) const {
  if (charges.size() <= 1) return charges.size();
  std::array<std::uint32_t, 1021> bytes{};
  const float part = lanes_.call_part();
  for (std::size_t i = 0; i < charges.size(); ++i) {
    for (const Stop& stop : route_of(charges[i])) {
      if (stop.is(LaneTerms::kShadow | LaneTerms::kUncapped)) continue;
      std::uint32_t& sum = bytes[stop.cap % bytes.size()];
      const bool is_first = i == 0 || sum == 0;
      sum += charges[i].length;
      if (!is_first && static_cast<float>(sum) > part * stop.terms->cap_bytes.get()) return i;
    }
  }
  return charges.size();
}

BacklogDebt::Caps LanePolicer::enforced_caps(const Charge& charge) const {
  BacklogDebt::Caps caps;
  for (const Stop& stop : route_of(charge)) {
    if (stop.is(LaneTerms::kShadow | LaneTerms::kUncapped)) continue;
    caps.push_back({stop.cap, static_cast<std::int64_t>(lanes_.even_part() * stop.terms->cap_bytes.get())});
  }
  return caps;
}

void LanePolicer::start_waiting(Instant now, const PacketHeader& header, const Charge& charge) {
  for (Stop& stop : route_of(charge)) {
    if (stop.is(LaneTerms::kUncapped)) continue;
    stop.key = key_at(stop.cap, header);
    notes_[stop.cap].other_demand += header.length;
    report(now, stop, header.length);
  }
}

void LanePolicer::stop_waiting(const Charge& charge) {
  for (const Stop& stop : route_of(charge)) notes_[stop.cap].other_demand -= charge.length;
}

void LanePolicer::refuse(Instant now, const PacketHeader& header, const Charge& charge, Verdict verdict) {
  Route route = route_of(charge);
  std::ignore = classify(header, route);
  const bool full = meets_full_lane(charge);
  for (Stop& stop : route) stop.refuses = !full || stop.is(LaneTerms::kFull);
  book(now, route, header.length, verdict);
}

void LanePolicer::populate(CapId cap) {
  worker_credit_.populate(cap);
  notes_.populate(cap);
}

}  // namespace tidegate
