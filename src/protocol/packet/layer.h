#pragma once

#include <cstddef>
#include <optional>

#include "packet/octets.h"

namespace tidegate {

// An IP packet that runs to the end of a datagram, read as far as its transport header. That is the one that
// is policed, or one in a customer's own tunnel inside it. Offsets are in the datagram.
struct Layer {
  // There is nothing for a fragment, or if the headers are cut short.
  [[nodiscard]] static std::optional<Layer> read(octets::Bytes datagram, std::size_t ip);

  // The layer that this one carries, if it is a tunnel.
  [[nodiscard]] std::optional<Layer> inner(octets::Bytes datagram) const;

  // Of a transport packet that is `length` bytes long. Only if `destination` is known.
  [[nodiscard]] unsigned pseudo_header_sum(octets::Bytes datagram, std::size_t length) const;

  bool ipv4 = true;
  unsigned protocol = 0;
  std::size_t ip = 0;
  std::size_t transport = 0;

  // Of the address at the end of a source route, or else of the header's. Unknown behind a kind of routing
  // header that is, or behind very long headers.
  std::optional<std::size_t> destination;
};

}  // namespace tidegate
