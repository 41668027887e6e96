// The running sums of a UsageBook over many intervals, which quotas go by.
#include "telemetry/billing/usage_book.h"
#include "telemetry/explain/traffic.h"
#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

void UsageBook::open_span_sums() {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS span_sums (
      first_key INTEGER, start INTEGER, until INTEGER, tallies BLOB, PRIMARY KEY (first_key, start, until));
  )");
  has_span_sums_ = database_.integer("SELECT EXISTS (SELECT 1 FROM span_sums)") != 0;
}

std::optional<Tallies> UsageBook::summed(Span span, Key key, std::int64_t& effort) {
  const KeyRange page = page_of(key);
  Tallies sums;
  if (Rows rows =
          database_.query("SELECT tallies FROM span_sums WHERE first_key = ? AND start = ? AND until = ?",
                          page.first, span.from, span.until);
      rows.next() && is_sealed(rows.bytes(0))) {
    if (const auto stored = unseal<wire::Tallies>(rows.bytes(0))) {
      --effort;
      add_to(sums, *stored);
      return sums;
    }
  }
  if (effort-- <= 0) return std::nullopt;
  std::vector<Second> starts;
  for (Rows rows = database_.query("SELECT start FROM intervals WHERE start >= ? AND start < ?", span.from,
                                   span.until);
       rows.next();)
    starts.push_back(rows.integer(0));
  effort -= std::ssize(starts);
  for (const Second start : starts) {
    for (const auto& [counted, bytes] : tallies(start, page)) sums[counted] += bytes;
  }
  has_span_sums_ = true;
  survive([](const StorageError&) {},
          [&] { store_span_sums(span, page.first, sums); });  // The disk may be full.
  return sums;
}

void UsageBook::store_span_sums(Span span, Key first_key, const Tallies& sums) {
  const std::string stored = seal(to_wire(sums).SerializeAsString());
  database_.run("INSERT OR REPLACE INTO span_sums VALUES (?, ?, ?, ?)", first_key, span.from, span.until,
                Blob{stored});
}

// A damaged row is left for summed() to replace.
void UsageBook::add_to_span_sums(Second start, const Tallies& more, bool takes_back) {
  for (auto first = more.begin(); has_span_sums_ && first != more.end();) {
    const KeyRange page = page_of(first->first);
    const auto end = more.upper_bound(page.last);
    std::vector<std::pair<Span, Tallies>> spans;
    for (Rows rows = database_.query(
             "SELECT start, until, tallies FROM span_sums WHERE first_key = ? AND start <= ? AND until > ?",
             page.first, start, start);
         rows.next();) {
      if (const auto stored = unseal<wire::Tallies>(rows.bytes(2)); stored && is_sealed(rows.bytes(2)))
        add_to(spans.emplace_back(Span{rows.integer(0), rows.integer(1)}, Tallies()).second, *stored);
    }
    for (auto& [span, sums] : spans) {
      for (auto it = first; it != end; ++it) {
        std::uint64_t& sum = sums[it->first];
        sum = takes_back ? minus(sum, it->second) : sum + it->second;
      }
      store_span_sums(span, page.first, sums);
    }
    changed_pages_.insert(page.first);
    first = end;
  }
}

}  // namespace tidegate::telemetry
