#include "node/authority.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {
namespace {

// An allocator that runs has answered a starting server by then.
constexpr Duration kAllocatorsGoFirst = 300ms;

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
  if (message.led()) served_at_ = now;
  return lends(from, message.feed()) && now < served_at_ + kAllocatorsGoFirst;
}

bool BorrowingRule::declines(NodeId from, const wire::Envelope& message, bool has_forwarded) {
  has_forwarded_ |= has_forwarded;
  if (!lends(from, message.feed())) return false;
  has_borrowed_ |= !has_forwarded_ && message.feed().has_chunk();
  return has_forwarded_;
}

}  // namespace tidegate
