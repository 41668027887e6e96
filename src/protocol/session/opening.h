#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "allocate/accounts.h"
#include "base/region.h"
#include "ledger/ledger.h"

namespace tidegate {

// What a new owner knows of the servers that have not greeted it: from when it may hand out shares all the
// same, and how much of every cap it must withhold for them. journal/early-opening.md has the proof.
//
// Such a server may use anything until its short lease ends, and its last tokens leave a debt after that.
// From then on it has at most an even share until its grace ends, and owes at most half of one until its
// lease ends. One that says that it has no more than that already need not be waited for. The last owner's
// outlines, if they can be had, narrow all this for each cap: see journal/outlines.md.
class Opening {
 public:
  // No token of an earlier owner takes longer than `token_debt` to pay for. The Opening keeps `withheld` up
  // to date.
  Opening(Instant now, const Region& region, Duration token_debt, Withheld& withheld);

  [[nodiscard]] bool awaits(ServerIndex server) const {
    return server < awaited_.size() && awaited_[server].has_value();
  }

  // Neither its greeting nor the end of its lease is known.
  [[nodiscard]] bool is_held_up_by(ServerIndex server) const {
    return awaits(server) && awaited_[server].value_or(Awaited{}).lease_ends == kNever;
  }

  // These ignore a server that is not awaited. After a greeting, the ledgers cover it from `known_from` on.
  void note_short_lease_end(ServerIndex server, Instant ended_by);
  bool note_lease_end(ServerIndex server, Instant ended_by);  // Returns whether that is news.
  void note_most_held(ServerIndex server, Share share, Instant tokens_paid_by);
  void note_greeting(ServerIndex server, Instant known_from);

  // Before the opening. It then waits only for the debt of the outlines' floor.
  void inherit(std::shared_ptr<const OutlineBook> outlines);

  // Call it at the opening, before anything is handed out. It gives the accounts what the outlines add.
  void brief(Instant now, Shard shard, Accounts& accounts);

  // kNever until every server has greeted or is known to hold little.
  [[nodiscard]] Instant earliest() const;

  // The most that a server keeps of a slice if it greets after the opening.
  [[nodiscard]] Share largest_late_slice() const { return even_; }

 private:
  struct Awaited {
    Instant short_lease_ends = kNever;
    Instant tokens_paid_by = kNever;
    Instant lease_ends = kNever;
    Instant grace_ends = kNever;
  };

  [[nodiscard]] Awaited* find(ServerIndex server);
  void note_tokens_paid(ServerIndex server, Instant paid_by);
  void free_sooner(Share amount, Instant& end, Instant sooner);

  Withheld& withheld_;
  Duration longest_debt_;
  Duration token_debt_;  // Of a cap without an outline.
  std::shared_ptr<const OutlineBook> outlines_;
  Instant earlier_sessions_end_;
  Share even_;
  Share for_debts_;  // Withheld for each awaited server until its lease ends...
  Share for_grace_;  // ...and until its grace ends.
  Share room_;       // What the default slices leave of a cap.

  std::vector<std::optional<Awaited>> awaited_;  // By index.
  std::multiset<Instant> tokens_paid_by_;        // Of each of them.
};

}  // namespace tidegate
