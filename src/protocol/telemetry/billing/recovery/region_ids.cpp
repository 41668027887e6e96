#include "telemetry/billing/recovery/region_ids.h"

namespace tidegate::telemetry {

RegionIds::RegionIds(Database& database, std::uint64_t seed)
    : database_(database), process_(static_cast<std::uint32_t>(seed >> 32U) | 1U) {
  database_.define("CREATE TABLE IF NOT EXISTS book_ids (id INTEGER PRIMARY KEY)");
  for (Rows rows = database_.query("SELECT id FROM book_ids"); rows.next();)
    of_books_.insert(rows.integer(0));
  if (of_books_.empty()) store(consensus::new_region_id(seed));
}

void RegionIds::add_to(Instant now, wire::Question::Statements& question) {
  if (level_ >= kSecondLevel && region_ != consensus::kUnknownRegion) {
    started_ = std::min(started_, now);
    question.set_process(process_);
    question.set_process_age((now - started_) / 1s);
  }
  if (region_ != consensus::kUnknownRegion) question.add_region_ids(region_);
  if (region_ == consensus::kEarlyRegion)
    question.mutable_region_ids()->Add(of_books_.begin(), of_books_.end());
}

void RegionIds::add_to(wire::Answer::Inventory& inventory) const {
  inventory.mutable_region_ids()->Add(of_books_.begin(), of_books_.end());
}

void RegionIds::learn(const wire::Answer::Inventory& inventory) {
  for (const consensus::RegionId id : inventory.region_ids()) {
    if (!of_books_.contains(id)) store(id);
  }
}

void RegionIds::store(consensus::RegionId id) {
  database_.run("INSERT OR IGNORE INTO book_ids VALUES (?)", id);
  of_books_.insert(id);
}

}  // namespace tidegate::telemetry
