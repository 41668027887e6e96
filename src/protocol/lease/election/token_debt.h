// A pool lends ahead of its share, and pays that debt afterwards. A new owner cannot ask a silent server
// about its tokens, so it waits for as long as such a debt can last. To keep that wait short, an owner
// declares a limit to a majority of replicas before it lends, and the next owner reads it from a majority.
// journal/early-opening.md has the proof.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "lease/quorum.h"
#include "lease/terms.h"

namespace tidegate::lease {

// The limit is never lower, so that an ordinary burst waits for no roll call.
inline constexpr Duration kShortestTokenDebt = 30ms;

// What one replica remembers of one shard: the newest declaration in a roll call that it has confirmed.
class DeclaredDebt {
 public:
  // `ballot` is no lower than any before. A candidate declares zero, which changes nothing.
  void note(Ballot ballot, std::uint64_t stamp, Duration declared);
  void raise(Duration debt) { declared_ = std::max(declared_, debt); }
  [[nodiscard]] Duration get() const { return declared_; }

 private:
  Ballot ballot_ = 0;
  std::uint64_t stamp_ = 0;
  Duration declared_ = kLongestTokenDebt;  // The replica's earlier process may have confirmed anything.
};

// The side of a candidate or owner, under one ballot.
class DebtDeclarer {
 public:
  explicit DebtDeclarer(const Quorum& quorum) : quorum_(quorum), seats_(quorum.members().size()) {}
  void set_quorum(const Quorum& quorum);

  // A replica has confirmed the roll call that was sent at `asked`, and remembers `declared`.
  void hear(std::size_t seat, Instant asked, Duration declared);

  // Call it once, when a majority has been heard. Returns the limit that earlier owners had.
  Duration take_office(Instant now);

  // A pool has needed so long a debt. Returns whether that raises the declaration.
  bool need(Duration debt);

  // Lowers the limit if it has not been needed lately, and the declaration one period after that.
  void tick(Instant now);

  [[nodiscard]] Duration declared() const { return std::ranges::max(wanted_); }
  [[nodiscard]] Duration limit() const;

 private:
  struct Seat {
    bool has_answered = false;
    Duration declared{};
  };

  void start_period(Instant now);

  Quorum quorum_;
  std::vector<Seat> seats_;
  std::array<Duration, 3> wanted_{};  // In this period, and in the two before.
  Instant period_ends_ = kNever;
  Instant lowered_at_ = kLongAgo;  // Answers to earlier roll calls may overstate what a replica remembers.
};

}  // namespace tidegate::lease
