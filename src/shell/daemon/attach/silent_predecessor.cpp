#include "daemon/attach/silent_predecessor.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <optional>

#include "daemon/override_route.h"
#include "net/challenge.h"
#include "net/frame.h"

namespace tidegate::attach {
namespace {

constexpr timeval kPatience{.tv_sec = 5};
constexpr std::size_t kLongestHttpAnswer = 4096;

// What comes back, until there are `most` bytes or the connection ends. Nothing if there is no connection.
std::optional<std::string> ask(const Endpoint& port, const std::string& question, std::size_t most) {
  const Fd stream(socket(port.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    setsockopt(stream.get(), SOL_SOCKET, option, &kPatience, sizeof kPatience);
  if (connect(stream.get(), port.data(), port.size()) != 0) return std::nullopt;
  send(stream.get(), question.data(), question.size(), MSG_NOSIGNAL);
  std::string answer(most, '\0');
  answer.resize(std::max<ssize_t>(0, recv(stream.get(), answer.data(), most, MSG_WAITALL)));
  return answer;
}

std::optional<std::string> get(const Endpoint& health, std::string_view path) {
  return ask(
      health,
      fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", path, health.to_string()),
      kLongestHttpAnswer);
}

}  // namespace

bool refuses_greeting(const Endpoint& control, NodeId server, const Keyring& keys) {
  const std::string greeting = seal_frame(keys, server, server, {});
  const std::uint32_t length = htonl(greeting.size());
  const std::optional<std::string> challenge =
      ask(control, std::string(reinterpret_cast<const char*>(&length), sizeof length) + greeting,
          kChallengeBytes);
  return challenge && challenge->size() != kChallengeBytes;
}

bool is_strangers(const Endpoint& health, NodeId server) {
  const std::optional<std::string> answer = get(health, kOverridePath);
  return answer && answer->find(fmt::format(R"("server":"{}")", to_string(server))) == std::string::npos;
}

bool forwards_without_lease(const Endpoint& health) {
  const std::string answer = get(health, "/readyz").value_or("");
  return answer.starts_with("HTTP/1.1 200") && answer.find("leased") == std::string::npos;
}

}  // namespace tidegate::attach
