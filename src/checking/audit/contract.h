#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "audit/fleet.h"
#include "audit/records.h"
#include "scenario/scenario.h"

namespace tidegate::audit {

inline constexpr std::uint32_t kNone = 0xffff'ffff;

// A change, and when each server came to be bound by it.
struct TimedChange {
  const scenario::Change* change = nullptr;
  Duration sent{};
  Duration acknowledged{};          // kForever if it never was.
  std::vector<Duration> may_know;   // By server.
  std::vector<Duration> must_know;  // By server.
};

// A group's caps and mode from one change to the next.
struct Setting {
  GroupLimits limits;
  const TimedChange* made_by = nullptr;  // Null for the first.
  Span latest;                           // From its sending to the next one's acknowledgement.
  Spans tolerated;                       // When servers may be going by it.
};

// An address's group from one change to the next.
struct Tenure {
  std::uint32_t group = kNone;
  const TimedChange* made_by = nullptr;  // Null for the first.
  std::uint32_t ceiling = kNone;         // It lasts until the address leaves the group that it began in.

  [[nodiscard]] bool pays(std::uint32_t holder) const { return holder == group || holder == ceiling; }
  [[nodiscard]] absl::InlinedVector<std::uint32_t, 2> holders() const {
    if (group == kNone) return {};
    if (ceiling == kNone) return {group};
    return {group, ceiling};
  }
};
using Tenures = absl::InlinedVector<Tenure, 1>;

// What was promised to each group, and for each address, at each moment.
//
// A ceiling is audited as a group of its own. Ceilings are numbered after the scenario's groups.
class Contract {
 public:
  Contract(const scenario::Scenario& scenario, const History& history, const Fleet& fleet);
  Contract(const Contract&) = delete;
  Contract& operator=(const Contract&) = delete;

  [[nodiscard]] std::span<const TimedChange> changes() const { return changes_; }
  [[nodiscard]] std::vector<Setting> settings(std::uint32_t holder) const;
  [[nodiscard]] std::size_t holders() const { return scenario_->groups.size() + ceilings_.size(); }
  [[nodiscard]] std::string name_of(std::uint32_t holder) const;  // For a ceiling, `acme 100.64.0.9`.

  // A ceiling's group. kNone for a group.
  [[nodiscard]] std::uint32_t parent_of(std::uint32_t holder) const {
    return holder < scenario_->groups.size() ? kNone : ceilings_[holder - scenario_->groups.size()].first;
  }

  // A ceiling's caps, which no event changes.
  [[nodiscard]] const Ceiling& ceiling(std::uint32_t holder) const {
    return *ceilings_[holder - scenario_->groups.size()].second;
  }

  // Those of the row's destination for ingress, and of its source for egress.
  [[nodiscard]] const Tenures& tenures(std::uint32_t row, Direction direction) const {
    return tenures_[row * 2 + static_cast<std::size_t>(direction)];
  }

 private:
  void find_tenures();
  [[nodiscard]] Spans tolerated(Duration from, const TimedChange& next) const;

  const scenario::Scenario* scenario_;
  const Fleet* fleet_;
  std::vector<TimedChange> changes_;
  absl::flat_hash_map<std::uint32_t, std::vector<const TimedChange*>> limit_changes_;  // By group.
  std::vector<std::pair<std::uint32_t, const Ceiling*>> ceilings_;                     // With their groups.
  std::vector<Tenures> tenures_;
};

// The index of the last tenure whose change had been sent by then.
[[nodiscard]] std::size_t latest_sent(const Tenures& tenures, Duration time);

// The tenures that the packet's server may have gone by.
[[nodiscard]] std::span<const Tenure> possible_tenures(const Tenures& tenures, const PacketCount& packet);

}  // namespace tidegate::audit
