// The part of the Transport that opens what comes, and answers handshakes.
#include "net/clock.h"
#include "net/transport.h"

namespace tidegate {

// Returns its sender if it is authentic, and no repeat.
std::optional<NodeId> Transport::take_datagram(std::string_view bytes, Instant now, const Origin& origin) {
  std::string room = std::move(room_);  // A delivery may lead here again.
  const Opened opened = sessions_->open(now, bytes, room);
  const bool is_taken = take(opened, now, origin);
  room_ = std::move(room);
  // Anybody can claim a name, so this goes by the address too, and only while that node is otherwise silent.
  if (opened.verdict == Opened::Verdict::kRefused && opened.answers.empty() && origin.source != nullptr &&
      bytes.size() >= kFrameOverhead) {
    const auto [version, claimed] = FrameHeader::read(bytes);
    const bool needs_no_session =
        version == kControlVersion ||
        (version == kSealedVersion && static_cast<SealedKind>(bytes[kHeaderBytes]) == SealedKind::kHello);
    const std::optional<Routes::Route> route = routes_.find(now, claimed);
    if (needs_no_session && route && route->address == *origin.source &&
        routes_.heard_for(now, claimed) == 0s)
      wrong_keys_.note(now, claimed);
  }
  return is_taken ? std::optional(opened.frame.sender) : std::nullopt;
}

bool Transport::take(const Opened& opened, Instant now, const Origin& origin) {
  using enum Opened::Verdict;
  if (!opened.answers.empty()) answer(opened, origin);
  const bool is_fresh = opened.verdict == kFresh;
  if (is_fresh) {
    wrong_keys_.forget(opened.frame.sender);
    take_frame(opened.frame, now, origin);
  } else if (opened.verdict == kEarly) {
    ++counters_.messages_shed;
  } else if (opened.verdict == kRefused) {
    ++counters_.messages_refused;
  }
  return is_fresh;
}

// The peer may have no route yet, or may have sent from a socket that it does not read.
void Transport::answer(const Opened& opened, const Origin& origin) {
  const NodeId peer = opened.frame.sender;
  if (is_cut(options_.self, peer) || is_cut(peer, options_.self)) return;
  const std::optional<Routes::Route> route = route_to(local_now(), peer);
  const Endpoint* const source = origin.source;
  const bool is_elsewhere =
      source != nullptr && (!route || (route->address != *source && route->second != *source));
  for (const std::string& datagram : opened.answers) {
    if (route) send_datagram(0, peer, *route, datagram);
    if (route && route->second) send_datagram(1, peer, *route, datagram);
    if (is_elsewhere) send_datagram(*origin.network, peer, {.address = *source, .second = *source}, datagram);
  }
}

void Transport::take_frame(const Frame& frame, Instant now, const Origin& origin) {
  const auto [way, network, source] = origin;
  if (way == Way::kStream && !frame.is_feed_message() && !frame.payload.empty())
    unanswered_.erase(frame.sender);
  if (frame.is_feed_message()) {
    bypassing_.erase(frame.sender);
    if (way == Way::kDatagram) bypassing_.insert(frame.sender);
  }
  if (frame.is_reminder() && is_cut(frame.sender, options_.self)) return;
  std::optional<Duration> delay = options_.faults == nullptr || frame.is_reminder()
                                      ? 0ns
                                      : options_.faults->cross(frame.sender, options_.self, random_);
  if (delay && way == Way::kStream && options_.second && options_.faults != nullptr) {
    const std::optional<Duration> more =
        options_.faults->cross_on(*network, frame.sender, options_.self, random_);
    delay = more ? *delay + *more : more;
  }
  if (!delay || frame.payload.empty()) return;
  if (network && way == Way::kDatagram) paths_.note_arrival(now, frame.sender, *network);
  if (*delay == 0ns) {
    arrive(frame, now);
  } else if (!delayed_.push(now + *delay, frame)) {
    ++counters_.messages_shed;
  }
}

}  // namespace tidegate
