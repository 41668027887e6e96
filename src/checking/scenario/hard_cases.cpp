#include "scenario/hard_cases.h"

#include <fmt/format.h>

#include "scenario/workload.h"

namespace tidegate::scenario {
namespace {

constexpr Rate kSmallCap = mbps(10);

std::uint32_t any_of(Script& script, std::uint32_t least, std::uint32_t most) {
  return least + script.random().below(most - least + 1);
}

Rate times(Rate rate, double factor) {
  return {static_cast<std::uint64_t>(static_cast<double>(rate.bits_per_second) * factor)};
}

// Poisson arrivals on every server, for the whole run.
Row steady(const Script& script, Rate rate, std::uint16_t bytes = 1500) {
  return {.end = script.duration(),
          .rate = rate,
          .bytes = bytes,
          .pacing = Pacing::kPoisson,
          .servers = server_range(0, script.servers())};
}

Row in_trains(Row row, std::uint32_t packets) {
  row.pacing = Pacing::kBurst;
  row.burst = packets;
  return row;
}

Row on(Row row, std::vector<std::uint16_t> servers) {
  row.servers = std::move(servers);
  return row;
}

std::vector<std::uint16_t> any_server(Script& script) {
  return server_range(script.random().below(script.servers()), 1);
}

// Somewhat before the middle of the run.
Duration time_to_move(Script& script) {
  return std::chrono::floor<std::chrono::milliseconds>(script.duration() * any_of(script, 38, 48) / 100);
}

void add_gather(Script& script) {
  const std::uint32_t group = script.add_group("gatherer", kSmallCap);
  const Rate demand = times(kSmallCap, script.random().between(1.03, 1.1));
  const double part = script.random().between(0.6, 0.8);
  Row row = steady(script, demand, static_cast<std::uint16_t>(any_of(script, 1000, 1500)));
  row.pacing = Pacing::kEven;
  row.end = time_to_move(script);
  script.offer(group, row);
  row.start = std::exchange(row.end, script.duration());
  row.rate = times(demand, 1 - part);
  script.offer(group, row);
  row.rate = times(demand, part);
  script.offer(group, on(row, any_server(script)));
}

// Each sender also sends as much to the outside, so it has a use for whatever the receiver refuses.
void add_fan_in(Script& script, Rate cap, std::uint16_t bytes, const std::vector<std::uint16_t>& servers) {
  const std::uint32_t receiver = script.add_group("receiver", cap);
  const Row row = on(steady(script, times(cap, script.random().between(1.1, 1.3)), bytes), servers);
  const std::uint32_t senders = any_of(script, 3, 4);
  for (std::uint32_t i = 0; i < senders; ++i) {
    const Address sender = script.member(script.add_group(fmt::format("sender{}", i), cap), 0).base;
    script.send(sender, script.member(receiver, 0).base, row);
    script.send(sender, outside_address(Family::kIpv4), row);
  }
}

void add_small_fan_in(Script& script) {
  const Rate cap = mbps(any_of(script, 150, 220));
  add_fan_in(script, cap, 1500, any_server(script));
}

void add_large_fan_in(Script& script) {
  add_fan_in(script, mbps(any_of(script, 10'000, 12'000)), 9000, server_range(0, script.servers()));
}

void add_scanner(Script& script) {
  const Rate demand = times(kSmallCap, script.random().between(1.3, 1.7));
  script.offer(script.add_group("bystander", kSmallCap), steady(script, demand, 1250));
  const Rate cap = mbps(any_of(script, 16, 24));
  const Address scanner = script.member(script.add_group("scanner", cap), 0).base;
  const std::uint32_t targets = any_of(script, 8000, 12'000);
  const Row row = steady(script, times(cap, script.random().between(1.3, 1.7) / targets), kSmallestPacket);
  for (std::uint32_t i = 0; i < targets; ++i) {
    script.send(scanner, script.member(script.add_neighbour(kSmallCap), 0).base,
                on(row, server_range(i % script.servers(), 1)));
  }
}

// Two groups in trains, one over its cap and one far under, share a server with neighbours that each send
// `row`.
void add_crowd(Script& script, std::uint32_t neighbours, const Row& row) {
  const std::vector<std::uint16_t> server = any_server(script);
  const std::uint32_t packets = any_of(script, 40, 50);
  for (const auto& [name, load] : {std::pair{"over", 1.5}, {"under", 0.3}}) {
    const Rate demand = times(kSmallCap, load * script.random().between(0.9, 1.1));
    script.offer(script.add_group(name, kSmallCap), on(in_trains(steady(script, demand), packets), server));
  }
  for (std::uint32_t i = 0; i < neighbours; ++i)
    script.offer(script.add_neighbour(kSmallCap), on(row, server));
}

void add_crowded_trains(Script& script) {
  const Row row = steady(script, times(kSmallCap, script.random().between(1.4, 1.7)));
  const std::uint32_t neighbours = any_of(script, 28, 40);
  add_crowd(script, neighbours, in_trains(row, any_of(script, 40, 50)));
}

void add_crowded_jumbo(Script& script) {
  const Row row = steady(script, times(kSmallCap, script.random().between(1.8, 2.2)), 9000);
  add_crowd(script, any_of(script, 180, 230), row);
}

void add_trains(Script& script) {
  const Row row = steady(script, times(kSmallCap, script.random().between(1.03, 1.1)));
  script.offer(script.add_group("trains", kSmallCap), in_trains(row, any_of(script, 40, 50)));
}

void add_over_100m(Script& script) {
  const Rate cap = mbps(any_of(script, 90, 120));
  const Rate demand = times(cap, script.random().between(1.3, 1.8));
  script.offer(script.add_group("over-100m", cap), steady(script, demand));
}

void add_over_10g(Script& script) {
  const Rate cap = mbps(any_of(script, 10'000, 11'000));
  const Row row = steady(script, times(cap, script.random().between(1.03, 1.1)), 9000);
  script.offer(script.add_group("over-10g", cap), in_trains(row, any_of(script, 5, 9)));
}

void add_pair_10g(Script& script) {
  const Rate cap = mbps(any_of(script, 10'000, 12'000));
  const Address sender = script.member(script.add_group("sender", cap), 0).base;
  const Address receiver = script.member(script.add_group("receiver", cap), 0).base;
  script.send(sender, receiver, steady(script, times(cap, script.random().between(1.3, 1.7))));
}

void add_move_200g(Script& script) {
  const Rate cap = mbps(any_of(script, 180'000, 220'000));
  const std::uint32_t group = script.add_group("mover", cap);
  Row row = steady(script, times(cap, script.random().between(1.3, 1.6)), 9000);
  row.end = time_to_move(script);
  script.offer(group, on(row, the_few(script)));
  row.start = std::exchange(row.end, script.duration());
  script.offer(group, on(row, the_many(script)));
}

void add_ecn_flood(Script& script) {
  const Rate cap = mbps(any_of(script, 40, 60));
  const std::uint32_t group = script.add_group("flooded", cap);
  Row flood = steady(script, times(cap, script.random().between(2, 4)));
  flood.ecn = true;
  script.offer(group, flood);
  script.offer(group, steady(script, times(cap, script.random().between(0.05, 0.2))), 1);
}

}  // namespace

std::vector<Case> hard_cases() {
  return {
      {"gather", "a 10 Mbps group is evenly paced just over its cap, and most of it moves to one server",
       add_gather, 80, 12s},
      {"fan-in", "three or four full senders into one full receiver, on one server", add_small_fan_in, 1,
       10s},
      {"fan-in-10g", "the same at about 10 Gbps, on every server", add_large_fan_in, 24, 4s},
      {"scanner", "a group over its cap sends to about 10,000 others, beside a bystander", add_scanner, 2,
       8s},
      {"crowded-trains", "two groups share a server with about 30 that are over their caps, in huge trains",
       add_crowded_trains, 4, 8s},
      {"crowded-jumbo", "the same with about 200 that send 9,000-byte packets", add_crowded_jumbo, 4, 8s},
      {"trains", "a 10 Mbps group is just over its cap, in huge trains", add_trains, 24, 10s},
      {"over-100m", "a group of about 100 Mbps is well over its cap on every server", add_over_100m, 96, 8s},
      {"over-10g", "a group of about 10 Gbps is just over its cap", add_over_10g, 8, 6s},
      {"pair-10g", "too much traffic between two groups of about 10 Gbps", add_pair_10g, 8, 4s},
      {"move-200g", "the move at its true rate, about 200 Gbps", add_move_200g, 96, 4s},
      {"ecn-flood", "one address of a group is flooded with packets that allow ECN marks and ignore them",
       add_ecn_flood, 8, 8s},
  };
}

}  // namespace tidegate::scenario
