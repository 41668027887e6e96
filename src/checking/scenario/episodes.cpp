#include "scenario/episodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tidegate::scenario {
namespace {

constexpr Duration kFirstEpisode = 3s;

Duration millis_between(Script& script, std::uint32_t low, std::uint32_t high) {
  return std::chrono::milliseconds{low + script.random().below(high - low + 1)};
}

// One server, a rack, a third of the fleet, or all but six.
std::string some_servers(Script& script) {
  const std::uint32_t all = script.servers();
  const std::array<std::uint32_t, 4> sizes = {1, all / 12, all / 3, all > 12 ? all - 6 : all / 2};
  const std::uint32_t count = std::max(1U, sizes.at(script.random().below(sizes.size())));
  return server_names(server_range(script.random().below(all - count + 1), count));
}

std::string every_server(const Script& script) { return server_names(server_range(0, script.servers())); }
std::string every_replica(const Script& script) {
  return fmt::format("a0-{}", script.scenario().allocators - 1);
}
std::string one_replica(Script& script) {
  return fmt::format("a{}", script.random().below(script.scenario().allocators));
}
std::string a_majority(const Script& script) {
  return fmt::format("a0-{}", script.scenario().allocators / 2);
}

// Undone by naming the nodes again where it can be, so that an overlapping episode goes on.
void outage(Script& script, Duration from, Duration until, std::string_view action,
            const std::string& nodes) {
  script.fault(from, action, nodes);
  script.fault(until, action == "pause" ? "resume" : "start", nodes == "leader" ? "all" : nodes);
}

void cut(Script& script, Duration from, Duration until, std::string_view action, std::string_view nodes,
         std::string_view value = "") {
  script.fault(from, action, nodes, value);
  script.fault(until, "heal");
}

void old_disk(Script& script, Duration from, Duration until, const std::string& nodes) {
  script.fault(from, "save_disk", nodes);
  script.fault(until, "rewind", nodes);
}

void flap(Script& script, Duration from, Duration until) {
  const std::string nodes = some_servers(script);
  while (from < until) {
    const Duration healed = std::min(until, from + millis_between(script, 100, 900));
    cut(script, from, healed, "partition", nodes);
    from = healed + millis_between(script, 50, 500);
  }
}

// The change made during the episode reaches all replicas but the last, and then one of its holders forgets
// it.
void old_disk_and_holder_down(Script& script, Duration from, Duration until) {
  const std::string behind = fmt::format("a{}", script.scenario().allocators - 1);
  script.fault(from, "save_disk", "a1");
  script.fault(from, "kill", behind);
  script.fault(until - (until - from) / 4, "kill", "a0");
  script.fault(until - (until - from) / 4, "rewind", "a1");
  script.fault(until - (until - from) / 4, "start", behind);
  script.fault(until, "start", "a0");
}

constexpr auto kEpisodes = std::to_array<Episode>({
    {"kill-servers", "servers are killed, then started", false,
     [](Script& s, Duration from, Duration until) { outage(s, from, until, "kill", some_servers(s)); }},
    {"stop-servers", "servers are stopped, then started", false,
     [](Script& s, Duration from, Duration until) { outage(s, from, until, "stop", some_servers(s)); }},
    {"pause-servers", "servers freeze, then wake with full sockets", false,
     [](Script& s, Duration from, Duration until) { outage(s, from, until, "pause", some_servers(s)); }},
    {"wipe-servers", "servers restart on empty disks", false,
     [](Script& s, Duration from, Duration) { s.fault(from, "wipe", some_servers(s)); }},
    {"rewind-servers", "servers restart on old disks", false,
     [](Script& s, Duration from, Duration until) { old_disk(s, from, until, some_servers(s)); }},
    {"cut-servers", "servers are cut off from all other nodes", false,
     [](Script& s, Duration from, Duration until) { cut(s, from, until, "partition", some_servers(s)); }},
    {"cut-servers-from-replicas", "servers reach their peers but no replica", false,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "partition", some_servers(s), every_replica(s));
     }},
    {"mute-servers", "servers hear but are not heard", false,
     [](Script& s, Duration from, Duration until) { cut(s, from, until, "mute", some_servers(s)); }},
    {"deafen-servers", "servers are heard but hear no replica", false,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "mute", every_replica(s), some_servers(s));
     }},
    {"flap", "servers are cut off again and again", false, flap},
    {"lossy-paths", "delay and loss within what the promises cover", false,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "degrade", some_servers(s), "delay_ms=20 jitter_ms=5 loss=0.02");
     }},
    {"bad-paths", "delay and loss far past that", false,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "degrade", some_servers(s), "delay_ms=120 jitter_ms=80 loss=0.3");
     }},
    {"kill-leader", "the leader is killed", true,
     [](Script& s, Duration from, Duration until) { outage(s, from, until, "kill", "leader"); }},
    {"pause-leader", "the leader freezes, then wakes", true,
     [](Script& s, Duration from, Duration until) { outage(s, from, until, "pause", "leader"); }},
    {"leader-without-servers", "the leader reaches only its peers", true,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "partition", "leader", every_server(s));
     }},
    {"leader-without-some", "some servers reach every replica but the leader", true,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "partition", some_servers(s), "leader");
     }},
    {"leader-without-peers", "the leader reaches only the servers", true,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "partition", "leader", "followers");
     }},
    {"mute-leader", "the leader hears but is not heard", true,
     [](Script& s, Duration from, Duration until) { cut(s, from, until, "mute", "leader"); }},
    {"split", "the leader and some servers are cut off together", true,
     [](Script& s, Duration from, Duration until) {
       cut(s, from, until, "partition", "leader " + some_servers(s));
     }},
    {"lose-majority", "most replicas are killed, then started", true,
     [](Script& s, Duration from, Duration until) { outage(s, from, until, "kill", a_majority(s)); }},
    {"regain-majority", "most replicas are killed, and at first only one returns", true,
     [](Script& s, Duration from, Duration until) {
       s.fault(from, "kill", a_majority(s));
       s.fault(from + (until - from) / 4, "start", "a0");
       s.fault(until, "start", a_majority(s));
     }},
    {"restart-replicas", "every replica restarts", true,
     [](Script& s, Duration from, Duration) { outage(s, from, from + 100ms, "kill", every_replica(s)); }},
    {"cold-start", "every node is killed, then started", true,
     [](Script& s, Duration from,
        Duration until) { outage(s, from, until, "kill", every_server(s) + " " + every_replica(s)); }},
    {"wipe-replica", "a replica restarts on an empty disk", true,
     [](Script& s, Duration, Duration until) { s.fault(until, "wipe", one_replica(s)); }},
    {"rewind-replica", "a replica restarts on an old disk", true,
     [](Script& s, Duration from, Duration until) { old_disk(s, from, until, one_replica(s)); }},
    {"rewind-last-holder", "the same, while the other holder of a change is down", true,
     old_disk_and_holder_down},
});

// Groups that press on their caps throughout, so that every promise is scored, and changes to them.
class Witnesses {
 public:
  explicit Witnesses(Script& script)
      : script_(script),
        wide_(script.add_group("wide", mbps(20))),
        narrow_(script.add_group("narrow", mbps(20))),
        loose_(script.add_group("loose", mbps(20), Mode::kLoose)) {
    const std::vector<std::uint16_t> all = server_range(0, script.servers());
    const Duration end = script.duration();
    script.offer(wide_,
                 {.end = end, .rate = mbps(60), .bytes = 1250, .pacing = Pacing::kPoisson, .servers = all});
    script.offer(wide_, {.end = end, .rate = mbps(10), .bytes = 1250, .servers = all}, 1);
    for (const std::uint32_t group : {narrow_, loose_}) {
      for (Duration start{}; start < end;) {
        const Duration next = start + millis_between(script, 5000, 15000);
        const std::uint32_t count = 1 + script.random().below(std::max(1U, script.servers() / 4));
        const std::uint32_t first = script.random().below(script.servers() - count + 1);
        script.offer(group, {.start = start,
                             .end = next,
                             .rate = mbps(60),
                             .bytes = 1500,
                             .servers = server_range(first, count)});
        start = next;
      }
    }
  }

  void change_something(Duration at) {
    Random& random = script_.random();
    const std::uint32_t group = random.chance(0.5) ? wide_ : narrow_;
    if (const std::uint32_t kind = random.below(5); kind < 3) {
      Change change{.group = group};
      change.caps[0] = mbps(10 + 10 * random.below(4));
      script_.change(at, change);
    } else if (kind == 3) {
      moved_ = !moved_;
      script_.change(at, {.action = ChangeAction::kMoveMember,
                          .group = moved_ ? narrow_ : wide_,
                          .members = {script_.member(wide_, 1)}});
    } else {
      script_.change(at, {.action = ChangeAction::kSetMode,
                          .group = loose_,
                          .mode = random.chance(0.5) ? Mode::kStrict : Mode::kLoose});
    }
  }

 private:
  Script& script_;
  std::uint32_t wide_;
  std::uint32_t narrow_;
  std::uint32_t loose_;
  bool moved_ = false;
};

}  // namespace

std::span<const Episode> all_episodes() { return kEpisodes; }

void repeat_episodes(Script& script, std::span<const Episode> episodes) {
  Witnesses witnesses(script);
  std::size_t played = 0;
  for (Duration from = kFirstEpisode; from + 4s < script.duration(); from += kEpisodeCycle) {
    episodes[played++ % episodes.size()].play(script, from, from + 4s);
    witnesses.change_something(from + 500ms);
  }
}

void add_random_episodes(Script& script) {
  Witnesses witnesses(script);
  const auto draw = [&]() -> const Episode& { return kEpisodes.at(script.random().below(kEpisodes.size())); };
  Duration until = kFirstEpisode + millis_between(script, 300, 4000);
  for (Duration from = kFirstEpisode; until < script.duration();) {
    const auto during = [&] {
      return from + (until - from) / 1000 * script.random().below(1000) / 1ms * 1ms;
    };
    const Episode& first = draw();
    first.play(script, from, until);
    if (const Episode& second = draw(); !second.needs_replicas && script.random().chance(0.7))
      second.play(script, during(), until);
    if (script.random().chance(0.6)) witnesses.change_something(during());
    from = until + millis_between(script, 3000, 6000);
    until = from + millis_between(script, 300, 4000);
  }
}

}  // namespace tidegate::scenario
