#include "config/feed/table_lender.h"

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

constexpr Duration kChunkGap = 2ms;
constexpr Duration kBorrowerPatience = 300ms;

// A chunk's index is one of these in its top bits, and below them a place within that part.
enum Part : std::uint8_t { kLiveLimits, kLiveMembers, kStagedLimits, kStagedMembers, kParts };
constexpr unsigned kPlaceBits = 28;

std::optional<std::uint32_t> copy_limits(const GroupTable& table, GroupId from, wire::TableEdit& edit) {
  const GroupId end = std::min(table.slots(), from + kGroupsPerChunk);
  for (GroupId id = from; id < end; ++id) {
    if (table.limits(id) != GroupLimits{}) append_limits(id, table.limits(id), edit);
  }
  return end < table.slots() ? std::optional(end) : std::nullopt;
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

void TableLender::tick(Instant now, ConfigVersion version) {
  if (now < next_deadline()) return;
  const wire::ChunkRequest request = *std::exchange(request_, std::nullopt);
  if (version == 0 || version < request.at_least() || tables_.backlog() || tables_.changing()) return;
  send_at_ = now + kChunkGap;

  const bool resumes = request.version() == version && request.edition() == edition_;
  wire::Envelope envelope;
  wire::TableChunk& chunk = *envelope.mutable_feed()->mutable_chunk();
  chunk.set_index(resumes ? request.index() : 0);
  chunk.set_edition(edition_);
  wire::Delta delta;
  delta.set_version(version);
  if (chunk.index() == 0) {
    *delta.mutable_region() = to_spec(tables_.region());
    if (!copy_shape(tables_.live(), *delta.mutable_live())) return;
    if (tables_.staged().slots() > 0 && !copy_shape(tables_.staged(), *delta.mutable_staged())) return;
  }
  chunk.set_next(copy_chunk(tables_, chunk.index(), delta));
  chunk.set_delta(delta.SerializeAsString());
  if (chunk.next() == 0) free_at_ = now;
  outbox_.send(borrower_, envelope);
}

}  // namespace tidegate
