#include "config/tables/table_room.h"

#include <algorithm>
#include <numeric>

#include "config/group.h"

namespace tidegate {
namespace {

// A table that grows moves 14 entries for each that is added. For this many, that takes about a third of a
// second.
constexpr std::size_t kMostUnannounced = 250'000;

constexpr std::size_t kMostEntries = 8 * kMaxCommandMembers;

// Whether a command is only announced is part of its result, so that goes by the stride of the first release.
constexpr unsigned kDecidingStride = 4;

wire::TableRoom growth(std::span<const Revision> revisions, unsigned stride) {
  TableRoom added;
  TableRoom removed;
  for (const Revision& revision : revisions) {
    for (const Prefix& member : revision.added) added.add(member, stride);
    for (const Prefix& member : revision.removed) removed.add(member, stride);
  }
  wire::TableRoom room;
  for (std::size_t i = 0; i < added.entries.size(); ++i)
    room.add_entries(
        static_cast<std::uint32_t>(added.entries[i] - std::min(added.entries[i], removed.entries[i])));
  return room;
}

}  // namespace

std::optional<wire::TableRoom> room_for(std::span<const Revision> revisions) {
  const wire::TableRoom room = growth(revisions, kDecidingStride);
  if (std::reduce(room.entries().begin(), room.entries().end(), std::size_t{0}) <= kMostUnannounced)
    return std::nullopt;
  return growth(revisions, kBlockStride);
}

TableRoom to_room(const wire::TableRoom& message) {
  TableRoom room;
  for (int i = 0; i < std::min<int>(message.entries_size(), room.entries.size()); ++i)
    room.entries[i] = std::min<std::size_t>(message.entries(i), kMostEntries);
  return room;
}

}  // namespace tidegate
