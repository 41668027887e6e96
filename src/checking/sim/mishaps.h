#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "sim/admin.h"
#include "sim/fleet.h"
#include "sim/plan.h"

namespace tidegate::sim {

// Plays a plan's mishaps, taking the operator's part in those that change the fleet. It tells the auditor of
// the spells in which a node cannot be counted on.
class Mishaps {
 public:
  Mishaps(World& world, Fleet& fleet, Admin& admin, const Plan& plan)
      : world_(world), fleet_(fleet), admin_(admin), plan_(plan) {}

  void start();

  // How many changes to the fleet have not finished.
  [[nodiscard]] std::size_t unfinished() const { return unfinished_; }

 private:
  using Then = std::function<void()>;
  using Replicas = std::vector<ReplicaEntry>;

  void begin(const Mishap& mishap, const std::vector<NodeId>& seats);
  void trouble_disk(NodeId seat, Disk::Trouble trouble, Duration length);
  void lose_feed(NodeId seat, Duration length);
  void slow_log(NodeId seat, Duration length);
  void stop_clocks(const std::vector<NodeId>& seats, const Mishap& mishap);
  void lose_network(const std::vector<NodeId>& seats, const Mishap& mishap);
  void share_cores(const std::vector<NodeId>& seats, const Mishap& mishap);
  void start_twin(NodeId seat, Duration length);

  void remove_server(NodeId seat, const Mishap& mishap);
  void rejoin_server(NodeId seat);
  void change_server(NodeId seat, wire::ServerChange::Step step, Then then);

  void change_limits(const NewLimits& limits);

  void replace_replica(NodeId seat);
  void doubt_all_once_struck(NodeId seat, const std::shared_ptr<Then>& end_doubt);  // Until that is null.
  void change_replicas(const std::function<void(Replicas&)>& edit, const Then& then);

  void when_region(const std::function<bool(const Region&)>& holds, const Then& then);
  void when(const std::function<bool()>& holds, const Then& then);
  void record(scenario::FaultAction action, NodeId seat);

  // Opens a spell of doubt, and returns what closes it.
  [[nodiscard]] Then doubt(const std::vector<NodeId>& seats);

  World& world_;
  Fleet& fleet_;
  Admin& admin_;
  const Plan& plan_;
  std::size_t unfinished_ = 0;
  std::deque<SharedCores> shared_cores_;
};

}  // namespace tidegate::sim
