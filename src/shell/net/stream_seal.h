#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "net/sessions.h"

// The two ends of a connection. The caller sends a greeting, gets an answer, and goes on with a proof and its
// frames. Those three are a Hello, a Welcome and an empty frame (net/handshake.h), and a frame is a
// ciphertext and its tag, with its place in the stream for a nonce. In the clear they are as in
// net/challenge.h.
namespace tidegate {

// No datagram has such a nonce.
inline constexpr std::uint64_t kFirstStreamNonce = std::uint64_t{1} << 63U;

class StreamCaller {
 public:
  // `sessions` must outlive it.
  StreamCaller(Sessions& sessions, NodeId peer);

  [[nodiscard]] std::string greeting() const;
  [[nodiscard]] std::size_t answer_bytes() const;

  // Nothing if the answer is not the peer's.
  [[nodiscard]] std::optional<std::string> prove(std::string_view answer);

  // Only after the proof.
  [[nodiscard]] std::string seal(std::string payload);

  // Whether a new connection would be made on the same terms.
  [[nodiscard]] bool is_current() const;

 private:
  Sessions* sessions_;
  NodeId peer_;
  std::string nonce_;  // Empty in the clear.
  std::optional<SessionKeys> keys_;
  std::uint64_t sent_ = kFirstStreamNonce;
};

class StreamAnswerer {
 public:
  // The verdict is kFresh if there is an answer.
  [[nodiscard]] Opened greet(Instant now, Sessions& sessions, std::string_view greeting);
  [[nodiscard]] const std::string& answer() const { return answer_; }

  [[nodiscard]] bool is_proof(const Sessions& sessions, std::string_view proof);

  [[nodiscard]] Opened open(Instant now, Sessions& sessions, std::string_view bytes, std::string& room);

 private:
  NodeId peer_;
  std::string answer_;
  std::optional<SessionKeys> keys_;  // None in the clear.
  std::uint64_t received_ = kFirstStreamNonce;
};

}  // namespace tidegate
