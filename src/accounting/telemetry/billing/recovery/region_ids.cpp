#include "telemetry/billing/recovery/region_ids.h"

#include <algorithm>

#include "wire/features.h"

namespace tidegate::telemetry {
namespace {

wire::BookRun run_of(std::uint32_t process, Second from, Second until) {
  wire::BookRun run;
  run.set_process(process);
  run.set_from(from);
  run.set_until(until);
  return run;
}

}  // namespace

RegionIds::RegionIds(Database& database, std::uint64_t seed)
    : database_(database), process_(static_cast<std::uint32_t>(seed >> 32U) | 1U) {
  database_.define("CREATE TABLE IF NOT EXISTS book_ids (id INTEGER PRIMARY KEY)");
  for (Rows rows = database_.query("SELECT id FROM book_ids"); rows.next();)
    of_books_.insert(rows.integer(0));
  if (of_books_.empty()) store(consensus::new_region_id(seed));
  database_.define(
      "CREATE TABLE IF NOT EXISTS book_runs (process INTEGER PRIMARY KEY, since INTEGER, until INTEGER)");
  for (Rows rows = database_.query("SELECT * FROM book_runs ORDER BY until DESC"); rows.next();)
    runs_.push_back(run_of(rows.integer(0), rows.integer(1), rows.integer(2)));
}

void RegionIds::add_to(Instant now, wire::Question::Statements& question) {
  // A replica that has yet to apply its log knows the id, but no level.
  if (level_ > kFirstLevel && region_ != consensus::kUnknownRegion) {
    started_ = std::min(started_, now);
    question.set_process(process_);
    question.set_process_age((now - started_) / 1s);
    question.mutable_runs()->Add(runs_.begin(), runs_.end());
  }
  if (region_ != consensus::kUnknownRegion) question.add_region_ids(region_);
  if (region_ == consensus::kEarlyRegion)
    question.mutable_region_ids()->Add(of_books_.begin(), of_books_.end());
}

void RegionIds::note_running(Instant now, Second second) {
  constexpr Second kStep = 10;  // So that an idle book is seldom written.
  if (has(level_, kBookRuns) && started_ != kNever)
    store(run_of(process_, second - (now - started_) / 1s, second - second % kStep));
}

void RegionIds::add_to(wire::Answer::Inventory& inventory) const {
  inventory.mutable_runs()->Add(runs_.begin(), runs_.end());
  inventory.mutable_region_ids()->Add(of_books_.begin(), of_books_.end());
}

void RegionIds::learn(const wire::Answer::Inventory& inventory) {
  for (const consensus::RegionId id : inventory.region_ids()) {
    if (!of_books_.contains(id)) store(id);
  }
  for (const wire::BookRun& run : inventory.runs()) store(run);
}

void RegionIds::store(consensus::RegionId id) {
  database_.run("INSERT OR IGNORE INTO book_ids VALUES (?)", id);
  of_books_.insert(id);
}

void RegionIds::store(const wire::BookRun& run) {
  const auto held = std::ranges::find(runs_, run.process(), &wire::BookRun::process);
  if (held != runs_.end() && held->until() >= run.until()) return;
  if (held != runs_.end()) runs_.erase(held);
  runs_.push_back(run);
  std::ranges::stable_sort(runs_, std::greater{}, &wire::BookRun::until);
  std::optional<std::uint32_t> oldest;
  if (std::ssize(runs_) > kMostBookRuns) oldest = runs_.back().process();
  runs_.resize(std::min<std::size_t>(runs_.size(), kMostBookRuns));
  database_.run("INSERT OR REPLACE INTO book_runs VALUES (?, ?, ?)", run.process(), run.from(), run.until());
  if (oldest) database_.run("DELETE FROM book_runs WHERE process = ?", *oldest);
}

}  // namespace tidegate::telemetry
