#pragma once

#include <optional>
#include <span>
#include <vector>

#include "audit/account.h"
#include "audit/report.h"

// Each figure and promise, for one group and direction.
namespace tidegate::audit {

// What an audit found in one account. The checks fill it in, in the order of their declarations.
struct Findings {
  std::vector<Breach> breaches;

  Finding worst_strict;
  Range worst_strict_range;
  Finding worst_loose;
  Finding longest_excess;
  Coverage strict_coverage;
  Coverage loose_coverage;

  std::vector<UnleasedSpell> unleased;

  std::optional<Finding> floor;
  Spans floor_scored;  // Second by second, under a majority.
  Spans floor_judged;  // By any of the floor's rules.
  Coverage floor_coverage;

  std::vector<Recovery> recoveries;
  GroupLoss loss;
  GroupDrops under_cap;
  std::optional<Unfairness> unfairness;
  std::array<GroupDelay, kDelayClasses.size()> delays;
  Finding most_overdue;

  std::vector<std::pair<const TimedChange*, Duration>> change_delays;
  std::vector<const TimedChange*> lost_changes;
};

void check_windows(const Run& run, const Account& account, Findings& findings);
void check_unleased(const Run& run, const Account& account, Findings& findings);
void check_headless_floor(const Run& run, const Account& account, Findings& findings);
void check_room(const Run& run, const Account& account, Findings& findings);  // The floor under the cap.
void check_floor(const Run& run, const Account& account, Findings& findings);
void measure_recoveries(const Run& run, const Account& account, Findings& findings);
void measure_shortfall(const Run& run, const Account& account, Findings& findings, Shortfall& breakdown);
void measure_loss_under_cap(const Run& run, std::span<const Account> tangle, const Account& account,
                            Findings& findings);
void measure_unfairness(const Run& run, const Account& account, Findings& findings);

// Measures how long changes took to bind, and blames earlier breaches on the changes that they show undone.
void check_changes(const Run& run, const Account& account, Findings& findings);

// The upper bounds on addresses that move between two groups, whose packets neither account is sure of.
void check_moves(const Run& run, std::span<const Account> tangle, Findings& findings);

// The same as check_changes() for addresses that a change left in no group, which no account covers.
void check_removals(const Run& run, std::span<const std::uint32_t> rows, std::span<const PacketCount> packets,
                    Findings& findings);

// Checks the answers of the admin API against the changes acknowledged before them.
void check_reads(const Run& run, Findings& findings);

[[nodiscard]] Trace trace(const Run& run, const Account& account);

}  // namespace tidegate::audit
