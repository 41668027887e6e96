#pragma once

#include <filesystem>

#include "base/node_id.h"

namespace tidegate {

// Where a cluster keeps things in its directory.
struct ClusterLayout {
  std::filesystem::path dir;

  [[nodiscard]] std::filesystem::path manifest() const { return dir / "cluster.json"; }
  [[nodiscard]] std::filesystem::path region_file() const { return dir / "region.json"; }
  [[nodiscard]] std::filesystem::path lock_file() const { return dir / "keeper.lock"; }
  [[nodiscard]] std::filesystem::path disks() const { return dir / "disks"; }
  [[nodiscard]] std::filesystem::path saved_disks() const { return dir / "saved-disks"; }
  [[nodiscard]] std::filesystem::path logs() const { return dir / "logs"; }

  [[nodiscard]] std::filesystem::path disk(NodeId node) const { return disks() / to_string(node); }
  [[nodiscard]] std::filesystem::path saved_disk(NodeId node) const {
    return saved_disks() / to_string(node);
  }
  [[nodiscard]] std::filesystem::path log(NodeId node) const { return logs() / (to_string(node) + ".log"); }
};

}  // namespace tidegate
