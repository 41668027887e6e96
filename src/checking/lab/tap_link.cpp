#include "lab/tap_link.h"

#include <poll.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/status.h"
#include "net/socket.h"

namespace tidegate::lab {
namespace {

constexpr Duration kSendPatience = 5min;  // The lab reads one tap's records at a time.
constexpr Duration kConnectTime = 2s;
constexpr std::size_t kPiece = 1 << 20;

absl::Status await(const Fd& socket, short event, Duration patience) {
  pollfd watched{socket.get(), event};
  if (TEMP_FAILURE_RETRY(poll(&watched, 1, static_cast<int>(std::max(patience, Duration{}) / 1ms))) > 0)
    return absl::OkStatus();
  return absl::DeadlineExceededError("no answer in time");
}

bool connects(const Fd& socket, const Endpoint& lab) {
  if (connect(socket.get(), lab.data(), lab.size()) != 0 && errno != EINPROGRESS) return false;
  int error = 0;
  socklen_t size = sizeof error;
  return await(socket, POLLOUT, kConnectTime).ok() &&
         getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 && error == 0 &&
         Endpoint::of_socket(socket.get()) != lab;  // On one host, TCP can connect a socket to itself.
}

}  // namespace

absl::StatusOr<TapLink> TapLink::connect(const Endpoint& lab, Duration patience) {
  for (const auto deadline = RunClock::Steady::now() + patience; RunClock::Steady::now() < deadline;
       std::this_thread::sleep_for(200ms)) {
    Fd socket = open_socket(lab.family(), SOCK_STREAM);
    if (connects(socket, lab)) return TapLink(std::move(socket));
  }
  return absl::UnavailableError("no lab is listening on " + lab.to_string());
}

absl::StatusOr<TapLink> TapLink::accept(const Fd& listener, Duration patience) {
  TIDEGATE_TRY(await(listener, POLLIN, patience));
  Fd socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) return errno_status("cannot accept a tap");
  return TapLink(std::move(socket));
}

absl::Status TapLink::send_bytes(std::string_view bytes) {
  const std::uint64_t size = bytes.size();
  TIDEGATE_TRY(write_all({reinterpret_cast<const char*>(&size), sizeof size}));
  return write_all(bytes);
}

absl::Status TapLink::send(const nlohmann::json& message) {
  return send_bytes(message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void TapLink::send_error(const absl::Status& error) { send({{"error", message_of(error)}}).IgnoreError(); }

absl::StatusOr<std::string> TapLink::receive_bytes(Duration patience) {
  std::uint64_t size = 0;
  TIDEGATE_ASSIGN(const std::string header, read_exactly(sizeof size, patience));
  std::memcpy(&size, header.data(), sizeof size);
  if (size >> 32U != 0) return absl::InvalidArgumentError("the other side is not tidegate's lab or tap");
  return read_exactly(size, patience);
}

absl::StatusOr<nlohmann::json> TapLink::receive(Duration patience) {
  TIDEGATE_ASSIGN(const std::string text, receive_bytes(patience));
  nlohmann::json message = nlohmann::json::parse(text, nullptr, false);
  if (!message.is_object()) return absl::InvalidArgumentError("a message is not a JSON object");
  if (const auto error = message.find("error"); error != message.end() && error->is_string())
    return absl::AbortedError(error->get<std::string>());
  return message;
}

absl::Status TapLink::write_all(std::string_view bytes) {
  while (!bytes.empty()) {
    TIDEGATE_TRY(await(socket_, POLLOUT, kSendPatience));
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return errno_status("the connection broke");
    bytes.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  return absl::OkStatus();
}

// The string grows only as bytes arrive, whatever size was announced.
absl::StatusOr<std::string> TapLink::read_exactly(std::size_t size, Duration patience) {
  std::string bytes;
  for (std::size_t filled = 0; filled < size;) {
    TIDEGATE_TRY(await(socket_, POLLIN, patience));
    if (filled == bytes.size()) bytes.resize(std::min(size, filled + kPiece));
    const ssize_t got = recv(socket_.get(), &bytes[filled], bytes.size() - filled, 0);
    if (got == 0) return absl::UnavailableError("the other side hung up");
    if (got < 0 && errno != EAGAIN) return errno_status("the connection broke");
    filled += std::max<ssize_t>(got, 0);
  }
  return bytes;
}

}  // namespace tidegate::lab
