#include "daemon/relay/too_big_replies.h"

#include <array>
#include <tuple>

#include "absl/hash/hash.h"
#include "packet/too_big.h"

namespace tidegate {
namespace {

// A sender needs one reply for a whole window of packets.
constexpr Duration kRepeatGap = 20ms;
constexpr std::size_t kRememberedPairs = 1024;

}  // namespace

TooBigReplies::TooBigReplies(const DataSocket& socket)
    : socket_(socket),
      listen_(Endpoint::of_socket(socket.inlet.get())),
      replied_at_(kRememberedPairs, kLongAgo) {}

void TooBigReplies::reply(Instant now, const Dropped& packet) {
  const std::span<const std::byte> bytes = packet.datagram.bytes;
  if (!may_reply_too_big(bytes) || !is_within_limits(now, packet)) return;
  std::array<std::byte, kLongestTooBigReply> room{};
  const std::span<const std::byte> reply = write_too_big_reply(bytes, packet.longest_datagram, room);
  const Endpoint to = tunnel_of(packet);
  if (reply.empty() || comes_back(listen_, to)) return;
  std::ignore = sendto(socket_.inlet.get(), reply.data(), reply.size(), MSG_DONTWAIT, to.data(), to.size());
}

// Customers share a tunnel's replies evenly, as they share its ARP. The pair of addresses stands in for the
// MAC address, which is the same for all senders behind a router.
bool TooBigReplies::is_within_limits(Instant now, const Dropped& packet) {
  const std::uint64_t pair = absl::HashOf(packet.header.source, packet.header.destination);
  Instant& replied_at = replied_at_[pair % kRememberedPairs];
  if (now < replied_at + kRepeatGap) return false;
  if (!limiter_) limiter_.emplace();
  const NeighbourSender sender{packet.sender.host(), packet.sender.port(), pair, packet.header.source,
                               packet.party};
  if (!limiter_->admit(now, sender)) return false;
  replied_at = now;
  return true;
}

// A tunnel does not listen on the port that it sends from. A next hop's port is known, and any other tunnel
// is taken to listen on the port that it sends to. If both next hops are on the sender's host, it is the one
// that the packet was not for.
Endpoint TooBigReplies::tunnel_of(const Dropped& packet) const {
  const std::vector<NextHop>& hops = *socket_.next_hops;
  for (std::size_t step = 1; step <= hops.size(); ++step) {
    const Endpoint hop = hops[(packet.datagram.onward.hop + step) % hops.size()].address();
    if (hop.host() == packet.sender.host()) return packet.sender.with_port(hop.port());
  }
  return packet.sender.with_port(listen_.port());
}

}  // namespace tidegate
