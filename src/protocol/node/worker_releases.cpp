// What becomes of the packets that a Worker holds.
#include <algorithm>
#include <utility>

#include "node/worker.h"

namespace tidegate {
namespace {

// A release with little room still looks at so many lines, and passes so many waiters on to the control
// thread.
constexpr std::size_t kFewestWaitersServed = 256;

constexpr auto kFullPacket = static_cast<std::size_t>(tuning::kFullPacket);

// TCP fills over half of its lane, so that stays busy for so long without its thread.
constexpr Duration kLongestRefusalGap = tuning::kBatchSpan / 2;
constexpr Duration kLongestExcuse = 2 * tuning::kTcpQueue;

// The promised hold ends a little later, which leaves time for the way out. Only a cap with huge trains
// passes a packet that it has held for longer than usual.
[[nodiscard]] Instant must_leave_by(const HeldLines::Packet& packet, Instant decided_at) {
  if (packet.is_overtaken()) return kLongAgo;
  const Instant came_at = packet.came_at;
  const bool is_huge = decided_at > came_at + tuning::kLongestHold + tuning::kTimerSlack;
  return came_at + (is_huge ? tuning::kLongestHugeHold : tuning::kLongestHold) + tuning::kTimerSlack * 3 / 2;
}

}  // namespace

std::size_t Worker::release(Instant now, std::span<Decision> released) {
  if (held_.size() == 0) return 0;
  begin(now);
  std::size_t count = 0;
  for (Reply reply; count < released.size() && replies_.pop(reply);)
    released[count++] = take_reply(now, reply, /*is_prompt=*/false);
  steps_left_ = std::max(kFewestWaitersServed, released.size() - count);
  for (HeldLines::Line* const line : held_.begin_turn(steps_left_)) {
    if (steps_left_ == 0) break;
    count += serve_waiters(now, *line, released.subspan(count));
  }
  held_.end_turn();
  if (talkers_) talkers_->release(released.first(count));
  return count;
}

// Order is kept only within a line, so a packet whose address has changed group or ceiling must not leave.
// Only a look-up can tell: later packets go by a changed table before its version says so.
bool Worker::drop_if_regrouped(const PacketHeader& header, const Charge& charge) {
  const Charge present = charge_of(header);
  if (present.source == charge.source && present.destination == charge.destination) return false;
  outcomes_.lose(charge, PacketOutcomes::kUnsent);
  return true;
}

bool Worker::drop_if_overdue(Instant now, Instant leave_by, const Charge& charge) {
  if (now >= leave_by) outcomes_.lose(charge, PacketOutcomes::kUnsent);
  return now >= leave_by;
}

Decision Worker::take_reply(Instant now, const Reply& reply, bool is_prompt) {
  ++replies_taken_;
  const HeldLines::Packet packet = held_[reply.decision.ticket];
  const Charge charge{packet.line->source, packet.line->destination, packet.header.length};
  const Instant leave_by = must_leave_by(packet, reply.decided_at);
  --packet.line->deferred;
  held_.remove(reply.decision.ticket);
  if (reply.is_unjudged) outcomes_.lose(charge, PacketOutcomes::kUnsent);
  if (!passes(reply.decision.verdict)) return reply.decision;
  if (drop_if_overdue(now, leave_by, charge)) return {Verdict::kDrop, reply.decision.ticket};
  if (!is_prompt && drop_if_regrouped(packet.header, charge)) return {Verdict::kDrop, reply.decision.ticket};
  outcomes_.pass(packet.header, charge);
  note_leave_by(reply.decision.ticket, std::min(leave_by, reply.token_end));
  if (!has_payments_) revocations_ = reply.revocations;
  has_payments_ |= std::min(reply.slices_deadline, reply.token_end) != kNever;
  slices_deadline_ = std::min(slices_deadline_, reply.slices_deadline);
  return reply.decision;
}

void Worker::note_leave_by(Ticket ticket, Instant time) {
  leave_by_ticket_[ticket] = time;
  leave_by_ = std::min(leave_by_, time);
}

// For replies that all answer packets of the admission that wrote `decisions`.
void Worker::take_prompt_replies(std::span<Decision> decisions) {
  replies_.consume_all([&](const Reply& reply) {
    decisions[held_[reply.decision.ticket].place] = {
        take_reply(reply.decided_at, reply, /*is_prompt=*/true).verdict};
    if (talkers_) talkers_->release({&reply.decision, 1});
  });
}

std::size_t Worker::serve_waiters(Instant now, HeldLines::Line& line, std::span<Decision> released) {
  std::size_t count = 0;
  line.lacks_room = false;
  // A batch keeps its room in the lane until it has left, and its thread from reading. So offloaded packets
  // count by their bytes.
  const std::size_t bytes_at_end = held_.bytes() - std::min(held_.bytes(), steps_left_ * kFullPacket);
  for (; line.first_waiting != HeldLines::kNone && count < released.size() && steps_left_ > 0;
       --steps_left_) {
    if (line.deferred > 0 && !must_defer(now, line)) break;
    if (held_.bytes() < bytes_at_end && line.waiting_tcp > 0) {
      counters_.behind_at.set(now);
      break;
    }
    const Ticket ticket = line.first_waiting;
    const PacketHeader& header = held_[ticket].header;
    const Charge charge{line.source, line.destination, header.length};
    if (line.deferred == 0) policer_.stop_waiting(charge);
    LanePolicer::Ruling ruling{Verdict::kDrop};
    const std::uint32_t version = table_version();
    const Instant leave_by = must_leave_by(held_[ticket], kLongAgo);
    if (line.abandoned) {
      policer_.drop(now, header, charge);
    } else if (now < bulletin_.serves_until.get() && !drop_if_overdue(now, leave_by, charge) &&
               !drop_if_regrouped(header, charge)) {
      ruling = line.deferred > 0 ? LanePolicer::Ruling{Verdict::kHold} : rule(now, header, charge);
    }
    const LaneQueue queue =
        ruling.verdict == Verdict::kHold ? policer_.queue_at(ruling.overflowed) : LaneQueue::kNone;
    if (queue != LaneQueue::kNone && may_wait_on(now, held_[ticket])) {
      policer_.start_waiting(now, header, charge);
      policer_.note_wait(now, ruling.overflowed, now - held_[ticket].came_at);
      line.lacks_room = true;
      break;
    }
    held_.stop_waiting(line);
    if (ruling.verdict == Verdict::kHold && queue == LaneQueue::kThenDrop) {
      policer_.drop(now, header, charge);
      ruling.verdict = Verdict::kDrop;
    } else if (ruling.verdict == Verdict::kHold) {
      defer(now, ticket, ruling.overflowed);
      continue;
    }
    if (passes(ruling.verdict) && table_version() != version && drop_if_regrouped(header, charge))
      ruling.verdict = Verdict::kDrop;
    if (passes(ruling.verdict)) {
      outcomes_.pass(header, charge);
      note_leave_by(ticket, leave_by);
      if (header.is_tcp()) line.side_traffic.count_passed_tcp(header.length);
    }
    held_.remove(ticket);
    released[count++] = {ruling.verdict, ticket};
  }
  return count;
}

// A lane's queue drops at its head, by age. So it needs to know neither the lane's rate nor what other lines
// and workers hold. It leaves half of the tickets to packets that have no lane.
//
// Age stands for the bytes ahead only while the lane is busy. After a stall of this thread it counts afresh,
// or a queue that was never too long would be dropped whole.
bool Worker::may_wait_on(Instant now, HeldLines::Packet& packet) {
  HeldLines::Line& line = *packet.line;
  if (now > std::exchange(line.refused_at, now) + kLongestRefusalGap) line.refused_since = now;
  if (held_.size() > kMaxHeldPackets / 2 || held_.bytes() > most_held_bytes_) return false;
  const Instant due =
      std::clamp(line.refused_since, packet.came_at, packet.came_at + kLongestExcuse) + tuning::kTcpQueue;
  if (now < due) return true;
  packet.is_spared =
      packet.is_spared || (!packet.header.is_tcp() && line.side_traffic.try_spare(packet.header.length));
  return packet.is_spared && now < due + tuning::kLightQueue;
}

bool Worker::has_releases() const {
  return replies_.read_available() > 0 ||
         std::ranges::any_of(held_.with_waiters(), [&](const HeldLines::Line* line) {
           return (line->deferred == 0 && !line->lacks_room) || must_defer(kNever, *line);
         });
}

}  // namespace tidegate
