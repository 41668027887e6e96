// Random faults beyond random_test.cpp: those that fall right after chosen messages, and every kind of change
// of replicas. TIDEGATE_SEEDS=FIRST-LAST runs other seeds than the default, and TIDEGATE_TRACE lists the
// faults.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>

#include "consensus/seeds.h"
#include "consensus/world.h"

namespace tidegate::consensus {
namespace {

using Message = wire::ConsensusMessage;
using enum World::DiskFault;

constexpr int kNames = 6;  // Replicas come and go under these few, so names are used again.

NodeId a(int index) { return allocator_id(static_cast<std::uint16_t>(index)); }
NodeId s(int index) { return server_id(static_cast<std::uint16_t>(index)); }

WorldOptions draw_options(std::uint64_t seed, bool attests) {
  std::mt19937_64 random(seed);
  const auto pick = [&]<typename T>(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  };
  return {.seed = seed,
          .replicas = pick({3, 3, 3, 5}),
          .servers = pick({1, 2, 3, 4, 7}),
          .delay = pick({100us, 1000us, 10'000us}),
          .jitter = pick({100us, 2000us, 30'000us}),
          .loss = pick({0.0, 0.0, 0.01, 0.1}),
          .duplication = pick({0.0, 0.05}),
          .disk_time = pick({200us, 2000us, 15'000us, 120'000us}),
          .snapshot_after_bytes = pick({std::size_t{1'000}, std::size_t{20'000}, std::size_t{1'000'000}}),
          .attests = attests};
}

// What both kinds of schedule are made of.
class Faults {
 public:
  World& world() { return world_; }

 protected:
  // Unless it `loses_disks`, the region may shrink to one replica.
  Faults(std::uint64_t seed, bool loses_disks, bool attests = false)
      : world_(draw_options(seed, attests)), loses_disks_(loses_disks) {}

  int below(std::int64_t bound) { return static_cast<int>(world_.random()() % bound); }
  int any_name() { return below(kNames); }
  int servers() { return world_.options().servers; }

  void note(const std::string& text) {
    if (std::getenv("TIDEGATE_TRACE") == nullptr) return;  // NOLINT(concurrency-mt-unsafe)
    std::cout << (world_.now() - Instant{1h}) / 1ms << " ms: " << text << "\n" << world_.describe();
  }

  void restart(int replica) {
    world_.kill(a(replica));
    world_.start(a(replica));
  }

  void break_disk(int replica) { world_.set_disk_fault(replica, below(2) == 0 ? kFull : kStuck); }

  void mend_disks() {
    for (int i = 0; i < kNames; ++i) world_.set_disk_fault(i, kNone);
  }

  void lose_servers(int all_but_one_in) {
    for (int i = 0; i < servers(); ++i) {
      if (below(all_but_one_in) != 0) below(2) != 0 ? world_.isolate(s(i)) : world_.kill(s(i));
    }
  }

  void heal_network_and_servers() {
    world_.heal();
    for (int i = 0; i < servers(); ++i) world_.start(s(i));
  }

  // The fault model: fewer than `most` others are on old disks. Leaves the replica stopped.
  bool roll_back(int replica, std::size_t most, int empty_one_in) {
    if (world_.history().empty() || (!behind_.contains(replica) && behind_.size() >= most)) return false;
    world_.kill(a(replica));
    world_.disk(replica) = below(empty_one_in) == 0 ? DiskContents{} : copies_[replica];
    behind_[replica] = 0;
    note(fmt::format("a{} is on an old disk", replica));
    return true;
  }

  // A replica has recovered once its disk has all that it had applied on becoming current.
  void note_recoveries() {
    for (auto it = behind_.begin(); it != behind_.end();) {
      auto& [replica, needed] = *it;
      if (needed == 0 && world_.running(a(replica)) && world_.replica(replica).is_current())
        needed = world_.replica(replica).status().applied_index;
      it = needed != 0 && world_.disk(replica).state.stable >= needed ? behind_.erase(it) : std::next(it);
    }
  }

  // Adds a replica, removes one, or calls the change in progress off.
  void change_replicas() {
    const std::optional<int> leader = world_.leader();
    if (!leader || (change_ && !change_->has_value())) return;
    if (change_ && absl::IsDeadlineExceeded(change_->value())) {
      if (world_.succeeds(world_.submit(*leader))) change_ = nullptr;
      return;
    }
    if (!world_.replica(*leader).is_current() ||
        world_.machine(*leader).commands().size() < world_.history().size()) {
      return;
    }
    const Region& region = world_.machine(*leader).region();
    std::vector<ReplicaEntry> next = region.replicas;
    if (region.next_replicas.empty()) {
      const int name = any_name();
      if (std::erase_if(next, [&](const ReplicaEntry& entry) { return entry.id == a(name); }) == 0) {
        next.push_back({a(name)});
        start_newcomer(name, *leader);
      }
      if (next.size() < (loses_disks_ ? 3U : 1U)) return;
    } else if (below(3) != 0) {
      return;
    }
    std::vector<NodeId> ids;
    ids.reserve(next.size());
    for (const ReplicaEntry& entry : next) ids.push_back(entry.id);
    if (!world_.replica(*leader).check_replica_change(ids).ok()) return;
    note("next " + ListMachine::digits(next));
    change_ = world_.submit(*leader, "next " + ListMachine::digits(next));
    last_wanted_ = next;
  }

  // Every replica of the region must serve writes and reads.
  bool serves() {
    const std::optional<int> leader = world_.leader();
    if (!leader || !world_.succeeds(world_.read(*leader))) return false;
    const Region region = world_.machine(*leader).region();
    return region.next_replicas.empty() &&
           std::ranges::all_of(region.replicas, [&](const ReplicaEntry& entry) {
             return world_.succeeds(world_.submit(entry.id.index)) &&
                    world_.succeeds(world_.read(entry.id.index));
           });
  }

  World world_;
  bool loses_disks_;
  std::map<int, DiskContents> copies_;
  std::vector<ReplicaEntry> last_wanted_;

 private:
  void start_newcomer(int name, int leader) {
    const bool listed =
        std::ranges::count(world_.replica(leader).status().members, a(name), &MemberStatus::id) > 0;
    if (!listed && name != leader && below(2) == 0 && loses_disks_) {
      world_.kill(a(name));
      world_.disk(name) = {};
      copies_.erase(name);
      note(fmt::format("a{} is a new machine", name));
    }
    world_.start(a(name));
  }

  std::map<int, Index> behind_;
  World::Outcome change_;
};

// Down to one replica, with names used again and changes called off. Those that were removed stay off in the
// end.
class ChangingReplicas : public Faults {
 public:
  explicit ChangingReplicas(std::uint64_t seed) : Faults(seed, seed % 2 == 0) {}

  void play() {
    world_.settle();
    for (int fault = 0; fault < 80; ++fault) {
      inject();
      for (int steps = below(4) == 0 ? below(30) : below(6); steps > 0; --steps) work();
    }
  }

  bool recovers() {
    heal_network_and_servers();
    mend_disks();
    world_.options().loss = 0;
    ListMachine all;
    for (const std::string& command : world_.history()) all.apply(command);
    const std::string wanted = ListMachine::digits(all.region().replicas) +
                               ListMachine::digits(all.region().next_replicas) +
                               ListMachine::digits(last_wanted_);
    for (int i = 0; i < kNames; ++i)
      std::ranges::count(wanted, '0' + i) > 0 ? world_.start(a(i)) : world_.kill(a(i));
    world_.run_for(12s);
    return serves();
  }

 private:
  void work() {
    for (int calls = below(3); calls > 0; --calls) {
      const bool heavy = below(8) == 0;
      world_.submit(any_name(), heavy ? "#heavy" : "");
    }
    world_.read(any_name());
    world_.run_for(Duration(below(80'000'000)));
    note_recoveries();
  }

  void inject() {
    const int replica = below(3) == 0 ? world_.leader().value_or(0) : any_name();
    const int kind = below(24);
    note(fmt::format("fault {} at a{}", kind, replica));
    switch (kind) {
      case 0:
      case 1:
        return world_.kill(a(replica));
      case 2:
      case 3:
      case 4:
        for (int i = 0; i < kNames; ++i) {
          if (below(2) == 0) world_.start(a(i));
        }
        return;
      case 5:
        return world_.pause(a(replica), Duration(below(1'500'000'000)));
      case 6:
        return world_.isolate(a(replica));
      case 7:
        return lose_servers(4);
      case 8:
      case 9:
      case 10:
        mend_disks();
        return heal_network_and_servers();
      case 11:
        return break_disk(replica);
      case 12:
        copies_[replica] = world_.disk(replica);
        return;
      case 13:
      case 14:
        if (loses_disks_ && roll_back(replica, 1, 3)) world_.start(a(replica));
        return;
      case 15:
        return restart(replica);
      case 16:
        for (int i = 0; i < kNames; ++i) world_.kill(a(i));
        for (int i = 0; i < kNames; ++i) {
          if (below(4) != 0) world_.start(a(i));
        }
        return;
      case 17:
        for (int cuts = 1 + below(6); cuts > 0; --cuts) {
          const int from = any_name();
          world_.cut(a(from), a(any_name()));
        }
        return;
      default:
        return change_replicas();
    }
  }
};

// Each burst of faults waits for a message of one kind, and often strikes its sender or its receiver.
class AfterMessages : public Faults {
 public:
  explicit AfterMessages(std::uint64_t seed, bool attests = false)
      : Faults(seed, true, attests), changes_replicas_(seed % 4 == 0) {
    world_.filter = [this](NodeId from, NodeId to, const Message& message) {
      if (!struck_ && is_awaited(message)) struck_ = {from, to};
      return true;
    };
  }

  void play() {
    world_.settle();
    for (int burst = 0; burst < 70 && world_.violations().empty(); ++burst) {
      await_message();
      for (int faults = 1 + below(3); faults > 0; --faults) inject();
    }
  }

  bool recovers() {
    heal_network_and_servers();
    mend_disks();
    world_.options().loss = 0;
    for (int i = 0; i < names(); ++i) world_.start(a(i));
    world_.run_for(changes_replicas_ ? 12s : 6s);
    return serves();
  }

 private:
  int names() { return changes_replicas_ ? kNames : world_.options().replicas; }
  int any_replica() { return below(names()); }

  [[nodiscard]] bool is_awaited(const Message& message) const {
    const auto carries = [&](EntryKind kind) {
      return std::ranges::count(message.append().entries(), static_cast<std::uint32_t>(kind),
                                &wire::RaftAppend::Entry::kind) > 0;
    };
    const std::array<bool, 12> kinds = {message.gate_ask().fence() != 0,
                                        message.has_gate_answer(),
                                        message.has_vote() && !message.vote().pre_vote(),
                                        message.vote_result().granted() && !message.vote_result().pre_vote(),
                                        carries(EntryKind::kMembers),
                                        carries(EntryKind::kWitnesses),
                                        message.claim().informs() != 0,
                                        message.has_snapshot_chunk(),
                                        message.testimony().has_ask(),
                                        carries(EntryKind::kBarrier),
                                        carries(EntryKind::kCommands),
                                        message.has_claim()};
    return awaited_ < kinds.size() && kinds[awaited_];
  }

  void await_message() {
    awaited_ = below(16);
    struck_.reset();
    for (int steps = 1 + below(12); steps > 0 && !struck_; --steps) {
      if (below(2) != 0) world_.submit(any_replica());
      world_.read(any_replica());
      world_.run_until([&] { return struck_.has_value(); }, Duration(below(120'000'000)));
      note_recoveries();
    }
    const Duration step = world_.options().delay + world_.options().disk_time;
    if (struck_) world_.run_for(Duration(below(3) == 0 ? 0 : below(1 + 3 * step.count())));
  }

  int target() {
    const int replica = any_replica();
    if (!struck_ || below(2) != 0) return replica;
    const NodeId end = below(2) != 0 ? struck_->first : struck_->second;
    return end.role == Role::kAllocator ? end.index : replica;
  }

  void lose_disk(int replica) {
    roll_back(replica, !changes_replicas_ && world_.options().replicas == 5 ? 2 : 1, 2);
  }

  void cut_power(int stays_off) {
    for (int i = 0; i < names(); ++i) {
      world_.kill(a(i));
      world_.set_disk_fault(i, kNone);
    }
    lose_disk(any_replica());
    lose_disk(any_replica());
    heal_network_and_servers();
    for (int i = 0; i < names(); ++i) {
      if (i != stays_off) world_.start(a(i));
    }
  }

  void inject() {
    const int replica = target();
    const int kind = below(changes_replicas_ ? 24 : 20);
    note(fmt::format("fault {} at a{}", kind, replica));
    switch (kind) {
      case 0:
      case 1:
        return world_.kill(a(replica));
      case 2:
      case 3:
      case 4:
      case 5:
        world_.start(a(any_replica()));
        return world_.start(a(any_replica()));
      case 6:
        return restart(replica);
      case 7:
        return world_.pause(a(replica), Duration(below(1'500'000'000)));
      case 8:
        return world_.isolate(a(replica));
      case 9:
        return lose_servers(6);
      case 10:
      case 11:
        return heal_network_and_servers();
      case 12:
        return mend_disks();
      case 13:
        return break_disk(replica);
      case 14:
        copies_[replica] = world_.disk(replica);
        return;
      case 15:
      case 16:
        lose_disk(replica);
        return world_.start(a(replica));
      case 17:
        return cut_power(world_.leader().value_or(replica));
      case 18: {
        const int server = below(servers());
        world_.kill(s(server));
        world_.server_disk(server).clear();
        return world_.start(s(server));
      }
      case 19:
        for (int i = 0; i < servers(); ++i) {
          if (below(2) == 0) continue;
          world_.cut(a(replica), s(i));
          world_.cut(s(i), a(replica));
        }
        return;
      default:
        return change_replicas();
    }
  }

  bool changes_replicas_;
  std::size_t awaited_ = SIZE_MAX;
  std::optional<std::pair<NodeId, NodeId>> struck_;  // The awaited message's sender and receiver.
};

struct WithAttesters : AfterMessages {
  explicit WithAttesters(std::uint64_t seed) : AfterMessages(seed, true) {}
};

// Returns how many commands it applied under faults.
template <typename Schedule>
std::size_t play(std::uint64_t seed) {
  Schedule schedule(seed);
  schedule.play();
  const std::size_t applied = schedule.world().history().size();
  EXPECT_TRUE(schedule.recovers()) << "seed " << seed << " is wedged\n" << schedule.world().describe();
  EXPECT_THAT(schedule.world().violations(), testing::IsEmpty()) << "seed " << seed << " is unsafe";
  return applied;
}

template <typename Schedule>
void play_seeds(const char* usual) {
  const auto seeds = seeds_to_play(usual);
  std::size_t applied = 0;
  for (const std::uint64_t seed : seeds) applied += play<Schedule>(seed);
  std::cout << seeds.size() << " schedules applied " << applied << " commands under faults\n";
  if (seeds.size() >= 100) {
    EXPECT_GT(applied, 10 * seeds.size()) << "the faults left too little running to prove anything";
  }
}

TEST(SharpFaults, AfterChosenMessagesLoseNothingAndHeal) { play_seeds<AfterMessages>("1-200"); }

TEST(SharpFaults, NoAttestationLeavesAChangeOut) { play_seeds<WithAttesters>("1-200"); }

TEST(SharpFaults, WhileReplicasComeAndGoLoseNothingAndHeal) { play_seeds<ChangingReplicas>("1-100"); }

}  // namespace
}  // namespace tidegate::consensus
