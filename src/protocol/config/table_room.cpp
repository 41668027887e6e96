#include "config/table_room.h"

#include <algorithm>
#include <numeric>

#include "config/group.h"
#include "config/members.h"

namespace tidegate {
namespace {

// A table that grows moves 14 entries for each that is added. For this many, that takes about a third of a
// second.
constexpr std::size_t kMostUnannounced = 250'000;

constexpr std::size_t kMostEntries = 8 * kMaxCommandMembers;

}  // namespace

std::optional<wire::Command> room_command(const wire::Command& command) {
  TableRoom room;
  for (const wire::GroupChange& change : command.groups().changes()) {
    const auto lists = {&change.put().members(), &change.patch().add(), &change.patch().move()};
    for (const std::string* list : lists) {
      for (std::string_view packed = *list; const auto member = take_member(packed);) room.add(*member);
    }
  }
  if (std::reduce(room.entries.begin(), room.entries.end()) <= kMostUnannounced) return std::nullopt;
  wire::Command announcement;
  for (const std::size_t entries : room.entries)
    announcement.mutable_room()->add_entries(static_cast<std::uint32_t>(entries));
  return announcement;
}

TableRoom to_room(const wire::TableRoom& message) {
  TableRoom room;
  for (int i = 0; i < std::min<int>(message.entries_size(), room.entries.size()); ++i)
    room.entries[i] = std::min<std::size_t>(message.entries(i), kMostEntries);
  return room;
}

}  // namespace tidegate
