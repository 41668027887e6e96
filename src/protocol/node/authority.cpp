#include "node/authority.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate {
namespace {

// An allocator that runs has answered a starting server by then.
constexpr Duration kAllocatorsGoFirst = 300ms;

// A peer that has the signed changes has passed them on by then.
constexpr Duration kChangesComeWithin = 500ms;

std::uint64_t version_shown(const wire::Envelope& message) {
  const wire::LeaseMessage& lease = message.lease();
  return std::max({lease.roll_call_reply().version(), lease.pledge().version(), lease.proof().version(),
                   message.feed().deltas().newest()});
}

bool may_tell_allocator(const wire::LeaseMessage& message) {
  return message.has_heartbeat() || message.has_reminder_request() || message.reserve_notice().is_hearsay();
}

bool may_tell_peer(NodeId from, const wire::LeaseMessage& message) {
  if (message.has_reserve_notice()) {
    return std::ranges::all_of(message.reserve_notice().entries(),
                               [&](const auto& entry) { return entry.server() == from.index; });
  }
  if (message.has_proof()) return micros(message.proof().hold_us()) <= lease::kLongestPledge;
  return message.has_reminder() || message.has_roll_call() || message.has_roll_call_reply() ||
         message.has_pledge_request() || message.has_pledge() || message.has_proof_request();
}

bool may_tell_allocator(const wire::TelemetryMessage& message) {
  if (message.has_question()) return message.question().has_time() || message.question().has_interval();
  const wire::Answer& answer = message.answer();
  return !answer.has_inventory() && !answer.has_interval() && !answer.has_names() && !answer.has_holder() &&
         !answer.has_holding();
}

// A reminder does not count, as it also comes from an allocator that cannot hear this server.
bool serves(const wire::Envelope& message) {
  return message.led() && (message.lease().has_answer() || message.has_feed());
}

// A batch without deltas is an offer of the table.
bool lends(NodeId from, const wire::FeedMessage& feed) {
  return from.role == Role::kServer &&
         (feed.has_chunk() || (feed.has_deltas() && feed.deltas().deltas().empty()));
}

}  // namespace

bool may_say(NodeId from, NodeId to, const wire::Envelope& message) {
  if (from.role == Role::kAllocator) return true;
  if (message.led()) return false;
  const bool to_allocator = to.role == Role::kAllocator;
  switch (message.body_case()) {
    case wire::Envelope::kLease:
      return to_allocator ? may_tell_allocator(message.lease()) : may_tell_peer(from, message.lease());
    case wire::Envelope::kSlice:
      return !to_allocator || message.slice().server() == from.index;
    case wire::Envelope::kFeed:
      return !to_allocator || message.feed().has_delta_request() || message.feed().has_chunk_request();
    case wire::Envelope::kConsensus:
      return to_allocator && (message.consensus().has_testimony() || message.consensus().has_witness_rests());
    case wire::Envelope::kTelemetry:
      return !to_allocator || may_tell_allocator(message.telemetry());
    case wire::Envelope::BODY_NOT_SET:
      return true;
  }
  return false;
}

bool BorrowingRule::refuses(Instant now, NodeId from, const wire::Envelope& message) {
  if (serves(message)) served_at_ = now;
  return lends(from, message.feed()) && now < served_at_ + kAllocatorsGoFirst;
}

bool BorrowingRule::is_due(const wire::Envelope& message) const { return has_borrowed_ && serves(message); }

bool BorrowingRule::declines(Instant now, NodeId from, const wire::Envelope& message,
                             const Standing& standing) {
  has_forwarded_ |= standing.has_forwarded;
  if (std::exchange(version_, standing.version) != standing.version) {
    first_ahead_.reset();
    stuck_from_ = kNever;
  }
  if (from.role == Role::kServer && version_shown(message) > version_) {
    if (!first_ahead_) first_ahead_ = from;
    if (first_ahead_ != from || standing.peers == 1)
      stuck_from_ = std::min(stuck_from_, now + kChangesComeWithin);
  }
  if (!lends(from, message.feed())) return false;
  if (has_forwarded_ && now < stuck_from_) return true;
  has_borrowed_ |= message.feed().has_chunk();
  return false;
}

}  // namespace tidegate
