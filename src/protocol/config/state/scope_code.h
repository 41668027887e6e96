#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/scope.h"

// A scope in a list of members: a byte that starts no member, and then its bits, the lowest byte first.
namespace tidegate {

inline constexpr char kScopeTag = '\xff';
inline constexpr std::size_t kScopeBytes = 5;

[[nodiscard]] inline std::array<char, kScopeBytes> pack_scope(Scope scope) {
  std::array<char, kScopeBytes> bytes = {kScopeTag};
  for (std::size_t i = 1; i < kScopeBytes; ++i) bytes[i] = static_cast<char>(scope.bits() >> (8 * (i - 1)));
  return bytes;
}

// Empty, with the list left alone, unless a scope comes next.
[[nodiscard]] inline std::optional<Scope> take_scope(std::string_view& list) {
  if (list.size() < kScopeBytes || list.front() != kScopeTag) return std::nullopt;
  std::uint32_t bits = 0;
  for (std::size_t i = kScopeBytes - 1; i > 0; --i) bits = bits << 8U | static_cast<unsigned char>(list[i]);
  const std::optional<Scope> scope = Scope::from_bits(bits);
  if (scope) list.remove_prefix(kScopeBytes);
  return scope;
}

}  // namespace tidegate
