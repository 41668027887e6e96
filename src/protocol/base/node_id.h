#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace tidegate {

enum class Role : std::uint8_t { kServer, kAllocator };

// Node numbers of either role are below this, so they can index a vector.
inline constexpr std::uint16_t kMaxNodeIndex = 4096;

// A node's name: `s3` is server 3 and `a1` is allocator replica 1.
struct NodeId {
  Role role = Role::kServer;
  std::uint16_t index = 0;

  auto operator<=>(const NodeId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, NodeId id) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), id.role, id.index);
  }
};

[[nodiscard]] constexpr NodeId server_id(std::uint16_t index) { return {Role::kServer, index}; }
[[nodiscard]] constexpr NodeId allocator_id(std::uint16_t index) { return {Role::kAllocator, index}; }

[[nodiscard]] std::string to_string(NodeId id);
[[nodiscard]] std::optional<NodeId> parse_node_id(std::string_view text);

}  // namespace tidegate
