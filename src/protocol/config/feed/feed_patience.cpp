#include "config/feed/feed_patience.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

constexpr int kMaxDoublings = 3;
constexpr Duration kLongestChunkTime = 2s;

// So many bytes that come twice earn one more kForChunk.
constexpr std::size_t kRepeatedBytesPerStep = std::size_t{16} << 10U;

// A server that is current must turn to another replica in time to keep its lease, so it earns only so many
// steps. It forgets them once no delta has come twice for a while.
constexpr std::size_t kMostStepsWhileCurrent = 3;
constexpr Duration kRepeatsRememberedFor = 10s;

// Half the time for which a server may be behind.
constexpr Duration kSlowMessage = 500ms;

}  // namespace

void FeedPatience::note_repeat(Instant now, std::size_t bytes, bool is_current) {
  repeated_bytes_ += bytes;
  last_repeat_ = now;
  if (is_current) limit_repeats(now);
}

// A message that trickles in may come quicker from another node, so the server asks once more. If that does
// not help, its own link is the slow one. It then waits for as long as parts keep coming.
Instant FeedPatience::note_part(Instant at, int unanswered, bool is_current) {
  if (at > std::exchange(last_part_, at) + kLongestChunkTime) first_part_ = at;
  first_part_ = std::min(first_part_, at);
  const Duration taken = at - first_part_;
  if (!is_current && (unanswered > 0 || was_message_slow_))
    return at + std::clamp(taken, was_message_slow_ ? kSlowMessage : kForChunk, kLongestChunkTime);
  return taken < kSlowMessage ? at + kForChunk : kLongAgo;
}

void FeedPatience::note_whole_message(Instant now) {
  const Instant first_part = std::exchange(first_part_, kNever);
  was_message_slow_ = now < last_part_ + kLongestChunkTime && now - kSlowMessage >= first_part;
}

void FeedPatience::note_chunk_time(Duration time) {
  chunk_time_ = std::clamp<Duration>(time, 0s, kLongestChunkTime);
}

void FeedPatience::note_current(Instant now) {
  limit_repeats(now);
  was_load_slow_ = false;
}

void FeedPatience::limit_repeats(Instant now) {
  const bool is_recent = now < last_repeat_ + kRepeatsRememberedFor;
  repeated_bytes_ = is_recent ? std::min(repeated_bytes_, kMostStepsWhileCurrent * kRepeatedBytesPerStep) : 0;
}

Duration FeedPatience::queue_time() const {
  const auto steps = static_cast<std::int64_t>(repeated_bytes_ / kRepeatedBytesPerStep);
  const Duration shown = std::min<Duration>(steps * kForChunk, kLongestChunkTime);
  return std::max<Duration>(shown, was_load_slow_ ? 2 * chunk_time_ : 0s);
}

Duration FeedPatience::for_later_chunk(int unanswered) const {
  return kForChunk * (1 + std::min(unanswered, kChunkRetries)) + 2 * chunk_time_;
}

// The answer to an unanswered request may be queued ahead of this one's. A current server cannot wait for
// that, as it must turn to another replica in time to keep its lease.
Duration FeedPatience::for_deltas(int unanswered, bool in_pieces, bool is_current) const {
  const int answers = unanswered > 0 && !is_current ? 2 : 1;
  const Duration queued = std::max(queue_time(), std::min(answers * queue_time(), kLongestChunkTime));
  return queued + (in_pieces ? kForChunk : kForDeltas) * (1 << std::min(unanswered, kMaxDoublings));
}

}  // namespace tidegate
