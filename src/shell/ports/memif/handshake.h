#pragma once

#include <memory>
#include <optional>
#include <span>

#include "absl/status/statusor.h"
#include "ports/memif/rings.h"
#include "ports/memif/settings.h"

// Each end's part in setting up a connection, without the socket. Each message is answered by one, until
// there is a connection(). An error ends the connection, and is told to the peer.
namespace tidegate::ports::memif {

struct Answer {
  Message message;
  int descriptor = -1;  // That goes with it.
};

class Handshake {
 public:
  Handshake() = default;
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;
  virtual ~Handshake() = default;

  [[nodiscard]] absl::StatusOr<std::optional<Answer>> take(const Message& message, Fd descriptor);

  // Null until it is done.
  [[nodiscard]] std::shared_ptr<const Connection> connection() const {
    return is_done_ ? connection_ : nullptr;
  }

 protected:
  [[nodiscard]] Connection& draft() { return *connection_; }

 private:
  [[nodiscard]] virtual absl::StatusOr<std::optional<Answer>> answer(const Message& message,
                                                                     Fd descriptor) = 0;

  std::shared_ptr<Connection> connection_ = std::make_shared<Connection>();
  bool is_done_ = false;
};

// A server says this to whoever connects. The answer names the port that the client wants.
[[nodiscard]] Message greeting();

// It refers to `settings` and `pools`. There is a pool for each queue.
[[nodiscard]] std::unique_ptr<Handshake> start_handshake(const Settings& settings,
                                                         std::span<const FramePool> pools);

}  // namespace tidegate::ports::memif
