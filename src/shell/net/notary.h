#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "net/keyring.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// Servers pass changes on to each other, so a stolen one could lift every cap. An allocator therefore signs
// the digests of the deltas in each message of its feed. A server keeps that *affidavit*, sends it along with
// any of those deltas, and takes none from a peer without one.
//
// One signature serves a whole batch and every server, and is checked only when it comes from a peer. Only a
// server that has its own key takes part, and it asks for affidavits by sending an empty one.
class Notary {
 public:
  // `keys` must outlive it.
  Notary(NodeId self, const Keyring& keys) : self_(self), keys_(keys) {}

  // These two are for each message of the feed that goes or comes.
  void add_to(wire::Envelope& stamp, NodeId to, const wire::FeedMessage& message);
  [[nodiscard]] bool admits(NodeId from, const wire::Envelope& message);

  // For changes that were not admitted. They become an offer of the peer's table, as if it had them no more.
  static void strike_changes(wire::FeedMessage& message);

 private:
  using Digest = std::array<char, 16>;
  using Shared = std::shared_ptr<const wire::Affidavit>;

  [[nodiscard]] static std::vector<Digest> digests_of(std::uint32_t region, const wire::FeedMessage& message);
  [[nodiscard]] static std::vector<Digest> split(const std::string& digests);
  void sign(const wire::FeedMessage& message, wire::Envelope& stamp);
  void pass_on(const wire::FeedMessage& message, wire::Envelope& stamp) const;
  void keep(wire::Affidavit affidavit);

  NodeId self_;
  const Keyring& keys_;
  std::bitset<kMaxNodeIndex> askers_;

  // By key, region, the version before, and the count of deltas or the index of the piece.
  std::map<std::tuple<std::uint64_t, std::uint32_t, std::uint64_t, std::int64_t>, wire::Affidavit> signed_;

  absl::flat_hash_map<Digest, Shared> kept_;
  std::deque<Digest> oldest_first_;
};

}  // namespace tidegate
