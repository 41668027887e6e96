#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "ports/memif/handshake.h"

// The sockets that carry handshakes. They stay open while a link is up, and never block.
namespace tidegate::ports::memif {

class Channel {
 public:
  struct Letter {
    Message message;
    Fd descriptor;
  };

  [[nodiscard]] static absl::StatusOr<Channel> connect_to(const std::string& name);

  explicit Channel(Fd socket) : socket_(std::move(socket)) {}

  // Nothing if none has come, or comes within a few milliseconds for one that `is_due`.
  [[nodiscard]] absl::StatusOr<std::optional<Letter>> read(bool is_due);
  void write(const Answer& answer);
  void say_goodbye(std::string_view reason);

 private:
  Fd socket_;
};

// A socket on which ports with different ids await their clients. One thread may use it.
class Listener {
 public:
  struct Caller {
    Channel channel;
    std::optional<Message> first;
  };

  [[nodiscard]] static absl::StatusOr<std::shared_ptr<Listener>> open(const std::string& name);

  Listener(Fd socket, std::string name) : socket_(std::move(socket)), name_(std::move(name)) {}
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  void add(std::uint32_t id) { ids_.insert(id); }

  // A client that has been greeted, and has asked for that id.
  [[nodiscard]] std::optional<Caller> take_caller(std::uint32_t id);

 private:
  Fd socket_;
  std::string name_;
  std::set<std::uint32_t> ids_;
  std::deque<Caller> callers_;
};

}  // namespace tidegate::ports::memif
