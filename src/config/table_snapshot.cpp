#include "config/table_snapshot.h"

#include "config/fleet.h"
#include "config/revision.h"

namespace tidegate {
namespace {

// A chunk takes a replica under a millisecond to fill.
constexpr std::size_t kChunkBytes = std::size_t{256} << 10U;
constexpr std::size_t kBytesPerGroup = 32;

}  // namespace

const GroupPtr& TableSnapshot::group_at(std::size_t position) const {
  return is_live(position) ? view_.groups[position] : view_.staged[position - view_.groups.extent()];
}

std::size_t TableSnapshot::cut_after(std::size_t position) const {
  for (std::size_t bytes = 0; position < end() && bytes < kChunkBytes; ++position) {
    if (const GroupPtr& group = group_at(position)) bytes += kBytesPerGroup + group->disjoint().size();
  }
  return position;
}

bool TableSnapshot::fill(std::size_t index, wire::TableChunk& chunk) {
  while (cuts_.size() <= index + 1) {
    if (cuts_.size() > 1 && cuts_.back() == end()) return false;
    cuts_.push_back(cut_after(cuts_.back()));
  }
  chunk.set_index(static_cast<std::uint32_t>(index));
  chunk.set_last(cuts_[index + 1] == end());
  wire::Delta& delta = *chunk.mutable_delta();
  delta.set_version(view_.version);
  if (index == 0) *delta.mutable_region() = to_spec(view_.region);
  for (std::size_t position = cuts_[index]; position < cuts_[index + 1]; ++position) {
    const GroupPtr& group = group_at(position);
    if (!group) continue;
    wire::TableEdit& edit = is_live(position) ? *delta.mutable_live() : *delta.mutable_staged();
    append_limits(group->id, group->limits, edit).set_added(std::string(group->disjoint()));
  }
  return true;
}

}  // namespace tidegate
