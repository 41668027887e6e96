#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/allocator_process.h"
#include "sim/network.h"
#include "sim/plan.h"
#include "sim/server_process.h"

namespace tidegate::sim {

// A region's processes and network, and the hand that breaks them. It records each fault for the auditor.
class Fleet {
 public:
  // Founds the region and starts every node.
  Fleet(World& world, const Plan& plan, ServerProcess::Observer server_stepped);

  // The process in a seat.
  [[nodiscard]] ServerProcess& server(std::uint16_t seat) const { return *seated_servers_[seat]; }
  [[nodiscard]] AllocatorProcess& allocator(std::uint16_t seat) const { return *seated_allocators_[seat]; }
  [[nodiscard]] Process& process(NodeId seat) const;

  [[nodiscard]] const std::vector<ServerProcess*>& servers() const { return seated_servers_; }
  [[nodiscard]] const std::vector<AllocatorProcess*>& allocators() const { return seated_allocators_; }
  [[nodiscard]] const std::vector<std::unique_ptr<AllocatorProcess>>& every_allocator() const {
    return allocators_;
  }
  [[nodiscard]] const Network& network() const { return network_; }
  [[nodiscard]] Network& network() { return network_; }

  // Whether the seats hold running servers that are ready at `version` or later, and serving replicas.
  [[nodiscard]] std::optional<std::string> what_is_unsettled(std::uint64_t version) const;

  [[nodiscard]] scenario::FleetState state() const;

  // `in_force` runs once it is: a pause and a planned stop take a moment.
  void apply(scenario::ResolvedFault fault, const std::function<void()>& in_force = [] {});

  // A further process for a seat, at a new address. It is down, and not seated.
  ServerProcess& add_server(NodeId seat);
  AllocatorProcess& add_allocator(NodeId name, NodeId seat);

  // The process that had the seat is left as it is.
  void give_seat(ServerProcess& server);
  void give_seat(AllocatorProcess& allocator);

  // Faults do not start a server while its seat is shut.
  void shut_seat(NodeId seat, bool shut) { shut_[seat.index] = shut; }

  [[nodiscard]] Region founding_region() const;
  [[nodiscard]] std::string zone_of(NodeId seat) const;

 private:
  [[nodiscard]] Identity new_identity(NodeId name, NodeId seat) const;
  AllocatorProcess& add_allocator(Identity identity, const std::optional<Region>& founding);
  void slow_disks(const scenario::ResolvedFault& fault);
  void resume_paused(const std::vector<NodeId>& seats);
  void apply_to(NodeId seat, scenario::FaultAction action);
  void pause(NodeId seat);
  void save_disk(NodeId seat) const;
  void replace_disk(NodeId seat, bool with_saved_copy) const;
  void await_force(std::size_t record, const std::function<void()>& in_force);

  World& world_;
  const Plan& plan_;
  ServerProcess::Observer server_stepped_;
  Network network_;
  std::vector<ReplicaEntry> seeds_;  // For new processes. The others' configuration files go out of date.
  std::vector<std::unique_ptr<ServerProcess>> servers_;
  std::vector<std::unique_ptr<AllocatorProcess>> allocators_;
  std::vector<ServerProcess*> seated_servers_;
  std::vector<AllocatorProcess*> seated_allocators_;
  std::vector<bool> shut_;
};

}  // namespace tidegate::sim
