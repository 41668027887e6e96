#include "telemetry/explain/moves.h"

#include <cstdint>

#include "config/state/members.h"

namespace tidegate::telemetry {
namespace {

using Holder = wire::Answer::Holder;
using Cover = std::vector<Prefix>;

Cover within(const Prefix& subject, std::string_view packed) {
  Cover members;
  while (const std::optional<Prefix> member = take_member(packed)) {
    if (member->overlaps(subject)) members.push_back(member->contains(subject) ? subject : *member);
  }
  return cover_of(std::move(members));
}

Cover without(const Cover& cover, const Cover& holes) {
  return cover_of(cut_out(cover, holes, SIZE_MAX / 2).value_or(Cover{}));
}

// `from` and `to` are null for no group.
void add_move(const Transfer* from, const Transfer* to, const Cover& members,
              std::vector<Holder::Move>& moves) {
  if (members.empty()) return;
  Holder::Move& move = moves.emplace_back();
  if (from != nullptr) *move.mutable_from() = from->group;
  if (to != nullptr) *move.mutable_to() = to->group;
  append_member(*move.mutable_first_member(), members.front());
  move.set_member_count(members.size());
}

}  // namespace

Transfer transfer_within(const Prefix& subject, std::string_view departed, std::string_view arrived) {
  const Cover before = within(subject, departed);
  const Cover after = within(subject, arrived);
  return {.lost = without(before, after), .gained = without(after, before)};
}

std::vector<Holder::Move> moves_in(std::span<const Transfer> transfers) {
  std::vector<Transfer> unpaired(transfers.begin(), transfers.end());
  std::vector<Holder::Move> moves;
  for (Transfer& from : unpaired) {
    for (Transfer& to : unpaired) {
      if (!intersect(from.lost, to.gained)) continue;
      Cover rest = without(from.lost, to.gained);
      const Cover moved = without(from.lost, rest);
      add_move(&from, &to, moved, moves);
      from.lost = std::move(rest);
      to.gained = without(to.gained, moved);
    }
  }
  for (const Transfer& transfer : unpaired) {
    add_move(&transfer, nullptr, transfer.lost, moves);
    add_move(nullptr, &transfer, transfer.gained, moves);
  }
  return moves;
}

}  // namespace tidegate::telemetry
