#pragma once

#include <algorithm>

#include "base/key_serial.h"
#include "net/handshake.h"

namespace tidegate {

// Who a node is, and whom it believes.
struct Credentials {
  NodeId self;
  Keyring keys;
  KeySerials serials;

  [[nodiscard]] bool is_revoked(Identity peer) const {
    return peer.serial < least_serial(serials, peer.node);
  }

  [[nodiscard]] bool honours(const Warrant& warrant) const {
    for (std::size_t key = 0; key < keys.size(); ++key) {
      if (keys.fingerprint(key) == warrant.key) return !is_revoked(warrant.peer);
    }
    return false;
  }
};

}  // namespace tidegate
