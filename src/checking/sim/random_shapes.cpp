// The plans of Family::kShapes. Each shape once missed the floor, with no fault or with a majority alive.
//
// As in random_scenes.cpp, the traffic is of a kind that one central shaper carries.
#include <algorithm>
#include <array>

#include "audit/terms.h"
#include "scenario/script.h"
#include "sim/random_plan.h"

namespace tidegate::sim {
namespace {

using scenario::kImix;
using scenario::mbps;
using scenario::Pacing;
using scenario::Random;
using scenario::Row;
using Servers = std::vector<std::uint16_t>;

// What a run costs is mostly its packets.
constexpr double kShapePackets = 400'000;

constexpr Rate kSmallCap = mbps(10);
constexpr Duration kFirstTrouble = 1s;
constexpr Duration kSettlingTime = 2s;

// Shares of a second of the cap: the largest train that is not huge, and one from each server.
constexpr double kLargestTrain = 0.024;
constexpr double kLargestRound = 0.6;

// Each group has a /20.
constexpr Address address_of(std::uint32_t group, std::uint32_t host) {
  return Address::ipv4(0x6440'0000 + (group << 12U) + host);
}

class Shapes {
 public:
  Shapes(Random& random, Plan& plan)
      : random_(random),
        plan_(plan),
        scenario_(plan.scenario),
        script_(plan.scenario, "shapes"),
        all_(scenario::server_range(0, plan.scenario.servers)) {}

  void several_addresses();
  void two_full_caps();
  void pulses();
  void quiet_address();
  void full_ceilings();
  void flood_everywhere();
  void long_path();
  void smooth_beside_trains();
  void lapsed_lease();
  void flapping_server();
  void stalling_replica();
  void new_owner();

 private:
  // The first is the probe.
  std::uint32_t add_group(Rate cap);
  Address add_member(std::uint32_t group);

  // Each returns the row, which starts at once and lasts to the end.
  Row& send(Address source, Address destination, Rate rate, std::uint16_t bytes, Servers servers);
  Row& send(std::uint32_t group, double load, std::uint16_t bytes, Servers servers) {
    return send(kOutsider, add_member(group), times(cap_of(group), load), bytes, std::move(servers));
  }
  void make_trains(Row& row, Rate cap, std::size_t streams);
  void add_thin_probe() { send(add_group(kSmallCap), random_.between(1.2, 3), full_size(), all_); }

  // The probe keeps its floor, whatever recurs from kFirstTrouble on.
  void owe_floor_through_trouble();

  [[nodiscard]] Rate cap_of(std::uint32_t group) const { return scenario_.groups[group].limits.caps[0]; }
  Rate any_cap(double most_mbps) { return times(mbps(1), random_.log_between(10, most_mbps)); }
  std::uint16_t full_size() { return one_of<std::uint16_t>(random_, {1250, 1500}); }
  std::uint16_t any_size() { return one_of<std::uint16_t>(random_, {kImix, 576, 1250, 1500, 1500, 9000}); }
  Servers carriers() { return random_carriers(random_, all_.size()); }
  Servers one_server() { return random_subset(random_, 1, all_.size()); }

  Random& random_;
  Plan& plan_;
  scenario::Scenario& scenario_;
  scenario::Script script_;
  Servers all_;
};

// Light addresses fill most of the cap, and a heavy one the rest.
void Shapes::several_addresses() {
  const std::uint32_t group = add_group(any_cap(300));
  const std::uint32_t light = 2 + random_.below(9);
  const double filled = random_.between(0.4, 0.95);
  const bool apart = random_.chance(0.7);
  for (std::uint32_t i = 0; i <= light; ++i) {
    const double load = i < light ? filled / light * random_.between(0.7, 1.3)
                                  : 1 - 0.7 * filled + random_.log_between(0.05, 1);
    send(group, load, full_size(), apart ? Servers{all_[i % all_.size()]} : carriers());
  }
}

void Shapes::two_full_caps() {
  const std::uint32_t receiver = add_group(any_cap(40));
  const std::uint32_t sender = add_group(any_cap(40));
  const Rate lower = std::min(cap_of(receiver), cap_of(sender));
  send(add_member(sender), add_member(receiver), times(lower, random_.log_between(0.5, 6)), any_size(),
       carriers());
  send(add_member(sender), kOutsider, times(cap_of(sender), random_.between(1.3, 2)), any_size(), carriers());
  send(receiver, random_.between(1.3, 2), any_size(), carriers());
}

// They come from outside, or from another customer.
void Shapes::pulses() {
  const std::uint32_t group = add_group(any_cap(100));
  send(group, random_.between(1.1, 2), full_size(), random_.chance(0.6) ? one_server() : carriers());
  owe_floor_through_trouble();
  Row pulse{.source = random_.chance(0.3) ? add_member(add_group(kSmallCap)) : kOutsider,
            .destination = random_.chance(0.5) ? scenario_.rows[0].destination : add_member(group),
            .rate = times(cap_of(group), random_.log_between(5, 60)),
            .bytes = one_of<std::uint16_t>(random_, {1500, 9000}),
            .servers = random_.chance(0.7) ? one_server() : carriers()};
  const Duration length = random_span(random_, 2ms, 20ms);
  const Duration period = random_span(random_, 10 * length, 500ms);
  for (pulse.start = kFirstTrouble; pulse.start + length < scenario_.duration; pulse.start += period) {
    pulse.end = pulse.start + length;
    scenario_.rows.push_back(pulse);
  }
}

void Shapes::quiet_address() {
  const std::uint32_t group = add_group(any_cap(40));
  const double most =
      kShapePackets * 1500 / to_seconds(scenario_.duration) / audit::bytes_per_second(cap_of(group));
  send(group, random_.log_between(2, most), 1500, random_.chance(0.6) ? one_server() : carriers());
  Row& quiet =
      send(group, random_.log_between(0.002, 0.2), one_of<std::uint16_t>(random_, {250, 1500}), carriers());
  quiet.pacing = Pacing::kEven;
  quiet.start = kFirstTrouble;
  // Each server's packets may all fall just outside a second.
  const double packets =
      audit::kFloorShare * quiet.packets_per_second() - static_cast<double>(quiet.servers.size());
  plan_.owed.push_back({.destination = Prefix::single(quiet.destination),
                        .bytes = packets * quiet.bytes,
                        .from = kFirstTrouble + kSettlingTime});
}

// One customer's many ceilings are full, both ways, beside a bystander. The owner's code takes time.
void Shapes::full_ceilings() {
  add_thin_probe();
  const auto bytes = one_of<std::uint16_t>(random_, {576, 1500});
  const double load = random_.between(1.2, 2);
  const double each = 2 * load * audit::bytes_per_second(kSmallCap) / bytes * to_seconds(scenario_.duration);
  const auto ceilings = static_cast<std::uint32_t>(random_.between(0.3, 1) * 2 * kShapePackets / each);
  const std::uint32_t group = add_group(times(kSmallCap, 4.0 * ceilings));
  for (std::uint32_t i = 0; i < ceilings; ++i) {
    const Address member =
        send(kOutsider, add_member(group), times(kSmallCap, load), bytes, all_).destination;
    send(member, kOutsider, times(kSmallCap, load), bytes, all_);
    scenario_.groups[group].ceilings.push_back({Prefix::single(member), {kSmallCap, kSmallCap}});
  }
}

// The owner's code takes time here too.
void Shapes::flood_everywhere() {
  add_thin_probe();
  Row& flood = send(add_group(kSmallCap), random_.log_between(10, 90), 576, all_);
  flood.start = random_span(random_, 1ms, kFirstTrouble);
  flood.end = flood.start + 3500ms;
}

// Even pacing on all servers, trains, mixed sizes, or half of it on one server.
void Shapes::long_path() {
  const bool trains = random_.chance(0.4);
  const std::uint32_t group = add_group(any_cap(trains ? 400 : 50));
  const double load = random_.log_between(1.1, 4);
  const bool hot = random_.chance(0.3);
  const std::uint16_t bytes = trains && cap_of(group) > mbps(50) ? 9000
                              : random_.chance(0.3)              ? kImix
                                                                 : full_size();
  Servers servers = random_.chance(0.6) ? all_ : carriers();
  const std::size_t streams = servers.size() + (hot ? 1 : 0);
  if (hot) send(group, load / 2, bytes, one_server());
  send(group, hot ? load / 2 : load, bytes, std::move(servers));
  const Address sender = random_.chance(0.2) ? add_member(add_group(cap_of(group))) : kOutsider;
  for (Row& row : scenario_.rows) {
    row.source = sender;
    row.start = kFirstTrouble;
    if (trains) make_trains(row, cap_of(group), streams);
  }
  // With the usual delay and jitter, a round trip stays under 50 ms and the loss under 5%.
  script_.fault(0s, "degrade", scenario::server_names(all_),
                fmt::format("delay_ms={} loss={}", 5 + random_.below(15), one_of(random_, {0.0, 0.0, 0.02})));
  plan_.heals = false;
}

// The smooth traffic fills the cap by itself, or a ceiling inside it. The trains may be huge.
void Shapes::smooth_beside_trains() {
  const bool has_ceiling = random_.chance(0.5);
  const std::uint32_t group = add_group(has_ceiling ? times(kSmallCap, random_.between(2, 4)) : any_cap(40));
  const Rate full = has_ceiling ? kSmallCap : cap_of(group);
  const Address smooth = add_member(group);
  send(kOutsider, smooth, times(full, random_.between(1.2, 2)), full_size(),
       random_.chance(0.6) ? all_ : carriers());
  if (has_ceiling) scenario_.groups[group].ceilings.push_back({Prefix::single(smooth), {full, full}});
  Row& trains =
      send(group, random_.between(0.2, 0.45), one_of<std::uint16_t>(random_, {1500, 9000}), carriers());
  trains.pacing = Pacing::kBurst;
  trains.burst = static_cast<std::uint32_t>(random_.log_between(20'000, 300'000)) / trains.bytes;
  if (!has_ceiling) owe_floor_through_trouble();
}

// Dense flows lose their slices, with many other servers.
void Shapes::lapsed_lease() {
  const Servers paused = random_subset(random_, 1 + random_.below(all_.size() - 1), all_.size());
  for (std::uint32_t groups = 1 + random_.below(3); groups > 0; --groups)
    send(add_group(any_cap(40)), random_.between(1.2, 3), full_size(),
         {paused[random_.below(paused.size())]});
  const Duration back = 500ms + random_span(random_, 300ms, 2500ms);
  const bool pauses = random_.chance(0.7);
  script_.fault(500ms, pauses ? "pause" : "partition", scenario::server_names(paused));
  script_.fault(back, pauses ? "resume" : "heal", pauses ? scenario::server_names(paused) : "");
}

// A healthy server is offered more than the cap.
void Shapes::flapping_server() {
  const std::uint32_t group = add_group(any_cap(40));
  send(group, random_.between(1.1, 2), full_size(),
       random_.chance(0.6) ? Servers{1} : scenario::server_range(1, all_.size() - 1));
  send(group, random_.log_between(0.5, 6), full_size(), {0});
  if (random_.chance(0.5)) scenario_.rows[1].destination = scenario_.rows[0].destination;
  owe_floor_through_trouble();
  const bool pauses = random_.chance(0.5);
  const Duration down = random_span(random_, 30ms, 600ms);
  const Duration up = random_span(random_, 50ms, 1s);
  for (Duration at = kFirstTrouble; at + down < scenario_.duration; at += down + up) {
    script_.fault(at, pauses ? "pause" : "partition", "s0");
    script_.fault(at + down, pauses ? "resume" : "heal", pauses ? "s0" : "");
  }
}

// It is the owner in a third of the seeds.
void Shapes::stalling_replica() {
  add_thin_probe();
  owe_floor_through_trouble();
  const std::string replica = fmt::format("a{}", random_.below(scenario_.allocators));
  const Duration stall = random_span(random_, 15ms, 80ms);
  const Duration period = random_span(random_, 4 * stall, 600ms);
  for (Duration at = kFirstTrouble; at + stall < scenario_.duration; at += period) {
    script_.fault(at, "pause", replica);
    script_.fault(at + stall, "resume", replica);
  }
}

// The owner dies, or is cut from one replica, as a few servers' paths go bad.
void Shapes::new_owner() {
  add_thin_probe();
  scenario_.rows[0].rate = times(scenario_.rows[0].rate, 2);
  const Servers poor = random_subset(random_, 1 + random_.below(all_.size() / 4), all_.size());
  if (random_.chance(0.6)) {
    script_.fault(kFirstTrouble, "kill", "owner");
  } else {
    script_.fault(kFirstTrouble, "partition", "a0", "a1");
  }
  script_.fault(kFirstTrouble, "degrade", scenario::server_names(poor),
                fmt::format("delay_ms={} jitter_ms={} loss={:.2f}", random_.below(120), random_.below(50),
                            random_.between(0.1, 0.3)));
  plan_.heals = false;
}

std::uint32_t Shapes::add_group(Rate cap) {
  const auto group = static_cast<std::uint32_t>(scenario_.groups.size());
  scenario_.groups.push_back(
      {.name = group == 0 ? std::string(kProbeGroup) : fmt::format("other{}", group),
       .limits = {.caps = {cap, cap}, .mode = random_.chance(0.2) ? Mode::kLoose : Mode::kStrict}});
  return group;
}

Address Shapes::add_member(std::uint32_t group) {
  std::vector<Prefix>& members = scenario_.groups[group].members;
  const Address address = address_of(group, 1 + 2 * members.size());
  members.push_back(Prefix::single(address));
  return address;
}

// Jumbo packets at random times would need a deeper queue than a small cap has.
Row& Shapes::send(Address source, Address destination, Rate rate, std::uint16_t bytes, Servers servers) {
  const Pacing pacing = one_of(random_, {Pacing::kEven, Pacing::kPoisson});
  return scenario_.rows.emplace_back(Row{.end = scenario_.duration,
                                         .source = source,
                                         .destination = destination,
                                         .rate = rate,
                                         .bytes = bytes,
                                         .pacing = bytes > 1500 ? Pacing::kEven : pacing,
                                         .servers = std::move(servers)});
}

void Shapes::make_trains(Row& row, Rate cap, std::size_t streams) {
  const double share = std::min(kLargestTrain, kLargestRound / static_cast<double>(streams));
  const double longest = share * audit::bytes_per_second(cap) / row.largest_bytes();
  row.pacing = Pacing::kBurst;
  row.burst = static_cast<std::uint32_t>(std::clamp(random_.unit() * longest, 1.0, 100.0));
}

void Shapes::owe_floor_through_trouble() {
  plan_.owed.push_back({.destination = {address_of(0, 0), 20},
                        .bytes = audit::kFloorShare * audit::bytes_per_second(cap_of(0)),
                        .from = kFirstTrouble + kSettlingTime});
}

}  // namespace

void add_shape(Random& random, Shape shape, Plan& plan) {
  constexpr std::array kShapes{
      &Shapes::several_addresses, &Shapes::two_full_caps,        &Shapes::pulses,
      &Shapes::quiet_address,     &Shapes::full_ceilings,        &Shapes::flood_everywhere,
      &Shapes::long_path,         &Shapes::smooth_beside_trains, &Shapes::lapsed_lease,
      &Shapes::flapping_server,   &Shapes::stalling_replica,     &Shapes::new_owner};
  static_assert(kShapes.size() == kShapeCount);
  Shapes shapes(random, plan);
  (shapes.*kShapes.at(static_cast<std::size_t>(shape)))();
}

}  // namespace tidegate::sim
