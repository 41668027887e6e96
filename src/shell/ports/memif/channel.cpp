#include "ports/memif/channel.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <filesystem>

#include "net/control_message.h"

namespace tidegate::ports::memif {
namespace {

constexpr int kAnswerWaitMs = 10;
constexpr int kMostCallers = 16;

struct alignas(cmsghdr) DescriptorSpace {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes;
};

// Calls connect() or bind().
bool reach(const Fd& socket, const std::string& name, int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = name.copy(address.sun_path, sizeof address.sun_path);
  return call(socket.get(), reinterpret_cast<sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + size) ==
         0;
}

Fd new_socket(int type) { return Fd(socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)); }

bool is_path(const std::string& name) { return name[0] != '\0'; }

std::string shown(const std::string& name) { return is_path(name) ? name : '@' + name.substr(1); }

// One that a crash has left would refuse the next start. A live one, of another type, refuses in other words.
void remove_if_dead(const std::string& path) {
  if (std::error_code ignored; std::filesystem::is_socket(path, ignored) &&
                               !reach(new_socket(SOCK_DGRAM), path, connect) && errno == ECONNREFUSED)
    unlink(path.c_str());
}

}  // namespace

absl::StatusOr<Channel> Channel::connect_to(const std::string& name) {
  Fd socket = new_socket(SOCK_SEQPACKET);
  if (!reach(socket, name, connect)) return errno_status("cannot connect to " + shown(name));
  return Channel(std::move(socket));
}

absl::StatusOr<std::optional<Channel::Letter>> Channel::read(bool is_due) {
  pollfd wait{socket_.get(), POLLIN, 0};
  if (poll(&wait, 1, is_due ? kAnswerWaitMs : 0) <= 0) return std::nullopt;
  Letter letter;
  iovec whole{&letter.message, sizeof letter.message};
  DescriptorSpace space{};
  msghdr header{
      .msg_iov = &whole, .msg_iovlen = 1, .msg_control = &space, .msg_controllen = CMSG_LEN(sizeof(int))};
  const ssize_t size = recvmsg(socket_.get(), &header, MSG_CMSG_CLOEXEC | MSG_TRUNC);
  if (size <= 0) return absl::UnavailableError("the peer has left");
  if (const cmsghdr* const rights = CMSG_FIRSTHDR(&header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
    letter.descriptor = Fd(number);
  }
  if (size != sizeof letter.message) return absl::InvalidArgumentError("the peer does not speak memif");
  return letter;
}

// A failure shows in the next read().
void Channel::write(const Answer& answer) {
  Message message = answer.message;
  iovec whole{&message, sizeof message};
  DescriptorSpace space{};
  msghdr header{.msg_iov = &whole, .msg_iovlen = 1, .msg_control = &space};
  if (answer.descriptor >= 0) append_control(header, SOL_SOCKET, SCM_RIGHTS, answer.descriptor);
  if (sendmsg(socket_.get(), &header, MSG_NOSIGNAL) < 0) shutdown(socket_.get(), SHUT_RDWR);
}

void Channel::say_goodbye(std::string_view reason) {
  Disconnect body{};
  reason.copy(body.reason.data(), body.reason.size() - 1);
  write({Message::of(Kind::kDisconnect, body)});
}

absl::StatusOr<std::shared_ptr<Listener>> Listener::open(const std::string& name) {
  if (is_path(name)) remove_if_dead(name);
  Fd socket = new_socket(SOCK_SEQPACKET);
  if (!reach(socket, name, bind) || listen(socket.get(), kMostCallers) != 0)
    return errno_status("cannot listen on " + shown(name));
  return std::make_shared<Listener>(std::move(socket), name);
}

Listener::~Listener() {
  if (is_path(name_)) unlink(name_.c_str());
}

std::optional<Listener::Caller> Listener::take_caller(std::uint32_t id) {
  for (int i = 0; i < kMostCallers; ++i) {
    Fd socket(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (!socket) break;
    if (std::ssize(callers_) == kMostCallers) callers_.pop_front();
    callers_.push_back({Channel(std::move(socket)), std::nullopt});
    callers_.back().channel.write({greeting()});
  }
  for (std::size_t left = callers_.size(); left > 0; --left) {
    Caller caller = std::move(callers_.front());
    callers_.pop_front();
    if (!caller.first) {
      auto letter = caller.channel.read(/*is_due=*/left == 1);
      if (!letter.ok()) continue;
      if (letter->has_value()) caller.first = (*letter)->message;
    }
    if (caller.first) {
      const std::uint32_t wanted = caller.first->as<Init>().id;
      if (wanted == id) return caller;
      if (!ids_.contains(wanted)) {
        caller.channel.say_goodbye(fmt::format("no port has the id {}", wanted));
        continue;
      }
    }
    callers_.push_back(std::move(caller));
  }
  return std::nullopt;
}

}  // namespace tidegate::ports::memif
