#include "daemon/attach/succession.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "base/file_owner.h"
#include "base/status.h"
#include "net/clock.h"
#include "net/frame.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

constexpr const char* kSocketName = "successor.socket";
constexpr int kBufferBytes = 16 << 20;  // The feed asks again for what does not fit.
constexpr Duration kReadinessPoll = 20ms;
constexpr Duration kLeasePatience = 5s;

// Each message is this, and then perhaps a body. Two releases share it, so it never changes, and kinds that a
// release does not know are ignored.
struct Header {
  enum Kind : std::uint8_t {
    kFeed,  // With an Envelope.
    kStop,
    kOtherRelease,
    kKeyProof,   // With an empty frame, or with nothing in answer to one that was not authentic.
    kAddresses,  // With the old process's `control` and `health`, and a space between them.
    kHoldOn,     // The old process forwards without a lease, so it has nothing to hand over...
    kGoAhead,    // ...and that has ended.
  };

  std::uint32_t version = kControlVersion;
  Kind kind = kFeed;
  Role role = Role::kServer;  // These two name the node that the Envelope is for, or from.
  std::uint16_t index = 0;
};

struct Message {
  Header header;
  std::string body;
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

bool write(const Fd& socket, Header header, const std::string& body = {}) {
  const std::string bytes = std::string(reinterpret_cast<const char*>(&header), sizeof header) + body;
  return ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0;
}

void write_feed(const Fd& socket, NodeId node, const wire::Envelope& envelope) {
  if (envelope.has_feed())
    write(socket, {.role = node.role, .index = node.index}, envelope.SerializeAsString());
}

// Calls `take` for one message, if one has come. Returns false once the other end has closed.
bool read_one(const Fd& socket, const auto& take) {
  const ssize_t size = recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  std::string bytes(size, '\0');
  Message message;
  if (recv(socket.get(), bytes.data(), bytes.size(), 0) != size || bytes.size() < sizeof(Header)) return true;
  std::memcpy(&message.header, bytes.data(), sizeof(Header));
  message.body = bytes.substr(sizeof(Header));
  if (message.header.kind != Header::kFeed || message.envelope.ParseFromString(message.body)) take(message);
  return true;
}

// The old process's.
struct Addresses {
  Endpoint control;
  Endpoint health;
};

std::optional<Addresses> parse_addresses(std::string_view text) {
  const std::size_t space = text.find(' ');
  const auto control = Endpoint::parse(text.substr(0, space));
  const auto health = Endpoint::parse(text.substr(space + 1));
  return control.ok() && health.ok() ? std::optional(Addresses{*control, *health}) : std::nullopt;
}

// A port that is in use will do if it may be the old process's, which is `held`.
absl::Status check_bound(const absl::StatusOr<Fd>& socket, const Endpoint& wanted, const Endpoint* held) {
  if (socket.ok() || socket.status().code() != absl::ErrnoToStatusCode(EADDRINUSE)) return socket.status();
  const bool may_be_held =
      held == nullptr || (held->port() == wanted.port() &&
                          (held->is_wildcard() || wanted.is_wildcard() || held->has_host_of(wanted)));
  return may_be_held ? absl::OkStatus() : socket.status();
}

absl::Status check_ports(const RegionFile::Server& entry, const std::optional<Addresses>& old,
                         const Region& region) {
  TIDEGATE_ASSIGN(const Endpoint control, Endpoint::resolve(entry.control));
  TIDEGATE_ASSIGN(const Endpoint health, Endpoint::resolve(entry.health));
  const absl::StatusOr<Fd> streams = listen_tcp(control);
  TIDEGATE_TRY(check_bound(streams, control, old ? &old->control : nullptr));
  TIDEGATE_TRY(check_bound(bind_udp(control), control, old ? &old->control : nullptr));
  TIDEGATE_TRY(check_bound(listen_tcp(health), health, old ? &old->health : nullptr));
  const auto listed = std::ranges::find(region.servers, entry.id, &RosterEntry::id);
  if (!streams.ok() || (listed != region.servers.end() && listed->address == control.to_string()))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("control: {} is neither the running server's address nor the roster's. To move the server, "
                  "stop it first",
                  entry.control));
}

absl::Status wrong_key(const RegionFile& file) {
  return absl::FailedPreconditionError(file.key_file.string() +
                                       " does not match the running server's cluster keys");
}

}  // namespace

Predecessor::Predecessor(const std::filesystem::path& directory) : socket_(open_local_socket()) {
  if (!reach(socket_, directory, connect)) socket_ = Fd();
}

bool Predecessor::has_hung_up() const {
  pollfd state{.fd = socket_.get()};
  return poll(&state, 1, 0) > 0;
}

void Predecessor::send(NodeId to, const wire::Envelope& message) { write_feed(socket_, to, message); }

absl::StatusOr<bool> Predecessor::replace(const RegionFile& file, const RegionFile::Server& entry,
                                          ServerHost& host, Process& process, const Service& service,
                                          absl::FunctionRef<bool()> is_ready) {
  TIDEGATE_ASSIGN(const Keyring keys, Keyring::load(file.key_file));
  spdlog::info("it is running already: loading the table, to take over");
  // The answers come before any of the table.
  write(socket_, {.kind = Header::kKeyProof}, seal_frame(keys, entry.id, entry.id, {}));
  ServerNode& node = host.stand_by(file, *this);
  bool is_there = true;
  bool is_fed = false;
  Instant gives_up_at = kNever;  // While it must hold on.
  absl::Status refusal;
  std::optional<Addresses> old_addresses;
  const auto take = [&](const Message& message) {
    if (message.header.kind == Header::kOtherRelease)
      refusal =
          absl::FailedPreconditionError("the running server speaks another control protocol: stop it first");
    if (message.header.kind == Header::kKeyProof && !open_frame(keys, entry.id, message.body))
      refusal = wrong_key(file);
    if (message.header.kind == Header::kAddresses) old_addresses = parse_addresses(message.body);
    if (message.header.kind == Header::kHoldOn) gives_up_at = local_now() + kLeasePatience;
    if (message.header.kind == Header::kGoAhead) gives_up_at = kNever;
    is_fed |= message.envelope.has_feed();
    if (message.envelope.has_feed() && node.admits(local_now(), message.node(), message.envelope))
      node.receive(local_now(), message.node(), message.envelope);
  };
  host.loop().watch(socket_, EventLoop::Lane::kUrgent, [&] { is_there = read_one(socket_, take); });

  bool has_asked = false;
  while (is_there && refusal.ok() && node.failure().ok() && (has_asked || !process.stop_requested())) {
    host.loop().run_once(std::min(node.next_deadline(), local_now() + kReadinessPoll));
    const Instant now = local_now();
    if (now >= node.next_deadline()) node.tick(now);
    // On trial, this process needs only the table.
    const auto must_hold_on = [&] { return gives_up_at != kNever && !has_asked && !(file.trial && is_fed); };
    if (must_hold_on() && now >= gives_up_at)
      refusal = absl::UnavailableError(
          "the running server forwards without a lease, so a reload would stop its traffic: reload it once "
          "it has one, or stop and start it");
    // A node that is still preparing its caps is due again at once.
    if (has_asked || node.status(now).applied_version == 0 || node.next_deadline() <= now || !is_ready())
      continue;
    refusal.Update(check_ports(entry, old_addresses, node.region()));
    if (!refusal.ok() || must_hold_on()) continue;
    service.become_main();
    has_asked = write(socket_, {.kind = Header::kStop});
  }
  host.loop().forget(socket_);
  TIDEGATE_TRY(refusal);
  TIDEGATE_TRY(node.failure());
  return !is_there;
}

SuccessorPort::SuccessorPort(const RegionFile::Server& entry, ServerHost& host, Fd& successor)
    : entry_(entry), host_(host), successor_(successor) {}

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
  give_to_owner_of_folder(directory / kSocketName);
  listener_ = std::move(listener);
  host_.loop().watch(listener_, EventLoop::Lane::kBulk, [this] { accept(); });
  host_.copy_feed_to(std::bind_front(&SuccessorPort::pass_on, this));
  return absl::OkStatus();
}

void SuccessorPort::turn(bool is_restarting) {
  if (!successor_) return;
  const Gauges gauges = host_.gauges();
  const bool holds_off = gauges.ready && !gauges.leased && !is_restarting;
  if (holds_off != holds_off_ && write(successor_, {.kind = holds_off ? Header::kHoldOn : Header::kGoAhead}))
    holds_off_ = holds_off;
}

// A second successor sees its connection end, and finds the TAP devices or the ports taken.
void SuccessorPort::accept() {
  Fd connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!connection || successor_) return;
  successor_ = std::move(connection);
  holds_off_ = false;
  enlarge_buffers(successor_, kBufferBytes);
  host_.loop().watch(successor_, EventLoop::Lane::kBulk, [this] { read(); });
}

void SuccessorPort::read() {
  const bool is_there = read_one(successor_, [this](const Message& message) {
    if (message.header.version != kControlVersion) {
      write(successor_, {.kind = Header::kOtherRelease});
    } else if (message.header.kind == Header::kStop) {
      is_asked_to_stop_ = true;
    } else if (message.header.kind == Header::kKeyProof) {
      const bool is_authentic = open_frame(host_.keys(), entry_.id, message.body).has_value();
      write(successor_, {.kind = Header::kKeyProof},
            is_authentic ? seal_frame(host_.keys(), entry_.id, entry_.id, {}) : "");
      write(successor_, {.kind = Header::kAddresses}, entry_.control + " " + entry_.health);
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
