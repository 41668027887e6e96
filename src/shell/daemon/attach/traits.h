#pragma once

#include <compare>
#include <cstdint>

#include "base/address.h"

namespace tidegate::attach {

// What the daemon tells the programs of a device's place in the machine. See layout.h.
enum Trait : std::int32_t {
  kSendsDown = 1U << 0U,    // Its packets go on to another device, which bills them.
  kWraps = 1U << 1U,        // It first puts them inside other IP packets.
  kReenters = 1U << 2U,     // They first come in again, at its other end.
  kHasQueue = 1U << 3U,     // They may wait before that.
  kPort = 1U << 4U,         // A bridge may give it one of several copies.
  kMonitor = 1U << 5U,      // A filter mirrors packets to it.
  kReturns = 1U << 6U,      // It hands packets back to the hook that redirected them, as an IFB device does.
  kForeign = 1U << 7U,      // What comes in at it has come from outside, and past no program.
  kGuarded = 1U << 8U,      // It is attached, and no filter takes what comes in at it past the exits.
  kHasSiblings = 1U << 9U,  // What it sends to those passes no device below, as between macvlans.
  kHidesSiblings = 1U << 10U,  // Their addresses are not known.
  kFiltersFirst = 1U << 11U,   // The firewall's first hook sees its packets before they come in at it.
  kAttached = 1U << 12U,
  kFirstHand = 1U << 13U,    // No packet that another device has billed goes on to it.
  kOnlyWatched = 1U << 14U,  // It would be guarded, but for filters that at most mirror its packets.
  kSharesLink = 1U << 15U,   // It takes frames for further link addresses, which may be containers'.
  kTimed = 1U << 16U,        // Its queue sends by delivery time.
};

struct alignas(8) DeviceTraits {
  std::uint32_t device = 0;
  std::uint32_t traits = 0;

  bool operator==(const DeviceTraits&) const = default;
};

// What the programs need of a device only for unusual packets. See roles.h.
struct Role {
  // A Role is kept under its device's index, and again under this plus its link address.
  static constexpr std::uint64_t kByAddress = std::uint64_t{1} << 48U;
  // That of an Underside has only `upper`. See shortcuts.h.
  [[nodiscard]] static constexpr std::uint64_t key_of_underside(std::uint32_t device, std::uint64_t vlan) {
    return 3 * kByAddress + (vlan << 32U) + device;
  }
  // A fellow's link address has an empty one. See fellows.h.
  [[nodiscard]] static constexpr std::uint64_t key_of_fellow(std::uint64_t stack,
                                                             std::uint64_t link_address) {
    return (4 * stack + 2) * kByAddress + link_address;
  }

  // That is if its device is attached. In this form, the link address of any of its devices has one.
  [[nodiscard]] static constexpr std::uint64_t as_sender(std::uint64_t link_address) {
    return kByAddress + link_address;
  }

  // So has each of its IP addresses, in this form, with the stack 0.
  [[nodiscard]] static constexpr std::uint64_t as_link_address(const Address& address) {
    return ((address.high * 0x9e37'79b9'7f4a'7c15U >> 16U) ^ address.low) % kByAddress;
  }

  std::uint64_t link_address = 0;     // Its six bytes, and two of zero.
  std::uint32_t attached_bridge = 0;  // Which it is, or is a port of. That or a macvlan on it is attached.
  std::uint32_t stack =
      0;  // The same for all devices that hand each other frames. 0 for an address of several.
  std::uint32_t upper = 0;
  bool is_attached = false;
  bool starts_shortcuts = false;
  bool hides_vlans = false;  // As a bridge, it may take the tags off the frames of VLAN devices above it.
  bool brings_unwrapped = false;  // It leads to a namespace that has one of this one's tunnels.
  bool is_asked_for = false;      // Some outgoing filter matches the packets that have come in at it.
  bool encrypts = false;          // A tunnel that takes no note in or out.

  bool operator==(const Role&) const = default;
};

// The barrier gives this to the copies that the firewall makes. See collectors.h.
inline constexpr std::uint32_t kCopysPriority = 0x7500'0000;

// A tunnel may lie on an attached device that has no programs. The barrier gives this to what comes in there,
// and drops what would go out with it. The tunnel's programs do the opposite, to packets that are forwarded.
inline constexpr std::uint32_t kBarredPriority = 0x7700'0000;

// Says that what the device sends to that link address passes no device below.
struct Sibling {
  std::uint64_t device = 0;
  std::uint64_t address = 0;  // Its six bytes, and two of zero.

  auto operator<=>(const Sibling&) const = default;
};

}  // namespace tidegate::attach
