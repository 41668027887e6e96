#include "config/table_snapshot.h"

#include "config/fleet.h"
#include "config/gap_code.h"
#include "config/revision.h"
#include "config/table_shape.h"

namespace tidegate {
namespace {

// Counted as packed members. A chunk takes a replica about a millisecond to build.
constexpr std::size_t kChunkBytes = std::size_t{256} << 10U;
constexpr std::size_t kBytesPerGroup = 32;

}  // namespace

const GroupPtr& TableSnapshot::group_at(std::size_t position) const {
  return is_live(position) ? view_.groups[position] : view_.staged[position - view_.groups.extent()];
}

std::size_t TableSnapshot::cut_after(std::size_t position) const {
  for (std::size_t bytes = 0; position < end() && bytes < kChunkBytes; ++position) {
    if (const GroupPtr& group = group_at(position))
      bytes += kBytesPerGroup * (1 + group->ceilings.size()) + group->disjoint().size();
  }
  return position;
}

wire::Delta TableSnapshot::delta_of(std::size_t index) const {
  wire::Delta delta;
  delta.set_version(view_.version);
  if (index == 0) {
    *delta.mutable_region() = to_spec(view_.region);
    *delta.mutable_live()->mutable_shape() = to_shape(plans_.live);
    if (view_.staged.extent() > 0) *delta.mutable_staged()->mutable_shape() = to_shape(plans_.staged);
  }
  for (std::size_t position = cuts_[index]; position < cuts_[index + 1]; ++position) {
    const GroupPtr& group = group_at(position);
    if (!group) continue;
    wire::TableEdit& edit = is_live(position) ? *delta.mutable_live() : *delta.mutable_staged();
    append_limits(group->id, group->limits, edit).set_added_gaps(to_gaps(group->disjoint()));
    append_ceilings(nullptr, group.get(), edit);
  }
  return delta;
}

std::shared_ptr<const wire::Envelope> TableSnapshot::chunk(std::size_t index, bool keep) {
  while (cuts_.size() - 1 <= index) {
    if (cuts_.size() > 1 && cuts_.back() == end()) return nullptr;
    cuts_.push_back(cut_after(cuts_.back()));
  }
  kept_.resize(cuts_.size());
  if (kept_[index]) return kept_[index];
  auto envelope = std::make_shared<wire::Envelope>();
  wire::TableChunk& chunk = *envelope->mutable_feed()->mutable_chunk();
  chunk.set_index(static_cast<std::uint32_t>(index));
  chunk.set_next(cuts_[index + 1] == end() ? 0 : chunk.index() + 1);
  chunk.set_delta(delta_of(index).SerializeAsString());
  if (keep) {
    kept_[index] = envelope;
    kept_bytes_ += chunk.delta().size();
  }
  return envelope;
}

}  // namespace tidegate
