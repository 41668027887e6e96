#include "config/feed/table_snapshot.h"

#include <google/protobuf/arena.h>

#include "config/feed/gap_code.h"
#include "config/feed/table_shape.h"
#include "config/state/fleet.h"
#include "config/state/members.h"
#include "config/state/revision.h"

namespace tidegate {
namespace {

// Counted as packed members. A chunk takes a replica about a millisecond to build.
constexpr std::size_t kChunkBytes = std::size_t{256} << 10U;
constexpr std::size_t kBytesPerGroup = 32;
constexpr std::size_t kBytesPerCeiling = 96;
constexpr std::size_t kBytesPerMinimum = 32;
constexpr int kCutsAtOnce = 4;

std::vector<Minimum> minimums_to_send(const GroupPtr& group, const Region& region) {
  return minimums_in(region.level >= kSecondLevel ? group : nullptr);
}

// A group's offsets run through its packed members, and then through its ceilings.
std::size_t size_of(const Group& group) {
  return group.disjoint().size() + kBytesPerCeiling * group.ceilings.size();
}

// The first offset that is at least `distance` past `offset` and cuts no member.
std::size_t boundary_from(const Group& group, std::size_t offset, std::size_t distance) {
  if (offset + distance >= group.disjoint().size()) return offset + distance;
  const std::string members = group.disjoint().bytes(offset, distance + PackedList::kPieceBytes);
  std::string_view rest = members;
  while (members.size() - rest.size() < distance && take_member(rest)) {
  }
  return offset + members.size() - rest.size();
}

void append_part(const Group& group, std::span<const Minimum> minimums, std::size_t from, std::size_t to,
                 wire::TableEdit& edit) {
  const std::size_t member_bytes = group.disjoint().size();
  wire::GroupEdit& part = append_limits(group.id, group.limits, edit);
  part.set_added_gaps(to_gaps(group.disjoint().bytes(from, to - from)));
  if (from == 0 && !minimums.empty()) write_minimums(minimums, part);
  const auto ceilings_below = [&](std::size_t offset) {
    return (offset - std::min(offset, member_bytes)) / kBytesPerCeiling;
  };
  for (std::size_t i = ceilings_below(from); i < ceilings_below(to); ++i)
    append_new_ceiling(group, group.ceilings[i], edit);
}

}  // namespace

const GroupPtr& TableSnapshot::group_at(std::size_t position) const {
  return is_live(position) ? view_.groups[position] : view_.staged[position - view_.groups.extent()];
}

// Only a group that is larger than a chunk is cut.
TableSnapshot::Cut TableSnapshot::cut_after(Cut cut) const {
  for (std::size_t bytes = 0; cut.position < end() && bytes < kChunkBytes; cut = {cut.position + 1}) {
    const GroupPtr& group = group_at(cut.position);
    if (!group) continue;
    const std::size_t left = size_of(*group) - cut.offset;
    if (left > kChunkBytes) return {cut.position, boundary_from(*group, cut.offset, kChunkBytes - bytes)};
    bytes += kBytesPerGroup + left + kBytesPerMinimum * minimums_to_send(group, view_.region).size();
  }
  return cut;
}

std::string TableSnapshot::delta_of(std::size_t index) const {
  google::protobuf::Arena
      arena;  // Thousands of small allocations are slow in a heap that imports have churned.
  wire::Delta& delta = *google::protobuf::Arena::CreateMessage<wire::Delta>(&arena);
  delta.set_version(view_.version);
  if (index == 0) {
    *delta.mutable_region() = to_spec(view_.region);
    *delta.mutable_live()->mutable_shape() = to_shape(plans_.live);
    if (view_.staged.extent() > 0) *delta.mutable_staged()->mutable_shape() = to_shape(plans_.staged);
  }
  const Cut from = cuts_[index];
  const Cut to = cuts_[index + 1];
  for (std::size_t position = from.position; position < to.position + (to.offset > 0 ? 1 : 0); ++position) {
    const GroupPtr& group = group_at(position);
    if (!group) continue;
    append_part(*group, minimums_to_send(group, view_.region), position == from.position ? from.offset : 0,
                position == to.position ? to.offset : size_of(*group),
                is_live(position) ? *delta.mutable_live() : *delta.mutable_staged());
  }
  return delta.SerializeAsString();
}

bool TableSnapshot::seek(std::size_t index) {
  for (int cuts = 0; cuts_.size() - 1 <= index; ++cuts) {
    if (cuts_.size() > 1 && cuts_.back().position == end()) break;
    if (cuts == kCutsAtOnce) return false;
    cuts_.push_back(cut_after(cuts_.back()));
  }
  return true;
}

std::shared_ptr<const wire::Envelope> TableSnapshot::chunk(std::size_t index, bool keep) {
  while (!seek(index)) {
  }
  if (cuts_.size() - 1 <= index) return nullptr;
  kept_.resize(cuts_.size());
  if (kept_[index]) return kept_[index];
  auto envelope = std::make_shared<wire::Envelope>();
  wire::TableChunk& chunk = *envelope->mutable_feed()->mutable_chunk();
  chunk.set_index(static_cast<std::uint32_t>(index));
  chunk.set_next(cuts_[index + 1].position == end() ? 0 : chunk.index() + 1);
  chunk.set_delta(delta_of(index));
  if (keep) {
    kept_[index] = envelope;
    kept_bytes_ += chunk.delta().size();
  }
  return envelope;
}

}  // namespace tidegate
