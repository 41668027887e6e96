#include "daemon/data_port.h"

#include "net/clock.h"
#include "net/event_loop.h"
#include "packet/vxlan.h"
#include "police/policer.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kLongestDatagram = 9216;  // A 9,000-byte packet and its headers.
constexpr std::size_t kMaxHeldBytes = std::size_t{32} << 20;

// Linux's default socket buffer holds this many of the longest, so a shorter batch rules out an overflow.
constexpr std::size_t kCrowdedBatch = 12;

}  // namespace

DataPort::DataPort(const DataSocket& socket, HeldDatagrams& held, ServerHost& host)
    : node_(host.node()),
      counters_(host.counters()),
      held_(held),
      inlet_(socket.inlet),
      batch_(kBatchSize, kLongestDatagram),
      sender_(socket.outlet ? socket.outlet : socket.inlet, socket.next_hop) {}

void DataPort::serve() {
  Instant turn_end = kNever;
  Instant now;
  do {
    // A batch of their own, so that new packets do not share the short deadline of their tokens.
    now = send_released(read());
    turn_end = std::min(turn_end, now + kTurnLength);
    admit(now);
    now = send(now);
  } while (batch_.was_full() && now < turn_end);
}

Instant DataPort::send_released(Instant now) {
  release(now);
  return send(now);
}

void DataPort::serve_batch(NodeTurns& turns, const std::function<void()>& changed) {
  read();
  if (received_ == 0) return;
  NodeTurns::Turn turn = turns.begin_batch();
  admit(turn.now);
  if (!outgoing_.empty()) {
    const Instant deadline = node_.policer().overlapping_send_deadline();
    const Instant fence = std::min(deadline, turn.now + kFlightOverlap);
    node_.swap_flight(flight_);
    turns.take_off(fence);
    turn.lock.unlock();

    const std::size_t taken = sender_.send(outgoing_, deadline);
    // Booking a late batch takes a long turn, so waiting for a turn must not make one late.
    flight_.left_by = local_now();

    turn = turns.end_batch();
    node_.swap_flight(flight_);
    turns.land(fence);
    finish(turn.now, taken);
  } else {
    finish(turn.now, 0);
  }
  changed();
}

Instant DataPort::read() {
  const std::span<const std::string_view> datagrams = batch_.read(inlet_);
  received_ = datagrams.size();
  datagrams_.clear();
  headers_.clear();
  for (const std::string_view datagram : datagrams) {
    PacketHeader header;
    if (parse_vxlan(std::as_bytes(std::span(datagram)), header) != PacketFault::kNone) continue;
    datagrams_.push_back(datagram);
    headers_.push_back(header);
  }
  if (received_ >= kCrowdedBatch) overflowed_ = datagrams_overflowed(inlet_);
  const Instant now = local_now();
  pacer_.note_read(now, received_);
  return now;
}

void DataPort::admit(Instant now) {
  counters_.packets_received += received_;
  counters_.packets_malformed += received_ - datagrams_.size();
  counters_.packets_overflowed += overflowed_ - std::exchange(overflowed_counted_, overflowed_);
  decisions_.resize(headers_.size());
  node_.admit(now, headers_, decisions_);
  for (std::size_t i = 0; i < decisions_.size(); ++i) {
    if (decisions_[i].verdict == Verdict::kForward) outgoing_.push_back(datagrams_[i]);
    if (decisions_[i].verdict == Verdict::kHold) hold(decisions_[i].ticket, datagrams_[i]);
  }
}

void DataPort::hold(Ticket ticket, std::string_view datagram) {
  if (ticket >= held_.by_ticket.size()) held_.by_ticket.resize(ticket + 1);
  if (held_.bytes + datagram.size() > kMaxHeldBytes) return;
  held_.by_ticket[ticket] = datagram;
  held_.bytes += datagram.size();
}

void DataPort::release(Instant now) {
  released_.clear();
  node_.release(now, released_);
  for (const Decision& decision : released_) {
    std::string datagram = std::exchange(held_.by_ticket[decision.ticket], {});
    held_.bytes -= datagram.size();
    if (decision.verdict != Verdict::kForward) continue;
    if (datagram.empty()) {
      ++counters_.packets_cancelled;
    } else {
      leaving_.push_back(std::move(datagram));
    }
  }
  outgoing_.assign(leaving_.begin(), leaving_.end());
}

// The node hears of a batch with nothing to send as well, or it would take the next for a late one.
Instant DataPort::send(Instant now) {
  std::size_t taken = 0;
  if (!outgoing_.empty()) {
    taken = sender_.send(outgoing_, node_.send_deadline());
    now = local_now();
  }
  finish(now, taken);
  return now;
}

void DataPort::finish(Instant now, std::size_t taken) {
  node_.sent(now);
  counters_.packets_forwarded += taken;
  counters_.packets_cancelled += outgoing_.size() - taken;
  outgoing_.clear();
  leaving_.clear();
}

}  // namespace tidegate
