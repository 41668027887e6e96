#include "datapath/lane_policer.h"

#include "datapath/lanes.h"
#include "packet/address_table.h"

namespace tidegate {
namespace {

constexpr std::size_t kArrivalsKept = 16'384;  // Beyond that, demand is reported later.

// The control thread reads all reports in one turn, which must stay far shorter than a lease however many
// workers there are. So they share this room. Caps that are not watched get little of it: there can be very
// many, and the owner does not plan by their reports.
constexpr std::size_t kArrivalsOfAllWorkers = 4 * kArrivalsKept;
constexpr std::size_t kUnwatchedArrivalsOfAllWorkers = 4096;

}  // namespace

LanePolicer::LanePolicer(Lanes& lanes, const AddressTable& addresses, std::uint64_t seed)
    : lanes_(lanes),
      addresses_(addresses),
      worker_credit_(lanes.buckets()),
      random_(seed),
      arrivals_(kArrivalsKept) {
  lanes.add(*this);
}

inline LanePolicer::Route LanePolicer::route_of(const Charge& charge) const {
  Route route;
  for (const Direction direction : {Direction::kEgress, Direction::kIngress}) {
    const GroupId slot = direction == Direction::kEgress ? charge.source : charge.destination;
    walk_chain(slot, direction, [&](CapId cap, std::size_t) {
      return (route.stops[route.size++] = Stop::at(cap, lanes_.terms(cap))).terms->parent.get();
    });
  }
  return route;
}

void LanePolicer::begin(Instant now, bool current) {
  may_draw_ = worker_credit_.begin(now);
  has_scopes_ = addresses_.has_scopes();
  if (std::exchange(current_, current) && !current) worker_credit_.void_credit();
  report_slot_ = now.time_since_epoch() / tuning::kLaneReport;
  for (const Direction direction : {Direction::kIngress, Direction::kEgress})
    worker_credit_.waive(cap_id(kNoGroup, direction), false);
}

inline const Bucket& LanePolicer::bucket(const Stop& stop) const { return lanes_.buckets()[stop.cap]; }

inline Chance LanePolicer::chance(const Stop& stop) const {
  return lanes_.chances().find(stop.cap, stop.key);
}

inline MemberKey LanePolicer::member_key(const Address& address) const {
  return has_scopes_ ? key_of(addresses_.as_member(address)) : key_of(address.in({}));
}

void LanePolicer::prefetch(CapId cap, const PacketHeader& header) const {
  __builtin_prefetch(&notes_[cap], 1);
  worker_credit_.prefetch_draw(cap);
  if ((lanes_.terms(cap).flags.get() & LaneTerms::kFull) == 0 || has_scopes_) return;
  const std::array ends = {&header.destination, &header.source};
  lanes_.chances().prefetch(cap, member_key(*ends[static_cast<std::size_t>(direction_of(cap))]));
}

inline bool LanePolicer::drops_overflow(const Stop& stop, bool is_tcp) const {
  return lanes_.never_holds() || (may_draw_ && stop.drops(is_tcp));
}

inline void LanePolicer::sample(Instant now, const Stop& stop, std::uint32_t length, std::uint64_t demand,
                                bool has_passed) {
  rules().sample(now, stop, length, demand, has_passed);
}

inline void LanePolicer::report(Instant now, const Stop& stop, std::uint32_t length, bool is_tcp) {
  rules().report(now, stop, length, is_tcp);
}

inline bool LanePolicer::try_report(const Arrival& arrival) {
  const bool is_watched = (lanes_.terms(arrival.cap).flags.get() & LaneTerms::kWatched) != 0;
  const std::size_t room = is_watched ? kArrivalsOfAllWorkers : kUnwatchedArrivalsOfAllWorkers;
  const std::size_t unread = kArrivalsKept - arrivals_.write_available();
  return unread * lanes_.worker_count() < room && arrivals_.push(arrival);
}

inline void LanePolicer::note_drop(auto& route, const Stop& refuser, std::uint32_t length) {
  const auto other_end = std::ranges::find_if(
      route, [&](const Stop& other) { return direction_of(other.cap) != direction_of(refuser.cap); });
  if (other_end != route.end()) other_end_drops_.count(other_end->cap, refuser.cap, length);
}

// Most packets have one cap, and the compiler makes short work of a route that is known to.
[[gnu::flatten]] LanePolicer::Ruling LanePolicer::police(Instant now, const PacketHeader& header,
                                                         const Charge& charge) {
  const CapId cap = charge.source != kNoGroup ? cap_id(charge.source, Direction::kEgress)
                                              : cap_id(charge.destination, Direction::kIngress);
  const LaneTerms& terms = lanes_.terms(cap);
  if (std::min(charge.source, charge.destination) == kNoGroup && terms.parent.get() == kNoGroup) {
    std::array only = {Stop::at(cap, terms)};
    return rules().police(now, header, only);
  }
  Route route = route_of(charge);
  return rules().police(now, header, route);
}

bool LanePolicer::screen(Instant now, PacketHeader& header, const Charge& charge) {
  Route route = route_of(charge);
  return !header.goes_first && rules().screen(now, header, route);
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

bool LanePolicer::meets_lane(const Charge& charge, std::uint8_t flags) const {
  Route route = route_of(charge);
  return std::ranges::any_of(
      route, [flags](const Stop& stop) { return (stop.flags & (flags | LaneTerms::kShadow)) == flags; });
}

LaneQueue LanePolicer::queue_at(Overflows overflowed) const {
  return std::max(lanes_.queue(overflowed[0]), lanes_.queue(overflowed[1]));
}

void LanePolicer::note_wait(Instant now, Overflows overflowed, Duration waited) {
  for (const CapId cap : overflowed) notes_[cap].queued_until.set(now + waited);
}

// Caps that share a place in `bytes` only make a call shorter. Reading a cap's terms misses the cache, so
// that waits until the cap comes up again, unless they may name another.
std::size_t LanePolicer::fit_in_one_call(std::span<const Charge> charges) const {
  if (charges.size() <= 1) return charges.size();
  std::array<std::uint32_t, 1021> bytes{};
  const float part = lanes_.call_part();
  const bool has_ceilings = lanes_.has_had_ceilings();
  for (std::size_t i = 0; i < charges.size(); ++i) {
    bool fits = true;
    const auto add = [&](CapId cap, std::size_t) {
      std::uint32_t& sum = bytes[cap % bytes.size()];
      const bool is_first = i == 0 || sum == 0;
      sum += charges[i].length;
      if (!is_first && static_cast<float>(sum) > part * lanes_.cap_bytes(cap))
        fits &= Stop::at(cap, lanes_.terms(cap)).is(LaneTerms::kShadow | LaneTerms::kUncapped);
      return has_ceilings ? lanes_.terms(cap).parent.get() : kNoGroup;
    };
    walk_chain(charges[i].source, Direction::kEgress, add);
    walk_chain(charges[i].destination, Direction::kIngress, add);
    if (!fits) return i;
  }
  return charges.size();
}

BacklogDebt::Caps LanePolicer::enforced_caps(const Charge& charge) const {
  BacklogDebt::Caps caps;
  for (const Stop& stop : route_of(charge)) {
    if (stop.is(LaneTerms::kShadow | LaneTerms::kUncapped)) continue;
    caps.push_back({stop.cap, static_cast<std::int64_t>(lanes_.even_part() * lanes_.cap_bytes(stop.cap)),
                    stop.is(LaneTerms::kBusy), !stop.terms->repays_backlog.get()});
  }
  return caps;
}

void LanePolicer::start_waiting(Instant now, const PacketHeader& header, const Charge& charge) {
  for (const Stop& stop : route_of(charge)) {
    if (stop.is(LaneTerms::kUncapped)) continue;
    notes_[stop.cap].other_demand += charge.length;
    report(now, stop, header.length, header.is_tcp());
  }
}

void LanePolicer::stop_waiting(const Charge& charge) {
  for (const Stop& stop : route_of(charge)) notes_[stop.cap].other_demand -= charge.length;
}

void LanePolicer::refuse(Instant now, const PacketHeader& header, const Charge& charge, Verdict verdict) {
  Route route = route_of(charge);
  std::ignore = rules().classify(header, route);
  const bool full = meets_lane(charge, LaneTerms::kFull);
  for (Stop& stop : route) stop.refuses = !full || stop.is(LaneTerms::kFull);
  rules().book(now, route, header, verdict);
}

void LanePolicer::populate(CapId cap) {
  worker_credit_.populate(cap);
  notes_.populate(cap);
}

}  // namespace tidegate
