// Random faults against consensus alone. TIDEGATE_SEEDS=FIRST-LAST runs other seeds than the default.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "consensus/old_disks/witness_quorum.h"
#include "consensus/seeds.h"
#include "consensus/world.h"

namespace tidegate::consensus {
namespace {

NodeId a(int index) { return allocator_id(static_cast<std::uint16_t>(index)); }

WorldOptions draw_options(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto pick = [&]<typename T>(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  };
  return {.seed = seed,
          .replicas = pick({1, 3, 3, 3, 3, 5, 5}),
          .servers = pick({0, 1, 2, 3, 4, 7}),
          .delay = pick({100us, 1000us, 10'000us}),
          .jitter = pick({100us, 2000us, 30'000us}),
          .loss = pick({0.0, 0.01, 0.1}),
          .duplication = pick({0.0, 0.05}),
          .disk_time = pick({200us, 2000us, 15'000us}),
          .snapshot_after_bytes = pick({std::size_t{2'000}, std::size_t{20'000}, std::size_t{1'000'000}})};
}

class Schedule {
 public:
  explicit Schedule(std::uint64_t seed, bool power_cuts = false)
      : world_(draw_options(seed)), changes_replicas_(seed % 3 == 0), power_cuts_(power_cuts) {
    for (int i = 0; i < world_.options().replicas; ++i) started_.push_back(i);
    world_.filter = [this](NodeId from, NodeId, const wire::ConsensusMessage& message) {
      watch_witnesses(from, message);
      return true;
    };
  }

  World& world() { return world_; }

  void play() {
    world_.settle();
    for (int fault = 0; fault < 60; ++fault) {
      power_cuts_&& below(3) == 0 ? inject_among_servers() : inject();
      const int steps = below(4) == 0 ? below(40) : below(6);
      for (int step = 0; step < steps; ++step) work();
    }
  }

  // Every replica of the region must serve writes and reads again, and hold the whole history.
  bool recovers() {
    world_.heal();
    world_.options().loss = 0;
    mend_server_disks();
    for (int i = 0; i < world_.options().servers; ++i) world_.start(server(i));
    for (const int replica : started_) {
      world_.set_disk_fault(replica, World::DiskFault::kNone);
      world_.start(a(replica));
    }
    world_.run_for(5s);
    const std::optional<int> leader = world_.leader();
    if (!leader || !world_.succeeds(world_.read(*leader))) return false;
    const Region region = world_.machine(*leader).region();
    return region.next_replicas.empty() &&
           std::ranges::all_of(region.replicas, [&](const ReplicaEntry& entry) {
             return world_.succeeds(world_.submit(entry.id.index)) &&
                    world_.succeeds(world_.read(entry.id.index)) &&
                    world_.replica(entry.id.index).is_current();
           });
  }

 private:
  static NodeId server(int index) { return server_id(static_cast<std::uint16_t>(index)); }
  int below(int bound) { return static_cast<int>(world_.random()() % bound); }
  int any_replica() { return started_[below(static_cast<int>(started_.size()))]; }
  int target() { return below(3) == 0 ? world_.leader().value_or(0) : any_replica(); }

  NodeId any_node() {
    const int servers = world_.options().servers;
    return servers > 0 && below(2) == 0 ? server(below(servers)) : a(target());
  }

  void work() {
    for (int calls = below(4); calls > 0; --calls) world_.submit(any_replica());
    world_.read(any_replica());
    world_.run_for(Duration(below(50'000'000)));
    note_recoveries();
  }

  void inject() {
    const int replica = target();
    switch (below(20)) {
      case 0:
      case 1:
        world_.kill(any_node());
        break;
      case 2:
      case 3:
      case 4:
        world_.start(a(any_replica()));
        world_.start(a(any_replica()));
        world_.start(any_node());
        break;
      case 5:
        world_.pause(any_node(), Duration(below(800'000'000)));
        break;
      case 6:
        world_.isolate(a(replica));
        break;
      case 7:
        for (int cuts = 1 + below(8); cuts > 0; --cuts) {
          const NodeId from = any_node();
          world_.cut(from, any_node());
        }
        break;
      case 8:
      case 9:
      case 10:
        world_.heal();
        for (const int each : started_) world_.set_disk_fault(each, World::DiskFault::kNone);
        mend_server_disks();
        break;
      case 11:
        world_.set_disk_fault(replica, below(2) == 0 ? World::DiskFault::kFull : World::DiskFault::kStuck);
        break;
      case 12:
        copies_[replica] = world_.disk(replica);
        break;
      case 13:
      case 14:
      case 15:
        roll_back(replica);
        break;
      case 16:
        restart_servers();
        break;
      case 17:
        world_.kill(a(replica));
        world_.start(a(replica));
        break;
      case 18:
        if (world_.running(a(replica))) retire(replica);
        break;
      default:
        if (changes_replicas_) change_replicas();
    }
  }

  void inject_among_servers() {
    const int servers = world_.options().servers;
    if (servers == 0) return;
    const int victim = below(servers);
    switch (below(6)) {
      case 0:
        for (int i = 0; i < servers; ++i) server_copies_[i] = world_.server_disk(i);
        break;
      case 1:
        world_.set_server_disk_fault(victim,
                                     below(2) == 0 ? World::DiskFault::kFull : World::DiskFault::kStuck);
        break;
      case 2:
        world_.kill(server(victim));
        world_.server_disk(victim).clear();
        world_.start(server(victim));
        break;
      default:
        cut_power();
    }
  }

  // Everything stops at once, some disks come back old, and a few machines stay off.
  void cut_power() {
    const int replica = target();
    const std::optional<int> leader = world_.leader();
    for (const int each : started_) world_.kill(a(each));
    for (int i = 0; i < world_.options().servers; ++i) world_.kill(server(i));
    if (below(2) == 0) world_.heal();
    for (int i = 0; i < world_.options().servers; ++i) {
      if (below(2) == 0 && std::ssize(old_servers_) < tolerated_old_disks(shortest_list_)) {
        world_.server_disk(i) = server_copies_[i];
        old_servers_.insert(i);
      }
      if (below(5) != 0) world_.start(server(i));
    }
    if (below(2) == 0) roll_back(replica);
    for (const int each : started_) {
      if (each != leader) world_.start(a(each));
    }
    world_.run_for(500ms);
  }

  // The fault model goes by the list of witnesses, and a server's disk is old until it has been informed.
  void watch_witnesses(NodeId from, const wire::ConsensusMessage& message) {
    if (from.role == Role::kServer && message.testimony().uninformed() == 0) old_servers_.erase(from.index);
    if (!message.claim().has_witnesses()) return;
    const int size = witness_set_of(message.claim().witnesses()).current_size();
    if (size > 0 && (shortest_list_ == 0 || size < shortest_list_)) shortest_list_ = size;
  }

  void mend_server_disks() {
    for (int i = 0; i < world_.options().servers; ++i)
      world_.set_server_disk_fault(i, World::DiskFault::kNone);
  }

  void restart_servers() {
    for (int i = 0; i < world_.options().servers; ++i) {
      if (below(2) == 0) {
        world_.kill(server(i));
        if (!power_cuts_) world_.server_disk(i).clear();
      }
      world_.start(server(i));
    }
  }

  void retire(int replica) {
    world_.replica(replica).retire(world_.now());
    world_.read(replica);
    world_.run_until([&] { return world_.replica(replica).can_stop(); }, 500ms);
    world_.kill(a(replica));
  }

  // The fault model: only a minority of the replicas is on an old disk at a time. Often the leader is lost in
  // the same moment, which is when the old disk matters.
  void roll_back(int replica) {
    const int fewest = changes_replicas_ ? std::min(world_.options().replicas, 3) : world_.options().replicas;
    if (!behind_.contains(replica) && 2 * (std::ssize(behind_) + 1) >= fewest) return;
    if (world_.history().empty()) return;
    if (const std::optional<int> leader = world_.leader(); leader && below(2) == 0) {
      world_.heal();
      world_.isolate(a(*leader));
    }
    world_.kill(a(replica));
    world_.disk(replica) = below(3) == 0 ? DiskContents{} : copies_[replica];
    behind_[replica] = 0;
    for (const int each : started_) {
      if (each == replica || below(2) == 0) world_.start(a(each));
    }
  }

  // A replica has recovered once its disk has all that it had applied on becoming current.
  void note_recoveries() {
    for (auto it = behind_.begin(); it != behind_.end();) {
      auto& [replica, needed] = *it;
      if (needed == 0 && world_.running(a(replica)) && world_.replica(replica).is_current()) {
        needed = world_.replica(replica).status().applied_index;
      }
      it = needed != 0 && world_.disk(replica).state.stable >= needed ? behind_.erase(it) : std::next(it);
    }
  }

  // Grows to five replicas at most, and shrinks to three at least.
  void change_replicas() {
    const std::optional<int> leader = world_.leader();
    if (!leader || (change_ && !change_->has_value()) || unknown_change_) return;
    if (change_ && absl::IsDeadlineExceeded(change_->value())) {
      unknown_change_ = true;
      return;
    }
    const Region& region = world_.machine(*leader).region();
    if (world_.machine(*leader).commands().size() < world_.history().size() || !region.next_replicas.empty())
      return;
    std::vector<ReplicaEntry> next = region.replicas;
    const int newcomer = static_cast<int>(started_.size());
    if (next.size() > 3 && (next.size() == 5 || below(2) == 0)) {
      next.erase(next.begin() + below(static_cast<int>(next.size())));
    } else if (newcomer < World::kReplicaSlots) {
      next.push_back({a(newcomer)});
      started_.push_back(newcomer);
      world_.start(a(newcomer));
    }
    change_ = world_.submit(*leader, "next " + ListMachine::digits(next));
  }

  World world_;
  bool changes_replicas_;
  bool power_cuts_;
  std::vector<int> started_;
  std::map<int, DiskContents> copies_;
  std::map<int, Index> behind_;
  std::map<int, std::string> server_copies_;
  std::set<int> old_servers_;
  int shortest_list_ = 0;
  World::Outcome change_;
  bool unknown_change_ = false;
};

void play_seeds(bool power_cuts) {
  const auto seeds = seeds_to_play("1-300");
  std::size_t applied = 0;
  for (const std::uint64_t seed : seeds) {
    Schedule schedule(seed, power_cuts);
    schedule.play();
    applied += schedule.world().history().size();
    EXPECT_TRUE(schedule.recovers()) << "seed " << seed << "\n" << schedule.world().describe();
    EXPECT_THAT(schedule.world().violations(), testing::IsEmpty()) << "seed " << seed;
  }
  EXPECT_GT(applied, 50 * seeds.size()) << "the faults left too little running to prove anything";
  std::cout << seeds.size() << " schedules applied " << applied << " commands under faults\n";
}

TEST(RandomFaults, LoseNothingAndHeal) { play_seeds(false); }

TEST(RandomFaults, WithPowerCutsAndOldServerDisksLoseNothingAndHeal) { play_seeds(true); }

TEST(RandomFaults, ReplayExactly) {
  Schedule first(2);
  Schedule second(2);
  first.play();
  second.play();
  EXPECT_EQ(first.world().history(), second.world().history());
  EXPECT_EQ(first.world().describe(), second.world().describe());
}

}  // namespace
}  // namespace tidegate::consensus
