#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/region.h"
#include "consensus/disk.h"
#include "wire/image.pb.h"

// A large command goes through the log in parts, so that no event loop copies or signs megabytes at once. The
// parts change nothing that a client or a server can see. A short command then has them applied as one.
namespace tidegate {

inline constexpr std::size_t kCommandPartBytes = std::size_t{128} << 10U;

// Above that of a command with the most members and ceilings.
inline constexpr std::size_t kMaxUploadBytes = std::size_t{8} << 20U;

struct CutCommand {
  std::vector<std::string> parts;  // Serialized commands, to be saved in any order,
  wire::Command joiner;            // and then this one.
};

[[nodiscard]] CutCommand cut_command(const wire::Command& command, NodeId replica);

// Empty unless the parts are those that `upload` names.
[[nodiscard]] std::optional<std::string> join_command(const wire::Upload& upload,
                                                      const std::vector<consensus::Blob>& parts);

// The parts in the replicated state. Each replica has one upload at a time. A copy shares their bytes.
class Uploads {
 public:
  void add(wire::CommandPart part);

  // In order. Empty if any is missing.
  [[nodiscard]] std::vector<consensus::Blob> parts_of(const wire::Upload& upload) const;

  void erase(const wire::Upload& upload);

  // Forgets those of replicas that have left the region, and old ones that an earlier release began.
  void expire(std::int64_t unix_ms, const Region& region);

  void save(wire::ConfigImage& image) const;

 private:
  struct Pending {
    wire::Upload upload;
    absl::btree_map<std::uint32_t, consensus::Blob> parts;
  };

  absl::btree_map<std::uint32_t, Pending> by_replica_;
};

}  // namespace tidegate
