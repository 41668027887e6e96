#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "wire/consensus.pb.h"

namespace tidegate::consensus {

// Snapshots and backups share one format: a magic string, a version, the header's length, the header, the
// state, and a checksum of all that. Numbers are little-endian.
struct OpenedSnapshot {
  wire::SnapshotHeader header;
  std::string_view state;  // Points into the bytes that were opened.
};

[[nodiscard]] std::string seal_snapshot(const wire::SnapshotHeader& header, std::string_view state);

// Reads every byte.
[[nodiscard]] absl::StatusOr<OpenedSnapshot> open_snapshot(std::string_view bytes);

// The checksum that a sealed snapshot claims, which also serves as its name.
[[nodiscard]] std::uint64_t snapshot_checksum(std::string_view bytes);

}  // namespace tidegate::consensus
