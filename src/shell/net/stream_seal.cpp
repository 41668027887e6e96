#include "net/stream_seal.h"

#include "net/challenge.h"
#include "net/secrets.h"

namespace tidegate {

StreamCaller::StreamCaller(Sessions& sessions, NodeId peer)
    : sessions_(&sessions),
      peer_(peer),
      nonce_(sessions.speaks_in_clear_to(peer) ? "" : random_bytes(kNonceBytes)) {}

std::string StreamCaller::greeting() const {
  const Credentials& own = sessions_->credentials();
  if (nonce_.empty()) return seal_frame(own.keys, own.self, peer_, {});
  return Handshake::hello(Pairing::to(own.keys, own.self, sessions_->guess(peer_)), nonce_);
}

std::size_t StreamCaller::answer_bytes() const { return nonce_.empty() ? kChallengeBytes : kHandshakeBytes; }

std::optional<std::string> StreamCaller::prove(std::string_view answer) {
  const Credentials& own = sessions_->credentials();
  if (nonce_.empty()) return make_proof(own.keys, own.self, peer_, answer);
  const std::optional<Handshake> welcome = Handshake::read(own.keys, own.self, answer, nonce_);
  if (!welcome || welcome->kind != SealedKind::kWelcome || welcome->pairing.warrant.peer.node != peer_ ||
      !own.honours(welcome->pairing.warrant))
    return std::nullopt;
  keys_ = welcome->keys(nonce_);
  return seal({});
}

std::string StreamCaller::seal(std::string payload) {
  const Credentials& own = sessions_->credentials();
  if (nonce_.empty()) return seal_packed(own.keys, own.self, peer_, std::move(payload));
  keys_.value().sending.seal(sent_++, payload);
  return payload;
}

bool StreamCaller::is_current() const {
  if (nonce_.empty()) return sessions_->speaks_in_clear_to(peer_);
  const Credentials& own = sessions_->credentials();
  return !keys_ || (keys_->warrant.key == own.keys.fingerprint(0) && own.honours(keys_->warrant));
}

// A Hello that fails here is treated as a datagram, whose answer may tell its sender why.
Opened StreamAnswerer::greet(Instant now, Sessions& sessions, std::string_view greeting) {
  const Credentials& own = sessions.credentials();
  const std::optional<Handshake> hello = Handshake::read(own.keys, own.self, greeting);
  if (hello && own.honours(hello->pairing.warrant)) {
    const std::string nonce = random_bytes(kNonceBytes);
    peer_ = hello->pairing.warrant.peer.node;
    answer_ = hello->answer(SealedKind::kWelcome, nonce);
    keys_ = hello->keys(nonce);
    return {Opened::Verdict::kFresh, {peer_}};
  }
  std::string room;
  Opened opened = sessions.open(now, greeting, room);
  opened.frame.payload = {};
  peer_ = opened.frame.sender;
  answer_ = make_challenge();
  return opened;
}

bool StreamAnswerer::is_proof(const Sessions& sessions, std::string_view proof) {
  const Credentials& own = sessions.credentials();
  if (!keys_)
    return own.keys.has_cluster_key() && tidegate::is_proof(own.keys, peer_, own.self, answer_, proof);
  std::string text;
  return keys_->receiving.open(received_++, proof, text);
}

Opened StreamAnswerer::open(Instant now, Sessions& sessions, std::string_view bytes, std::string& room) {
  if (!keys_) return sessions.open(now, bytes, room);
  if (!sessions.credentials().honours(keys_->warrant)) return {Opened::Verdict::kEarly};
  if (!keys_->receiving.open(received_++, bytes, room)) return {};
  return {Opened::Verdict::kFresh, {peer_, room}};
}

}  // namespace tidegate
