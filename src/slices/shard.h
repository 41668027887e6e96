#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/timers.h"
#include "slices/account.h"
#include "slices/till.h"

namespace tidegate {

// The accounts of the caps that shard_of() sends here, and the order in which they are worked on.
//
// take_reports() and run_apart() may run in all shards at once. They read the Peers and the limits, and write
// only to this shard and its mail. A joint account, which has had packets between two caps, reaches into
// other shards, so its work is left to run_joint().
class alignas(kCacheLinePair) Shard {
 public:
  Shard(std::size_t index, Peers& peers, Desks& desks, const std::vector<GroupLimits>& limits,
        Instant overdrafts_from)
      : index_(index), peers_(peers), desks_(desks), limits_(limits), overdrafts_from_(overdrafts_from) {}

  // The server's session must stay as it is until take_reports(), which must come next after a joint ask.
  void queue(Instant now, std::uint16_t server, const ReportEntry& entry) {
    reports_.push_back({now, server, entry});
  }
  void take_reports();
  void run_apart(Instant now);
  void run_joint(Instant now);
  [[nodiscard]] bool has_reports() const { return !reports_.empty(); }
  [[nodiscard]] Instant next_run() const;

  // Call schedule() after changing an account.
  [[nodiscard]] Account* find(CapId cap) const;
  Account& open(Instant now, CapId cap);
  Account& open_joint(Instant now, CapId cap);
  void schedule(CapId cap);

  // These two schedule what they visit.
  void visit(AccountNumber number, absl::FunctionRef<void(Account&)> visitor);
  void for_each(absl::FunctionRef<void(Account&)> visitor);

  [[nodiscard]] Rate rate_of(CapId cap) const { return limits(cap).cap(direction_of(cap)); }
  [[nodiscard]] std::size_t size() const { return slots_.size() - free_numbers_.size(); }

  // These two gather until the caller empties them.
  std::uint64_t rebalances = 0;
  std::vector<Stranded> stranded;

 private:
  struct Slot {
    std::unique_ptr<Account> account;
    Instant wake_at = kNever;  // Its one entry in `timers_` that counts...
    Instant turn = kNever;     // ...and in `backlog_`.
    bool joint = false;
  };

  // Memory that is touched for the first time is slow, so it comes a page at a time: all at once stalled a
  // leader for longer than an election takes.
  static constexpr std::size_t kPageCaps = 256;
  struct Listing {
    Slot* slot = nullptr;  // Null while the cap has no account...
    Till till;             // ...and this serves it.
  };
  using Page = std::array<Listing, kPageCaps>;

  struct Queued {
    Instant at;
    std::uint16_t server = 0;
    ReportEntry entry;
  };

  [[nodiscard]] Listing& listing(CapId cap);
  [[nodiscard]] Slot* find_slot(CapId cap) const;
  void take_report(Instant now, std::uint16_t server, const ReportEntry& entry);
  void rebalance(Instant now, CapId cap);
  void serve(Instant now, CapId cap);
  [[nodiscard]] const GroupLimits& limits(CapId cap) const;

  std::size_t index_;
  Peers& peers_;
  Desks& desks_;
  const std::vector<GroupLimits>& limits_;
  Instant overdrafts_from_;

  std::vector<Queued> reports_;
  std::vector<std::unique_ptr<Page>> pages_;  // By CapId / kShards.
  std::deque<Slot> slots_;                    // By AccountNumber / kShards.
  std::vector<AccountNumber> free_numbers_;
  Timers<CapId> timers_;
  TimeQueue<CapId> backlog_;  // Rebalances that are due, by their turn.
  // The last turn taken. Turns count from it, so a long line does not hold up what is urgent.
  Instant line_time_;
  std::vector<CapId> woken_;
  std::vector<CapId> joint_rebalances_;
  std::vector<CapId> joint_woken_;
};

}  // namespace tidegate
