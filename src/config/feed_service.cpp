#include "config/feed_service.h"

#include <algorithm>

namespace tidegate {
namespace {

// A change after a quiet spell leaves at once; a stream of them leaves in rounds this far apart.
constexpr Duration kRoundGap = 20ms;

// A snapshot pins the groups that have changed since, so few are kept, and not for long.
constexpr Duration kSnapshotIdleLifetime = 5s;
constexpr Duration kSnapshotSharedFor = 1s;
constexpr std::size_t kMaxSnapshots = 32;

}  // namespace

void FeedService::receive(Instant now, NodeId from, const wire::FeedMessage& message) {
  if (machine_.version() == 0) return;
  if (message.has_chunk_request()) {
    waiting_.erase(from);
    send_chunk(now, from, message.chunk_request());
  } else if (message.has_delta_request()) {
    const ConfigVersion after = message.delta_request().after();
    // One that has missed only what the coming round holds can wait for it.
    if (after < std::min(answered_version_, machine_.version())) {
      waiting_.erase(from);
      outbox_.send(from, machine_.deltas().answer(after));
    } else {
      waiting_[from] = after;
    }
  }
}

void FeedService::tick(Instant now) {
  if (answered_version_ != machine_.version() && now >= next_round_) answer_waiting(now);
  std::erase_if(offered_,
                [&](const Offered& offered) { return now >= offered.last_used + kSnapshotIdleLifetime; });
}

Instant FeedService::next_deadline() const {
  Instant deadline = answered_version_ != machine_.version() ? next_round_ : kNever;
  for (const Offered& offered : offered_)
    deadline = std::min(deadline, offered.last_used + kSnapshotIdleLifetime);
  return deadline;
}

void FeedService::answer_waiting(Instant now) {
  answered_version_ = machine_.version();
  next_round_ = now + kRoundGap;
  wire::Envelope answer;
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    const auto [server, after] = *entry;
    if (after >= answered_version_) {
      ++entry;
      continue;
    }
    if (!answer.has_feed() || answer.feed().deltas().after() != after)
      answer = machine_.deltas().answer(after);
    outbox_.send(server, answer);
    entry = waiting_.erase(entry);
  }
}

void FeedService::send_chunk(Instant now, NodeId to, const wire::ChunkRequest& request) {
  if (machine_.version() < request.at_least()) return;
  const auto resumed = std::ranges::find(offered_, request.version(),
                                         [](const Offered& offered) { return offered.snapshot.version(); });
  if (request.or_nothing() && resumed == offered_.end() && machine_.version() != request.version()) return;
  Offered& offered = resumed == offered_.end()
                         ? recent_snapshot(now, request.or_nothing() ? request.version() : request.at_least())
                         : *resumed;
  offered.last_used = now;
  const std::size_t index = offered.snapshot.version() == request.version() ? request.index() : 0;
  wire::Envelope envelope;
  if (offered.snapshot.fill(index, *envelope.mutable_feed()->mutable_chunk())) outbox_.send(to, envelope);
}

FeedService::Offered& FeedService::recent_snapshot(Instant now, ConfigVersion at_least) {
  if (!offered_.empty()) {
    Offered& newest = offered_.back();
    const ConfigVersion version = newest.snapshot.version();
    if (version == machine_.version() || (version >= at_least && now < newest.taken + kSnapshotSharedFor))
      return newest;
  }
  if (offered_.size() == kMaxSnapshots)
    offered_.erase(std::ranges::min_element(offered_, {}, &Offered::last_used));
  return offered_.emplace_back(Offered{TableSnapshot(machine_.view()), now, now});
}

}  // namespace tidegate
