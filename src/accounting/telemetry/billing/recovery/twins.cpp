#include "telemetry/billing/recovery/twins.h"

#include <algorithm>
#include <ranges>

#include "telemetry/billing/coverage.h"
#include "telemetry/billing/recovery/region_ids.h"

namespace tidegate::telemetry {
namespace {

// Books exchange their runs every 30 s, and a power cut loses the last seconds of those.
constexpr Second kRunsLag = 60;

// A cold start on wall clocks that are behind can set the region's clock back to the books' last statement.
constexpr Second kMostSetBack = kInterval + 60;

}  // namespace

TwinCheck::TwinCheck(Database& database) : database_(database) {
  database_.define(
      "CREATE TABLE IF NOT EXISTS askers (replica INTEGER PRIMARY KEY, process INTEGER, second INTEGER, wall "
      "INTEGER)");
  for (Rows rows = database_.query("SELECT * FROM askers"); rows.next();) {
    if (const auto process = static_cast<std::uint32_t>(rows.integer(1)); process != 0)
      askers_[allocator_id(rows.integer(0))] = {process, {rows.integer(2), rows.integer(3)}};
  }
  is_in_doubt_ = !askers_.empty();
}

// The region may lose the disk of a replica that has asked on alone.
Second TwinCheck::asked_by_majority() const {
  std::vector<Second> times;
  times.reserve(askers_.size());
  for (const auto& [replica, asker] : askers_) times.push_back(asker.asked[0]);
  std::ranges::sort(times, std::greater());
  return times[std::min(replicas_ / 2, times.size() - 1)];
}

bool TwinCheck::is_borne_out(const wire::Question::Statements& question, Second now) const {
  const Second left = asked_by_majority();
  const auto has_asked = [this](std::uint32_t process) {
    return std::ranges::count(askers_ | std::views::values, process, &Asker::process) > 0;
  };
  if (question.process() == 0 || has_asked(question.process())) return true;
  // A book that reaches back to that time would know of those processes.
  const Second age = question.process_age() - question.process_age() / 100;
  bool reaches_back = now - age + kMostSetBack < left || question.runs_size() >= kMostBookRuns;
  for (const wire::BookRun& run : question.runs()) {
    if (has_asked(run.process()) && run.until() + kRunsLag >= left) return true;
    reaches_back |= has_asked(run.process()) || run.from() + kMostSetBack < std::min(run.until(), left);
  }
  return !reaches_back;
}

bool TwinCheck::shows_twin(NodeId replica, const wire::Question::Statements& question, Times now) {
  if (is_in_doubt_ && !is_borne_out(question, now[0])) {
    strangers_.insert(replica);
    return replicas_ > 0 && strangers_.size() > replicas_ / 2;
  }
  is_in_doubt_ = false;
  if (question.process() == 0) return false;
  askers_[replica] = {question.process(), now};
  is_saved_ = false;
  return false;
}

void TwinCheck::forget() {
  askers_.clear();
  is_in_doubt_ = false;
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
