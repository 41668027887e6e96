#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "daemon/relay/data_socket.h"
#include "daemon/relay/packet_batch.h"
#include "packet/neighbour_limiter.h"

namespace tidegate {

// Tells inner senders by ICMP that their packets do not fit the path to the next hop. Replies are charged to
// no group, so their rate is limited. It belongs to one thread.
class TooBigReplies {
 public:
  struct Dropped {
    const Datagram& datagram;
    const PacketHeader& header;
    const Endpoint& sender;  // The outer source.
    Party party;
    std::size_t longest_datagram;  // That would have fitted.
  };

  explicit TooBigReplies(const DataSocket& socket);

  void reply(Instant now, const Dropped& packet);

 private:
  [[nodiscard]] bool is_within_limits(Instant now, const Dropped& packet);
  [[nodiscard]] Endpoint tunnel_of(const Dropped& packet) const;

  const DataSocket& socket_;
  Endpoint listen_;
  std::vector<Instant> replied_at_;          // By a hash of the inner source and destination.
  std::optional<NeighbourLimiter> limiter_;  // Made when first needed, as it takes 2.5 MB.
};

}  // namespace tidegate
