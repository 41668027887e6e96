// The customers of a random plan: their groups, their traffic and the changes that are made to them.
#include <algorithm>
#include <array>
#include <ranges>

#include "scenario/script.h"
#include "sim/random_plan.h"

namespace tidegate::sim {
namespace {

using scenario::Change;
using scenario::ChangeAction;
using scenario::Pacing;
using scenario::Random;
using scenario::Row;
using scenario::Scenario;

constexpr std::uint64_t kMbps = 1'000'000;
constexpr std::uint32_t kGroups = 4;

// What a run costs is mostly its packets, so dense traffic comes in short spells.
constexpr double kProbePackets = 100'000;
constexpr double kSpellPackets = 4'000;

// A group never loses its home address. The roamer is in one group after another, and at times in none.
Address home_of(std::uint32_t group) { return Address::ipv4(0x6440'0001 + (group << 8U)); }
constexpr Address kRoamer = Address::ipv4(0x6441'0001);

constexpr Address tenant_address(std::uint32_t host) { return Address::ipv4(0x6442'0000 + host); }
constexpr Address kTenant = tenant_address(0);

Rate random_cap(Random& random) { return {one_of<std::uint64_t>(random, {10, 10, 10, 20, 40}) * kMbps}; }

void choose_pacing(Random& random, Row& row) {
  row.pacing = one_of(random, {Pacing::kEven, Pacing::kPoisson, Pacing::kPoisson, Pacing::kBurst});
  if (row.pacing == Pacing::kBurst) row.burst = one_of(random, {2U, 5U, 20U});
}

// Part of it is spread over every server, so that the floor is scored through most faults. The rest is on a
// few, which therefore need more than the even share.
void add_probe_traffic(Random& random, Scenario& scenario) {
  const Rate cap = scenario.groups[0].limits.cap(Direction::kIngress);
  Row row{.end = scenario.duration, .source = kOutsider, .destination = home_of(0)};
  choose_pacing(random, row);
  const double load = random.between(1.5, 3);
  row.rate = times(cap, load);
  row.bytes = one_of<std::uint16_t>(random, {scenario::kImix, 576, 1250, 1500, 1500, 4000, 9000});
  if (row.packets_per_second() * to_seconds(row.end) > kProbePackets && !random.chance(0.05)) {
    row.bytes = one_of<std::uint16_t>(random, {1500, 1500, 4000, 9000});
  }
  const double spread = one_of(random, {1.0, 0.7, 0.3});
  row.rate = times(cap, load * spread);
  row.servers = random_subset(random, scenario.servers, scenario.servers);
  scenario.rows.push_back(row);
  if (spread == 1) return;
  row.rate = times(cap, load * (1 - spread));
  row.servers = random_carriers(random, scenario.servers);
  scenario.rows.push_back(row);
}

// Fills the run with spells of traffic, each on other servers and of another kind.
void add_moving_traffic(Random& random, Scenario& scenario, Address source, Address destination, Rate cap) {
  const Duration pace = scenario.duration / 30;
  for (Duration start = random_span(random, 1ms, pace); start < scenario.duration;) {
    Row row{.start = start, .source = source, .destination = destination};
    row.rate = times(cap, one_of(random, {0.05, 0.4, 0.8, 1.0, 1.3, 2.0, 3.0}));
    row.bytes = one_of<std::uint16_t>(random, {64, scenario::kImix, 576, 1500, 1500, 1500, 4000, 9000, 9000});
    choose_pacing(random, row);
    row.servers = random_carriers(random, scenario.servers);
    const Duration affordable = micros(to_micros(from_seconds(kSpellPackets / row.packets_per_second())));
    const Duration length = random_span(random, 300ms, 8s);
    row.end = start + std::min(length, affordable);
    start = row.end + (length > affordable || pace > 2s ? random_span(random, 1ms, 3 * pace) : 0ns);
    scenario.rows.push_back(std::move(row));
  }
}

Duration near_a_fault(Random& random, const Scenario& scenario, std::size_t faults) {
  const Duration at = scenario.events[random.below(faults)].at;
  return random.chance(0.3) ? std::max(0ns, at - random_span(random, 100us, 300ms))
                            : at + random_span(random, 1ms, 2s);
}

}  // namespace

void add_random_groups(Random& random, Scenario& scenario) {
  constexpr std::array<std::string_view, kGroups> kNames{kProbeGroup, "alpha", "beta", "gamma"};
  for (std::uint32_t i = 0; i < kGroups; ++i) {
    scenario::Group group{.name = std::string(kNames[i]), .members = {Prefix::single(home_of(i))}};
    group.limits.caps = {i == 0 ? Rate{10 * kMbps} : random_cap(random), random_cap(random)};
    group.limits.mode = random.chance(i == 0 ? 0.2 : 0.35) ? Mode::kLoose : Mode::kStrict;
    if (i == 1) group.members.push_back(Prefix::single(kRoamer));
    scenario.groups.push_back(std::move(group));
  }
}

void add_random_changes(Random& random, Scenario& scenario) {
  const std::size_t faults = scenario.events.size();
  for (std::uint32_t count = random.below(6); count > 0; --count) {
    Change change{.group = 1 + random.below(kGroups - 1)};
    if (random.chance(0.3)) {
      change.action = ChangeAction::kSetMode;
      change.mode = one_of(random, {Mode::kStrict, Mode::kLoose});
    } else {
      change.caps[random.below(2)] = Rate{one_of<std::uint64_t>(random, {10, 10, 20, 400}) * kMbps};
    }
    scenario.events.push_back({near_a_fault(random, scenario, faults), change});
  }

  std::vector<Duration> moves(random.below(4));
  for (Duration& at : moves) at = near_a_fault(random, scenario, faults);
  std::ranges::sort(moves);
  std::optional<std::uint32_t> holder = 1;
  for (const Duration at : moves) {
    Change change{.members = {Prefix::single(kRoamer)}};
    if (holder && random.chance(0.35)) {
      change.action = ChangeAction::kRemoveMember;
      change.group = *std::exchange(holder, std::nullopt);
    } else {
      change.action = holder ? ChangeAction::kMoveMember : ChangeAction::kAddMember;
      change.group = 1 + (holder.value_or(1) + random.below(kGroups - 2)) % (kGroups - 1);
      holder = change.group;
    }
    scenario.events.push_back({at, change});
  }
}

void add_random_traffic(Random& random, Scenario& scenario) {
  const auto cap_of = [&](std::uint32_t group, Direction direction) {
    return scenario.groups[group].limits.cap(direction);
  };
  add_probe_traffic(random, scenario);
  add_moving_traffic(random, scenario, kOutsider, home_of(1), cap_of(1, Direction::kIngress));
  if (random.chance(0.5)) add_moving_traffic(random, scenario, kOutsider, kRoamer, Rate{10 * kMbps});
  if (random.chance(0.5))
    add_moving_traffic(random, scenario, home_of(2), kOutsider, cap_of(2, Direction::kEgress));
  if (random.chance(0.5))
    add_moving_traffic(random, scenario, home_of(2), home_of(3), cap_of(3, Direction::kIngress));
}

void add_random_ceilings(Random& random, Scenario& scenario) {
  const auto random_ceiling = [&] { return random.chance(0.25) ? kUnlimited : random_cap(random); };
  for (scenario::Group& group : scenario.groups | std::views::drop(1)) {
    for (const Prefix& member : group.members) {
      if (random.chance(0.7)) group.ceilings.push_back({member, {random_cap(random), random_ceiling()}});
    }
  }

  // Two addresses share the ceiling of a prefix. A third has none, and at times fills the group's cap.
  const Rate ceiling{10 * kMbps};
  const Rate cap = one_of(random, {ceiling, times(ceiling, 2), times(ceiling, 4), kUnlimited});
  scenario.groups.push_back(
      {.name = "tenant",
       .limits = {.caps = {cap, cap}, .mode = random.chance(0.25) ? Mode::kLoose : Mode::kStrict},
       .members = {{kTenant, 24}},
       .ceilings = {{{kTenant, 28}, {ceiling, ceiling}}}});
  const std::size_t first_row = scenario.rows.size();
  const double load = random.between(1.2, 3);
  for (const std::uint32_t host : {1U, 2U}) {
    scenario.rows.push_back({.end = scenario.duration,
                             .source = kOutsider,
                             .destination = tenant_address(host),
                             .rate = times(ceiling, load / 2),
                             .bytes = one_of<std::uint16_t>(random, {1250, 1500}),
                             .pacing = one_of(random, {Pacing::kEven, Pacing::kPoisson}),
                             .servers = host == 1 ? scenario::server_range(0, scenario.servers)
                                                  : random_carriers(random, scenario.servers)});
  }
  add_moving_traffic(random, scenario, kOutsider, tenant_address(100), ceiling);
  if (random.chance(0.7)) return;
  for (Row& row : scenario.rows | std::views::drop(first_row)) std::swap(row.source, row.destination);
}

}  // namespace tidegate::sim
