#include "scenario/cases.h"

#include <algorithm>

#include "base/status.h"
#include "scenario/episodes.h"
#include "scenario/hard_cases.h"
#include "scenario/words.h"

namespace tidegate::scenario {
namespace {

using Servers = std::vector<std::uint16_t>;

constexpr Duration kStay = 3s;  // Long enough for the floor to be scored.
constexpr std::uint32_t kSpreadSteps = 10;

Servers everywhere(const Script& script) { return server_range(0, script.servers()); }

enum class Fate : std::uint8_t { kAlive, kKilled, kDead, kStopped };

// A dead server is frozen, so that no closed socket gives it away, and loses its memory before it returns.
void fail(Script& script, Fate fate, const Servers& servers, Duration from, Duration until) {
  if (fate == Fate::kAlive) return;
  const std::string names = server_names(servers);
  script.fault(from, fate == Fate::kKilled ? "kill" : fate == Fate::kDead ? "pause" : "stop", names);
  if (fate == Fate::kDead) script.fault(until, "kill", names);
  script.fault(until, "start", names);
}

struct Move {
  Fate fate = Fate::kAlive;
  Mode mode = Mode::kStrict;
  Duration spread{};
  bool inwards = false;  // From the many to the few.
};

// Each tenth of the traffic moves at its own moment, to its own tenth of the servers.
void offer_move(Script& script, std::uint32_t group, const Row& before, const Servers& to, Duration spread,
                Duration end) {
  const auto steps = spread == Duration{} ? 1 : std::min<std::size_t>(kSpreadSteps, to.size());
  const Duration moved = before.end;
  for (std::size_t step = 0; step < steps; ++step) {
    Row part = before;
    const Servers targets(to.begin() + to.size() * step / steps, to.begin() + to.size() * (step + 1) / steps);
    part.rate.bits_per_second = before.rate.bits_per_second * targets.size() / to.size();
    part.end = moved + spread / 1ms * static_cast<int>(step) / std::max(1, static_cast<int>(steps) - 1) * 1ms;
    script.offer(group, part);
    part.start = std::exchange(part.end, end);
    part.servers = targets;
    script.offer(group, part);
  }
}

void add_moves(Script& script, const Move& move) {
  const Servers from = move.inwards ? the_many(script) : the_few(script);
  const Servers to = move.inwards ? the_few(script) : the_many(script);
  const Duration down = kStay + move.spread;
  const Duration restart = move.fate == Fate::kAlive ? 0s : move.inwards ? 10s : kStay;
  const Duration cycle = kStay + down + restart;
  for (Duration start{}; start + kStay + down <= script.duration(); start += cycle) {
    fail(script, move.fate, from, start + kStay, start + kStay + down);
    if (move.fate != Fate::kAlive && !move.inwards) script.rehash(from, start + kStay, start + cycle);
  }
  const std::uint32_t group = script.add_group("mover", mbps(200), move.mode);
  for (Duration start{}; start + kStay + down <= script.duration(); start += cycle) {
    const Row row{.start = start,
                  .end = start + kStay,
                  .rate = mbps(300),
                  .bytes = 1250,
                  .pacing = Pacing::kPoisson,
                  .servers = from};
    offer_move(script, group, row, to, move.spread, start + cycle);
  }
}

void add_steady(Script& script, std::string name, Rate cap, Row row, Mode mode = Mode::kStrict) {
  row.end = script.duration();
  if (row.servers.empty()) row.servers = everywhere(script);
  script.offer(script.add_group(std::move(name), cap, mode), std::move(row));
}

void add_busy(Script& script, std::string name, Servers servers, Mode mode = Mode::kStrict) {
  add_steady(script, std::move(name), mbps(100),
             {.rate = mbps(150), .bytes = 1250, .pacing = Pacing::kPoisson, .servers = std::move(servers)},
             mode);
}

void add_hopper(Script& script) {
  const std::uint32_t group = script.add_group("hopper", mbps(50), Mode::kLoose);
  std::uint32_t server = 0;
  for (Duration start{}; start < script.duration(); start += 300ms) {
    server = (server + 1 + script.random().below(script.servers() - 1)) % script.servers();
    script.offer(group, {.start = start,
                         .end = start + 300ms,
                         .rate = mbps(150),
                         .bytes = 1250,
                         .servers = server_range(server, 1)});
  }
}

// Flows leave a failed server once routers notice, and return once it is ready again.
void add_server_failures(Script& script, Fate fate, Duration noticed_after) {
  for (Duration at = kStay; at + kStay <= script.duration(); at += 3 * kStay) {
    const Servers server = server_range(script.random().below(script.servers()), 1);
    fail(script, fate, server, at, at + kStay);
    script.rehash(server, at + noticed_after, at + 2 * kStay);
  }
}

// The last twelfth of the servers fall silent together. Their flows move 50 ms later.
void add_rack_failures(Script& script) {
  add_busy(script, "steady", everywhere(script));
  const std::uint32_t count = std::max(1U, script.servers() / 12);
  const Servers rack = server_range(script.servers() - count, count);
  for (Duration at = kStay; at + kStay <= script.duration(); at += 4 * kStay) {
    fail(script, Fate::kDead, rack, at, at + 2 * kStay);
    script.rehash(rack, at + 50ms, at + 3 * kStay);
  }
}

// The first of three zones falls silent with its allocator, in the middle of a second.
void add_zone_failures(Script& script) {
  add_busy(script, "steady", everywhere(script));
  const Servers zone = server_range(0, (script.servers() + 2) / 3);
  const std::string names = server_names(zone) + " a0";
  for (Duration at = kStay + 500ms; at + 1500ms <= script.duration(); at += 4 * kStay) {
    script.fault(at, "pause", names);
    script.fault(at + kStay, "kill", names);
    script.fault(at + kStay, "start", names);
    script.rehash(zone, at + 50ms, at + 3 * kStay);
  }
}

void add_leader_kills(Script& script) {
  add_busy(script, "steady", server_range(0, std::max(1U, script.servers() / 8)));
  for (Duration at = kStay; at + kStay <= script.duration(); at += 2 * kStay) {
    script.fault(at, "kill", "leader");
    script.fault(at + kStay, "start", "all");
  }
}

Change set_ingress_cap(std::uint32_t group, Rate cap) {
  return {.group = group, .caps = {cap, std::nullopt}};
}

void add_changes(Script& script) {
  const std::uint32_t capped = script.add_group("recapped", mbps(100));
  const std::uint32_t joined = script.add_group("rejoined", mbps(50));
  const Row row{.end = script.duration(),
                .rate = mbps(120),
                .bytes = 1250,
                .servers = server_range(0, std::max(1U, script.servers() / 4))};
  script.offer(capped, row);
  script.offer(joined, row);
  script.offer(joined, row, 1);
  bool undo = false;
  for (Duration at = kStay; at + kStay <= script.duration(); at += kStay + 500ms) {
    script.change(at, set_ingress_cap(capped, mbps(undo ? 100 : 30)));
    script.change(at, {.action = undo ? ChangeAction::kAddMember : ChangeAction::kRemoveMember,
                       .group = joined,
                       .members = {script.member(joined, 1)}});
    undo = !undo;
  }
}

void add_everyday_faults(Script& script) {
  add_changes(script);
  add_busy(script, "steady", everywhere(script));
  for (Duration at = kStay + 1s; at + kStay <= script.duration(); at += 4 * kStay) {
    script.fault(at, "kill", "leader");
    script.fault(at + kStay, "partition", "s0");
    script.fault(at + 2 * kStay, "heal");
    script.fault(at + 2 * kStay, "start", "all");
  }
}

// The servers that are cut off keep their traffic, while as much again appears on others.
void add_loose_partitions(Script& script) {
  const Servers cut_off = server_range(0, script.servers() / 3);
  const Servers others = server_range(script.servers() / 3, script.servers() / 3);
  add_busy(script, "overdrawn", cut_off, Mode::kLoose);
  const auto group = static_cast<std::uint32_t>(script.scenario().groups.size() - 1);
  for (Duration at = kStay + 1s; at + kStay <= script.duration(); at += 3 * kStay) {
    script.fault(at, "partition", server_names(cut_off));
    script.offer(group,
                 {.start = at, .end = at + kStay, .rate = mbps(150), .bytes = 1250, .servers = others});
    script.fault(at + kStay, "heal");
  }
}

void add_long_lost_majority(Script& script) {
  add_busy(script, "steady", everywhere(script));
  const std::uint32_t tolerated = script.servers() <= 4 ? 0 : (script.servers() + 19) / 20;
  if (tolerated > 0) script.fault(1s, "kill", server_names(server_range(0, tolerated)));
  script.fault(kStay, "kill", fmt::format("a0-{}", script.scenario().allocators / 2));
  script.fault(std::max(kStay, script.duration() - 5s), "start", "a0");
}

void add_rehashes(Script& script) {
  for (Duration at = 2 * kStay; at + kStay <= script.duration(); at += 3 * kStay)
    script.rehash_everything(at);
}

void add_restart_of_all(Script& script) {
  script.fault(1s, "kill", server_names(everywhere(script)));
  script.fault(2s, "start", "all");
}

// Until 5 s from the end, each group so far has the lowest cap and a packet too large for a server's even
// share of it every 100 ms, on a half of the servers that changes every 2 s.
void add_all_busy(Script& script) {
  constexpr Duration kHop = 2s;
  const Duration end = script.duration() - 5s;
  const std::uint32_t half = script.servers() / 2;
  for (std::uint32_t group = 0; group < script.scenario().groups.size(); ++group) {
    script.set_cap(group, mbps(1));
    std::uint32_t side = group;
    for (Duration start = 1s + 1ms * script.random().below(kHop / 1ms); start < end; start += kHop) {
      script.offer(group, {.start = start,
                           .end = std::min(start + kHop, end),
                           .rate = {120'000},
                           .bytes = 1500,
                           .pacing = Pacing::kPoisson,
                           .servers = server_range(++side % 2 * half, half)});
    }
  }
  add_busy(script, "steady", everywhere(script));
}

std::vector<Case> list_cases() {
  const auto move = [](Move how) { return [how](Script& script) { add_moves(script, how); }; };
  const auto thin = [](const std::string& name, const std::string& description, const Row& row) {
    return Case{name, "a 10 Mbps group over all servers, " + description,
                [=](Script& script) { add_steady(script, name, mbps(10), row); }};
  };
  std::vector<Case> cases = {
      {"move", "a strict 200 Mbps group, offered 300, moves from 4 servers to 90", move({})},
      {"move-spread", "the move, spread over 200 ms", move({.spread = 200ms})},
      {"move-killed", "the move, as the four are killed", move({.fate = Fate::kKilled})},
      {"move-killed-spread", "the same, spread over 200 ms", move({.fate = Fate::kKilled, .spread = 200ms})},
      {"move-dead", "the move, as the four fall silent", move({.fate = Fate::kDead})},
      {"move-dead-loose", "the same for a loose group", move({.fate = Fate::kDead, .mode = Mode::kLoose})},
      {"move-stopped", "the move, as the four are stopped in order", move({.fate = Fate::kStopped})},
      {"gather-dead", "from 90 servers to 4, as the 90 fall silent",
       move({.fate = Fate::kDead, .inwards = true})},
      {"over-on-one", "steady demand over the cap on one server",
       [](Script& script) { add_busy(script, "over-on-one", {0}); }},
      {"over-on-all", "steady demand over the cap on every server",
       [](Script& script) { add_busy(script, "over-on-all", {}); }},
      thin("thin-even", "offered 20 in evenly paced 1,500-byte packets", {.rate = mbps(20), .bytes = 1500}),
      thin("thin-poisson", "offered 30 with Poisson arrivals",
           {.rate = mbps(30), .bytes = 1500, .pacing = Pacing::kPoisson}),
      thin("thin-trains", "offered 30 in trains of 20",
           {.rate = mbps(30), .bytes = 1500, .pacing = Pacing::kBurst, .burst = 20}),
      thin("thin-jumbo", "offered 30 in 9,000-byte packets",
           {.rate = mbps(30), .bytes = 9000, .pacing = Pacing::kPoisson}),
      {"loose-hop", "a loose group, offered three times its cap, hops every 300 ms", add_hopper},
      {"loose-partition", "a loose group's servers are cut off as its traffic doubles", add_loose_partitions},
      {"machine-failure", "a server falls silent, and its flows move 50 ms later",
       [](Script& script) { add_server_failures(script, Fate::kDead, 50ms); }},
      {"rack-failure", "the same for a twelfth of the servers at once", add_rack_failures},
      {.name = "zone-failure",
       .description = "the same for one of three zones, with its allocator",
       .add = add_zone_failures,
       .zones = 3},
      {"rehash", "every flow moves at once", add_rehashes},
      {"restart-all", "every server is killed, and all start at once", add_restart_of_all},
      {"all-busy", "every group sends on all servers and moves, against a 1 Mbps cap", add_all_busy},
      {"leader-kill", "the leader is killed under steady load", add_leader_kills},
      {"changes", "a cap is cut and raised, and a member leaves and returns", add_changes},
      {"everyday-faults", "those changes, while the leader is killed and a server is cut off",
       add_everyday_faults},
      {"long-lost-majority", "with K servers dead, the majority is lost until 5 s from the end",
       add_long_lost_majority},
      {"random-faults", "the faults below at random, some overlapping, with changes during them",
       add_random_episodes},
      {"every-fault", "each fault below in turn, 8 s apart, with a change during each",
       [](Script& script) { repeat_episodes(script, all_episodes()); }},
  };
  for (const Episode& episode : all_episodes()) {
    cases.push_back({fmt::format("fault-{}", episode.name), std::string(episode.description),
                     [&episode](Script& script) { repeat_episodes(script, {&episode, 1}); }});
  }
  std::ranges::move(hard_cases(), std::back_inserter(cases));
  return cases;
}

absl::StatusOr<const Case*> find_case(std::string_view name) {
  const auto found = std::ranges::find(all_cases(), name, &Case::name);
  if (found == all_cases().end())
    return invalid("there is no case \"{}\"; `tidegate lab cases` lists them", name);
  return &*found;
}

}  // namespace

const std::vector<Case>& all_cases() {
  static const std::vector<Case> cases = list_cases();
  return cases;
}

absl::Status add_case(Scenario& scenario, std::string_view name) {
  TIDEGATE_ASSIGN(const Case* const found, find_case(name));
  if (scenario.servers < std::min<std::uint16_t>(3, found->servers) || scenario.allocators < 3)
    return invalid("a case needs at least 3 servers and 3 allocators");
  if (found->zones != 0) {
    scenario.zones = found->zones;
    scenario.tolerates_zone = true;
  }
  Script script(scenario, name);
  found->add(script);
  return absl::OkStatus();
}

absl::StatusOr<Scenario> case_alone(std::string_view name, std::uint64_t seed) {
  TIDEGATE_ASSIGN(const Case* const found, find_case(name));
  Scenario scenario{.servers = found->servers, .allocators = 3, .duration = found->duration, .seed = seed};
  TIDEGATE_TRY(add_case(scenario, name));
  return scenario;
}

}  // namespace tidegate::scenario
