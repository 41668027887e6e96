#include "config/feed/table_lender.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "config/feed/table_shape.h"
#include "config/state/fleet.h"
#include "config/state/members.h"
#include "config/state/revision.h"

namespace tidegate {
namespace {

// Either takes a few tenths of a millisecond.
constexpr GroupId kGroupsPerChunk = 2048;
constexpr std::size_t kPiecesPerChunk = 8192;
constexpr int kChunksKeptAtOnce = 2;

// Of the changes since a kept copy: as much in one message as a server's log holds, and in all as a
// replica's.
constexpr std::size_t kLaterBytesPerChunk = std::size_t{1} << 20U;
constexpr std::size_t kMostLaterBytes = std::size_t{16} << 20U;

constexpr Duration kChunkGap = 2ms;
constexpr Duration kBorrowerPatience = 300ms;
constexpr Duration kCopyWantedFor = 5s;  // After each chunk.

// A chunk's index is one of these in its top bits, and below them a place within that part.
enum Part : std::uint8_t { kLiveLimits, kLiveMembers, kStagedLimits, kStagedMembers, kParts };
constexpr unsigned kPlaceBits = 28;

std::optional<std::uint32_t> copy_limits(const GroupTable& table, GroupId from, wire::TableEdit& edit) {
  GroupId id = from;
  for (std::size_t copied = 0; id < table.slots() && copied < kGroupsPerChunk; ++id, ++copied) {
    if (table.limits(id) == GroupLimits{}) continue;
    wire::GroupEdit& group = append_limits(id, table.limits(id), edit);
    const std::span<const Minimum> minimums = table.minimums().of(id);
    if (!minimums.empty()) write_minimums(minimums, group);
    copied += minimums.size();
  }
  return id < table.slots() ? std::optional(id) : std::nullopt;
}

std::optional<std::uint32_t> copy_members(const GroupTable& table, std::uint32_t from,
                                          wire::TableEdit& edit) {
  return table.addresses().scan(from, kPiecesPerChunk, [&](const Prefix& piece, GroupId holder) {
    append_member(*edit.mutable_pieces(), piece);
    edit.add_holders(holder);
  });
}

// A copy without the same dense ranges could not erase their prefixes later. So this says whether the peer
// will follow the plan.
bool copy_shape(const GroupTable& table, wire::TableEdit& edit) {
  const TablePlan plan = table.addresses().plan();
  *edit.mutable_shape() = to_shape(plan);
  return to_plan(edit.shape()).dense_ranges == plan.dense_ranges;
}

// Returns the index of the next chunk, or zero.
std::uint32_t copy_chunk(const ServerTables& tables, std::uint32_t index, wire::Delta& delta) {
  const std::uint32_t part = index >> kPlaceBits;
  const bool live = part < kStagedLimits;
  const auto copy = part == kLiveLimits || part == kStagedLimits ? copy_limits : copy_members;
  const auto next = copy(live ? tables.live() : tables.staged(), index & ((1U << kPlaceBits) - 1),
                         live ? *delta.mutable_live() : *delta.mutable_staged());
  if (next) return part << kPlaceBits | *next;
  const std::uint32_t parts = tables.staged().slots() == 0 ? kStagedLimits : kParts;
  return part + 1 < parts ? (part + 1) << kPlaceBits : 0;
}

}  // namespace

void TableLender::on_request(Instant now, NodeId from, const wire::ChunkRequest& request) {
  if (!is_free_for(now, from)) return;
  borrower_ = from;
  free_at_ = now + kBorrowerPatience;
  request_ = request;
}

std::optional<wire::TableChunk> TableLender::read_chunk(std::uint32_t index) const {
  if (tables_.backlog() || tables_.changing()) return std::nullopt;
  wire::Delta delta;
  delta.set_version(log_.newest());
  if (index == 0) {
    *delta.mutable_region() = to_spec(tables_.region());
    if (!copy_shape(tables_.live(), *delta.mutable_live())) return std::nullopt;
    if (tables_.staged().slots() > 0 && !copy_shape(tables_.staged(), *delta.mutable_staged()))
      return std::nullopt;
  }
  wire::TableChunk chunk;
  chunk.set_index(index);
  chunk.set_edition(edition_);
  chunk.set_next(copy_chunk(tables_, index, delta));
  chunk.set_delta(delta.SerializeAsString());
  return chunk;
}

std::optional<wire::TableChunk> TableLender::Kept::find(std::uint32_t index) const {
  const auto found = chunks.find(index);
  return found == chunks.end() ? std::nullopt : std::optional(found->second);
}

// A peer may get the last chunk as it was or as it becomes. Either leads it to a whole version.
void TableLender::Kept::add_change(std::string delta) {
  const std::size_t cost = delta.size() + sizeof(DeltaPieces) + sizeof(std::string);
  if (last_bytes + cost > kLaterBytesPerChunk) {
    wire::TableChunk& full = chunks.rbegin()->second;
    full.set_next(full.index() + 1);
    wire::Delta nothing;
    nothing.set_version(version);
    wire::TableChunk& fresh = chunks[full.next()];
    fresh.set_index(full.next());
    fresh.set_edition(full.edition());
    fresh.set_delta(nothing.SerializeAsString());
    last_bytes = 0;
  }
  ++leads_to;
  later_bytes += cost;
  last_bytes += cost;
  chunks.rbegin()->second.add_later(std::move(delta));
}

void TableLender::keep_changes() {
  while (kept_ && kept_->leads_to < log_.newest()) {
    if (!kept_->is_whole() || !log_.has_deltas_after(kept_->leads_to) || kept_->later_bytes > kMostLaterBytes)
      return kept_.reset();
    kept_->add_change(absl::StrJoin(log_.delta_after(kept_->leads_to), ""));
  }
}

bool TableLender::keep_some(Instant now) {
  if (being_copied_ != log_.newest() || now >= wanted_until_) return true;
  Kept& kept =
      kept_ && kept_->version == being_copied_ ? *kept_ : kept_.emplace(Kept{.version = being_copied_});
  for (int i = 0; i < kChunksKeptAtOnce && !kept.is_whole(); ++i) {
    const std::uint32_t index = kept.next();
    std::optional<wire::TableChunk> chunk = read_chunk(index);
    if (!chunk) return true;
    kept.chunks.emplace(index, *std::move(chunk));
  }
  return kept.is_whole();
}

void TableLender::tick(Instant now, ConfigVersion version) {
  if (now >= wanted_until_) kept_.reset();
  keep_changes();
  if (!request_ || now < send_at_) return;
  const wire::ChunkRequest request = *std::exchange(request_, std::nullopt);
  if (version == 0 || version < request.at_least()) return;

  const bool is_kept = kept_ && kept_->is_whole() && kept_->version >= request.at_least();
  const ConfigVersion copied = is_kept ? kept_->version : version;
  const std::uint32_t index =
      request.version() == copied && request.edition() == edition_ ? request.index() : 0;
  std::optional<wire::TableChunk> chunk = is_kept ? kept_->find(index) : read_chunk(index);
  if (!chunk) return;
  send_at_ = now + kChunkGap;
  wanted_until_ = now + kCopyWantedFor;
  being_copied_ = chunk->next() == 0 ? 0 : copied;
  if (chunk->next() == 0) free_at_ = now;
  if (chunk->next() == 0 && postscript_) postscript_(*chunk);
  wire::Envelope envelope;
  *envelope.mutable_feed()->mutable_chunk() = *std::move(chunk);
  outbox_.send(borrower_, envelope);
}

}  // namespace tidegate
