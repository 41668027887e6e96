#pragma once

#include <cstdint>
#include <vector>

#include "packet/address_table.h"
#include "packet/prefix_table.h"

namespace tidegate {

// Folds a VXLAN network and an address into a key of 128 bits, so that one IPv6 table serves all networks.
//
//   IPv4                 short key: 2, the network, 64 zero bits, the address
//   IPv6 of up to /96    short key: 3, the network, the address's first 96 bits
//   longer IPv6          long key:  its stem's number, the address's last 96 bits
//
// A *stem* is a network and an IPv6 /32. A provider has few of those /32s, so a stem keeps its number for as
// long as the table lasts. One thread adds stems while others read.
class NetworkKeys {
 public:
  explicit NetworkKeys(Garbage& garbage) : numbers_(garbage) {}

  // These three give kNoAddress if no member can have the address.
  [[nodiscard]] static Address short_key(const Address& address) {
    if (!address.scope.has_network()) return kNoAddress;
    const bool is_ipv4 = address.family == Family::kIpv4;
    return key((is_ipv4 ? kIpv4Head : kIpv6Head) | address.scope.network(),
               is_ipv4 ? address.value() : address.value() >> 32U);
  }

  [[nodiscard]] static Address stem_of(const Address& address) {
    if (address.family != Family::kIpv6 || !address.scope.has_network()) return kNoAddress;
    return Address::ipv6(short_key(address).high, 0);
  }

  [[nodiscard]] static Address long_key(const Address& address, std::uint32_t stem_number) {
    return stem_number == 0 ? kNoAddress : key(stem_number, address.value());
  }

  // It has each stem's number in place of a group.
  [[nodiscard]] const PrefixTable<Ipv6Bucket>& numbers() const { return numbers_; }
  [[nodiscard]] bool has_stems() const { return observe(has_stems_); }

  // Call it before a member is inserted.
  void add_stem(const Prefix& member) {
    const Address stem = stem_of(member.base);
    if (member.length <= kTailBits || numbers_.find(stem) != 0) return;
    numbers_.insert(Prefix::single(stem), kFirstNumber + static_cast<std::uint32_t>(stems_.size()));
    stems_.push_back(stem.high);
    publish(has_stems_, true);
  }

  [[nodiscard]] Prefix fold(const Prefix& member) const {
    if (member.length > kTailBits)
      return {long_key(member.base, numbers_.find(stem_of(member.base))), member.length};
    return {short_key(member.base),
            static_cast<std::uint8_t>(member.length + bits_before(member.base.family))};
  }

  [[nodiscard]] Prefix unfold(const Prefix& folded) const {
    const auto head = static_cast<std::uint32_t>(folded.base.high >> 32U);
    if (head >= kFirstNumber) {
      const std::uint64_t stem = stems_[head - kFirstNumber];
      return {key(static_cast<std::uint32_t>(stem), folded.base.value()).in(network_in(stem >> 32U)),
              folded.length};
    }
    const Address base = head < kIpv6Head ? Address::ipv4(static_cast<std::uint32_t>(folded.base.low))
                                          : Address::of(Family::kIpv6, folded.base.value() << 32U);
    return {base.in(network_in(head)), static_cast<std::uint8_t>(folded.length - bits_before(base.family))};
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    return numbers_.memory_bytes() + stems_.capacity() * sizeof(std::uint64_t);
  }

 private:
  static constexpr unsigned kTailBits = 96;
  static constexpr std::uint32_t kIpv4Head = 2U << 24U;
  static constexpr std::uint32_t kIpv6Head = 3U << 24U;
  static constexpr std::uint32_t kFirstNumber = 4U << 24U;

  static Address key(std::uint32_t head, Uint128 tail) {
    return Address::of(Family::kIpv6, Uint128{head} << kTailBits | tail << 32U >> 32U);
  }
  static Scope network_in(std::uint64_t head) { return Scope::on(head & Scope::kHighestNetwork); }
  static unsigned bits_before(Family family) { return family == Family::kIpv4 ? 96 : 32; }  // In a short key.

  bool has_stems_ = false;
  PrefixTable<Ipv6Bucket> numbers_;   // By stem.
  std::vector<std::uint64_t> stems_;  // By number.
};

}  // namespace tidegate
