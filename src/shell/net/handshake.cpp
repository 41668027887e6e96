#include "net/handshake.h"

namespace tidegate {
namespace {

constexpr std::size_t kSerialsAt = kHeaderBytes + 1;
constexpr std::size_t kTagAt = kHandshakeBytes - Keyring::kTagBytes;

// The secret is of these two nodes alone, and the header says which of them speaks.
std::string tag_of(const Pairing& pairing, std::string_view head, std::string_view answered) {
  return std::string(
      text_of(derive(pairing.secret, "handshake", {head, answered})).substr(0, Keyring::kTagBytes));
}

std::string write(const Pairing& pairing, SealedKind kind, std::string_view nonce,
                  std::string_view answered) {
  std::string bytes = FrameHeader{kSealedVersion, pairing.self.node}.bytes();
  bytes += static_cast<char>(kind);
  bytes += pairing.serials();
  bytes += nonce;
  return bytes + tag_of(pairing, bytes, answered);
}

}  // namespace

Pairing Pairing::to(const Keyring& keys, NodeId self, Identity peer) {
  const Identity own{self, keys.serial()};
  if (peer.node == self) peer = own;
  return {own, {peer, keys.fingerprint(0)}, keys.pair_secret(0, own, peer).value()};
}

std::optional<Pairing> Pairing::from(const Keyring& keys, std::size_t key, NodeId self, NodeId peer,
                                     std::string_view serials) {
  const Identity sender{peer, read_big_endian(serials)};
  const Identity receiver{self, read_big_endian(serials.substr(sizeof(KeySerial)))};
  const std::optional<Secret> secret = keys.pair_secret(key, receiver, sender);
  if (!secret) return std::nullopt;
  return Pairing{receiver, {sender, keys.fingerprint(key)}, *secret};
}

std::string Pairing::serials() const { return big_endian(self.serial) + big_endian(warrant.peer.serial); }

std::optional<Handshake> Handshake::read(const Keyring& keys, NodeId self, std::string_view bytes,
                                         std::string_view own_nonce) {
  if (bytes.size() != kHandshakeBytes) return std::nullopt;
  const auto [version, sender] = FrameHeader::read(bytes);
  const auto kind = static_cast<SealedKind>(bytes[kHeaderBytes]);
  const bool is_answer = kind == SealedKind::kWelcome || kind == SealedKind::kRevocation;
  if (version != kSealedVersion || !(own_nonce.empty() ? kind == SealedKind::kHello : is_answer))
    return std::nullopt;
  for (std::size_t key = 0; key < keys.size(); ++key) {
    const std::optional<Pairing> pairing = Pairing::from(keys, key, self, sender, bytes.substr(kSerialsAt));
    if (pairing &&
        are_same_secret(tag_of(*pairing, bytes.substr(0, kTagAt), own_nonce), bytes.substr(kTagAt)))
      return Handshake{kind, *pairing, std::string(bytes.substr(kTagAt - kNonceBytes, kNonceBytes))};
  }
  return std::nullopt;
}

std::string Handshake::hello(const Pairing& pairing, std::string_view own_nonce) {
  return write(pairing, SealedKind::kHello, own_nonce, {});
}

std::string Handshake::answer(SealedKind answer_kind, std::string_view own_nonce) const {
  return write(pairing, answer_kind, own_nonce, nonce);
}

SessionKeys Handshake::keys(std::string_view own_nonce) const {
  const bool answers = kind == SealedKind::kHello;
  const auto key_of = [&](bool of_answerer) {
    return Cipher(derive(pairing.secret, of_answerer ? "answerer" : "caller",
                         {answers ? nonce : own_nonce, answers ? own_nonce : nonce}));
  };
  return {pairing.warrant, key_of(answers), key_of(!answers)};
}

}  // namespace tidegate
