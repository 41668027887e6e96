#pragma once

#include <array>
#include <cstdint>

#include "base/group.h"
#include "base/time.h"
#include "packet/profile.h"

namespace tidegate {

// A packet, as policing sees it.
struct Charge {
  GroupId source = kNoGroup;       // Charged as egress.
  GroupId destination = kNoGroup;  // Charged as ingress.
  std::uint32_t length = 0;        // Of the inner IP packet.
};

// kMark forwards the packet with ECN's "congestion experienced" set. Only a markable packet gets it.
enum class Verdict : std::uint8_t { kForward, kDrop, kHold, kMark };

[[nodiscard]] constexpr bool passes(Verdict verdict) {
  constexpr unsigned kPassing =
      1U << static_cast<unsigned>(Verdict::kForward) | 1U << static_cast<unsigned>(Verdict::kMark);
  return (kPassing >> static_cast<unsigned>(verdict) & 1U) != 0;  // No branch, which a flood would defeat.
}

// Names a held packet until it is released. Below kMaxHeldPackets, so it can index the caller's buffers.
using Ticket = std::uint32_t;
inline constexpr Ticket kMaxHeldPackets = 32768;

struct Decision {
  Verdict verdict = Verdict::kDrop;
  Ticket ticket = 0;  // For kHold, and in a release.
};

enum class DropCause : std::uint8_t {
  kOverCap,   // The group as a whole was offered more than its cap.
  kSliceLag,  // The group was under its cap, but this server's slice came too late or too small.
  kBurst,     // More arrived at once than a server holds.
  kNoLease,   // The server was on a safe share.
};
inline constexpr std::size_t kDropCauses = 4;

// Stands in a Usage for the packets between two groups, which the usage of both includes.
inline constexpr CapId kBetweenGroups = cap_id(kNoGroup, Direction::kEgress);

// One cap's traffic on one server since the last time that it was collected.
struct Usage {
  CapId cap = 0;
  GroupLimits limits;
  std::uint64_t offered_bytes = 0;
  std::uint64_t forwarded_bytes = 0;
  std::array<std::uint64_t, kDropCauses> dropped_bytes{};  // By DropCause. In shadow mode, also forwarded.
  double slice = 0;                                        // The fraction of the cap that it may use now.

  // Of the forwarded bytes.
  std::uint64_t marked_bytes = 0;
  double waited_byte_seconds = 0;  // Over `forwarded_bytes`, this is the mean delay.
  Duration longest_wait{};

  std::uint64_t too_big_bytes = 0;  // Offered, but dropped before policing, in shadow mode too.
  std::uint64_t unsent_bytes = 0;   // Offered, but the server failed to send them, in shadow mode too.

  // Not among the offered bytes: a cap at the packets' other end dropped them, and has counted them.
  std::uint64_t refused_elsewhere_bytes = 0;
  std::uint64_t other_group = 0;  // The serial of the group that refused the last of them.

  Profile::Packed profile = 0;  // Of the offered bytes. Only of a whole second with a full cap or drops.
};

}  // namespace tidegate
