#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "telemetry/events/cap_watch.h"
#include "telemetry/events/held_events.h"

namespace tidegate::telemetry {

// The seconds in which each cap's condition really held, against which a log of events is judged.
class TrueHistory {
 public:
  void note(ConditionId id, Second second) { seconds_[id].insert(second); }

  // Every event is true or uncertain. One is uncertain or left out only next to a span logged as unknown.
  void check(const EventLog& log, bool may_be_unknown) const {
    std::vector<Episode> unknown;
    for (const auto& [id, episodes] : episodes_after({}, log)) {
      if (is_about_traffic(id) && !is_about_a_cap(id))
        unknown.insert(unknown.end(), episodes.begin(), episodes.end());
    }
    ASSERT_TRUE(may_be_unknown || unknown.empty());
    const auto is_excused = [&](Second second) {
      const Episode around{(second - kEasesAfter - 1) * 1000, (second + kEasesAfter + 1) * 1000};
      return std::ranges::any_of(unknown, std::bind_front(&Episode::overlaps, around));
    };

    std::set<Turn> untold = turns();
    std::map<ConditionId, Second> last;
    for (const EventLog::Entry* entry : log.after({}, SIZE_MAX)) {
      const wire::Event event = entry->event();
      const ConditionId id = id_of(event.condition());
      const Second second = event.unix_ms() / 1000;
      if (!is_about_traffic(id)) continue;
      EXPECT_LE(std::exchange(last[id], second), second) << "out of order: " << id;
      if (!is_about_a_cap(id)) continue;
      const bool is_true = untold.erase({id, second, event.condition().ended()}) > 0;
      EXPECT_TRUE(event.condition().uncertain() ? is_excused(second) : is_true)
          << "condition " << id << (event.condition().ended() ? " ended at " : " began at ") << second;
    }
    for (const auto& [id, second, ended] : untold)
      EXPECT_TRUE(is_excused(second))
          << "left out: " << id << (ended ? " ended at " : " began at ") << second;
    EXPECT_THAT(log.open_conditions(), testing::IsEmpty());
  }

 private:
  using Turn = std::tuple<ConditionId, Second, bool>;  // With whether it is an end.

  [[nodiscard]] std::set<Turn> turns() const {
    std::set<Turn> all;
    for (const auto& [id, seconds] : seconds_) {
      for (const Second second : seconds) {
        if (*seconds.lower_bound(second - kEasesAfter) == second) all.emplace(id, second, false);
        if (*--seconds.upper_bound(second + kEasesAfter) == second) all.emplace(id, second + 1, true);
      }
    }
    return all;
  }

  std::map<ConditionId, std::set<Second>> seconds_;
};

}  // namespace tidegate::telemetry
