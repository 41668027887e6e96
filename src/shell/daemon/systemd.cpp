#include "daemon/systemd.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>

#include "base/status.h"
#include "net/fd.h"

namespace tidegate::systemd {
namespace {

const char* notify_socket() { return secure_getenv("NOTIFY_SOCKET"); }

}  // namespace

bool is_supervising() { return notify_socket() != nullptr; }

void notify(std::string_view notice) {
  const char* const path = notify_socket();
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  static bool has_warned = false;
  const Fd sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (sendto(sender.get(), notice.data(), notice.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + length) < 0 &&
      !std::exchange(has_warned, true))
    spdlog::warn("{}", message_of(errno_status(fmt::format("cannot tell systemd {}", notice))));
}

}  // namespace tidegate::systemd
