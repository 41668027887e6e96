#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace tidegate {

// Which packets a member applies to: those of every VXLAN network or of one, and always or only by default,
// when no other member has the address. A packet's address has the scope of its network, if it is on one.
class Scope {
 public:
  static constexpr std::uint32_t kHighestNetwork = (1U << 24U) - 1;

  // Of the members that have an address, the one of the lowest rank gets its packets.
  enum Rank : std::uint8_t { kOnNetwork, kPlain, kDefaultOnNetwork, kDefault, kRanks };

  constexpr Scope() = default;
  [[nodiscard]] static constexpr Scope on(std::uint32_t network) { return Scope(kHasNetwork | network); }
  [[nodiscard]] constexpr Scope by_default() const { return Scope(bits_ | kIsDefault); }

  [[nodiscard]] constexpr bool is_plain() const { return bits_ == 0; }
  [[nodiscard]] constexpr bool is_default() const { return (bits_ & kIsDefault) != 0; }
  [[nodiscard]] constexpr bool has_network() const { return (bits_ & kHasNetwork) != 0; }
  [[nodiscard]] constexpr std::uint32_t network() const { return bits_ & kHighestNetwork; }
  [[nodiscard]] constexpr std::size_t rank() const {
    return (is_default() ? 2 : 0) + (has_network() ? 0 : 1);
  }

  // The scope of the members of that rank that apply on this scope's network, if any can.
  [[nodiscard]] constexpr std::optional<Scope> at_rank(std::size_t rank) const {
    const bool on_network = rank == kOnNetwork || rank == kDefaultOnNetwork;
    if (on_network && !has_network()) return std::nullopt;
    const Scope scope = on_network ? on(network()) : Scope();
    return rank >= kDefaultOnNetwork ? scope.by_default() : scope;
  }

  // The form in which it is stored.
  [[nodiscard]] constexpr std::uint32_t bits() const { return bits_; }
  [[nodiscard]] static constexpr std::optional<Scope> from_bits(std::uint32_t bits) {
    const Scope scope(bits);
    return scope.at_rank(scope.rank()) == scope ? std::optional(scope) : std::nullopt;
  }

  auto operator<=>(const Scope&) const = default;

 private:
  static constexpr std::uint32_t kHasNetwork = 1U << 24U;
  static constexpr std::uint32_t kIsDefault = 1U << 25U;

  explicit constexpr Scope(std::uint32_t bits) : bits_(bits) {}

  std::uint32_t bits_ = 0;
};

}  // namespace tidegate
