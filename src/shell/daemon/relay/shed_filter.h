#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/group.h"
#include "net/fd.h"

namespace tidegate {

// One end of a datagram's IP packet, as a socket filter can tell it apart: by a hash of the address and the
// network. The end is the source for egress, and the destination for ingress.
struct ShedKey {
  Direction direction = Direction::kIngress;
  std::uint32_t hash = 0;

  // For a datagram that parse_vxlan() has accepted as IP.
  [[nodiscard]] static ShedKey of(std::span<const std::byte> datagram, Direction direction);

  auto operator<=>(const ShedKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const ShedKey& key) {
    return State::combine(std::move(state), key.direction, key.hash);
  }
};

struct ShedRule {
  static constexpr std::uint32_t kAll = 4096;  // A power of two.

  ShedKey key;
  std::uint32_t kept = kAll;  // So many of `kAll` packets, at random.

  bool operator==(const ShedRule&) const = default;
};

// While one filter replaces another, both must fit the 20 KiB of older kernels' net.core.optmem_max.
inline constexpr std::size_t kMostShedRules = 256;

// Has the kernel thin a UDP socket's datagrams before they take room in it, by a classic BPF program, which
// needs no privilege. Neighbour discovery is spared. Returns false if the kernel refuses, and keeps the last
// rules.
[[nodiscard]] bool set_shed_rules(const Fd& socket, std::span<const ShedRule> rules);

}  // namespace tidegate
