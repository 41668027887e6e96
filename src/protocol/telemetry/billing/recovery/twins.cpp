#include "telemetry/billing/recovery/twins.h"

#include <algorithm>
#include <utility>

#include "telemetry/billing/coverage.h"

namespace tidegate::telemetry {

TwinCheck::TwinCheck(Database& database) : database_(database) {
  database_.define(
      "CREATE TABLE IF NOT EXISTS askers (replica INTEGER PRIMARY KEY, process INTEGER, second INTEGER, wall "
      "INTEGER)");
  for (Rows rows = database_.query("SELECT * FROM askers"); rows.next();) {
    askers_[allocator_id(rows.integer(0))] = {.process = static_cast<std::uint32_t>(rows.integer(1)),
                                              .asked = {rows.integer(2), rows.integer(3)},
                                              .is_inherited = true};
  }
}

bool TwinCheck::shows_twin(NodeId replica, const wire::Question::Statements& question, Times now) {
  if (question.process() == 0) return false;
  const bool is_listed = askers_.contains(replica);
  Asker last = std::exchange(askers_[replica], {.process = question.process(), .asked = now});
  if (is_listed && last.process == 0 && !last.is_inherited) {
    for (const auto& [other, asker] : askers_) {
      if (asker.is_inherited && asker.asked > last.asked) last = asker;
    }
  }
  is_saved_ = false;
  // A cold start on wall clocks that are behind can set both clocks back to the books' last statement.
  constexpr Second kMostSetBack = kInterval + 60;
  const Second age = question.process_age() - question.process_age() / 100 - kMostSetBack;
  const auto was_running = [age](Second then, Second present) {
    return then <= present && present - then < age;
  };
  return last.is_inherited && last.process != question.process() &&
         std::ranges::equal(last.asked, now, was_running);
}

void TwinCheck::note_listed(NodeId replica) { is_saved_ &= !askers_.try_emplace(replica).second; }

void TwinCheck::forget() {
  askers_.clear();
  is_saved_ = false;
}

void TwinCheck::save() {
  if (is_saved_) return;
  auto transaction = database_.begin();
  database_.run("DELETE FROM askers");
  for (const auto& [replica, asker] : askers_)
    database_.run("INSERT INTO askers VALUES (?, ?, ?, ?)", replica.index, asker.process, asker.asked[0],
                  asker.asked[1]);
  transaction.commit();
  is_saved_ = true;
}

}  // namespace tidegate::telemetry
