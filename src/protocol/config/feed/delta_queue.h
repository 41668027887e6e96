#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>

#include "base/group.h"
#include "base/time.h"
#include "config/feed/delta_log.h"

namespace tidegate {

// The deltas that a server has fetched and not yet applied.
//
// A server that has missed changes for long must not go by the versions in between: a later one may have
// undone theirs long ago. So it *gathers* deltas until it has a version that was lately the newest. If its
// source goes away first, the old table stays in force. If one of them may undo another, its table is
// *provisional* while it applies them.
class DeltaQueue {
 public:
  struct Incoming {
    DeltaPieces pieces;
    wire::Delta delta;  // Empty if they are malformed.
    std::atomic<bool> parsed = false;

    // It is parsed only as it is applied. It then takes the memory of the one before, which is in the cache.
    bool is_parsed_on_use = false;

    void parse();
    [[nodiscard]] bool is_ready();  // Whether `delta` may be read.
  };

  // Whose word of the newest version it takes to make the deltas due.
  enum class Need : std::uint8_t { kNone, kSource, kMajority };

  // Only while none is due.
  void add(std::shared_ptr<Incoming> incoming) { run_.deltas.push_back(std::move(incoming)); }

  // After each batch. `is_all` says that its source has no more.
  void offer(Instant now, bool is_all, Need need);

  // No change that was acknowledged before `as_of` has a higher version.
  void confirm(ConfigVersion version, Instant as_of);

  // Whether a majority or the owner has lately named the newest version.
  [[nodiscard]] bool is_confirmed(Instant now) const;
  [[nodiscard]] ConfigVersion goal() const { return goal_; }  // One that they have named.

  // Makes the deltas after `applied` due if they have become so, and returns whether they just have.
  [[nodiscard]] bool review(Instant now, ConfigVersion applied);
  [[nodiscard]] Instant next_review() const;

  // Makes the first so many due, as they lead to a version that a peer goes by, and forgets the others.
  void settle_for(std::size_t count);

  [[nodiscard]] std::size_t gathered() const { return run_.due ? 0 : run_.deltas.size(); }

  // The newest limits of each slot that the deltas have set since the last call.
  [[nodiscard]] std::map<GroupId, GroupLimits> take_new_limits();

  [[nodiscard]] bool is_due() const { return run_.due; }

  // The first that is due, or null if there is none or it must wait to be parsed.
  [[nodiscard]] Incoming* next();
  void pop(ConfigVersion version);  // Its own.
  void clear() { run_ = {}; }

  // In place of those two, for a table that packets cannot see. None until all that are due are parsed.
  [[nodiscard]] std::deque<std::shared_ptr<Incoming>> take_all();

  // From when next() returns the first delta that changes the live table until the last such is popped.
  [[nodiscard]] bool is_provisional() const { return run_.provisional; }

  // Whether that would last for over a few milliseconds. It is known once next() has returned the first
  // delta.
  [[nodiscard]] bool would_stop_for_long() const { return run_.is_heavy; }
  [[nodiscard]] ConfigVersion last_version() const { return run_.deltas.back()->delta.version(); }

 private:
  struct Run {
    std::deque<std::shared_ptr<Incoming>> deltas;
    Need need = Need::kNone;
    std::size_t looked_at = 0;  // By take_new_limits().
    std::size_t whole = 0;      // So many were all that a source had, first at `whole_at`.
    Instant whole_at = kNever;
    bool due = false;
    bool provisional = false;
    bool is_heavy = false;
    ConfigVersion first_live = 0;  // Zero unless one may undo another.
    ConfigVersion last_live = 0;
  };

  [[nodiscard]] bool is_parsed() const;
  void look_ahead();

  Run run_;
  ConfigVersion goal_ = 0;
  Instant goal_as_of_ = kLongAgo;
  Instant confirmed_as_of_ = kLongAgo;
};

}  // namespace tidegate
