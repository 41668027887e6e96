#include "net/server_key.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/check.h"

namespace tidegate {
namespace {

constexpr std::size_t kTicketBytes = 16;
constexpr std::size_t kChecksumBytes = 6;
constexpr std::size_t kTicketsAt = 3 * sizeof(Secret);

std::string name_of(Identity identity) { return name_bytes(identity.node) + big_endian(identity.serial); }

std::uint16_t tickets_of(Identity server) { return server.serial == 0 ? server.node.index : kMaxNodeIndex; }

// It catches a key that was cut or mistyped.
std::string checksum(Identity server, std::string_view secrets) {
  return std::string(text_of(derive({}, "checksum", {name_of(server), secrets})).substr(0, kChecksumBytes));
}

}  // namespace

ServerKey ServerKey::of_cluster(std::string_view cluster_key) {
  ServerKey key;
  key.secret_ = derive({}, "cluster", {cluster_key});
  key.attester_ = public_key_of(derive(key.secret_, "attester", {}));
  return key;
}

absl::StatusOr<ServerKey> ServerKey::parse(std::string_view line) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(line), absl::MaxSplits(':', 3));
  const std::optional<NodeId> node = fields.size() == 4 ? parse_node_id(fields[1]) : std::nullopt;
  Identity owner{node.value_or(allocator_id(0))};
  std::string bytes;
  const bool is_whole = owner.node.role == Role::kServer && absl::SimpleAtoi(fields[2], &owner.serial) &&
                        owner.serial != kClusterSerial && absl::Base64Unescape(fields[3], &bytes) &&
                        bytes.size() == kTicketsAt + tickets_of(owner) * kTicketBytes + kChecksumBytes &&
                        bytes.ends_with(checksum(owner, {bytes.data(), bytes.size() - kChecksumBytes}));
  if (!is_whole) return absl::InvalidArgumentError("a server's key, but cut short or damaged; copy it again");
  ServerKey key;
  key.owner_ = owner;
  std::copy_n(bytes.begin(), sizeof(Secret), key.secret_.begin());
  std::copy_n(bytes.begin() + sizeof(Secret), sizeof(Secret), key.base_.begin());
  std::copy_n(bytes.begin() + 2 * sizeof(Secret), sizeof(Secret), key.attester_.begin());
  key.tickets_ = std::make_shared<const std::string>(bytes.substr(kTicketsAt));
  return key;
}

std::string ServerKey::issue(Identity server) const {
  check(!owner_, "only a cluster key issues keys");
  std::string bytes(text_of(own_of(server)));
  bytes += text_of(base_of(server.node));
  bytes += text_of(attester_);
  for (std::uint16_t index = 0; index < tickets_of(server); ++index)
    bytes += ticket(server, server_id(index));
  bytes += checksum(server, bytes);
  return fmt::format("{}{}:{}:{}", kPrefix, to_string(server.node), server.serial, absl::Base64Escape(bytes));
}

std::string ServerKey::attest(std::string_view text) const {
  check(!owner_, "only a cluster key attests");
  return signature_of(derive(secret_, "attester", {}), text);
}

Secret ServerKey::own_of(Identity server) const {
  return owner_ ? secret_ : derive(secret_, "own", {name_of(server)});
}

Secret ServerKey::base_of(NodeId server) const {
  return owner_ ? base_ : derive(secret_, "base", {name_bytes(server)});
}

// Empty if the holder is given none for that peer.
std::string ServerKey::ticket(Identity holder, NodeId peer) const {
  if (peer.index >= tickets_of(holder)) return {};
  if (owner_ == holder) return tickets_->substr(peer.index * kTicketBytes, kTicketBytes);
  return std::string(text_of(derive(base_of(peer), "ticket", {name_of(holder)})).substr(0, kTicketBytes));
}

std::optional<Secret> ServerKey::pair_secret(Identity self, Identity peer) const {
  if (owner_ && (owner_ != self || (peer.node == self.node && peer != self))) return std::nullopt;
  // Servers sort before allocators.
  const auto [low, high] = self.node < peer.node ? std::pair(self, peer) : std::pair(peer, self);
  if (low.node.role == Role::kAllocator) return derive(secret_, "pair", {name_of(low), name_of(high)});
  if (high.node.role == Role::kAllocator || low.node == high.node)
    return derive(own_of(low), "pair", {name_of(low), name_of(high)});
  Secret tickets{};
  std::ranges::copy(ticket(high, low.node) + ticket(low, high.node), tickets.begin());
  return derive(tickets, "pair", {name_of(low), name_of(high)});
}

}  // namespace tidegate
