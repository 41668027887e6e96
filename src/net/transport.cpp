#include "net/transport.h"

#include <array>

#include "net/clock.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

constexpr std::size_t kLongestDatagramPayload = 1400;  // With the frame, UDP and IPv6, it fits 1,500 bytes.
constexpr std::size_t kBatchSize = 64;
constexpr int kBatchesPerRound = 32;
constexpr int kSocketBufferBytes = 4 << 20;
constexpr std::size_t kMaxWaitingBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxWaitingMessages = 65536;

std::size_t ip_header_bytes(const Endpoint& to) { return to.family() == AF_INET ? 20 : 40; }

std::size_t datagram_cost(const Endpoint& to, std::size_t frame_bytes) {
  return ip_header_bytes(to) + 8 + frame_bytes;
}

// An estimate for Ethernet, as if the frame shared no segment with another.
std::size_t stream_cost(const Endpoint& to, std::size_t frame_bytes) {
  const std::size_t segments_and_acknowledgement = frame_bytes / 1448 + 2;
  return segments_and_acknowledgement * (ip_header_bytes(to) + 32) + 4 + frame_bytes;
}

// Whether the message is of a kind that must not wait behind a bulk transfer or a retransmission.
bool is_urgent(const wire::Envelope& message) {
  if (!message.has_consensus()) return message.has_lease() || message.has_slice();
  const wire::ConsensusMessage& body = message.consensus();
  return !body.has_append() && !body.has_snapshot_chunk() && !body.has_forward();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> Transport::open(EventLoop& loop, TransportOptions options,
                                                           Receiver receiver) {
  absl::StatusOr<Fd> listener = listen_tcp(options.listen);
  if (!listener.ok()) return listener.status();
  absl::StatusOr<Fd> datagrams = bind_udp(Endpoint::of_socket(listener->get()), options.port_use);
  if (!datagrams.ok()) return datagrams.status();
  enlarge_buffers(*datagrams, kSocketBufferBytes);
  return std::make_unique<Transport>(loop, std::move(options), std::move(receiver), *std::move(datagrams),
                                     *std::move(listener));
}

Transport::Transport(EventLoop& loop, TransportOptions options, Receiver receiver, Fd datagrams, Fd listener)
    : loop_(loop),
      options_(std::move(options)),
      receiver_(std::move(receiver)),
      socket_(std::move(datagrams)),
      incoming_(kBatchSize, kLongestDatagramPayload + kFrameOverhead),
      stream_sender_(loop, [this](NodeId to) { return seal_frame(options_.keys, options_.self, to, {}); }),
      stream_listener_(loop, std::move(listener),
                       [this](std::string_view bytes) { return take_frame(bytes, kNever); }),
      random_(random_seed()) {
  loop_.watch(socket_, EventLoop::Lane::kUrgent, [this] { read_datagrams(); });
}

Transport::~Transport() { loop_.forget(socket_); }

void Transport::send(NodeId to, const wire::Envelope& message) {
  // Cuts are checked at both ends, so that nothing sent during one waits in a socket for the heal.
  if (options_.faults != nullptr && options_.faults->is_cut(options_.self, to)) return;
  const auto route = addresses_.find(to);
  if (route == addresses_.end()) {
    ++counters_.messages_shed;
    return;
  }
  const Endpoint& address = route->second;
  std::string frame = seal_frame(options_.keys, options_.self, to, message);
  const std::size_t size = frame.size();
  if (is_urgent(message) && size <= kLongestDatagramPayload + kFrameOverhead) {
    counters_.bytes_sent += datagram_cost(address, size);
    outgoing_.push_back({address, std::move(frame)});
    if (outgoing_.size() == kBatchSize) flush_datagrams();
  } else if (size <= kLongestStreamFrame && stream_sender_.queue(to, address, std::move(frame))) {
    counters_.bytes_sent += stream_cost(address, size);
  } else {
    ++counters_.messages_shed;
    return;
  }
  ++counters_.messages_sent;
}

void Transport::flush() {
  if (!outgoing_.empty()) flush_datagrams();
  stream_sender_.flush();
}

void Transport::flush_datagrams() {
  std::array<iovec, kBatchSize> parts;
  std::array<mmsghdr, kBatchSize> headers;
  for (std::size_t i = 0; i < outgoing_.size(); ++i) {
    Datagram& datagram = outgoing_[i];
    parts[i] = {.iov_base = datagram.frame.data(), .iov_len = datagram.frame.size()};
    headers[i].msg_hdr = {.msg_name = const_cast<sockaddr*>(datagram.to.data()),
                          .msg_namelen = datagram.to.size(),
                          .msg_iov = &parts[i],
                          .msg_iovlen = 1};
  }
  for (std::size_t next = 0; next < outgoing_.size();) {
    const int sent = sendmmsg(socket_.get(), &headers[next], outgoing_.size() - next, 0);
    if (sent <= 0) ++counters_.messages_shed;
    next += std::max(sent, 1);
  }
  outgoing_.clear();
}

void Transport::read_datagrams() {
  const Instant turn_end = local_now() + kTurnLength;
  for (int batch = 0; batch < kBatchesPerRound; ++batch) {
    for (const std::string_view datagram : incoming_.read(socket_)) {
      take_frame(datagram, waiting_.empty() ? turn_end : kLongAgo);
    }
    if (!incoming_.was_full()) return;
  }
}

std::optional<NodeId> Transport::take_frame(std::string_view bytes, Instant turn_end) {
  const std::optional<Frame> frame = open_frame(options_.keys, options_.self, bytes);
  if (!frame) {
    ++counters_.messages_refused;
    return std::nullopt;
  }
  const std::optional<Duration> delay =
      options_.faults == nullptr ? 0ns : options_.faults->cross(frame->sender, options_.self, random_);
  if (!delay || frame->payload.empty()) return frame->sender;
  if (*delay == 0ns && (frame->is_lease_message() || local_now() < turn_end)) {
    deliver(frame->sender, frame->payload);
  } else {
    keep_waiting(*frame, local_now() + *delay);
  }
  return frame->sender;
}

void Transport::keep_waiting(const Frame& frame, Instant until) {
  if (waiting_bytes_ > kMaxWaitingBytes || waiting_.size() >= kMaxWaitingMessages) {
    ++counters_.messages_shed;
    return;
  }
  waiting_bytes_ += frame.payload.size();
  waiting_.emplace(until, Waiting{frame.sender, std::string(frame.payload)});
}

void Transport::deliver_waiting() {
  if (waiting_.empty()) return;
  const Instant start = local_now();
  while (next_deadline() <= start && local_now() < start + kTurnLength) {
    const Waiting message = std::move(waiting_.extract(waiting_.begin()).mapped());
    waiting_bytes_ -= message.payload.size();
    if (options_.faults == nullptr || !options_.faults->is_cut(message.sender, options_.self)) {
      deliver(message.sender, message.payload);
    }
  }
}

void Transport::deliver(NodeId sender, std::string_view payload) {
  wire::Envelope message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    ++counters_.messages_refused;
    return;
  }
  ++counters_.messages_received;
  receiver_(local_now(), sender, message);
}

}  // namespace tidegate
