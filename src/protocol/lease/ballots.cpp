#include "lease/ballots.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidegate::lease {

void Ballots::raise(Ballot ballot, ShardSet shards) {
  if (ballot == 0) return;
  shards &= ~above(ballot - 1);
  if (shards.none()) return;
  for (Entry& entry : entries_) entry.shards &= ~shards;
  const auto emptied = std::ranges::remove(entries_, ShardSet{}, &Entry::shards);
  entries_.erase(emptied.begin(), emptied.end());
  auto* const place = std::ranges::lower_bound(entries_, ballot, std::greater{}, &Entry::ballot);
  if (place != entries_.end() && place->ballot == ballot) {
    place->shards |= shards;
  } else {
    entries_.insert(place, {ballot, shards});
  }
}

void Ballots::merge(const wire::Ballots& ballots, ShardSet only) {
  for (int i = 0; i < std::min(ballots.ballots_size(), ballots.shards_size()); ++i)
    raise(ballots.ballots(i), only & ShardSet(ballots.shards(i)));
}

void Ballots::write(wire::Ballots& ballots) const {
  ballots.Clear();
  for (const Entry& entry : entries_) {
    ballots.add_ballots(entry.ballot);
    ballots.add_shards(entry.shards.to_ullong());
  }
}

ShardSet Ballots::with(Ballot ballot) const {
  const auto* const entry = std::ranges::find(entries_, ballot, &Entry::ballot);
  return entry == entries_.end() ? ShardSet{} : entry->shards;
}

ShardSet Ballots::above(Ballot ballot) const {
  ShardSet shards;
  for (const Entry& entry : entries_) {
    if (entry.ballot > ballot) shards |= entry.shards;
  }
  return shards;
}

ShardSet Ballots::owned_by(NodeId replica) const {
  ShardSet shards;
  for (const Entry& entry : entries_) {
    if (owner_of(entry.ballot) == replica) shards |= entry.shards;
  }
  return shards;
}

std::string list_of(ShardSet shards) {
  std::string list;
  for (ShardId first = 0; first < kMaxShards; ++first) {
    if (!shards[first]) continue;
    ShardId last = first;
    while (last + 1 < kMaxShards && shards[last + 1]) ++last;
    list += fmt::format("{}{}", list.empty() ? "" : ", ", first);
    if (last > first) list += fmt::format("-{}", last);
    first = last;
  }
  return list;
}

}  // namespace tidegate::lease
