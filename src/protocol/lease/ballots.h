#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "lease/terms.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// For each shard, the highest of some ballots. One ballot covers many shards, so the list is short.
class Ballots {
 public:
  struct Entry {
    Ballot ballot = 0;
    ShardSet shards;

    bool operator==(const Entry&) const = default;
  };

  // Gives `ballot` to those of `shards` that have a lower one.
  void raise(Ballot ballot, ShardSet shards);
  void merge(const wire::Ballots& ballots, ShardSet only = kEveryShard);
  void clear() { entries_.clear(); }
  void write(wire::Ballots& ballots) const;

  [[nodiscard]] ShardSet with(Ballot ballot) const;
  [[nodiscard]] ShardSet above(Ballot ballot) const;  // above(0) are the shards that have any.
  [[nodiscard]] ShardSet owned_by(NodeId replica) const;
  [[nodiscard]] Ballot highest() const { return entries_.empty() ? 0 : entries_.front().ballot; }

  // Highest first. No shard is in two entries, and no entry is without one.
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.end(); }

  bool operator==(const Ballots&) const = default;

 private:
  absl::InlinedVector<Entry, 6> entries_;
};

// Such as "0-3, 8".
[[nodiscard]] std::string list_of(ShardSet shards);

}  // namespace tidegate::lease
