#include "session/joint_sender.h"

#include <google/protobuf/arena.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>

#include "session/bundler.h"

namespace tidegate {
namespace {

// Adds one of its `messages` to a serialized bundle. Requires that the message's size has just been taken.
void append(const wire::SliceMessage& message, std::string& bundle) {
  using google::protobuf::io::CodedOutputStream;
  constexpr char kTag = wire::SliceBundle::kMessagesFieldNumber << 3 | 2;
  const auto size = static_cast<std::uint32_t>(message.GetCachedSize());
  bundle.push_back(kTag);
  const std::size_t start = bundle.size();
  bundle.resize(start + CodedOutputStream::VarintSize32(size) + size);
  message.SerializeWithCachedSizesToArray(
      CodedOutputStream::WriteVarint32ToArray(size, reinterpret_cast<std::uint8_t*>(&bundle[start])));
}

}  // namespace

// What answers nothing would rather ride with the next answer, unless the link has been quiet.
Instant JointDatagram::departure() const {
  if (messages_.empty()) return kNever;
  if (awaited_ != 0) return due_ + patience_;
  return answers_ ? due_ : std::max(due_, departed_at_.get() + patience_);
}

void JointSender::add(Instant now, ServerIndex server, const Terms& terms,
                      std::span<wire::SliceMessage* const> messages) {
  JointDatagram& datagram = datagrams_[server];
  std::unique_lock lock(datagram.mutex_);
  for (const wire::SliceMessage* const message : messages) {
    const std::size_t size = Bundler::room_for(*message);
    while (!datagram.messages_.empty() && datagram.messages_.size() + size > Bundler::kMessageBytes) {
      send(now, server, lock);
      lock.lock();
    }
    append(*message, datagram.messages_);
    take_terms(datagram, terms);
  }
  timers_.wake(server, alarms_[server], datagram.departure());
}

// The server times the path by the echo. It must learn of the slowest thread's backlog, or it would repeat
// frames that only lie unread.
void JointSender::take_terms(JointDatagram& datagram, const Terms& terms) {
  datagram.route_ = terms.route;
  datagram.copies_ = std::max(datagram.copies_, terms.copies);
  datagram.due_ = std::min(datagram.due_, terms.due);
  datagram.patience_ = terms.patience;
  if (terms.path == nullptr) return;
  std::optional<PathGauge>& path = datagram.path_;
  if (!path || (datagram.answers_ ? terms.answers && terms.path->lags(*path)
                                  : terms.answers || terms.path->heard_at() > path->heard_at()))
    path = *terms.path;
  datagram.has_frames_ = true;
  datagram.answers_ |= terms.answers;
}

void JointSender::flush(Instant now) {
  const auto review = [&](ServerIndex server, Alarm& alarm) {
    std::unique_lock lock(datagrams_[server].mutex_);
    const Instant departure = datagrams_[server].departure();
    departure <= now ? send(now, server, lock) : timers_.wake(server, alarm, departure);
  };
  const std::uint32_t own = 1U << thread_;
  for (const ServerIndex server : finished_) {
    if (datagrams_[server].awaited_.fetch_and(~own) == own) review(server, alarms_[server]);
  }
  finished_.clear();
  timers_.run(now, [&](ServerIndex server) { return &alarms_[server]; }, review);
}

void JointSender::send(Instant now, ServerIndex server, std::unique_lock<std::mutex>& lock) {
  JointDatagram& datagram = datagrams_[server];
  leaving_.swap(datagram.messages_);
  datagram.messages_.clear();
  datagram.due_ = kNever;
  datagram.answers_ = false;
  datagram.departed_at_.set(now);
  const NodeId route = datagram.route_;
  const std::uint32_t copies = std::exchange(datagram.copies_, 1);
  std::optional<PathGauge> path = std::exchange(datagram.has_frames_, false) ? datagram.path_ : std::nullopt;
  lock.unlock();

  alignas(std::max_align_t) std::array<char, 16384> room;  // So that it takes nothing from the heap.
  google::protobuf::Arena arena(room.data(), room.size());
  wire::Envelope& envelope = *google::protobuf::Arena::CreateMessage<wire::Envelope>(&arena);
  wire::SliceBundle& bundle = *envelope.mutable_slice();
  bundle.ParseFromString(leaving_);
  bundle.set_server(server);
  bundle.set_owner(self_.index);
  for (std::uint32_t i = 0; i < copies; ++i) {
    if (path) path->label(now, bundle);
    outbox_.send(route, envelope);
  }
}

}  // namespace tidegate
