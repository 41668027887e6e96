#pragma once

#include <compare>
#include <cstdint>

#include "base/address.h"

namespace tidegate::attach {

// What the daemon tells the programs of a device. An Ethernet card has none of these.
enum Trait : std::uint16_t {
  kBare = 1U << 0U,     // Its packets have no Ethernet header.
  kInner = 1U << 1U,    // It trades packets with other devices of this namespace, as a bridge or a VLAN does.
  kWraps = 1U << 2U,    // It is a plain IP tunnel.
  kReturns = 1U << 3U,  // It hands packets back to the hook that redirected them, as an IFB device does.
  kOpaque = 1U << 4U,   // It sends by other devices, which cannot tell its packets from the machine's own.
  kEncrypts = 1U << 5U,        // It is WireGuard's, which erases the stamps of the packets that it unwraps.
  kBridged = 1U << 6U,         // A bridge may give it one of several copies of a packet.
  kOnlyOwnFrames = 1U << 7U,   // It is a port, and nothing there takes a frame for another link address.
  kBelowFirewall = 1U << 8U,   // The firewall sees what comes in here before a bridge that is a port does.
  kAskedFor = 1U << 9U,        // Some outgoing filter matches the packets that have come in at it.
  kMayHideMember = 1U << 10U,  // It is no port, but may have to be one: see `stray_device`.
  kUnwraps = 1U << 11U,    // It leads to a namespace that has the device of a tunnel which ends in this one.
  kUnderPort = 1U << 12U,  // A flowtable may take its frames past a port above: see bpf/shortcuts.h.
  kInsideBridge = 1U << 13U,    // It is one of several ports of a bridge that is, or has on it, a port.
  kMayLeadOutside = 1U << 14U,  // It may be an uplink that is missing from the list.
};

// Whether it can be on the Internet.
[[nodiscard]] inline bool is_public(const Address& address) {
  if (address.family != Family::kIpv4) return address.high >> 61U == 1;
  const std::uint64_t bits = address.low;
  return bits >> 24U != 0 && bits >> 24U != 10 && bits >> 22U != 0x6440U >> 6U && bits >> 16U != 0xa9fe &&
         bits >> 20U != 0xac1 && bits >> 16U != 0xc0a8 && bits >> 24U < 224;
}

// What DeviceFacts are about: a device, or its frames of one VLAN, or all of its other frames. The last two
// have kUnderPort if they are a port's, and then its link address, and kBridged if a bridge lies between.
struct Place {
  static constexpr std::uint32_t kAnyVlan = 4096;

  int device = 0;
  std::uint32_t vlan = 0;

  auto operator<=>(const Place&) const = default;
};

struct DeviceFacts {
  // By which the machine itself sends and receives there: its six bytes, and two of zero. A bridge's member
  // has that of the bridge.
  std::uint64_t link_address = 0;
  std::uint64_t traits = 0;

  bool operator==(const DeviceFacts&) const = default;
};

}  // namespace tidegate::attach
