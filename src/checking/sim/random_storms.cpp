// The faults of a random plan. A storm is a few faults that overlap, a wait, and then the repairs in any
// order. A repair may be left for a later storm, so damage piles up.
#include <algorithm>
#include <array>

#include "sim/random_plan.h"

namespace tidegate::sim {
namespace {

using scenario::NodeList;
using scenario::Random;
using enum scenario::FaultAction;

constexpr Duration kShortestRun = 30s;
constexpr Duration kLastCalm = 5s;
constexpr unsigned kFewestFaults = 7;  // One that names a role is skipped if nobody holds it.

const NodeList kLeader{.leader = true};
const NodeList kOwner{.owner = true};
const NodeList kAll{.all = true};

NodeList named(Role role, const std::vector<std::uint16_t>& indexes) {
  NodeList list;
  for (const std::uint16_t index : indexes) list.nodes.push_back({role, index});
  return list;
}

NodeList operator+(NodeList left, const NodeList& right) {
  left.nodes.insert(left.nodes.end(), right.nodes.begin(), right.nodes.end());
  std::ranges::sort(left.nodes);
  left.nodes.erase(std::ranges::unique(left.nodes).begin(), left.nodes.end());
  left.leader |= right.leader;
  left.owner |= right.owner;
  left.follower |= right.follower;
  left.followers |= right.followers;
  return left;
}

class Weather {
 public:
  Weather(Random& random, Plan& plan) : random_(random), plan_(plan), scenario_(plan.scenario) {}

  void blow(bool long_outage);
  void blow_briefly();

 private:
  using Recipe = void (Weather::*)();

  // A recipe is as likely as it is often listed.
  static std::vector<Recipe> common_recipes();
  static std::vector<Recipe> loads_recipes();

  void storm(const std::vector<Recipe>& recipes, std::uint32_t most_faults);
  void end_in_calm(Duration shortest_run);
  void repair(double thoroughness);

  // Each adds one fault, or one short history of them, from `now_` on.
  void break_servers();
  void wake_out_of_touch();
  void break_replica();
  void cut_servers();
  void cut_replicas();
  void unseat_leaders();
  void take_turns();
  void split();
  void flap();
  void degrade();
  void lose_majority();
  void kill_most_and_restart_one();
  void restart_everything();
  void cut_power();
  void lose_disk();
  void trouble_disk();
  void lose_feed();
  void start_twin();
  void change_roster();
  void replace_replica();
  void stop_clocks();
  void slow_disks();
  void unseat_owners();

  void add(scenario::FaultAction action, NodeList target = {}, NodeList others = {});
  void add(Mishap::Kind kind, NodeList target);
  void cut(NodeList one_side, NodeList other_side);
  void wait(Duration shortest, Duration longest) { now_ += random_span(random_, shortest, longest); }

  NodeList servers(std::size_t count) {
    return named(Role::kServer, random_subset(random_, count, scenario_.servers));
  }
  NodeList replicas(std::size_t count) {
    return named(Role::kAllocator, random_subset(random_, count, scenario_.allocators));
  }
  NodeList all_servers() { return servers(scenario_.servers); }
  NodeList all_replicas() { return replicas(scenario_.allocators); }
  NodeList some_servers();
  NodeList a_replica() { return random_.chance(0.6) ? kLeader : replicas(1); }
  [[nodiscard]] std::size_t majority() const { return scenario_.allocators / 2 + 1; }

  Random& random_;
  Plan& plan_;
  scenario::Scenario& scenario_;
  Duration now_{};
  Duration mishaps_end_{};
  unsigned faults_ = 0;

  // Each happens once at most. No consensus survives the loss of a majority of the disks.
  bool lost_disk_ = false;
  bool changed_roster_ = false;
  bool replaced_replica_ = false;
};

void Weather::blow(bool long_outage) {
  wait(500ms, 4s);
  if (long_outage) {
    lose_majority();
    now_ += 10min;
    repair(1);
    wait(3s, 5s);
  }
  while (true) {
    storm(common_recipes(), 4);
    const bool last = now_ + kLastCalm + 3s >= kShortestRun && faults_ >= kFewestFaults;
    repair(last ? 1 : 0.8);
    if (last) break;
    random_.chance(0.15) ? wait(100ms, 2s) : wait(4500ms, 7s);
  }
  end_in_calm(kShortestRun);
}

void Weather::blow_briefly() {
  wait(500ms, 4s);
  storm(loads_recipes(), 3);
  repair(1);
  end_in_calm(scenario_.duration);
}

void Weather::end_in_calm(Duration shortest_run) {
  scenario_.duration = std::chrono::ceil<std::chrono::milliseconds>(
      std::max(shortest_run, std::max(now_, mishaps_end_) + kLastCalm));
}

// Any change to this list changes what each seed of Family::kStorms means.
std::vector<Weather::Recipe> Weather::common_recipes() {
  return {&Weather::break_servers,
          &Weather::break_servers,
          &Weather::break_servers,
          &Weather::break_replica,
          &Weather::break_replica,
          &Weather::cut_servers,
          &Weather::cut_servers,
          &Weather::cut_replicas,
          &Weather::cut_replicas,
          &Weather::split,
          &Weather::split,
          &Weather::flap,
          &Weather::degrade,
          &Weather::degrade,
          &Weather::lose_majority,
          &Weather::kill_most_and_restart_one,
          &Weather::restart_everything,
          &Weather::lose_disk,
          &Weather::trouble_disk,
          &Weather::wake_out_of_touch,
          &Weather::unseat_leaders,
          &Weather::take_turns,
          &Weather::lose_feed,
          &Weather::start_twin,
          &Weather::change_roster,
          &Weather::replace_replica};
}

// New kinds of fault go here, for Family::kLoads alone.
std::vector<Weather::Recipe> Weather::loads_recipes() {
  std::vector<Recipe> recipes = common_recipes();
  recipes.push_back(&Weather::break_servers);
  recipes.push_back(&Weather::break_replica);
  recipes.push_back(&Weather::cut_power);
  recipes.push_back(&Weather::cut_power);
  recipes.insert(recipes.end(), 3, &Weather::stop_clocks);
  recipes.insert(recipes.end(), 2, &Weather::slow_disks);
  recipes.insert(recipes.end(), 2, &Weather::unseat_owners);
  return recipes;
}

void Weather::storm(const std::vector<Recipe>& recipes, std::uint32_t most_faults) {
  for (std::uint32_t count = 1 + random_.below(most_faults); count > 0; --count) {
    (this->*recipes[random_.below(recipes.size())])();
    wait(random_.chance(0.2) ? 10us : 5ms, 1s);
  }
  random_.chance(0.5) ? wait(50ms, 2s) : wait(3s, 5s);
}

void Weather::repair(double thoroughness) {
  constexpr std::array kRepairs{kHeal, kStart, kResume};
  const std::uint32_t first = random_.below(kRepairs.size());
  for (std::uint32_t i = 0; i < kRepairs.size(); ++i) {
    const scenario::FaultAction action = kRepairs[(first + i) % kRepairs.size()];
    if (random_.chance(thoroughness)) add(action, action == kHeal ? NodeList{} : kAll);
    wait(100us, 500ms);
  }
}

// One, a rack, a third, K or K + 1, all but a few, or all.
NodeList Weather::some_servers() {
  const std::size_t all = scenario_.servers;
  const std::size_t few = std::max(1U, plan_.tolerated_dead + random_.below(2));
  return servers(
      one_of<std::size_t>(random_, {1, 1, 1, 1, few, 2 + random_.below(3), all / 3, all / 3, all / 2,
                                    all - std::min<std::size_t>(6, all - 1), all - few, all}));
}

void Weather::break_servers() {
  const NodeList target = some_servers();
  const scenario::FaultAction action = one_of(random_, {kKill, kKill, kPause, kPause, kPause, kStop, kWipe});
  add(action, target);
  if (action == kWipe || random_.chance(0.6)) return;
  wait(10ms, 1200ms);
  add(action == kPause ? kResume : kStart, target);
  if (action != kPause || random_.chance(0.5)) return;
  wait(100us, 100ms);
  add(kPause, target);
}

// Servers send a late batch within their leases, and cannot tell the owner that they did.
void Weather::wake_out_of_touch() {
  const NodeList target = some_servers();
  add(kPause, target);
  wait(50ms, 400ms);
  random_.chance(0.7) ? cut(target, all_replicas()) : add(kKill, kLeader);
  add(kResume, target);
}

void Weather::break_replica() {
  const scenario::FaultAction action = one_of(random_, {kKill, kKill, kPause, kPause, kStop});
  add(action, a_replica());
  if (random_.chance(0.6)) return;
  wait(10ms, 1s);
  add(action == kPause ? kResume : kStart, kAll);
}

void Weather::cut_servers() {
  const NodeList target = some_servers();
  cut(target, one_of(random_, {all_servers() + all_replicas(), all_servers() + all_replicas(), all_replicas(),
                               kLeader, replicas(1), replicas(majority()), all_servers()}));
}

void Weather::cut_replicas() {
  const NodeList target = a_replica();
  cut(target, one_of(random_, {all_servers() + all_replicas(), all_servers(), all_replicas(), replicas(1),
                               replicas(1) + some_servers()}));
}

// Each owner goes before it has settled in.
void Weather::unseat_leaders() {
  for (std::uint32_t count = 2 + random_.below(3); count > 0; --count) {
    const scenario::FaultAction action = one_of(random_, {kKill, kPause, kPause, kStop});
    add(action, kLeader);
    wait(100ms, 500ms);
    add(action == kPause ? kResume : kStart, kAll);
    wait(10ms, 500ms);
  }
}

// Servers reach one replica after another, and never a majority at once.
void Weather::take_turns() {
  const NodeList target = some_servers();
  for (std::uint32_t count = 3 + random_.below(4); count > 0; --count) {
    add(kHeal);
    add(kPartition, target, replicas(majority()));
    wait(50ms, 400ms);
  }
}

// Two sides, each with servers and replicas.
void Weather::split() {
  const NodeList side = some_servers() + a_replica();
  cut(side, all_servers() + all_replicas());
}

void Weather::flap() {
  const NodeList side = one_of(random_, {some_servers(), a_replica(), all_replicas()});
  const Duration period = random_span(random_, 40ms, 700ms);
  for (std::uint32_t count = 2 + random_.below(4); count > 0; --count) {
    cut(side, all_servers() + all_replicas());
    wait(period / 2, period * 3 / 2);
    add(kHeal);
    wait(period / 8, period);
  }
}

void Weather::degrade() {
  add(kDegrade, one_of(random_, {some_servers(), some_servers(), a_replica(), all_replicas()}));
  const bool mild = random_.chance(0.5);
  std::get<scenario::Fault>(scenario_.events.back().what).degradation = {
      .delay = mild ? random_span(random_, 500us, 8ms) : random_span(random_, 10ms, 400ms),
      .jitter = mild ? random_span(random_, 100us, 5ms) : random_span(random_, 5ms, 500ms),
      .loss = mild ? one_of(random_, {0.0, 0.01, 0.02}) : one_of(random_, {0.0, 0.1, 0.3, 0.6})};
}

void Weather::lose_majority() {
  if (const std::uint32_t dead = random_.below(plan_.tolerated_dead + 1); dead > 0) {
    add(kKill, servers(dead));
    wait(1ms, 1500ms);
  }
  const NodeList target = replicas(majority() + random_.below(2));
  const scenario::FaultAction action = one_of(random_, {kKill, kKill, kPause, kPartition});
  add(action, target, action == kPartition ? all_servers() : NodeList{});
  if (random_.chance(0.5)) wait(1s, 3s);
}

void Weather::kill_most_and_restart_one() {
  const NodeList target = replicas(majority());
  add(kKill, target);
  wait(10ms, 2s);
  add(kStart, {.nodes = {target.nodes[random_.below(target.nodes.size())]}});
}

void Weather::restart_everything() {
  const NodeList target = random_.chance(0.5) ? all_replicas() : all_replicas() + all_servers();
  add(kKill, target);
  wait(1ms, 1500ms);
  add(kStart, random_.chance(0.5) ? target : all_replicas());
}

// The largest minority of the replicas is down, and stays so. Then everything else restarts, or one more
// replica and most of the servers.
void Weather::cut_power() {
  std::vector<NodeId> order = all_replicas().nodes;
  std::ranges::rotate(order, order.begin() + random_.below(order.size()));
  const auto down_begin = order.begin() + static_cast<std::ptrdiff_t>(majority());
  add(kKill, NodeList{.nodes = {down_begin, order.end()}} + NodeList{});
  wait(1ms, 1500ms);
  const NodeList target = random_.chance(0.5)
                              ? NodeList{.nodes = {order.begin(), down_begin}} + all_servers()
                              : NodeList{.nodes = {order.front()}} + servers(scenario_.servers / 2 + 1);
  add(kKill, target);
  wait(1ms, 1500ms);
  add(kStart, target);
  wait(4500ms, 6s);
}

// Half the time, the only other holders of the newest changes are down when it comes back.
void Weather::lose_disk() {
  if (std::exchange(lost_disk_, true)) return break_replica();
  std::vector<NodeId> order = all_replicas().nodes;
  std::ranges::rotate(order, order.begin() + random_.below(order.size()));
  const auto laggards_begin = order.begin() + static_cast<std::ptrdiff_t>(majority());
  const NodeList victim{.nodes = {order.front()}};
  const NodeList holders = NodeList{.nodes = {order.begin() + 1, laggards_begin}} + NodeList{};
  const NodeList laggards = NodeList{.nodes = {laggards_begin, order.end()}} + NodeList{};
  const bool worst_case = random_.chance(0.5);

  add(kSaveDisk, victim);
  if (worst_case) add(kKill, laggards);
  wait(300ms, 2s);
  if (worst_case) add(kKill, random_.chance(0.3) ? holders + some_servers() : holders);
  add(one_of(random_, {kRewind, kRewind, kWipe}), victim);
  if (worst_case) add(kStart, laggards);
}

void Weather::trouble_disk() {
  const auto kind =
      one_of(random_, {Mishap::Kind::kSlowDisk, Mishap::Kind::kStuckDisk, Mishap::Kind::kFullDisk});
  add(kind, random_.chance(0.85) ? a_replica() : all_replicas());
}

// Half the time the allocators go next, so that the servers must bring one another up to date.
void Weather::lose_feed() {
  add(Mishap::Kind::kLostFeed, servers(1 + random_.below(2)));
  if (random_.chance(0.5)) return;
  wait(100ms, 1s);
  lose_majority();
}

void Weather::start_twin() { add(Mishap::Kind::kTwin, random_.chance(0.5) ? servers(1) : a_replica()); }

void Weather::change_roster() {
  if (std::exchange(changed_roster_, true)) return cut_servers();
  const auto kind = one_of(random_, {Mishap::Kind::kDrainServers, Mishap::Kind::kDeclareOff});
  add(kind, servers(one_of<std::size_t>(random_, {1, 1, scenario_.servers / 3U, scenario_.servers / 2U})));
}

void Weather::replace_replica() {
  if (std::exchange(replaced_replica_, true)) return cut_replicas();
  add(Mishap::Kind::kReplaceReplica, a_replica());
}

void Weather::stop_clocks() {
  add(Mishap::Kind::kStoppedClock,
      one_of(random_, {servers(1), some_servers(), a_replica(), replicas(majority()), all_replicas(),
                       a_replica() + some_servers()}));
}

// Unlike trouble_disk(), this excuses nothing: the floor is owed throughout.
void Weather::slow_disks() {
  add(kSlowDisk, one_of(random_, {kOwner, all_replicas(), all_replicas() + all_servers()}));
  std::get<scenario::Fault>(scenario_.events.back().what).degradation.delay =
      random_span(random_, 50ms, 500ms);
}

void Weather::unseat_owners() {
  for (std::uint32_t count = 1 + random_.below(3); count > 0; --count) {
    add(kPause, kOwner);
    wait(50ms, 400ms);
    add(kResume, kAll);
  }
}

void Weather::add(scenario::FaultAction action, NodeList target, NodeList others) {
  faults_ += is_repair(action) ? 0 : 1;
  scenario_.events.push_back({now_, scenario::Fault{action, std::move(target), std::move(others)}});
}

void Weather::add(Mishap::Kind kind, NodeList target) {
  ++faults_;
  plan_.mishaps.push_back({kind, now_, random_span(random_, 200ms, 4s), std::move(target)});
  mishaps_end_ = std::max(mishaps_end_, now_ + plan_.mishaps.back().length);
}

// Both ways, or either way alone. The second side may include the first.
void Weather::cut(NodeList one_side, NodeList other_side) {
  if (random_.chance(0.5)) return add(kPartition, std::move(one_side), std::move(other_side));
  if (random_.chance(0.5)) return add(kMute, std::move(one_side), std::move(other_side));
  // A role cannot be taken out of a list before it is resolved, so one replica stands in for the leader.
  if (one_side.leader && other_side.nodes.size() > 1)
    one_side = NodeList{.nodes = one_side.nodes} + replicas(1);
  std::erase_if(other_side.nodes,
                [&](NodeId node) { return std::ranges::binary_search(one_side.nodes, node); });
  if (!other_side.empty()) add(kMute, std::move(other_side), std::move(one_side));
}

}  // namespace

void add_random_storms(Random& random, Plan& plan, bool long_outage) {
  Weather(random, plan).blow(long_outage);
}

void add_short_storm(Random& random, Plan& plan) { Weather(random, plan).blow_briefly(); }

}  // namespace tidegate::sim
