#pragma once

#include <absl/status/statusor.h>
#include <endian.h>

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "base/scope.h"

namespace tidegate {

enum class Family : std::uint8_t { kIpv4, kIpv6 };

[[nodiscard]] constexpr unsigned address_bits(Family family) { return family == Family::kIpv4 ? 32 : 128; }

__extension__ using Uint128 = unsigned __int128;

// An IP address as a number. Every IPv4 address sorts before every IPv6 address. Each scope is a space of its
// own: its addresses equal none of another's, and lie in none of another's prefixes.
struct Address {
  Family family = Family::kIpv4;
  Scope scope;
  std::uint64_t high = 0;  // Zero for IPv4.
  std::uint64_t low = 0;

  [[nodiscard]] static constexpr Address ipv4(std::uint32_t value) { return {Family::kIpv4, {}, 0, value}; }
  [[nodiscard]] static constexpr Address ipv6(std::uint64_t high, std::uint64_t low) {
    return {Family::kIpv6, {}, high, low};
  }
  [[nodiscard]] static constexpr Address of(Family family, Uint128 value, Scope scope = {}) {
    return {family, scope, static_cast<std::uint64_t>(value >> 64U), static_cast<std::uint64_t>(value)};
  }
  [[nodiscard]] constexpr Uint128 value() const { return Uint128{high} << 64U | low; }
  [[nodiscard]] constexpr Address in(Scope other) const { return {family, other, high, low}; }

  auto operator<=>(const Address&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), address.family, address.scope.bits(), address.high, address.low);
  }
};

// The addresses that share their first `length` bits with `base`; a single address at full length.
// Two prefixes are either disjoint or nested, and one sorts before those that it contains.
struct Prefix {
  Address base;  // Its bits past `length` are zero.
  std::uint8_t length = 32;
  bool spelled_length = false;  // A single address written with /32 or /128. Only to_string() cares.

  [[nodiscard]] static constexpr Prefix single(const Address& address) {
    return {address, static_cast<std::uint8_t>(address_bits(address.family))};
  }
  [[nodiscard]] constexpr unsigned host_bits() const { return address_bits(base.family) - length; }
  [[nodiscard]] constexpr Uint128 host_mask() const {
    return host_bits() == 128 ? ~Uint128{0} : (Uint128{1} << host_bits()) - 1;
  }
  [[nodiscard]] constexpr Address last() const {
    return Address::of(base.family, base.value() | host_mask(), base.scope);
  }
  [[nodiscard]] constexpr Prefix in(Scope other) const { return {base.in(other), length, spelled_length}; }
  [[nodiscard]] constexpr bool contains(const Address& address) const {
    return address.family == base.family && address.scope == base.scope &&
           (address.value() & ~host_mask()) == base.value();
  }
  [[nodiscard]] constexpr bool contains(const Prefix& other) const {
    return length <= other.length && contains(other.base);
  }
  [[nodiscard]] constexpr bool overlaps(const Prefix& other) const {
    return contains(other.base) || other.contains(base);
  }

  constexpr bool operator==(const Prefix& other) const {
    return base == other.base && length == other.length;
  }
  constexpr std::strong_ordering operator<=>(const Prefix& other) const {
    const std::strong_ordering by_base = base <=> other.base;
    return std::is_eq(by_base) ? length <=> other.length : by_base;
  }
};

// Whether it lies in ::ffff:0:0/96, which is IPv6's way to write an IPv4 address (RFC 4291).
[[nodiscard]] constexpr bool is_mapped(const Address& address) {
  return (address.high | (address.low >> 32U ^ 0xffffU)) ==
         0;  // No branch, which mixed traffic would defeat.
}

// The IPv4 form of what is mapped. Anything else stays as it is.
[[nodiscard]] constexpr Address unmapped(const Address& address) {
  return is_mapped(address) ? Address::ipv4(static_cast<std::uint32_t>(address.low)).in(address.scope)
                            : address;
}
[[nodiscard]] constexpr Prefix unmapped(const Prefix& prefix) {
  if (!is_mapped(prefix.base)) return prefix;
  return {unmapped(prefix.base), static_cast<std::uint8_t>(32 - prefix.host_bits()), prefix.spelled_length};
}

// An error quotes the text and gives the cause; the caller adds the field's name. Both functions unmap.
[[nodiscard]] absl::StatusOr<Address> parse_address(std::string_view text);

// Reads `100.64.0.1`, `100.64.8.0/24` or `2001:db8:1::/64`. Bits set past the length are an error.
[[nodiscard]] absl::StatusOr<Prefix> parse_prefix(std::string_view text);

// The same with a scope: `100.64.8.0/24@7` is on VXLAN network 7, and `default:100.64.0.0/10` is a default.
[[nodiscard]] absl::StatusOr<Prefix> parse_member(std::string_view text);

// IPv6 comes out in the short lower-case form of RFC 5952.
[[nodiscard]] std::string to_string(const Address& address);
[[nodiscard]] std::string to_string(const Prefix& prefix);

// Network byte order: 4 or 16 bytes, by family.
[[nodiscard]] inline Address load_address(Family family, const void* bytes) {
  if (family == Family::kIpv4) {
    std::uint32_t word = 0;
    std::memcpy(&word, bytes, sizeof word);
    return Address::ipv4(be32toh(word));
  }
  std::array<std::uint64_t, 2> words{};
  std::memcpy(words.data(), bytes, sizeof words);
  return Address::ipv6(be64toh(words[0]), be64toh(words[1]));
}

inline void store_address(const Address& address, void* bytes) {
  if (address.family == Family::kIpv4) {
    const std::uint32_t word = htobe32(static_cast<std::uint32_t>(address.low));
    std::memcpy(bytes, &word, sizeof word);
    return;
  }
  const std::array<std::uint64_t, 2> words = {htobe64(address.high), htobe64(address.low)};
  std::memcpy(bytes, words.data(), sizeof words);
}

}  // namespace tidegate
