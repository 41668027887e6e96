#include "config/feed/feed_service.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "config/feed/rounds.h"

namespace tidegate {
namespace {

// A round of an import to hundreds of servers is sent in parts of a millisecond or two.
constexpr std::size_t kBytesPerTurn = std::size_t{1} << 20U;
constexpr Duration kPauseInRound = 500us;

// A snapshot pins the groups that have changed since, so few are kept, and not for long. But a server
// that came back too late for each next chunk would start over for ever.
constexpr Duration kSnapshotIdleLifetime = 5s;
constexpr Duration kLongestWaitForReader = 60s;
constexpr Duration kSnapshotSharedFor = 1s;
constexpr std::size_t kMaxSnapshots = 32;

// Of chunks, in all. Past it they are built for each server that asks.
constexpr std::size_t kMostKeptBytes = std::size_t{128} << 20U;

}  // namespace

Instant FeedService::Offered::kept_until() const {
  return last_used + (readers.empty() ? kSnapshotIdleLifetime : kLongestWaitForReader);
}

void FeedService::receive(Instant now, NodeId from, const wire::FeedMessage& message) {
  if (machine_.version() == 0) return;
  if (message.has_chunk_request()) {
    on_chunk_request(now, from, message.chunk_request());
  } else if (message.has_delta_request()) {
    const wire::DeltaRequest& request = message.delta_request();
    downloads_.release(from);
    forget_reader(from);
    waiting_[from] = request;
    // One that has missed only what the coming round holds can wait for it.
    if (request.after() < std::min(answered_version_, machine_.version()) && go_on_at_ == kNever)
      go_on_at_ = now;
  }
}

void FeedService::on_chunk_request(Instant now, NodeId from, const wire::ChunkRequest& request) {
  waiting_.erase(from);
  if (machine_.version() < request.at_least()) return;
  if (downloads_.admit(now, from, request)) return send_chunk(now, from, request);
  wire::Envelope please_wait;
  please_wait.mutable_feed()->mutable_chunk();
  outbox_.send(from, please_wait);
}

void FeedService::tick(Instant now) {
  if (answered_version_ != machine_.version() && now >= next_round_ && !in_round_) {
    in_round_ = true;
    answered_version_ = machine_.version();
    next_round_ = now + round_gap(machine_.region());
    go_on_at_ = now;
  }
  if (now >= go_on_at_) {
    const bool more = answer_some();
    go_on_at_ = more ? now + kPauseInRound : kNever;
    in_round_ &= more;
    next_round_ = std::max(next_round_, now + kPauseInRound);
  }
  while (const auto admitted = downloads_.take(now)) send_chunk(now, admitted->first, admitted->second);
  if (!seeking_.empty() && now >= seek_at_) {
    const auto first = seeking_.extract(seeking_.begin());
    send_chunk(now, first.key(), first.mapped());
    seek_at_ = now + kPauseInRound;
  }
  const auto idlest = std::ranges::min_element(offered_, {}, &Offered::kept_until);
  if (idlest != offered_.end() && now >= idlest->kept_until()) retire(idlest);
}

void FeedService::forget_reader(NodeId server) {
  for (Offered& offered : offered_) offered.readers.erase(server);
}

void FeedService::retire(std::vector<Offered>::iterator offered) {
  spent_.push_back(std::make_shared<TableSnapshot>(std::move(offered->snapshot)));
  offered_.erase(offered);
}

Instant FeedService::next_deadline() const {
  Instant deadline = go_on_at_ == kNever && answered_version_ != machine_.version() ? next_round_ : go_on_at_;
  deadline = std::min(deadline, downloads_.next_deadline());
  if (!seeking_.empty()) deadline = std::min(deadline, seek_at_);
  for (const Offered& offered : offered_) deadline = std::min(deadline, offered.kept_until());
  return deadline;
}

// Says whether the round has more to send.
bool FeedService::answer_some() {
  std::size_t bytes = 0;
  absl::btree_map<std::tuple<ConfigVersion, std::uint32_t, std::uint32_t>, std::vector<wire::Envelope>>
      answers;
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    const auto& [server, request] = *entry;
    if (request.after() >= std::min(answered_version_, machine_.version())) {
      ++entry;
      continue;
    }
    if (bytes >= kBytesPerTurn) return true;
    std::vector<wire::Envelope>& answer = answers[{request.after(), request.piece(), request.batches()}];
    if (answer.empty()) answer = machine_.deltas().answer(request);
    for (const wire::Envelope& message : answer) {
      outbox_.send(server, message);
      bytes += message.ByteSizeLong();
    }
    entry = waiting_.erase(entry);
  }
  return false;
}

void FeedService::send_chunk(Instant now, NodeId to, const wire::ChunkRequest& request) {
  const auto resumed = std::ranges::find(offered_, request.version(),
                                         [](const Offered& offered) { return offered.snapshot.version(); });
  if (request.or_nothing() && resumed == offered_.end() && machine_.version() != request.version()) return;
  Offered& offered = resumed == offered_.end()
                         ? recent_snapshot(now, request.or_nothing() ? request.version() : request.at_least())
                         : *resumed;
  offered.last_used = now;
  forget_reader(to);
  if (!request.or_nothing()) offered.readers.insert(to);
  const bool resumes = offered.snapshot.version() == request.version() && request.edition() == 0;
  const std::size_t index = resumes ? request.index() : 0;
  if (!offered.snapshot.seek(index)) {
    seeking_[to] = request;
    return;
  }
  const auto chunk = offered.snapshot.chunk(index, kept_bytes() < kMostKeptBytes);
  if (chunk) outbox_.send(to, *chunk);
}

std::size_t FeedService::kept_bytes() const {
  std::size_t bytes = 0;
  for (const Offered& offered : offered_) bytes += offered.snapshot.kept_bytes();
  return bytes;
}

FeedService::Offered& FeedService::recent_snapshot(Instant now, ConfigVersion at_least) {
  if (!offered_.empty()) {
    Offered& newest = offered_.back();
    const ConfigVersion version = newest.snapshot.version();
    if (version == machine_.version() || (version >= at_least && now < newest.taken + kSnapshotSharedFor))
      return newest;
  }
  if (offered_.size() == kMaxSnapshots) retire(std::ranges::min_element(offered_, {}, &Offered::last_used));
  return offered_.emplace_back(Offered{TableSnapshot(machine_), now, now});
}

}  // namespace tidegate
