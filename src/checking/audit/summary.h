#pragma once

#include <map>
#include <set>
#include <vector>

#include "audit/checks.h"
#include "audit/delay.h"

namespace tidegate::audit {

// Gathers findings into a report. Given the same findings in the same order, it gives the same report.
class Summary {
 public:
  explicit Summary(const Run& run) : run_(run) {}

  void add(Findings findings);
  void add(const Shortfall& part);
  void add(const DelayCounts& part);
  [[nodiscard]] Report finish() &&;

 private:
  void add_delays(Findings& findings);
  void rank_losses();
  void rank_recoveries();
  void count_changes();
  void measure_safe_share_coverage();
  void judge_waits();

  const Run& run_;
  Report report_;
  DelayCounts delays_;
  std::vector<GroupLoss> losses_;
  std::vector<Recovery> recoveries_;
  std::map<const TimedChange*, Duration> change_delays_;
  std::set<const TimedChange*> lost_changes_;
};

}  // namespace tidegate::audit
