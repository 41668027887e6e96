#pragma once

#include <map>
#include <optional>

#include "consensus/raft/log.h"
#include "consensus/replica.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Finds out, without a leader or a majority, how far the stable entries can reach. Such an entry is on every
// voter, and so in this log if it is the longest of a majority, or else half of the witnesses know of it.
//
// It asks the witnesses as a gate does, but sets no fence, so what it finds holds only as of the asking.
class WitnessPoll {
 public:
  // `seed` is the nonce of this process's gate.
  WitnessPoll(Instant now, std::uint64_t seed, const Log& log, Messenger& messenger)
      : log_(log), messenger_(messenger), started_at_(now), first_nonce_(seed + 1) {}

  void on_testimony(Instant now, NodeIndex server, const wire::Testimony& testimony);

  // Asks again, unless it has just done so.
  void ask(Instant now);

  // `led` is the last term in which this process was the leader. If it has been `current`, it knows of all
  // that its earlier processes knew to be stable.
  [[nodiscard]] Horizon horizon(Index applied, Term led, bool current) const;

  // The newest entry of this log that a leader has told one witness to be stable, or that half of them know
  // of; else zero. This replica may never have been told that it is stable, or have forgotten that.
  [[nodiscard]] Index shown_stable() const;

  // The most versions that the stable entries after `applied` can take. None unless this log can tell.
  [[nodiscard]] std::optional<std::uint64_t> versions_between(Index applied, Index up_to) const;

  // Every witness has answered a question that was asked then, or later.
  [[nodiscard]] Instant all_answered_as_of() const;

 private:
  // When the newest question that it answered was asked.
  struct Evidence {
    Instant testified = kLongAgo;
    Instant informed = kLongAgo;
    Position position;  // Its newest as an informed witness, and the list that came with it.
    Position list;
  };

  void learn_witnesses(const wire::ListEntry& entry);
  [[nodiscard]] Position newest_that_counts() const;
  [[nodiscard]] Index known_to_half() const;
  [[nodiscard]] Instant answered_as_of() const;
  [[nodiscard]] Index last_command(Index after, Index up_to) const;

  const Log& log_;
  Messenger& messenger_;
  Instant started_at_;
  std::uint64_t first_nonce_;  // Each later one tells the time since the start.
  Instant ask_at_ = kLongAgo;

  wire::WitnessSet witnesses_;  // The newest list that anybody has named.
  Position witnesses_position_;
  std::map<NodeIndex, Evidence> testimonies_;
  Position witnessed_;
  Position witnessed_change_;  // The last up to `witnessed_` that is no report of events, or a later entry.
  wire::SavedChange saved_;
};

}  // namespace tidegate::consensus
