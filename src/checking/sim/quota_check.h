#pragma once

#include <optional>
#include <vector>

#include "sim/admin.h"

namespace tidegate::sim {

// Sells quotas of a few seconds, alone and in a pool, and watches what the allocators decide. The cap after
// them is unlimited, so that the auditor's floors still hold.
class QuotaCheck {
 public:
  QuotaCheck(World& world, const Fleet& fleet, Admin& admin, const scenario::Scenario& scenario)
      : world_(world), fleet_(fleet), admin_(admin), scenario_(scenario) {}

  void start();

  // After the bills. No saved count may be above the bytes that had been forwarded in its month, and a quota
  // that the bills have used up must bind. Returns the longest that one took to bind after its last byte, if
  // any did.
  std::optional<Duration> check();

 private:
  struct Decision {
    TrueTime at{};
    std::uint32_t group = 0;
    GroupPtr saved;
  };

  void look();
  [[nodiscard]] TrueTime start_of(const wire::QuotaMonth& month) const;
  void check_bound(const ConfigMachine& config);

  World& world_;
  const Fleet& fleet_;
  Admin& admin_;
  const scenario::Scenario& scenario_;
  std::vector<Decision> decisions_;  // As each was first seen.
};

}  // namespace tidegate::sim
