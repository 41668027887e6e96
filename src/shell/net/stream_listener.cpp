#include "net/stream_listener.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <new>

#include "net/clock.h"
#include "net/crowd.h"
#include "net/frame.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxSilentStrangers = 256;
constexpr std::size_t kMaxStrangersOfOneName = 32;
constexpr std::size_t kBlockBytes = std::size_t{64} << 10;
constexpr std::size_t kLengthBytes = 4;
static_assert(kFrameOverhead <= kHandshakeBytes, "in the clear, a connection opens with an empty frame");

std::size_t announced_length(std::string_view bytes) {
  std::uint32_t length = 0;
  std::memcpy(&length, bytes.data(), sizeof length);
  return ntohl(length);
}

}  // namespace

StreamListener::StreamListener(EventLoop& loop, Fd listener, Sessions& sessions, FrameHandler handler)
    : loop_(loop),
      listener_(std::move(listener)),
      self_(sessions.credentials().self),
      sessions_(sessions),
      handler_(std::move(handler)),
      block_(kBlockBytes, '\0') {
  loop_.watch(listener_, EventLoop::Lane::kBulk, [this] { accept_one(); });
}

StreamListener::~StreamListener() {
  while (!streams_.empty()) drop(streams_.begin()->first);
  loop_.forget(listener_);
}

void StreamListener::accept_one() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    const bool will_pass = errno == EAGAIN || (errno == EMFILE && drop_a_stranger());
    if (!will_pass) loop_.rest(listener_);
    return;
  }
  const Serial serial = next_serial_++;
  loop_.watch(socket, EventLoop::Lane::kBulk, [this, serial] { read(serial); });
  streams_[serial].host = peer_of(socket.get());
  streams_[serial].socket = std::move(socket);
  add_stranger(serial, std::nullopt);
  read(serial);
}

void StreamListener::read(Serial serial) {
  Stream& stream = streams_.at(serial);
  const ssize_t count = recv(stream.socket.get(), block_.data(), block_.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) {
    if (!stream.partial.empty()) handler_({});
    drop(serial);
    return;
  }
  try {
    stream.partial.append(block_.data(), count);
  } catch (const std::bad_alloc&) {
    handler_({});
    return drop(serial);
  }
  std::string_view rest = stream.partial;
  if (!take_frames(serial, stream, rest)) return drop(serial);
  if (rest.size() < stream.partial.size())
    std::string(rest).swap(stream.partial);  // Also gives back the room that a long frame took.
  if (stream.proven) frame_arriving_at_ = stream.partial.empty() ? kLongAgo : local_now();
}

bool StreamListener::take_frames(Serial serial, Stream& stream, std::string_view& bytes) {
  while (bytes.size() >= kLengthBytes) {
    const std::size_t length = announced_length(bytes);
    if (length > (stream.proven ? kLongestStreamFrame + Cipher::kTagBytes : kHandshakeBytes)) {
      handler_({});
      return false;
    }
    if (bytes.size() < kLengthBytes + length) break;
    const std::string_view frame = bytes.substr(kLengthBytes, length);
    if (stream.proven) {
      if (std::string room; !handler_(stream.answerer.open(local_now(), sessions_, frame, room)))
        return false;
    } else if (!(stream.sender ? take_proof(serial, stream, frame) : take_greeting(serial, stream, frame))) {
      return false;
    }
    bytes.remove_prefix(kLengthBytes + length);
  }
  return true;
}

bool StreamListener::take_greeting(Serial serial, Stream& stream, std::string_view bytes) {
  const Opened greeting = stream.answerer.greet(local_now(), sessions_, bytes);
  if (!handler_(greeting)) return false;
  stream.sender = greeting.frame.sender;
  strangers_[std::nullopt].erase(serial);
  add_stranger(serial, stream.sender);
  // If that fails, no proof will come.
  send(stream.socket.get(), stream.answerer.answer().data(), stream.answerer.answer().size(), MSG_NOSIGNAL);
  return true;
}

bool StreamListener::take_proof(Serial serial, Stream& stream, std::string_view bytes) {
  if (!stream.sender || !stream.answerer.is_proof(sessions_, bytes)) {
    handler_({});
    return false;
  }
  if (const auto old = by_sender_.find(*stream.sender); old != by_sender_.end()) drop(old->second);
  by_sender_[*stream.sender] = serial;
  strangers_[stream.sender].erase(serial);
  stream.proven = true;
  if (self_.role == Role::kAllocator && stream.sender->role == Role::kAllocator) {
    // The log must not wait for its turn among a thousand servers' connections.
    loop_.forget(stream.socket);
    loop_.watch(stream.socket, EventLoop::Lane::kUrgent, [this, serial] { read(serial); });
  }
  return true;
}

// Each name has its own room, so that a flood cannot end the connections of others before their proofs come.
void StreamListener::add_stranger(Serial serial, std::optional<NodeId> claim) {
  std::set<Serial>& alike = strangers_[claim];
  if (alike.size() >= (claim ? kMaxStrangersOfOneName : kMaxSilentStrangers)) drop_one_of(alike);
  alike.insert(serial);
}

bool StreamListener::drop_a_stranger() {
  const auto most =
      std::ranges::max_element(strangers_, {}, [](const auto& each) { return each.second.size(); });
  if (most == strangers_.end() || most->second.empty()) return false;
  drop_one_of(most->second);
  return true;
}

void StreamListener::drop_one_of(const std::set<Serial>& strangers) {
  drop(*next_to_give_way(strangers, [this](Serial serial) { return streams_.at(serial).host; }));
}

void StreamListener::drop(Serial serial) {
  const auto found = streams_.find(serial);
  const std::optional<NodeId> sender = found->second.sender;
  if (sender && found->second.proven) by_sender_.erase(*sender);
  strangers_[sender].erase(serial);
  loop_.forget(found->second.socket);
  streams_.erase(found);
}

}  // namespace tidegate
