// What a successor must know of an owner's books, if servers fall silent with that owner. The owner has each
// outline recorded on a majority of replicas before it acts on it. journal/outlines.md has the proof.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/group.h"
#include "lease/terms.h"

namespace tidegate {

// A pool may owe so long without a word to the replicas.
inline constexpr Duration kUnrecordedDebt = 30ms;

// Within this time a token is used and paid for, and so is the last that an earlier owner can lend.
inline constexpr Duration kTokenPaidWithin = at_least(kLeaseLength + kLongestTokenDebt);

// Bounds on one cap. As it is made here it needs no record, and says nothing that the floor does not.
struct Outline {
  static constexpr std::size_t kMostHolders = 256;  // So that it fits in a datagram.
  using Holders = std::optional<std::vector<std::uint16_t>>;

  Duration token_debt{};  // No token takes longer to pay for.
  Holders holders;        // Sorted. No other server holds or owes anything. If there is no list, any may.

  bool operator==(const Outline&) const = default;
};

struct OutlineEntry {
  // The floor of all a shard's caps. Only its debt counts.
  static constexpr CapId kFloor = cap_id(kNoGroup, Direction::kIngress);

  CapId cap = kFloor;
  Outline outline;
};

// The outlines of one shard.
struct OutlineBook {
  Outline floor{.token_debt = kLongestTokenDebt};
  absl::btree_map<CapId, Outline> caps;

  void apply(const OutlineEntry& entry);
};

// What the replicas have to tell the owner under one ballot.
struct OutlineNews {
  Ballot ballot = 0;
  std::vector<CapId> recorded;  // A majority has the last outlines of these.
  bool begins = false;          // It is to keep outlines from now on.

  // These cover all that earlier owners have done, or ever will.
  std::shared_ptr<const OutlineBook> inherited;
};

// Keeps one ledger within its recorded outline. An outline is widened before the act that needs it, and
// narrowed only when nothing is left of such acts. One version at a time is on its way to the replicas.
class OutlineKeeper {
 public:
  // These ask for a wider outline, unless it is wide enough, and return whether a majority has that.
  [[nodiscard]] bool allows_debt(Instant now, Duration debt);
  [[nodiscard]] bool allows_holder(std::uint16_t server);

  void review_debt(Instant now);

  // Ends a watch on the holders if it is due. Returns whether watch_holders() should start the next.
  [[nodiscard]] bool review_holders(Instant now);

  // These are charged now, and what others have given up is paid for by `paid_by`.
  void watch_holders(Instant now, std::vector<std::uint16_t> holders, Instant paid_by);
  void forget_holders();  // In place of that.

  // Returns true once for each version that take() would return.
  [[nodiscard]] bool take_call();
  [[nodiscard]] Outline take();
  void note_recorded();

  [[nodiscard]] Instant next_review() const;
  [[nodiscard]] bool at_rest() const;

 private:
  [[nodiscard]] bool is_settled() const { return !is_called_ && !is_changed_; }

  Outline wanted_;    // It covers `sent_`...
  Outline sent_;      // ...which covers `allowed_`.
  Outline allowed_;   // Every version from the last that a majority has covers it.
  Outline observed_;  // It covers all that was asked for during the present watches.
  Instant debt_watch_ends_ = kNever;
  Instant holder_watch_ends_ = kNever;
  bool is_changed_ = false;  // Since the last take().
  bool is_called_ = false;   // From take_call() to note_recorded().
};

}  // namespace tidegate
