#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "base/group.h"
#include "sim/server_process.h"

namespace tidegate::sim {

// Checks, after every step of every server, that the fractions of a cap that the servers may use sum to at
// most kLedgerLimit. It asks the servers, and takes no word from the owner.
class LedgerCheck {
 public:
  explicit LedgerCheck(World& world) : world_(world) {}

  void watch(CapId cap, std::string name) { caps_.push_back({.id = cap, .name = std::move(name)}); }
  void stepped(const ServerProcess& server);

  [[nodiscard]] double highest_sum() const { return highest_sum_; }

 private:
  // Invariant: no less than the truth, because a fraction rises only in a step of its own server.
  struct Cap {
    CapId id = 0;
    std::string name;
    std::vector<double> fractions;  // By position in `servers_`.
    double sum = 0;
  };

  void recount(Cap& cap);
  [[nodiscard]] std::string holders(const Cap& cap) const;

  World& world_;
  std::vector<Cap> caps_;
  std::vector<const ServerProcess*> servers_;
  absl::flat_hash_map<const ServerProcess*, std::size_t> positions_;
  double highest_sum_ = 0;
};

}  // namespace tidegate::sim
