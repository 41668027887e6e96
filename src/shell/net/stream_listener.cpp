#include "net/stream_listener.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "net/frame.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxStrangers = 256;
constexpr std::size_t kBlockBytes = std::size_t{64} << 10;
constexpr std::size_t kLengthBytes = 4;

std::size_t announced_length(std::string_view bytes) {
  std::uint32_t length = 0;
  std::memcpy(&length, bytes.data(), sizeof length);
  return ntohl(length);
}

}  // namespace

StreamListener::StreamListener(EventLoop& loop, Fd listener, FrameHandler handler)
    : loop_(loop), listener_(std::move(listener)), handler_(std::move(handler)), block_(kBlockBytes, '\0') {
  loop_.watch(listener_, EventLoop::Lane::kBulk, [this] { accept_one(); });
}

StreamListener::~StreamListener() {
  while (!streams_.empty()) drop(streams_.begin()->first);
  loop_.forget(listener_);
}

void StreamListener::accept_one() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    if (errno == EAGAIN) return;
    return errno == EMFILE && !strangers_.empty() ? drop(*strangers_.begin()) : loop_.rest(listener_);
  }
  if (strangers_.size() >= kMaxStrangers) drop(*strangers_.begin());
  const Serial serial = next_serial_++;
  loop_.watch(socket, EventLoop::Lane::kBulk, [this, serial] { read(serial); });
  streams_[serial].socket = std::move(socket);
  strangers_.insert(serial);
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
  stream.partial.append(block_.data(), count);
  std::string_view rest = stream.partial;
  if (!take_frames(serial, stream, rest)) {
    drop(serial);
  } else if (rest.size() < stream.partial.size()) {
    std::string(rest).swap(stream.partial);  // Also gives back the room that a long frame took.
  }
}

bool StreamListener::take_frames(Serial serial, Stream& stream, std::string_view& bytes) {
  while (bytes.size() >= kLengthBytes) {
    const std::size_t length = announced_length(bytes);
    if (length > (stream.sender ? kLongestStreamFrame : kLongestGreeting)) {
      handler_({});
      return false;
    }
    if (bytes.size() < kLengthBytes + length) break;
    const std::optional<NodeId> sender = handler_(bytes.substr(kLengthBytes, length));
    if (!sender) return false;
    if (!stream.sender) recognise(serial, *sender);
    bytes.remove_prefix(kLengthBytes + length);
  }
  return true;
}

void StreamListener::recognise(Serial serial, NodeId sender) {
  if (const auto old = by_sender_.find(sender); old != by_sender_.end()) drop(old->second);
  by_sender_[sender] = serial;
  streams_.at(serial).sender = sender;
  strangers_.erase(serial);
}

void StreamListener::drop(Serial serial) {
  const auto found = streams_.find(serial);
  if (found->second.sender) by_sender_.erase(*found->second.sender);
  strangers_.erase(serial);
  loop_.forget(found->second.socket);
  streams_.erase(found);
}

}  // namespace tidegate
