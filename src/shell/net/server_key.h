#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/key_serial.h"
#include "net/cipher.h"

namespace tidegate {

// Whoever has the cluster key can make any serial's key, so this one stands for all, and is never revoked.
inline constexpr KeySerial kClusterSerial = UINT32_MAX;

struct Identity {
  NodeId node;
  KeySerial serial = 0;

  bool operator==(const Identity&) const = default;
};

// Gives each pair of nodes a secret that no third server has, without a message between them. That is needed
// for a reminder to a paused peer. It is Leighton and Micali's key predistribution, with H for derive():
//
//   own(x)       = H(cluster key, x, x's serial)     what x shares with the allocators
//   base(y)      = H(cluster key, y)
//   ticket(x, y) = H(base(y), x, x's serial)         x is given it, and y works it out
//
// A server is given tickets for the lower numbers only, which is one for each pair. But a thief keeps base(x)
// after x is revoked. So a later key of x has a ticket for every number, and a pair's secret takes both.
class ServerKey {
 public:
  static constexpr std::string_view kPrefix = "tidegate-server-key:";

  // One that stands for every node's.
  [[nodiscard]] static ServerKey of_cluster(std::string_view cluster_key);
  [[nodiscard]] static absl::StatusOr<ServerKey> parse(std::string_view line);

  // Nothing for the cluster's.
  [[nodiscard]] const std::optional<Identity>& owner() const { return owner_; }

  // The line that parse() reads. Only the cluster's can make it.
  [[nodiscard]] std::string issue(Identity server) const;

  [[nodiscard]] std::optional<Secret> pair_secret(Identity self, Identity peer) const;

  // The allocators' signature, which only the cluster's can make, and any can check.
  [[nodiscard]] std::string attest(std::string_view text) const;
  [[nodiscard]] bool is_attested(std::string_view text, std::string_view signature) const {
    return is_signature(attester_, text, signature);
  }

 private:
  [[nodiscard]] Secret own_of(Identity server) const;
  [[nodiscard]] Secret base_of(NodeId server) const;
  [[nodiscard]] std::string ticket(Identity holder, NodeId peer) const;

  std::optional<Identity> owner_;
  Secret secret_{};  // The cluster's, or own(owner).
  Secret base_{};
  Secret attester_{};  // A public key.
  std::shared_ptr<const std::string> tickets_;
};

}  // namespace tidegate
