#include "config/feed/table_store.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr const char* kRecordName = "table";

// The notes are written with each change, so they must stay short. A new copy is made once the changes take a
// quarter of this.
constexpr std::size_t kMostNotedBytes = std::size_t{256} << 10U;

// Copying takes a tenth of the time at most, and is tried again no sooner than this.
constexpr int kRests = 9;
constexpr Duration kRetryGap = 250ms;

}  // namespace

void TableStore::recall(const wire::RestartNotes& notes, Instant lend_from) {
  if (notes.tables().empty()) return;
  has_file_ = true;
  if (recalled_.ParseFromString(disk_.read(kRecordName)) &&
      std::ranges::count(notes.tables(), recalled_.id()) > 0)
    lend_from_ = lend_from;
}

std::optional<ConfigVersion> TableStore::needs_changes_after() const {
  const std::optional<Copy>& oldest = stored_ ? stored_ : coming_;
  return oldest ? std::optional(oldest->version) : std::nullopt;
}

void TableStore::complete(wire::RestartNotes& notes) {
  if (!stored_ && !coming_) return;
  const std::size_t bytes = notes.deltas().ByteSizeLong();
  is_outdated_ = bytes > kMostNotedBytes / 4;
  for (std::optional<Copy>* const copy : {&stored_, &coming_}) {
    if (*copy && (*copy)->version < notes.deltas().after()) copy->reset();
    if (*copy) notes.add_tables((*copy)->id);
  }
  if (bytes > kMostNotedBytes) (stored_ ? stored_ : coming_).reset();
}

void TableStore::forget() {
  stored_ = coming_ = std::nullopt;
  wanted_.reset();
  lend_from_ = kNever;
}

void TableStore::send(NodeId to, const wire::Envelope& message) {
  if (to != self_ || !(message.feed().has_chunk() || message.feed().has_chunk_request()))
    return outbox_.send(to, message);
  letter_ = message.feed();
}

void TableStore::tick(Instant now, FeedClient& feed, bool is_current) {
  if (const std::optional<wire::FeedMessage> letter = std::exchange(letter_, std::nullopt))
    letter->has_chunk() ? take(now, feed, letter->chunk()) : lend(now, feed, letter->chunk_request());
  if (!feed.loaded()) {
    if (now < lend_from_) return;
    wire::FeedMessage offer;
    offer.mutable_deltas()->set_newest(recalled_.version());
    return feed.receive(now, self_, offer);
  }
  lend_from_ = kNever;
  if (!recalled_.chunks().empty()) wire::StoredTable().Swap(&recalled_);
  if (!is_current || is_writing_ || now < next_try_) return;
  if (feed.region().outage_policy == OutagePolicy::kStop) {
    forget();
    if (has_file_) write(std::nullopt, "");
  } else if (!stored_ || is_outdated_) {
    if (!wanted_) began_ = now;
    if (!wanted_) wanted_.emplace();
    borrow(now, feed);
  }
}

void TableStore::lend(Instant now, FeedClient& feed, const wire::ChunkRequest& request) {
  const auto chunk = std::ranges::find(recalled_.chunks(), request.index(), &wire::TableChunk::index);
  if (chunk == recalled_.chunks().end()) return;
  wire::FeedMessage message;
  *message.mutable_chunk() = *chunk;
  feed.receive(now, self_, message);
  if (chunk->next() == 0 && feed.version() == recalled_.version())
    stored_ = {recalled_.id(), recalled_.version()};
}

void TableStore::borrow(Instant now, FeedClient& feed) {
  next_try_ = now + kRetryGap;
  wire::FeedMessage message;
  *message.mutable_chunk_request() = *wanted_;
  feed.receive(now, self_, message);
}

// The lender starts again from the first chunk if the tables have changed under it.
void TableStore::take(Instant now, FeedClient& feed, const wire::TableChunk& chunk) {
  if (!wanted_ || (chunk.index() != 0 && chunk.index() != wanted_->index())) return;
  if (wire::Delta first; chunk.index() == 0 && first.ParseFromString(chunk.delta())) {
    wanted_->set_version(first.version());
    wanted_->set_edition(chunk.edition());
    bytes_.clear();
    later_ = 0;
  }
  wire::StoredTable part;
  *part.add_chunks() = chunk;
  later_ += chunk.later_size();
  wanted_->set_index(chunk.next());
  if (chunk.next() == 0) {
    part.set_id(++next_id_);
    part.set_version(wanted_->version() + later_);
  }
  part.AppendToString(&bytes_);
  if (chunk.next() != 0) return borrow(now, feed);
  wanted_.reset();
  write(Copy{part.id(), part.version()}, std::exchange(bytes_, {}));
}

// While it is written the notes name both copies, as a crash may leave either.
void TableStore::write(std::optional<Copy> copy, std::string bytes) {
  coming_ = copy;
  is_writing_ = true;
  has_file_ = copy.has_value();
  renew_notes_();
  disk_.write(kRecordName, std::move(bytes), [this](Instant now, const absl::Status& status) {
    is_writing_ = false;
    next_try_ = now + (has_file_ ? kRests * std::max(now - began_, status.ok() ? 0ns : Duration{1s}) : 0ns);
    // A write that has failed may have taken effect, but the next process checks the id.
    if (status.ok()) stored_ = coming_;
    if (status.ok()) is_outdated_ = false;
    coming_.reset();
    renew_notes_();
  });
}

}  // namespace tidegate
