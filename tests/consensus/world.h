#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "consensus/list_machine.h"
#include "consensus/old_disks/witness.h"
#include "consensus/replica.h"
#include "wire/streams.h"

namespace tidegate::consensus {

struct WorldOptions {
  std::uint64_t seed = 1;
  int replicas = 3;
  int servers = 5;
  Duration delay = 200us;  // One way, and up to `jitter` more.
  Duration jitter = 200us;
  double loss = 0;
  double duplication = 0;
  Duration disk_time = 1ms;  // Up to twice this.
  std::size_t snapshot_after_bytes = std::size_t{2} << 20;
  Duration snapshot_check_gap{};

  // Unless zero, what TCP carries between two replicas goes in order, at this many bytes a second.
  std::int64_t stream_rate = 0;

  // Each replica keeps polling the witnesses, as for servers without a lease. What it finds is checked.
  bool attests = false;

  Duration latecomers_wait{};  // See ReplicaOptions.
};

// Whether the transport may send it by TCP.
[[nodiscard]] inline bool is_streamed(const wire::ConsensusMessage& message) {
  if (message.has_detour() && message.ByteSizeLong() > 1400) return true;  // What a datagram holds.
  return keeps_its_order(message) || message.has_catch_up_answer();
}

// Replicas and witnesses on a simulated network, clock and disks. Whatever a test does, it checks that no
// term has two leaders, that all replicas apply one sequence, that no command is applied twice or after its
// refusal, and that reads are fresh.
class World {
 public:
  static constexpr int kReplicaSlots = 8;

  enum class DiskFault : std::uint8_t { kNone, kFull, kStuck };

  // Filled in when the call ends.
  using Outcome = std::shared_ptr<std::optional<absl::Status>>;

  // Starts every node, each founder with the order to bootstrap.
  explicit World(WorldOptions options);
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit);
  [[nodiscard]] Instant now() const { return now_; }

  void start(NodeId node, bool trust_disk = false, Index last_applied = 0);
  void kill(NodeId node);
  void stop_server(NodeId server);  // In order.
  void pause(NodeId node, Duration span);
  [[nodiscard]] bool running(NodeId node) const;

  void cut(NodeId from, NodeId to) { cuts_.insert({from, to}); }
  void isolate(NodeId node);
  void heal() { cuts_.clear(); }

  [[nodiscard]] DiskContents& disk(int replica);
  void set_disk_fault(int replica, DiskFault fault);

  // A server's disk, which holds its witness's record alone.
  [[nodiscard]] std::string& server_disk(int server);
  void set_server_disk_fault(int server, DiskFault fault);

  // Sees every message that is sent, and drops it by returning false.
  std::function<bool(NodeId from, NodeId to, const wire::ConsensusMessage&)> filter;

  Outcome submit(int replica, std::string command = {});
  Outcome read(int replica);

  // Whether the call succeeds within its timeout.
  bool succeeds(const Outcome& outcome);

  [[nodiscard]] Replica& replica(int index);
  [[nodiscard]] const ListMachine& machine(int index) const;
  [[nodiscard]] std::optional<int> leader();

  // Runs until the running replicas are current under one leader, with every running server as a witness.
  // Returns the leader, or -1.
  int settle();

  [[nodiscard]] const std::vector<std::string>& history() const { return history_; }
  [[nodiscard]] const std::vector<std::string>& violations() const { return violations_; }
  [[nodiscard]] std::string describe();
  [[nodiscard]] std::mt19937_64& random() { return random_; }
  [[nodiscard]] WorldOptions& options() { return options_; }

 private:
  class Host;
  using Task = std::function<void()>;

  // Of a command of the history.
  struct Fate {
    Index index = 0;
    Instant applied_at;
    Instant acknowledged_at = kNever;
  };

  [[nodiscard]] Host& host(NodeId node) const { return *hosts_.at(node); }
  [[nodiscard]] Duration up_to(Duration span);
  [[nodiscard]] bool chance(double probability);
  void at(Instant time, Task task) { events_.emplace(time, std::move(task)); }
  void transmit(NodeId from, NodeId to, const wire::ConsensusMessage& message);
  [[nodiscard]] Instant arrival(NodeId from, NodeId to, const wire::ConsensusMessage& message, bool repeat);
  void on_lead(NodeId replica, Term term);
  void on_apply(std::size_t position, const std::string& command, Index index);
  void attest(NodeId replica);

  WorldOptions options_;
  std::mt19937_64 random_;
  Instant now_{1h};
  std::multimap<Instant, Task> events_;
  std::map<NodeId, std::unique_ptr<Host>> hosts_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::map<std::pair<NodeId, NodeId>, Instant> streams_free_at_;

  std::map<Term, std::set<NodeId>> leaders_;
  std::uint64_t submitted_ = 0;
  std::vector<std::string> history_;
  std::vector<Fate> fates_;
  std::size_t shown_ = 0;  // How much of the history a caller has seen.
  ListMachine newest_;     // Has the whole history.
  std::set<std::string> applied_;
  std::set<std::string> refused_;
  std::vector<std::string> violations_;
};

}  // namespace tidegate::consensus
