#include "daemon/standby/line.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/file_owner.h"

namespace tidegate::standby {
namespace {

constexpr const char* kSocketName = "successor.socket";

struct alignas(cmsghdr) DescriptorSpace {
  std::array<char, CMSG_SPACE(kBelongings * sizeof(int))> bytes{};
};

// By way of the directory's descriptor, as its path may be too long for a socket's address.
Fd reach(const std::filesystem::path& directory, decltype(&connect) connect_or_bind) {
  Fd line(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const Fd folder(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", folder.get(), kSocketName)
      .copy(address.sun_path, sizeof address.sun_path);
  if (connect_or_bind(line.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return {};
  return line;
}

}  // namespace

Fd call_line(const std::filesystem::path& directory) { return reach(directory, connect); }

// Only the server's user and root can enter the directory.
absl::StatusOr<Fd> listen_for_line(const std::filesystem::path& directory) {
  unlink((directory / kSocketName).c_str());
  Fd listener = reach(directory, bind);
  if (!listener || listen(listener.get(), 1) != 0)
    return errno_status("cannot listen at " + (directory / kSocketName).string());
  give_to_owner_of_folder(directory / kSocketName);
  return listener;
}

bool write(const Fd& line, Header header, const std::string& body, std::span<const int> descriptors) {
  std::string bytes = std::string(reinterpret_cast<const char*>(&header), sizeof header) + body;
  iovec whole{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &whole, .msg_iovlen = 1};
  DescriptorSpace space;
  if (!descriptors.empty()) {
    message.msg_control = &space;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr& rights = *CMSG_FIRSTHDR(&message) = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(&rights), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(line.get(), &message, MSG_NOSIGNAL) >= 0;
}

void write_feed(const Fd& line, NodeId node, const wire::Envelope& envelope) {
  if (envelope.has_feed())
    write(line, {.role = node.role, .index = node.index}, envelope.SerializeAsString());
}

bool read_one(const Fd& line, absl::FunctionRef<void(Message&)> take) {
  const ssize_t size = recv(line.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  // An end that closes with unread messages says so once, ahead of its own.
  if (size <= 0) return size < 0 && (errno == EAGAIN || errno == ECONNRESET);
  std::string bytes(size, '\0');
  iovec whole{bytes.data(), bytes.size()};
  DescriptorSpace space;
  msghdr received{.msg_iov = &whole, .msg_iovlen = 1, .msg_control = &space, .msg_controllen = sizeof space};
  if (recvmsg(line.get(), &received, MSG_CMSG_CLOEXEC) != size) return true;
  Message message;
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&received)) {
    std::vector<int> numbers((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(rights), numbers.size() * sizeof(int));
    for (const int number : numbers) message.descriptors.emplace_back(number);
  }
  if (bytes.size() < sizeof(Header)) return true;
  std::memcpy(&message.header, bytes.data(), sizeof(Header));
  message.body = bytes.substr(sizeof(Header));
  if (message.header.kind != Header::kFeed || message.envelope.ParseFromString(message.body)) take(message);
  return true;
}

pid_t process_at(const Fd& line) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(line.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? peer.pid : 0;
}

}  // namespace tidegate::standby
