#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "telemetry/billing/usage_book.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

// Copies from the other replicas' books what this one lacks: everything after a lost disk, and otherwise what
// they had from servers that are gone. It visits one peer at a time, one question at a time. Throws
// StorageError, after which it starts again.
class Reconciler {
 public:
  Reconciler(UsageBook& book, Gatherer& gatherer, std::int64_t most_spare_bytes)
      : book_(book), gatherer_(gatherer), most_spare_bytes_(most_spare_bytes) {}

  void set_region(std::vector<NodeId> peers, wire::Roster roster);
  void tick(Instant now, Second second);
  [[nodiscard]] Instant next_deadline() const;

  // The next round comes soon, and copies the names.
  void want_names() { wants_names_ = true; }

  // That peer has restored a backup. The next round comes soon, and looks at the whole book.
  void want_all(NodeId peer) {
    wants_all_ = true;
    copied_.erase(peer);
  }

  // Whether it is copying what a peer has restored. Books always differ in their last intervals.
  [[nodiscard]] bool follows_restore() const {
    return is_after_restore_ && !visits_.empty() && visits_.front().wanted.size() > 2;
  }

  // Whether the book is fit to bill from, and for an empty one to go by.
  [[nodiscard]] bool is_whole() const {
    return book_.is_whole() && !book_.has_damage() && rounds_to_mend_ == 0;
  }

  // The peers whose books it has gone through from end to end, and kept up with since.
  [[nodiscard]] const std::set<NodeId>& copied() const { return copied_; }

  // The other side.
  [[nodiscard]] wire::Answer answer(const wire::Question& question);

 private:
  using Take = std::function<void(const wire::Answer&)>;

  struct Visit {
    NodeId peer;
    std::optional<Serial> names_after;
    std::optional<Second> inventory_from;
    std::deque<Second> wanted;
    bool merging = false;   // The first of those could not be adopted, so its spares are wanted.
    bool whole = true;      // The peer has said so in every answer.
    bool unmerged = false;  // It has bytes that only it can give, in an interval that could not be adopted.
  };

  [[nodiscard]] Instant next_step() const;
  void begin_round(Instant now, Second second);
  void end_visit(Instant now, const Visit& visit);
  [[nodiscard]] bool lacks_for_good(Second start, const Coverage& theirs);
  void end_round(Instant now, Second second);
  void settle_roster(Instant now, Second second);
  void found();  // No book was whole before this one.
  void drop_shared_spares();
  void discard_damage(Instant now);
  void ask_whether_region_is_new(Instant now);
  void ask_names(Instant now, Second second, Visit& visit);
  void ask_inventory(Instant now, Visit& visit);
  void ask_interval(Instant now, Second second, Visit& visit);
  void ask(Instant now, const wire::Question& question, Take take);

  UsageBook& book_;
  Gatherer& gatherer_;
  std::int64_t most_spare_bytes_;
  std::vector<NodeId> peers_;
  wire::Roster roster_;
  std::map<std::uint16_t, Span> late_starts_;  // Those that every peer so far in this round has booked.
  wire::Roster roster_of_round_;               // As it began.
  std::uint64_t unseen_roster_ = 0;            // A version that no book had followed, in an earlier round.
  std::map<Second, std::map<NodeId, std::int64_t>>
      digests_;  // The peers', in this round, where spares are kept.
  std::set<NodeId> copied_;
  std::map<NodeId, Instant> unmerged_since_;
  std::deque<Visit> visits_;  // What remains of this round. The first is under way.
  bool in_round_ = false;
  bool is_thorough_ = false;  // This round looks at the whole book.
  bool vouched_ = false;      // A whole book has been copied in this round.
  bool wants_names_ = false;
  bool wants_all_ = false;
  bool is_after_restore_ = false;  // This round.
  std::uint64_t stand_ins_seen_ = 0;
  Instant round_began_ = kLongAgo;
  int rounds_to_mend_ = 0;
  Second first_second_ = 0;
  Instant next_discard_ = kLongAgo;
  Instant next_seal_ = kLongAgo;
  Instant next_step_ = kLongAgo;
  Instant next_thorough_round_ = kLongAgo;
};

}  // namespace tidegate::telemetry
