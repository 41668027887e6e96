// Gives checksums to the intervals that an earlier release stored. There may be gigabytes of them, so it is
// done one at a time.
#include "telemetry/billing/usage_book.h"
#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

void UsageBook::seal_next() {
  const Second start = database_.integer("SELECT min(start) FROM intervals WHERE start > ?", sealed_until_);
  if (start == 0) {
    database_.run("INSERT OR IGNORE INTO marks VALUES ('sealed')");
    has_unsealed_ = false;
    return;
  }
  if (!has_seals(start)) {
    const Coverage covered = coverage(start);
    const Tallies sums = tallies(start);
    auto transaction = database_.begin();
    erase({start, start + 1});
    add_tallies(start, sums);
    store(start, covered);
    transaction.commit();
  }
  sealed_until_ = start;
}

bool UsageBook::has_seals(Second start) {
  Rows rows = database_.query(
      "SELECT coverage FROM intervals WHERE start = ?1 UNION ALL SELECT tallies FROM sums WHERE start = ?1",
      start);
  while (rows.next()) {
    if (!is_sealed(rows.bytes(0))) return false;
  }
  return true;
}

}  // namespace tidegate::telemetry
