#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "lab/evidence.h"
#include "lab/site.h"

namespace tidegate::lab {

// Follows the counters of the nodes during the traffic.
class Observer {
 public:
  static constexpr Duration kPeriod = 100ms;

  Observer(const scenario::Scenario& scenario, const Site& site, Duration now);

  void look(Duration now);

  [[nodiscard]] const std::vector<Overflow>& overflows() const { return overflows_; }
  [[nodiscard]] Duration longest_core_wait() const { return longest_core_wait_; }
  [[nodiscard]] std::uint64_t crashes() const;       // Up to now, and not only to the last look.
  [[nodiscard]] std::optional<Costs> costs() const;  // From the first look to the last.

 private:
  struct Look {
    Duration at{};
    Duration lab_cpu{};
    std::vector<NodeReport> nodes;  // Servers, then allocators. Empty if the site cannot see into them.
  };

  [[nodiscard]] Look take_look(Duration now) const;
  [[nodiscard]] Duration core_wait(std::size_t server,
                                   const Look& now) const;  // Since the oldest recent look.

  const scenario::Scenario& scenario_;
  const Site& site_;
  Look first_;
  std::deque<Look> recent_;  // The last, and those up to Overflow::kCounterLag before it.
  std::vector<Overflow> overflows_;
  Duration longest_core_wait_{};
  std::vector<std::uint64_t> entries_;  // The total at each look.
};

}  // namespace tidegate::lab
