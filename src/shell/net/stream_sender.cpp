#include "net/stream_sender.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <array>
#include <cerrno>

#include "net/clock.h"
#include "net/frame.h"
#include "net/socket.h"

namespace tidegate {
namespace {

// A queue takes no more once it is this long. Near the total, only peers that keep up are served.
constexpr std::size_t kPeerQueueBytes = std::size_t{16} << 20;
constexpr std::size_t kTotalQueueBytes = std::size_t{96} << 20;
constexpr std::size_t kShortQueueBytes = std::size_t{64} << 10;

// TCP's own back-off would keep a link idle for seconds after a partition has healed.
constexpr Duration kConnectPatience = 300ms;
constexpr int kStallPatienceMs = 1000;
constexpr Duration kConnectSpacing = 10ms;

constexpr Duration kIdleAfter = 3s;
constexpr Duration kStallRemembered = 10s;
constexpr Duration kShunned = 2 * kStallRemembered;

bool is_connected(const Fd& socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  return getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) == 0;
}

bool has_delivered(const Fd& socket) {
  int unacknowledged = 0;
  return ioctl(socket.get(), SIOCOUTQ, &unacknowledged) != 0 || unacknowledged == 0;
}

std::optional<tcp_info> info_of(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

}  // namespace

StreamSender::~StreamSender() {
  while (!streams_.empty()) drop(streams_.begin()->first);
}

bool StreamSender::queue(NodeId to, const Endpoint& address, std::string payload,
                         const std::optional<Endpoint>& spare) {
  if (!spare) failures_.erase(to);
  const auto failure = failures_.find(to);
  const bool detours = failure != failures_.end() && failure->second.address == address &&
                       local_now() < failure->second.shunned_until;
  if (detours) failure->second.is_detoured = true;
  Stream* const stream = stream_to(to, detours ? *spare : address, spare);
  if (stream == nullptr) return false;
  if (stream->queued_bytes > (queued_bytes_ > kTotalQueueBytes ? kShortQueueBytes : kPeerQueueBytes))
    return false;
  if (stream->is_proven()) {
    if (stream->pieces.empty()) unflushed_.push_back(to);
    append(*stream, stream->caller.seal(std::move(payload)));
  } else {
    stream->queued_bytes += payload.size();
    queued_bytes_ += payload.size();
    stream->unsealed.push_back(std::move(payload));
  }
  return true;
}

std::vector<NodeId> StreamSender::detoured(Instant now) const {
  std::vector<NodeId> peers;
  for (const auto& [to, failure] : failures_) {
    if (failure.is_detoured && now < failure.shunned_until) peers.push_back(to);
  }
  return peers;
}

bool StreamSender::is_failing(NodeId to) const {
  if (stalls_until_.contains(to) && local_now() < stalls_until_.at(to)) return true;
  if (const auto since = unproven_since_.find(to); since != unproven_since_.end())
    return local_now() >= since->second + kConnectPatience;
  const auto found = streams_.find(to);
  return found != streams_.end() && info_of(found->second.socket).value_or(tcp_info{}).tcpi_retransmits > 0;
}

std::vector<NodeId> StreamSender::unconnected(Instant now) const {
  std::vector<NodeId> peers;
  for (const auto& [to, since] : unproven_since_) {
    const Instant last = last_attempts_.at(to);
    if (last >= since + kIdleAfter && now < last + kIdleAfter) peers.push_back(to);
  }
  return peers;
}

void StreamSender::flush() {
  for (const NodeId to : unflushed_) {
    if (const auto found = streams_.find(to); found != streams_.end()) write(to, found->second);
  }
  unflushed_.clear();
  if (next_idle_at_ != kNever) drop_idle(local_now());
}

void StreamSender::drop_idle(Instant now) {
  if (now < next_idle_at_) return;
  next_idle_at_ = kNever;
  for (auto next = streams_.begin(); next != streams_.end();) {
    const auto& [to, stream] = *next++;
    if (now >= stream.idle_at) {
      drop(to);
    } else {
      next_idle_at_ = std::min(next_idle_at_, stream.idle_at);
    }
  }
}

StreamSender::Stream* StreamSender::stream_to(NodeId to, const Endpoint& address,
                                              const std::optional<Endpoint>& spare) {
  if (const auto found = streams_.find(to); found != streams_.end()) {
    Stream& stream = found->second;
    if (!stream.established) stream.established = is_connected(stream.socket);
    const Duration patience = kConnectPatience + (stream.established ? kStallPatienceMs * 1ms : 0ms);
    const bool hopeful = stream.is_proven() || local_now() < stream.opened + patience;
    if (hopeful && stream.address == address && stream.caller.is_current()) return &stream;
    if (stream.is_proven() && stream.address == spare && stream.caller.is_current() &&
        (stream.queued_bytes > 0 || !has_delivered(stream.socket)))
      return &stream;
    const bool has_failed = !hopeful && spare;
    if (has_failed) note_failure(to, stream);
    const bool was_at_address = stream.address == address;
    drop(to);
    if (has_failed && was_at_address) return connect_to(to, *spare);
  }
  return connect_to(to, address);
}

StreamSender::Stream* StreamSender::connect_to(NodeId to, const Endpoint& address) {
  const Instant now = local_now();
  Instant& last_attempt = last_attempts_.try_emplace(to, kLongAgo).first->second;
  if (now < last_attempt + kConnectSpacing) return nullptr;
  if (now > std::exchange(last_attempt, now) + kIdleAfter) unproven_since_.erase(to);
  unproven_since_.try_emplace(to, now);

  Fd socket = open_socket(address.family(), SOCK_STREAM);
  if (!socket) return nullptr;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kStallPatienceMs);
  if (connect(socket.get(), address.data(), address.size()) != 0 && errno != EINPROGRESS) return nullptr;

  Stream& stream =
      streams_.emplace(to, Stream{std::move(socket), address, now, {sessions_, to}}).first->second;
  loop_.watch(stream.socket, EventLoop::Lane::kBulk, [this, to] { on_ready(to); });
  append(stream, stream.caller.greeting());
  unflushed_.push_back(to);
  return &stream;
}

void StreamSender::append(Stream& stream, std::string frame) {
  const std::uint32_t length = htonl(frame.size());
  stream.queued_bytes += sizeof length + frame.size();
  queued_bytes_ += sizeof length + frame.size();
  stream.pieces.emplace_back(reinterpret_cast<const char*>(&length), sizeof length);
  stream.pieces.push_back(std::move(frame));
}

void StreamSender::consume(Stream& stream, std::size_t bytes) {
  stream.queued_bytes -= bytes;
  queued_bytes_ -= bytes;
  stream.written += bytes;
  while (!stream.pieces.empty() && stream.written >= stream.pieces.front().size()) {
    stream.written -= stream.pieces.front().size();
    stream.pieces.pop_front();
  }
}

void StreamSender::on_ready(NodeId to) {
  Stream& stream = streams_.at(to);
  errno = 0;
  read_answer(to, stream) ? write(to, stream) : drop_after_error(to, stream);
}

// A peer writes nothing else, so anything more means that the connection is over.
bool StreamSender::read_answer(NodeId to, Stream& stream) {
  std::array<char, kHandshakeBytes + 1> bytes{};
  const ssize_t count = recv(stream.socket.get(), bytes.data(), bytes.size(), 0);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  stream.answer.append(bytes.data(), count);
  if (!stream.is_proven()) return stream.answer.size() < stream.caller.answer_bytes();
  std::optional<std::string> proof = stream.caller.prove(stream.answer);
  if (!proof) return false;
  unproven_since_.erase(to);
  append(stream, *std::move(proof));
  for (std::string& payload : std::exchange(stream.unsealed, {})) {
    stream.queued_bytes -= payload.size();
    queued_bytes_ -= payload.size();
    append(stream, stream.caller.seal(std::move(payload)));
  }
  return true;
}

std::size_t StreamSender::room_in(Stream& stream) {
  const Instant now = local_now();
  if (const std::size_t room = stream.window.room(now); room >= stream.queued_bytes) return room;
  const std::optional<tcp_info> info = info_of(stream.socket);
  int unacknowledged = 0;
  if (!info || ioctl(stream.socket.get(), SIOCOUTQ, &unacknowledged) != 0) return SIZE_MAX;
  stream.window.observe(now, {.unacknowledged = static_cast<std::size_t>(unacknowledged),
                              .segment_bytes = info->tcpi_snd_mss,
                              .least_round_trip = micros(std::min(info->tcpi_min_rtt, info->tcpi_rtt))});
  return stream.window.room(now);
}

void StreamSender::write(NodeId to, Stream& stream) {
  if (self_.role == Role::kServer && to.role == Role::kServer) {
    stream.idle_at = local_now() + kIdleAfter;
    next_idle_at_ = std::min(next_idle_at_, stream.idle_at);
  }
  std::size_t room = to.role == Role::kServer && stream.is_proven() ? room_in(stream) : SIZE_MAX;
  std::array<iovec, 256> parts;
  std::size_t count = 0;
  for (; count < std::min(parts.size(), stream.pieces.size()) && room > 0; ++count) {
    const std::size_t skip = count == 0 ? stream.written : 0;
    const std::size_t length = std::min(stream.pieces[count].size() - skip, room);
    parts[count] = {.iov_base = stream.pieces[count].data() + skip, .iov_len = length};
    room -= length;
  }
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = count};
  if (const ssize_t written = sendmsg(stream.socket.get(), &message, MSG_NOSIGNAL); written >= 0) {
    consume(stream, written);
    stream.window.note_written(written, stream.queued_bytes > 0);
  } else if (errno != EAGAIN) {
    return drop_after_error(to, stream);
  }
  if (const bool blocked = !stream.pieces.empty(); blocked != stream.blocked) {
    stream.blocked = blocked;
    loop_.change(stream.socket, blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
  if (stream.blocked && room == 0) loop_.rest(stream.socket);  // No event tells of acknowledgements.
}

// A partition stalls one old connection. A narrow link also stalls each that follows.
void StreamSender::drop_after_error(NodeId to, const Stream& stream) {
  if (errno == ETIMEDOUT && stream.is_proven() && local_now() < stream.opened + kStallRemembered)
    stalls_until_[to] = local_now() + kStallRemembered;
  if (errno == ETIMEDOUT || (!stream.is_proven() && is_failing(to))) note_failure(to, stream);
  drop(to);
}

void StreamSender::note_failure(NodeId to, const Stream& stream) {
  failures_[to] = {stream.address, local_now() + kShunned};
}

void StreamSender::drop(NodeId to) {
  const auto found = streams_.find(to);
  queued_bytes_ -= found->second.queued_bytes;
  loop_.forget(found->second.socket);
  streams_.erase(found);
}

}  // namespace tidegate
