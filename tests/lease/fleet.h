#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "lease/server/client.h"
#include "lease/voter/service.h"

namespace tidegate::lease {

struct FleetOptions {
  std::uint16_t servers = 4;
  std::uint16_t replicas = 3;
  std::uint32_t tolerated_dead = 0;
  std::uint64_t seed = 1;
  ShardId shards = 1;
};

struct Network {
  Duration delay = 100us;  // Each way.
  Duration jitter = 0s;
  double loss = 0;
  double replay = 0;  // The share of messages that arrive again, up to two seconds later.
  bool loses_reminders = false;
};

// The lease protocol alone, for a whole region, on clocks that drift and start again with each process. After
// every event it checks the protocol's promises against true time, and fails the test if one is broken.
class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);
  ~Fleet();

  void run(Duration span);

  // How long it took for `done` to hold, or `limit`.
  Duration run_until(const std::function<bool()>& done, Duration limit = 10s);

  void start(NodeId id);
  void kill(NodeId id);
  void pause(NodeId id, Duration span);
  void pause_machine(NodeId id, Duration span);  // Its clock stands still too.
  void mute(NodeId from, NodeId to) { muted_.emplace(from, to); }
  void cut(NodeId one, NodeId other);
  void set_loss_of(NodeId id, double loss);  // Each way, on top of the network's.
  void set_delay_of(NodeId id, Duration delay);
  void leave(NodeId replica);
  void need_token_debt(NodeId replica, Duration debt, ShardSet shards = kEveryShard);
  void heal() { muted_.clear(); }
  void transmit(NodeId from, NodeId to, const wire::LeaseMessage& message);

  // Tells every replica, or just one, who leads.
  void elect(std::optional<NodeId> leader);
  void hint(NodeId replica, std::optional<NodeId> leader);

  // Tells a replica that its configuration is not current.
  void hold_back(NodeId replica);
  void set_restart_bound(NodeId replica, std::uint64_t version);

  void set_region(const Region& region);
  void set_region_of(NodeId replica, const Region& region);
  void set_region_of_replicas(const Region& region);
  void set_version(NodeId id, std::uint64_t version);
  void set_greeted(NodeId server, bool greeted);
  bool judge_clock(NodeId server, bool wall_clock_jumped);
  bool take_suspicion(NodeId server);
  void set_override(NodeId server, const Override& override);

  [[nodiscard]] const Region& region() const { return region_; }
  [[nodiscard]] bool is_running(NodeId id) const;
  [[nodiscard]] const LeaseClient& server(std::uint16_t index) const;
  [[nodiscard]] LeaseState lease_state(std::uint16_t server) const;
  [[nodiscard]] std::size_t count(LeaseState lease_state) const;
  [[nodiscard]] bool is_vouched(std::uint16_t server) const;
  [[nodiscard]] const LeaseService& replica(std::uint16_t index) const;
  [[nodiscard]] Instant clock_of(NodeId id) const;
  [[nodiscard]] const OwnerLease& owner_lease(std::uint16_t replica, ShardId shard = 0) const;
  [[nodiscard]] bool has_owner_lease(std::uint16_t replica) const;
  [[nodiscard]] ShardSet owned_shards(std::uint16_t replica) const;
  [[nodiscard]] std::vector<std::string> take_news(std::uint16_t replica) const;

  // How long ago the server's last lease ended, once the replica has proof of that.
  [[nodiscard]] std::optional<Duration> proved_silent(std::uint16_t replica, std::uint16_t server) const;

  Network network;
  std::uint64_t messages = 0;
  std::uint64_t reminders = 0;
  std::function<void(NodeId from, const wire::LeaseMessage& message)> on_send;
  std::size_t largest_message = 0;
  std::uint64_t proofs_checked = 0;

 private:
  class Node;
  struct Event {
    NodeId to;
    NodeId from;
    std::optional<wire::LeaseMessage> message;  // Or else a timer.
  };
  struct Spell {
    std::uint64_t lease = 0;
    Duration from;
    Duration to;
    Duration proved_over_by = Duration::max();  // The earliest end that a proof of silence has named.
  };

  using Spells = std::map<std::uint16_t, std::vector<Spell>>;  // By server.

  [[nodiscard]] Node& node(NodeId id) const { return *nodes_.at(id); }
  [[nodiscard]] bool chance(double probability);
  [[nodiscard]] Duration up_to(Duration limit);
  void step();
  void after_event(Node& node);
  void observe_server(const Node& node);
  void observe_replica(const Node& node, const OwnerLease& owner_lease);
  void check_fencing(const Node& node, const LeaseTerms& terms);
  void follow(std::vector<Spell>& spells, std::uint64_t lease, Duration until, Duration longest_gap) const;
  void check_proofs(const Node& node, const std::vector<Silence>& silences, Spells& spells);

  ShardMap shards_;
  Region region_;
  std::mt19937_64 random_;
  Duration now_{};
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
  std::multimap<Duration, Event> events_;
  std::set<std::pair<NodeId, NodeId>> muted_;

  bool checks_waived_ = false;  // A stopped clock or an override ends the checks against true time.
  Duration vouched_until_{};
  Duration headless_until_{};
  Spells spells_;
  Spells short_spells_;

  // By shard: each ballot that has been won, and for how long.
  std::map<ShardId, std::map<Ballot, Spell>> won_;
};

}  // namespace tidegate::lease
