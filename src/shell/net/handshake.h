#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "net/frame.h"
#include "net/keyring.h"

// Two nodes turn the secret that they share into keys that are used by no other two processes. It is Bellare
// and Rogaway's AKEP2, in which the first sealed message is the third step:
//
//   Hello     header, kind, sender's serial, receiver's serial, nonce A, tag
//   Welcome   the same, with nonce B. Its tag also covers nonce A
//
// Both nonces are random and go into the keys. So nothing that was recorded opens after a restart, and no
// nonce of the cipher is used twice, whatever becomes of disks and clocks.
namespace tidegate {

inline constexpr std::size_t kNonceBytes = 16;
inline constexpr std::size_t kSerialsBytes = 2 * sizeof(KeySerial);
inline constexpr std::size_t kHandshakeBytes =
    kHeaderBytes + 1 + kSerialsBytes + kNonceBytes + Keyring::kTagBytes;

// What a peer has shown. It holds until that key leaves the ring, or that serial is revoked.
struct Warrant {
  Identity peer;
  std::uint64_t key = 0;  // Its fingerprint.
};

// The secret of two nodes under one key.
struct Pairing {
  Identity self;
  Warrant warrant;
  Secret secret{};

  // For the first key of the ring, by a guess at the peer's serial.
  [[nodiscard]] static Pairing to(const Keyring& keys, NodeId self, Identity peer);

  // For key number `key`, by the two serials that the peer has sent. Nothing if the second is not that key's.
  [[nodiscard]] static std::optional<Pairing> from(const Keyring& keys, std::size_t key, NodeId self,
                                                   NodeId peer, std::string_view serials);

  [[nodiscard]] std::string serials() const;
};

struct SessionKeys {
  Warrant warrant;
  Cipher sending;
  Cipher receiving;
};

// A Hello, a Welcome or a Revocation that has proved authentic.
struct Handshake {
  SealedKind kind = SealedKind::kHello;
  Pairing pairing;
  std::string nonce;

  // `own_nonce` is that of the Hello which it must answer, unless it is one itself.
  [[nodiscard]] static std::optional<Handshake> read(const Keyring& keys, NodeId self, std::string_view bytes,
                                                     std::string_view own_nonce = {});

  [[nodiscard]] static std::string hello(const Pairing& pairing, std::string_view own_nonce);
  [[nodiscard]] std::string answer(SealedKind answer_kind, std::string_view own_nonce) const;

  [[nodiscard]] SessionKeys keys(std::string_view own_nonce) const;
};

}  // namespace tidegate
