#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "config/state/machine.h"
#include "wire/lease.pb.h"

namespace tidegate {

// Finds the replicas whose configuration differs from this one's at the same version. It only tells the
// operator, who alone can say what is right.
class SplitWatch {
 public:
  explicit SplitWatch(const ConfigMachine& config) : config_(config) {}

  // For this replica's presences. Zero if they are to have none.
  [[nodiscard]] std::uint64_t own_digest() const;

  void note(Instant now, NodeId peer, const wire::Presence& presence);
  [[nodiscard]] std::optional<std::string> problem(Instant now, NodeId self) const;

 private:
  struct Peer {
    Instant heard;
    ConfigVersion version = 0;  // Its word is kept until this replica has reached that version.
    std::uint64_t digest = 0;
    bool differs = false;
  };

  void compare(Peer& peer) const;

  const ConfigMachine& config_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace tidegate
