#include "base/node_id.h"

#include <fmt/core.h>

#include <charconv>

namespace tidegate {

std::string to_string(NodeId id) {
  return fmt::format("{}{}", id.role == Role::kServer ? 's' : 'a', id.index);
}

std::optional<NodeId> parse_node_id(std::string_view text) {
  if (!text.starts_with('s') && !text.starts_with('a')) return std::nullopt;
  NodeId id{text.front() == 's' ? Role::kServer : Role::kAllocator};
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + 1, end, id.index);
  if (error != std::errc{} || stop != end || id.index >= kMaxNodeIndex) return std::nullopt;
  return id;
}

}  // namespace tidegate
