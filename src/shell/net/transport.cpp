#include "net/transport.h"

#include <google/protobuf/arena.h>
#include <poll.h>

#include <array>

#include "base/status.h"
#include "net/clock.h"
#include "net/local_address.h"
#include "net/secrets.h"
#include "wire/streams.h"

namespace tidegate {
namespace {

constexpr std::size_t kLongestDatagram = kLongestDatagramPayload + kLongestStamp + kSealedOverhead;
constexpr std::size_t kBatchSize = 64;
constexpr int kBatchesPerRound = 32;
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

// An estimate for Ethernet, as if the frame shared no segment with another.
std::size_t stream_cost(const Endpoint& to, std::size_t frame_bytes) {
  const std::size_t segments_and_acknowledgement = frame_bytes / 1448 + 2;
  return segments_and_acknowledgement * ((to.family() == AF_INET ? 20 : 40) + 32) + 4 + frame_bytes;
}

// Whether the message is of a kind that must not wait behind a bulk transfer or a retransmission.
bool is_urgent(const wire::Envelope& message) {
  if (!message.has_consensus())
    return message.has_lease() || message.has_slice() || message.has_address_check() ||
           message.has_path_check() || message.has_parcel();
  return !keeps_its_order(message.consensus());
}

// One takes the place of a message that has to wait for a session, and none follows it for a while.
bool is_hello(std::string_view frame) {
  return FrameHeader::read(frame).version == kSealedVersion &&
         static_cast<SealedKind>(frame[kHeaderBytes]) == SealedKind::kHello;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Transport>> Transport::open(EventLoop& loop, TransportOptions options,
                                                           Receiver receiver, Sockets given) {
  const std::array<std::optional<Endpoint>, kNetworks> addresses{options.listen, options.second};
  if (options.second && options.port_use == PortUse::kExclusive &&
      has_lost_address(options.listen) != has_lost_address(*options.second))
    options.port_use = PortUse::kAhead;
  for (std::size_t network = 0; network < kNetworks; ++network) {
    if (given.at(network).listener || !addresses.at(network)) continue;
    TIDEGATE_ASSIGN(given.at(network),
                    ControlSockets::open(options.self.role, *addresses.at(network), options.port_use));
  }
  return std::make_unique<Transport>(loop, std::move(options), std::move(receiver), std::move(given));
}

Transport::Transport(EventLoop& loop, TransportOptions options, Receiver receiver, Sockets sockets,
                     Transport* trunk)
    : loop_(loop),
      options_(std::move(options)),
      sessions_(trunk != nullptr ? trunk->sessions_
                                 : std::make_shared<Sessions>(options_.self, options_.keys)),
      receiver_(std::move(receiver)),
      sockets_(std::move(sockets)),
      incoming_(kBatchSize, kLongestDatagram, DatagramBatch::Headers::kKept),
      incoming_priority_(kBatchSize, kLongestDatagram, DatagramBatch::Headers::kKept),
      stream_sender_(loop, *sessions_),
      parcels_(random_seed(), std::bind_front(&Transport::transmit, this)),
      trunk_(trunk),
      slices_(kMostSliceFrames),
      delayed_(kMostDelayedFrames),
      unopened_(kMostDelayedFrames),
      slow_reminders_(kMostDelayedFrames),
      random_(random_seed()) {
  for (std::size_t network = 0; network < kNetworks; ++network) {
    ControlSockets& own = sockets_.at(network);
    if (own.listener) {
      stream_listeners_.at(network).emplace(loop, std::move(own.listener), *sessions_,
                                            [this, network](const Opened& opened) {
                                              return take(opened, local_now(), {Way::kStream, network});
                                            });
    }
    if (own.datagrams)
      loop_.watch(own.datagrams, EventLoop::Lane::kUrgent,
                  [this, network] { read_datagrams(network, &ControlSockets::datagrams); });
    if (own.priority) loop_.watch(own.priority, EventLoop::Lane::kUrgent, [this] { read_priority(); });
  }
}

Transport::~Transport() {
  for (const ControlSockets& own : sockets_) {
    if (own.datagrams) loop_.forget(own.datagrams);
    if (own.priority) loop_.forget(own.priority);
  }
}

std::vector<int> Transport::descriptors() const {
  std::vector<int> all;
  for (std::size_t network = 0; network < kNetworks && stream_listeners_.at(network); ++network) {
    all.push_back(stream_listeners_.at(network)->listener().get());
    sockets_.at(network).add_descriptors(all);
  }
  return all;
}

std::vector<int> Transport::reminder_sockets() const {
  std::vector all{sockets_[0].priority.get()};
  if (options_.second) all.push_back(sockets_[1].priority.get());
  return all;
}

absl::StatusOr<std::unique_ptr<Transport>> Transport::open_branch(EventLoop& loop, Receiver receiver) {
  Sockets sockets;
  for (std::size_t network = 0; network < kNetworks; ++network) {
    TIDEGATE_ASSIGN(sockets.at(network), sockets_.at(network).open_branch(options_.port_use));
  }
  has_branches_ = true;
  brief_branches();
  auto branch = std::make_unique<Transport>(loop, options_, std::move(receiver), std::move(sockets), this);
  branch->follow_trunk();
  return branch;
}

void Transport::brief_branches() {
  if (!has_branches_) return;
  wire::Envelope present = stamp();
  if (briefing_ && briefed_routes_ == routes_.changes() + paths_.changes() &&
      briefing_->stamp.SerializeAsString() == present.SerializeAsString())
    return;
  briefed_routes_ = routes_.changes() + paths_.changes();
  auto briefing =
      std::make_shared<const Briefing>(Briefing{routes_.settled(), std::move(present), paths_.choices()});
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
    if (auto frame = sessions_->seal(local_now(), node, question.SerializeAsString()))
      queue_datagram(address, *std::move(frame));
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
  if (from.role == Role::kAllocator) routes_.confirm_stray(local_now(), *third, *named);
}

std::vector<std::string> Transport::problems(Instant now) const {
  std::vector<std::string> lines = wrong_keys_.problems(now);
  if (sessions_->is_revoked())
    lines.emplace_back(
        "this server's key is revoked, so it forwards nothing; `tidegate fleet keys` gives its next");
  std::string names;
  for (const NodeId peer : stream_sender_.unconnected(now)) {
    if (routes_.heard_for(now, peer) >= kSurelyUpAfter) names += " " + to_string(peer);
  }
  if (!names.empty())
    lines.push_back("heard by " + to_string(options_.self) + ", but its TCP does not reach them:" + names);
  names.clear();
  const std::vector<NodeId> unconnected = stream_sender_.unconnected(now);
  for (const auto& [peer, asked] : unanswered_) {
    const Duration patience =
        std::ranges::any_of(stream_listeners_,
                            [id = peer](const auto& each) { return each && each->is_connected(id); })
            ? kSlowestAnswer
            : kSurelyUpAfter;
    const Instant first = std::max(asked.first, now - routes_.heard_for(now, peer));
    if (asked.last_but_one > first && now - first >= patience && std::ranges::count(unconnected, peer) == 0)
      names += " " + to_string(peer);
  }
  if (!names.empty())
    lines.push_back("heard by " + to_string(options_.self) +
                    ", but their usage does not come by TCP:" + names);
  for (std::size_t network = 0; network < kNetworks; ++network) {
    names.clear();
    for (const NodeId peer : failing_paths(now, network)) names += " " + to_string(peer);
    if (!names.empty())
      lines.push_back(std::string(network == 0 ? "the first" : "the second") +
                      " control network fails between " + to_string(options_.self) + " and:" + names);
  }
  return lines;
}

void Transport::set_keys(Keyring keys) {
  options_.keys = keys;
  sessions_->set_keys(std::move(keys));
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
  if (to.index >= kMaxNodeIndex || is_cut(options_.self, to)) return;
  wire::Envelope added = stamp();
  if (message.has_feed()) notary_.add_to(added, to, message.feed());
  const std::string* const packed = packer_.pack(message, added);
  std::string payload = packed != nullptr ? *packed : payload_of(message, added);
  const Instant now = local_now();
  if (trunk_ == nullptr) sessions_->set_level(now, level_from_wire(added.level()));
  if (message.has_feed()) bypass_stream(to, message.feed(), payload);
  const std::optional<Routes::Route> route = route_to(now, to);
  if (!route) {
    ++counters_.messages_shed;
    return;
  }
  const Paths::Choice path = choose_path(now, to, *route, message);
  const Endpoint& address = path.streams == 1 ? *route->second : route->address;
  const std::size_t size = payload.size();
  if (is_urgent(message) && size <= kLongestDatagramPayload + kLongestStamp) {
    if (std::optional<std::string> frame = sessions_->seal(now, to, std::move(payload))) {
      if (route->perhaps) queue_datagram(*route->perhaps, *frame);
      if (route->second && (path.copies(message) || is_hello(*frame)))
        send_datagram(1 - path.datagrams, to, *route, *frame);
      send_datagram(path.datagrams, to, *route, *std::move(frame));
    }
  } else if (trunk_ != nullptr) {
    return trunk_->loop_.post([trunk = trunk_, to, message] { trunk->transmit(to, message); });
  } else if (size <= kLongestStreamFrame &&
             stream_sender_.queue(to, address, std::move(payload),
                                  path.datagrams == 0 && !path.is_blind ? route->second : std::nullopt)) {
    counters_.bytes_sent += stream_cost(address, size + Cipher::kTagBytes);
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
void Transport::bypass_stream(NodeId to, const wire::FeedMessage& message, const std::string& payload) {
  const Instant now = local_now();
  const std::optional<Routes::Route> route = route_to(now, to);
  const bool is_request = message.has_delta_request() || message.has_chunk_request();
  if (route && !stream_sender_.is_failing(to) && (is_request || !bypassing_.contains(to))) return;
  if (payload.size() > Parcels::kPartBytes) {
    if (!route) return;
    const bool is_clear = sessions_->speaks_in_clear_to(to);
    return parcels_.post(now, to,
                         is_clear ? seal_packed(options_.keys, options_.self, to, payload) : payload);
  }
  const std::optional<std::string> frame = sessions_->seal(now, to, payload);
  if (!frame) return;
  if (route) send_datagram(route->second ? paths_.choice(to).datagrams : 0, to, *route, *frame);
  // Any process of the region may be asked for changes, and those may say that it is the node by now.
  if (const std::optional<Endpoint> stray = routes_.stray(now, to); stray && is_request)
    send_datagram(0, to, {*stray}, *frame);
}

void Transport::queue_datagram(const Endpoint& to, std::string frame) {
  if (to.family() == options_.listen.family()) return sender_.add(to, std::move(frame));
  if (!other_family_) other_family_ = open_socket(to.family(), SOCK_DGRAM);
  other_family_sender_.add(to, std::move(frame));
}

void Transport::flush() {
  if (trunk_ == nullptr) sessions_->set_level(local_now(), level_from_wire(stamp().level()));
  brief_branches();
  follow_trunk();
  flush_datagrams();
  stream_sender_.flush();
}

void Transport::flush_datagrams() {
  for (DatagramSender* const sender : {&sender_, &second_sender_, &other_family_sender_}) {
    sender->flush();
    counters_.messages_shed += sender->take_lost();
  }
}

// In this order, so that a reminder which is being read shows in one or the other.
bool Transport::has_priority_input() const {
  std::array<pollfd, kNetworks> inputs{
      {{sockets_[0].priority.get(), POLLIN}, {sockets_[1].priority.get(), POLLIN}}};
  return poll(inputs.data(), inputs.size(), 0) != 0 || reading_priority_;
}

void Transport::read_priority() {
  reading_priority_ = true;
  for (std::size_t network = 0; network < kNetworks; ++network)
    read_datagrams(network, &ControlSockets::priority);
  reading_priority_ = false;
}

void Transport::read_datagrams(std::size_t network, Fd ControlSockets::* socket) {
  if (!(sockets_.at(network).*socket)) return;
  const bool is_priority = socket == &ControlSockets::priority;
  DatagramBatch& batch = is_priority ? incoming_priority_ : incoming_;
  follow_trunk();
  const Instant end = local_now() + kLongestRead;
  for (int round = 0; round < kBatchesPerRound; ++round) {
    const std::span<const std::string_view> datagrams = batch.read(sockets_.at(network).*socket);
    // Otherwise a server whose clock has stood still would answer these by pledges that have long run out.
    if (!is_priority && sockets_[0].priority && has_priority_input()) read_priority();
    const Instant now = local_now();
    for (std::size_t i = 0; i < datagrams.size(); ++i) {
      const Endpoint source = batch.sender(i);
      if (!crosses_at_once(datagrams[i], now, network)) continue;
      const std::optional<NodeId> sender =
          take_datagram(datagrams[i], now, {Way::kDatagram, network, &source});
      if (sender && network == 0) hear(now, *sender, source, /*may_be_old=*/nonce_.has_value());
    }
    if (!batch.was_full() || (!is_priority && local_now() >= end)) break;
  }
  flush_datagrams();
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
    for (std::size_t network = 0; network < kNetworks; ++network)
      read_datagrams(network, &ControlSockets::datagrams);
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
  while (unopened_.first_time() <= start) take_datagram(unopened_.pop().payload, start);
  while (delayed_.first_time() <= start && local_now() < start + kTurnLength) {
    const FrameQueue::Entry due = delayed_.pop();
    if (!is_cut(due.sender, options_.self)) arrive(due.frame(), start);
  }
  for (; slices_.first_time() < start - kStaleAfter; slices_.pop()) ++counters_.messages_shed;
  const Instant turn_end = local_now() + kTurnLength;
  while (slices_.first_time() != kNever) {
    deliver(slices_.pop().frame());
    if (local_now() >= turn_end) break;
  }
  paths_.tick(start);  // Last, as an answer may have been waiting.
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
  if (message.has_feed() && !notary_.admits(frame.sender, message))
    Notary::strike_changes(*message.mutable_feed());
  if (message.has_address_check()) return on_address_check(frame.sender, message.address_check());
  if (message.has_parcel()) return on_parcel(frame.sender, message.parcel());
  if (message.has_path_check()) return on_path_check(frame.sender, message.path_check());
  const Instant now = local_now();
  paths_.note_received(now, frame.sender, message);
  receiver_(now, frame.sender, message);
}

// In the clear it holds a whole frame, and otherwise only the payload.
void Transport::on_parcel(NodeId from, const wire::Parcel& parcel) {
  if (is_in_parcel_) return;  // They could nest until the stack ends.
  const std::optional<std::string> bytes = parcels_.receive(local_now(), from, parcel);
  if (!bytes) return;
  const std::optional<Frame> clear =
      sessions_->takes_clear(local_now()) ? open_frame(options_.keys, options_.self, *bytes) : std::nullopt;
  is_in_parcel_ = true;
  take_frame({from, clear ? clear->payload : *bytes}, local_now(), {});
  is_in_parcel_ = false;
}

bool Transport::is_cut(NodeId from, NodeId to) const {
  return options_.faults != nullptr && options_.faults->is_cut(from, to);
}

}  // namespace tidegate
