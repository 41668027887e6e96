#include "daemon/attach/succession.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "base/status.h"
#include "net/clock.h"
#include "net/frame.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

constexpr const char* kSocketName = "successor.socket";
constexpr int kBufferBytes = 16 << 20;  // The feed asks again for what does not fit.
constexpr Duration kReadinessPoll = 20ms;

// Each message is this, and then perhaps an Envelope. Two releases share it, so it never changes.
struct Header {
  enum Kind : std::uint8_t { kFeed, kStop, kOtherRelease };

  std::uint32_t version = kControlVersion;
  Kind kind = kFeed;
  Role role = Role::kServer;  // These two name the node that the Envelope is for, or from.
  std::uint16_t index = 0;
};

struct Message {
  Header header;
  wire::Envelope envelope;

  [[nodiscard]] NodeId node() const { return {header.role, header.index}; }
};

Fd open_local_socket() { return Fd(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)); }

// By way of the directory's descriptor, as its path may be too long for a socket's address.
bool reach(const Fd& socket, const std::filesystem::path& directory, decltype(&connect) connect_or_bind) {
  const Fd folder(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", folder.get(), kSocketName)
      .copy(address.sun_path, sizeof address.sun_path);
  return connect_or_bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool write(const Fd& socket, Header header, const wire::Envelope& envelope = {}) {
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
  envelope.AppendToString(&bytes);
  return ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0;
}

void write_feed(const Fd& socket, NodeId node, const wire::Envelope& envelope) {
  if (envelope.has_feed()) write(socket, {.role = node.role, .index = node.index}, envelope);
}

// Calls `take` for one message, if one has come. Returns false once the other end has closed.
bool read_one(const Fd& socket, const auto& take) {
  const ssize_t size = recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  std::string bytes(size, '\0');
  Message message;
  if (recv(socket.get(), bytes.data(), bytes.size(), 0) != size || bytes.size() < sizeof(Header)) return true;
  std::memcpy(&message.header, bytes.data(), sizeof(Header));
  if (message.envelope.ParseFromString(bytes.substr(sizeof(Header)))) take(message);
  return true;
}

}  // namespace

Predecessor::Predecessor(const std::filesystem::path& directory) : socket_(open_local_socket()) {
  if (!reach(socket_, directory, connect)) socket_ = Fd();
}

void Predecessor::send(NodeId to, const wire::Envelope& message) { write_feed(socket_, to, message); }

absl::StatusOr<bool> Predecessor::replace(const RegionFile& file, ServerHost& host, Process& process,
                                          const Service& service, absl::FunctionRef<bool()> is_ready) {
  spdlog::info("it is running already: loading the table, to take over");
  ServerNode& node = host.stand_by(file, *this);
  bool is_there = true;
  bool is_other_release = false;
  const auto take = [&](const Message& message) {
    is_other_release |= message.header.kind == Header::kOtherRelease;
    if (message.envelope.has_feed() && node.admits(local_now(), message.node(), message.envelope))
      node.receive(local_now(), message.node(), message.envelope);
  };
  host.loop().watch(socket_, EventLoop::Lane::kUrgent, [&] { is_there = read_one(socket_, take); });

  bool has_asked = false;
  while (is_there && !is_other_release && node.failure().ok() && (has_asked || !process.stop_requested())) {
    host.loop().run_once(std::min(node.next_deadline(), local_now() + kReadinessPoll));
    const Instant now = local_now();
    if (now >= node.next_deadline()) node.tick(now);
    // A node that is still preparing its caps is due again at once.
    if (has_asked || node.status(now).applied_version == 0 || node.next_deadline() <= now || !is_ready())
      continue;
    service.become_main();
    has_asked = write(socket_, {.kind = Header::kStop});
  }
  host.loop().forget(socket_);
  if (is_other_release)
    return absl::FailedPreconditionError("the running server speaks another control protocol: stop it first");
  TIDEGATE_TRY(node.failure());
  return !is_there;
}

SuccessorPort::SuccessorPort(ServerHost& host, Fd& successor) : host_(host), successor_(successor) {}

SuccessorPort::~SuccessorPort() {
  host_.copy_feed_to(nullptr);
  if (listener_) host_.loop().forget(listener_);
  if (successor_) host_.loop().forget(successor_);
}

// Only the server's user and root can enter the directory.
absl::Status SuccessorPort::open(const std::filesystem::path& directory) {
  Fd listener = open_local_socket();
  unlink((directory / kSocketName).c_str());
  if (!reach(listener, directory, bind) || listen(listener.get(), 1) != 0)
    return errno_status("cannot listen at " + (directory / kSocketName).string());
  listener_ = std::move(listener);
  host_.loop().watch(listener_, EventLoop::Lane::kBulk, [this] { accept(); });
  host_.copy_feed_to(std::bind_front(&SuccessorPort::pass_on, this));
  return absl::OkStatus();
}

// A second successor sees its connection end, and then finds the ports taken.
void SuccessorPort::accept() {
  Fd connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!connection || successor_) return;
  successor_ = std::move(connection);
  enlarge_buffers(successor_, kBufferBytes);
  host_.loop().watch(successor_, EventLoop::Lane::kBulk, [this] { read(); });
}

void SuccessorPort::read() {
  const bool is_there = read_one(successor_, [this](const Message& message) {
    if (message.header.version != kControlVersion) {
      write(successor_, {.kind = Header::kOtherRelease});
    } else if (message.header.kind == Header::kStop) {
      host_.leave();
    } else if (message.envelope.has_feed() && message.header.index < kMaxNodeIndex) {
      host_.outbox().send(message.node(), message.envelope);
    }
  });
  if (is_there) return;
  host_.loop().forget(successor_);
  successor_ = Fd();
}

// A peer's requests are for this process to answer.
void SuccessorPort::pass_on(NodeId from, const wire::Envelope& message) {
  if (successor_ && !message.feed().has_delta_request() && !message.feed().has_chunk_request())
    write_feed(successor_, from, message);
}

}  // namespace tidegate::attach
