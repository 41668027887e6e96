#include "net/transport.h"

#include <google/protobuf/arena.h>
#include <poll.h>

#include <array>

#include "base/status.h"
#include "net/clock.h"
#include "net/secrets.h"
#include "wire/streams.h"

namespace tidegate {
namespace {

constexpr std::size_t kLongestDatagram = kLongestDatagramPayload + kLongestStamp + kFrameOverhead;
constexpr std::size_t kBatchSize = 64;
constexpr int kBatchesPerRound = 32;
constexpr int kSocketBufferBytes = 4 << 20;
constexpr std::size_t kMostDelayedFrames = 65536;

// However many datagrams wait, timed work such as the owner's roll call gets its turn after this long.
constexpr Duration kLongestRead = 20ms;

// By this age a slice message's sender has repeated it, and the packets that it asks tokens for are gone.
constexpr Duration kStaleAfter = 250ms;
constexpr std::size_t kMostSliceFrames = 16384;

// A connection that failed lately was tried while a peer that has been heard this long was running.
constexpr Duration kSurelyUpAfter = 4s;

// A server that has a connection may only be waiting for its disk.
constexpr Duration kSlowestAnswer = 30s;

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
  if (!message.has_consensus())
    return message.has_lease() || message.has_slice() || message.has_address_check() || message.has_parcel();
  return !keeps_its_order(message.consensus());
}

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> Transport::open(EventLoop& loop, TransportOptions options,
                                                           Receiver receiver, Sockets given) {
  if (given.listener) {
    return std::make_unique<Transport>(loop, std::move(options), std::move(receiver),
                                       std::move(given.datagrams), std::move(given.priority),
                                       std::move(given.listener));
  }
  absl::StatusOr<Fd> listener = listen_tcp(options.listen);
  if (!listener.ok()) return listener.status();
  const bool is_server = options.self.role == Role::kServer;
  TIDEGATE_ASSIGN(std::vector<Fd> sockets,
                  bind_udp_group(Endpoint::of_socket(listener->get()), 2, options.port_use));
  // Where the kernel cannot do that, all datagrams come to one socket, and are read between turns only.
  const bool is_apart = is_server ? set_reminders_apart(sockets[0]) : set_replicas_apart(sockets[0]);
  Fd priority = is_apart ? std::move(sockets[1]) : Fd();
  enlarge_buffers(sockets[0], kSocketBufferBytes);
  return std::make_unique<Transport>(loop, std::move(options), std::move(receiver), std::move(sockets[0]),
                                     std::move(priority), *std::move(listener));
}

Transport::Transport(EventLoop& loop, TransportOptions options, Receiver receiver, Fd datagrams, Fd priority,
                     Fd listener)
    : loop_(loop),
      options_(std::move(options)),
      receiver_(std::move(receiver)),
      socket_(std::move(datagrams)),
      priority_(std::move(priority)),
      incoming_(kBatchSize, kLongestDatagram, DatagramBatch::Headers::kKept),
      incoming_priority_(kBatchSize, kLongestDatagram, DatagramBatch::Headers::kKept),
      stream_sender_(loop, options_.self, options_.keys),
      parcels_(random_seed(), std::bind_front(&Transport::transmit, this)),
      slices_(kMostSliceFrames),
      delayed_(kMostDelayedFrames),
      slow_reminders_(kMostDelayedFrames),
      random_(random_seed()) {
  if (listener) {
    stream_listener_.emplace(
        loop, std::move(listener), options_.self, options_.keys,
        [this](std::string_view bytes) { return take_frame(bytes, local_now(), Way::kStream); });
  }
  loop_.watch(socket_, EventLoop::Lane::kUrgent, [this] { read_datagrams(socket_, incoming_); });
  if (priority_) loop_.watch(priority_, EventLoop::Lane::kUrgent, [this] { read_priority(); });
}

Transport::~Transport() {
  loop_.forget(socket_);
  if (priority_) loop_.forget(priority_);
}

std::vector<int> Transport::descriptors() const {
  std::vector all{stream_listener_->listener().get(), socket_.get()};
  if (priority_) all.push_back(priority_.get());
  return all;
}

// Where the kernel cannot steer datagrams, a branch only sends, from a port of its own.
absl::StatusOr<std::unique_ptr<Transport>> Transport::open_branch(EventLoop& loop, Receiver receiver) {
  TIDEGATE_ASSIGN(
      Fd socket, priority_ ? join_udp_group(address(), options_.port_use) : bind_udp(address().with_port(0)));
  if (priority_ && !set_replicas_apart(socket_, true))
    return errno_status("cannot steer datagrams to a slice thread");
  enlarge_buffers(socket, kSocketBufferBytes);
  has_branches_ = true;
  brief_branches();
  auto branch =
      std::make_unique<Transport>(loop, options_, std::move(receiver), std::move(socket), Fd(), Fd());
  branch->trunk_ = this;
  branch->follow_trunk();
  return branch;
}

void Transport::brief_branches() {
  if (!has_branches_) return;
  wire::Envelope present = stamp();
  if (briefing_ && briefing_->keys == options_.keys && briefed_routes_ == routes_.changes() &&
      briefing_->stamp.SerializeAsString() == present.SerializeAsString())
    return;
  briefed_routes_ = routes_.changes();
  auto briefing =
      std::make_shared<const Briefing>(Briefing{options_.keys, routes_.settled(), std::move(present)});
  const std::scoped_lock lock(briefing_mutex_);
  briefing_.swap(briefing);
}

void Transport::follow_trunk() {
  if (trunk_ == nullptr) return;
  {
    const std::scoped_lock lock(trunk_->briefing_mutex_);
    if (briefing_ == trunk_->briefing_) return;
    briefing_ = trunk_->briefing_;
  }
  options_.keys = briefing_->keys;
  routes_ = briefing_->routes;
  stamper_ = [this](wire::Envelope& stamp) { stamp = briefing_->stamp; };
}

void Transport::hear(Instant now, NodeId node, const Endpoint& source, bool may_be_old) {
  if (routes_.hear(now, node, source, may_be_old)) moves_.emplace_back(node, source);
}

void Transport::check_addresses(const std::vector<NodeId>& allocators) {
  nonce_ = random_();
  wire::Envelope question;
  wire::AddressCheck& check = *question.mutable_address_check();
  check.set_nonce(*nonce_);
  for (const auto& [node, address] : routes_.doubts(local_now())) {
    if (node == options_.self || is_cut(options_.self, node)) continue;
    check.set_address(address.to_string());
    queue_datagram(address, seal_frame(options_.keys, options_.self, node, question));
  }
  for (const auto& [node, listed] : routes_.take_strays(local_now())) {
    check.set_about(to_string(node));
    check.set_address(listed.to_string());
    for (const NodeId allocator : allocators) {
      if (allocator != options_.self) transmit(allocator, question);
    }
  }
}

void Transport::on_address_check(NodeId from, const wire::AddressCheck& check) {
  const absl::StatusOr<Endpoint> named = Endpoint::parse(check.address());
  if (!named.ok()) return;
  const std::optional<NodeId> third = parse_node_id(check.about());
  if (!check.is_answer()) {
    const std::optional<Endpoint> found = third ? routes_.move_from(*third, *named) : address();
    if (!found || (!third && found != *named)) return;
    wire::Envelope answer;
    *answer.mutable_address_check() = check;
    answer.mutable_address_check()->set_address(found->to_string());
    answer.mutable_address_check()->set_is_answer(true);
    return transmit(from, answer);
  }
  if (check.nonce() != nonce_) return;
  if (!third) return hear(local_now(), from, *named, /*may_be_old=*/false);
  routes_.confirm_stray(local_now(), *third, *named);
}

std::vector<std::string> Transport::problems(Instant now) const {
  std::vector<std::string> lines = versions_.problems(now);
  std::string names;
  for (const NodeId peer : stream_sender_.unconnected(now)) {
    if (routes_.heard_for(now, peer) >= kSurelyUpAfter) names += " " + to_string(peer);
  }
  if (!names.empty())
    lines.push_back("heard by " + to_string(options_.self) + ", but its TCP does not reach them:" + names);
  names.clear();
  const std::vector<NodeId> unconnected = stream_sender_.unconnected(now);
  for (const auto& [peer, asked] : unanswered_) {
    const Duration patience = stream_listener_->is_connected(peer) ? kSlowestAnswer : kSurelyUpAfter;
    const Instant first = std::max(asked.first, now - routes_.heard_for(now, peer));
    if (asked.last_but_one > first && now - first >= patience && std::ranges::count(unconnected, peer) == 0)
      names += " " + to_string(peer);
  }
  if (!names.empty())
    lines.push_back("heard by " + to_string(options_.self) +
                    ", but their usage does not come by TCP:" + names);
  return lines;
}

void Transport::set_keys(Keyring keys) {
  options_.keys = std::move(keys);
  brief_branches();
}

wire::Envelope Transport::stamp() const {
  wire::Envelope stamp;
  if (stamper_) stamper_(stamp);
  return stamp;
}

// A reminder is meant to wait in the socket of a paused server, so its path's faults come before that.
void Transport::send(NodeId to, const wire::Envelope& message) {
  if (options_.faults == nullptr || !message.lease().has_reminder()) return transmit(to, message);
  const std::optional<Duration> delay = options_.faults->cross(options_.self, to, random_);
  if (delay == 0ns) {
    transmit(to, message);
  } else if (delay && !slow_reminders_.push(local_now() + *delay, {to, message.SerializeAsString()})) {
    ++counters_.messages_shed;
  }
}

void Transport::transmit(NodeId to, const wire::Envelope& message) {
  // Cuts are checked at both ends, so that nothing sent during one waits in a socket for the heal.
  if (is_cut(options_.self, to)) return;
  const wire::Envelope added = stamp();
  const std::string* const packed = packer_.pack(message, added);
  std::string frame = packed != nullptr
                          ? seal_packed(options_.keys, options_.self, to, *packed)
                          : seal_frame(options_.keys, options_.self, to, message, kControlVersion, added);
  if (message.has_feed()) bypass_stream(to, message.feed(), frame, level_from_wire(added.level()));
  const std::optional<Routes::Route> route = routes_.find(local_now(), to);
  if (!route) {
    ++counters_.messages_shed;
    return;
  }
  const Endpoint& address = route->address;
  const std::size_t size = frame.size();
  if (is_urgent(message) && size <= kLongestDatagram) {
    if (route->perhaps) queue_datagram(*route->perhaps, frame);
    counters_.bytes_sent += datagram_cost(address, size);
    queue_datagram(address, std::move(frame));
  } else if (trunk_ != nullptr) {
    return trunk_->loop_.post([trunk = trunk_, to, message] { trunk->transmit(to, message); });
  } else if (size <= kLongestStreamFrame && stream_sender_.queue(to, address, std::move(frame))) {
    counters_.bytes_sent += stream_cost(address, size);
    if (to.role == Role::kServer && message.telemetry().question().has_statements()) {
      Questions& asked = unanswered_.try_emplace(to, Questions{.first = local_now()}).first->second;
      asked.last_but_one = std::exchange(asked.last, local_now());
    }
  } else {
    ++counters_.messages_shed;
    return;
  }
  ++counters_.messages_sent;
}

// Only an answer follows the way that its peer took, or two nodes would keep each other at it.
void Transport::bypass_stream(NodeId to, const wire::FeedMessage& message, const std::string& frame,
                              Level level) {
  const Instant now = local_now();
  const std::optional<Routes::Route> route = routes_.find(now, to);
  const bool is_request = message.has_delta_request() || message.has_chunk_request();
  if (route && !stream_sender_.is_failing(to) && (is_request || !bypassing_.contains(to))) return;
  if (frame.size() > Parcels::kPartBytes) {
    if (route && level >= kSecondLevel) parcels_.post(now, to, frame);
    return;
  }
  const auto send_to = [&](const Endpoint& address) {
    counters_.bytes_sent += datagram_cost(address, frame.size());
    queue_datagram(address, frame);
  };
  if (route) send_to(route->address);
  // Any process of the region may be asked for changes, and those may say that it is the node by now.
  if (const std::optional<Endpoint> stray = routes_.stray(now, to); stray && is_request) send_to(*stray);
}

void Transport::queue_datagram(const Endpoint& to, std::string frame) {
  if (to.family() == options_.listen.family()) return sender_.add(to, std::move(frame));
  if (!other_family_) other_family_ = open_socket(to.family(), SOCK_DGRAM);
  other_family_sender_.add(to, std::move(frame));
}

void Transport::flush() {
  brief_branches();
  follow_trunk();
  flush_datagrams();
  stream_sender_.flush();
}

void Transport::flush_datagrams() {
  for (DatagramSender* const sender : {&sender_, &other_family_sender_}) {
    sender->flush();
    counters_.messages_shed += sender->take_lost();
  }
}

// In this order, so that a reminder which is being read shows in one or the other.
bool Transport::has_priority_input() const {
  pollfd input{.fd = priority_.get(), .events = POLLIN};
  return poll(&input, 1, 0) != 0 || reading_priority_;
}

void Transport::read_priority() {
  reading_priority_ = true;
  read_datagrams(priority_, incoming_priority_);
  reading_priority_ = false;
}

void Transport::read_datagrams(const Fd& socket, DatagramBatch& batch) {
  follow_trunk();
  const Instant end = local_now() + kLongestRead;
  for (int round = 0; round < kBatchesPerRound; ++round) {
    const std::span<const std::string_view> datagrams = batch.read(socket);
    // Otherwise a server whose clock has stood still would answer these by pledges that have long run out.
    if (&socket != &priority_ && priority_ && has_priority_input()) read_priority();
    const Instant now = local_now();
    for (std::size_t i = 0; i < datagrams.size(); ++i) {
      const std::optional<NodeId> sender = take_frame(datagrams[i], now, Way::kDatagram);
      if (sender) hear(now, *sender, batch.sender(i), /*may_be_old=*/nonce_.has_value());
    }
    if (!batch.was_full() || (&socket != &priority_ && local_now() >= end)) break;
  }
  flush_datagrams();
}

std::optional<NodeId> Transport::take_frame(std::string_view bytes, Instant now, Way way) {
  const std::optional<Frame> frame = open_frame(options_.keys, options_.self, bytes);
  if (!frame || !versions_.admits(now, *frame)) {
    ++counters_.messages_refused;
    return std::nullopt;
  }
  if (way == Way::kStream && !frame->is_feed_message() && !frame->payload.empty())
    unanswered_.erase(frame->sender);
  if (frame->is_feed_message()) {
    bypassing_.erase(frame->sender);
    if (way == Way::kDatagram) bypassing_.insert(frame->sender);
  }
  if (frame->is_reminder() && is_cut(frame->sender, options_.self)) return frame->sender;
  const std::optional<Duration> delay = options_.faults == nullptr || frame->is_reminder()
                                            ? 0ns
                                            : options_.faults->cross(frame->sender, options_.self, random_);
  if (!delay || frame->payload.empty()) return frame->sender;
  if (*delay == 0ns) {
    arrive(*frame, now);
  } else if (!delayed_.push(now + *delay, *frame)) {
    ++counters_.messages_shed;
  }
  return frame->sender;
}

void Transport::arrive(const Frame& frame, Instant now) {
  if (!frame.is_slice_message()) {
    deliver(frame);
  } else if (!slices_.push(now, frame)) {
    ++counters_.messages_shed;
  }
}

void Transport::deliver_waiting(Duration longest) {
  follow_trunk();
  if (next_deadline() == kNever) return;
  const Instant end = local_now() + longest;
  deliver_for_a_turn();
  for (Instant now = local_now(); now < end && next_deadline() <= now; now = local_now()) {
    read_datagrams(socket_, incoming_);
    deliver_for_a_turn();
  }
}

void Transport::deliver_for_a_turn() {
  const Instant start = local_now();
  parcels_.tick(start);
  while (slow_reminders_.first_time() <= start) {
    const FrameQueue::Entry due = slow_reminders_.pop();
    if (wire::Envelope reminder; reminder.ParseFromString(due.payload)) transmit(due.sender, reminder);
  }
  while (delayed_.first_time() <= start && local_now() < start + kTurnLength) {
    const FrameQueue::Entry due = delayed_.pop();
    if (!is_cut(due.sender, options_.self)) arrive(due.frame(), start);
  }
  for (; slices_.first_time() < start - kStaleAfter; slices_.pop()) ++counters_.messages_shed;
  const Instant turn_end = local_now() + kTurnLength;
  while (slices_.first_time() != kNever) {
    deliver(slices_.pop().frame());
    if (local_now() >= turn_end) return;
  }
}

void Transport::deliver(const Frame& frame) {
  // Room for nearly any datagram's message, which then takes nothing from the heap.
  alignas(std::max_align_t) std::array<char, 16384> room;
  google::protobuf::Arena arena(room.data(), room.size());
  wire::Envelope& message = *google::protobuf::Arena::CreateMessage<wire::Envelope>(&arena);
  if (!frame.parse(message)) {
    ++counters_.messages_refused;
    return;
  }
  ++counters_.messages_received;
  if (message.has_address_check()) return on_address_check(frame.sender, message.address_check());
  if (message.has_parcel()) return on_parcel(frame.sender, message.parcel());
  receiver_(local_now(), frame.sender, message);
}

void Transport::on_parcel(NodeId from, const wire::Parcel& parcel) {
  const std::optional<std::string> bytes = parcels_.receive(local_now(), from, parcel);
  if (bytes) take_frame(*bytes, local_now(), Way::kDatagram);
}

bool Transport::is_cut(NodeId from, NodeId to) const {
  return options_.faults != nullptr && options_.faults->is_cut(from, to);
}

}  // namespace tidegate
