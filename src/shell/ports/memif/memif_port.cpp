#include "ports/memif/memif_port.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/status.h"

namespace tidegate::ports::memif {

absl::StatusOr<std::unique_ptr<MemifPort>> MemifPort::open(Settings settings, std::span<FramePool> pools,
                                                           const MemifPort* other) {
  const bool shares_socket = other != nullptr && other->settings_.socket == settings.socket;
  if (shares_socket && other->settings_.id == settings.id)
    return absl::InvalidArgumentError("id: the other port has the same, on the same socket");
  std::shared_ptr<Listener> listener;
  if (settings.is_server) {
    if (shares_socket) listener = other->listener_;
    if (listener == nullptr) {
      TIDEGATE_ASSIGN(listener, Listener::open(settings.socket));
    }
    listener->add(settings.id);
  }
  return std::make_unique<MemifPort>(std::move(settings), pools, std::move(listener));
}

MemifPort::~MemifPort() {
  if (channel_) channel_->say_goodbye("the wire server stops");
}

// A thread keeps its connection mapped until it has noticed the change.
Rings* MemifPort::rings_of(std::size_t queue) {
  Queue& own = queues_[queue];
  if (own.changes != changes_.load(std::memory_order_relaxed)) [[unlikely]] {
    own.rings.reset();
    const std::scoped_lock lock(mutex_);
    own.changes = changes_;
    if (connection_ != nullptr) {
      own.rings = settings_.is_server ? server_rings(connection_, queue, pools_[queue], overflowed_)
                                      : client_rings(connection_, queue, pools_[queue]);
    }
  }
  return own.rings.get();
}

std::size_t MemifPort::receive(std::size_t queue, std::span<Frame> frames) {
  Rings* const rings = rings_of(queue);
  return rings == nullptr ? 0 : rings->receive(frames);
}

std::size_t MemifPort::send(std::size_t queue, std::span<const Frame> frames) {
  Rings* const rings = rings_of(queue);
  return rings == nullptr ? 0 : rings->send(frames);
}

Port::Link MemifPort::check_link() {
  absl::Status status = talk();
  // A link that was up is reported as down once, or its lost frames would leave no gap in the bills.
  if (status.ok()) status = find_peer();
  if (status.ok() && connection_ == nullptr) status = talk();
  if (!status.ok()) {
    if (channel_) channel_->say_goodbye(message_of(status));
    publish(nullptr);
    channel_.reset();
    handshake_.reset();
    if (std::exchange(logged_, status) != status)
      spdlog::warn("memif {}: {}", settings_.id, absl::CHexEscape(status.message()));
  }
  if (connection_ == nullptr) return Link::kDown;
  logged_ = absl::OkStatus();
  return Link::kUp;
}

absl::Status MemifPort::find_peer() {
  if (listener_ == nullptr) {
    if (channel_) return absl::OkStatus();
    TIDEGATE_ASSIGN(channel_, Channel::connect_to(settings_.socket));
    handshake_ = start_handshake(settings_, pools_);
    return absl::OkStatus();
  }
  std::optional<Listener::Caller> caller = listener_->take_caller(settings_.id);
  if (!caller || !caller->first) return absl::OkStatus();
  if (connection_ != nullptr) {
    caller->channel.say_goodbye("the port has a peer already");
    return absl::OkStatus();
  }
  channel_ = std::move(caller->channel);
  handshake_ = start_handshake(settings_, pools_);
  return answer(*caller->first, {});
}

absl::Status MemifPort::talk() {
  while (channel_) {
    TIDEGATE_ASSIGN(std::optional letter, channel_->read(/*is_due=*/connection_ == nullptr));
    if (!letter) break;
    TIDEGATE_TRY(answer(letter->message, std::move(letter->descriptor)));
  }
  return absl::OkStatus();
}

absl::Status MemifPort::answer(const Message& message, Fd descriptor) {
  TIDEGATE_ASSIGN(const std::optional reply, handshake_->take(message, std::move(descriptor)));
  publish(handshake_->connection());
  if (reply && channel_) channel_->write(*reply);
  return absl::OkStatus();
}

void MemifPort::publish(std::shared_ptr<const Connection> connection) {
  if (connection == connection_) return;
  const std::scoped_lock lock(mutex_);
  connection_.swap(connection);
  ++changes_;
}

}  // namespace tidegate::ports::memif
