#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/published.h"
#include "base/time.h"
#include "packet/octets.h"

namespace tidegate::attach {

// A packet pays its source's cap before the router cuts it into fragments, each with a header of its own. By
// then it can neither wait nor be dropped whole. So while the router makes any fragments, each packet that it
// might cut pays for those headers ahead. Both the kernel's program and the daemon compile this.
class Fragmenting {
 public:
  using Start = std::array<std::byte, 8>;  // The calls read no more of an IP header.

  // Call it for each IPv4 fragment that the router has made.
  void note(octets::Bytes ip, Instant now) {
    const std::uint32_t length = octets::read16(ip, 2);
    if ((flags(ip) & kMoreFragments) == 0 || (goes_on(now + kMemory / 2) && length > length_.get())) return;
    length_.update(length);
    until_.update(now + kMemory);
  }

  [[nodiscard]] bool goes_on(Instant now) const { return length_.get() != 0 && now < until_.get(); }

  // The bytes that cutting would add to a packet of that length.
  [[nodiscard]] std::uint32_t added_to(octets::Bytes ip, std::uint32_t length) const {
    const std::uint32_t longest = length_.get();
    if (octets::read8(ip, 0) >> 4U != 4 || (flags(ip) & kDontFragment) != 0 || length <= longest) return 0;
    const std::uint32_t header = std::min<std::uint32_t>(octets::ipv4_header_bytes(ip), longest);
    return (length - header - 1) / std::max((longest - header) & ~7U, 8U) * header;
  }

 private:
  static constexpr unsigned kDontFragment = 0x40;
  static constexpr unsigned kMoreFragments = 0x20;
  static constexpr Duration kMemory = 2s;

  [[nodiscard]] static unsigned flags(octets::Bytes ip) { return octets::read8(ip, 6); }

  Published<std::uint32_t> length_;  // Of a full fragment on the narrowest link.
  Published<Instant> until_;
};

}  // namespace tidegate::attach
