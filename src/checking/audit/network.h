#pragma once

#include <cstdint>
#include <vector>

#include "scenario/fault.h"

namespace tidegate::audit {

// The state of a region's processes and control paths at one moment. Nodes are numbered servers first.
class Network {
 public:
  struct Process {
    bool alive = true;
    bool paused = false;
    bool ready = true;
    bool has_table = true;  // It said that it was ready. Without a majority, one may rightly never be.
    int doubts = 0;
    const void* started_by = nullptr;  // Tells a late sign of readiness from one that belongs to this start.
  };

  // An optimist takes every node in doubt to be working.
  Network(std::size_t servers, std::size_t allocators, bool optimist);

  [[nodiscard]] std::size_t number(NodeId id) const {
    return id.role == Role::kServer ? id.index : servers_ + id.index;
  }
  [[nodiscard]] Process& process(NodeId id) { return processes_[number(id)]; }
  [[nodiscard]] const Process& process(std::size_t node) const { return processes_[node]; }
  void apply(const scenario::ResolvedFault& fault);

  [[nodiscard]] bool works(std::size_t node) const;
  [[nodiscard]] bool reaches_majority(std::size_t node) const;
  [[nodiscard]] bool reaches_majority_promptly(std::size_t node) const;
  [[nodiscard]] bool reached_by_a_replica(std::size_t node) const;  // Whether or not the node runs.
  [[nodiscard]] bool linked(std::size_t a, std::size_t b) const { return reaches(a, b) && reaches(b, a); }
  [[nodiscard]] bool replicas_have_majority() const;
  [[nodiscard]] bool can_pledge(std::size_t server) const {
    return works(server) && process(server).has_table;
  }
  [[nodiscard]] std::vector<bool> pledges_in_reach(std::size_t node) const;  // By server, its own included.

 private:
  void apply_to_process(const scenario::ResolvedFault& fault, Process& process) const;
  [[nodiscard]] bool reaches(std::size_t speaker, std::size_t listener) const;
  [[nodiscard]] bool linked_promptly(std::size_t a, std::size_t b) const;
  template <typename Holds>
  [[nodiscard]] std::size_t count_replicas(Holds holds) const;

  std::size_t servers_;
  std::size_t majority_;
  bool optimist_;
  std::vector<Process> processes_;
  std::vector<scenario::Degradation> degradations_;
  std::vector<bool> lost_;  // By speaker, then listener.
};

}  // namespace tidegate::audit
