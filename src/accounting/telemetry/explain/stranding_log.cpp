#include "telemetry/explain/stranding_log.h"

#include <algorithm>

#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {
namespace {

constexpr std::int64_t kMaxRows = 5'000'000;
constexpr std::int64_t kMaxRowsPerAnswer = 100'000;
constexpr Second kFarServerGap = 10;  // Between two rows for a server that stays far.

}  // namespace

StrandingLog::StrandingLog(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS strandings (second INTEGER, key INTEGER, server INTEGER);
    CREATE INDEX IF NOT EXISTS strandings_by_key ON strandings (key, second);
  )");
}

void StrandingLog::append(Second second, std::span<const Stranding> strandings) {
  if (strandings.empty()) return;
  auto transaction = database_.begin();
  for (const Stranding& stranding : strandings) {
    database_.run("INSERT INTO strandings VALUES (?, ?, ?)", second, stranding.key, stranding.server);
  }
  const std::int64_t first_recent = database_.integer(
      "SELECT rowid FROM strandings WHERE second >= ? ORDER BY rowid LIMIT 1", second - kDetailRetention);
  const std::int64_t last = database_.integer("SELECT max(rowid) FROM strandings");
  database_.run("DELETE FROM strandings WHERE rowid < ?", std::max(first_recent, last - kMaxRows));
  transaction.commit();
}

void StrandingLog::note_far_servers(Second second, std::vector<NodeId> far) {
  if (far == far_ && second < far_at_ + kFarServerGap) return;
  far_ = std::move(far);
  far_at_ = second;
  std::vector<Stranding> rows;
  rows.reserve(far_.size());
  for (const NodeId server : far_) rows.push_back({kFarServerKey, server.index});
  append(second, rows);
}

wire::Answer StrandingLog::answer(const wire::Question::Detail& question, bool with_far_servers) {
  const KeyRange keys = keys_of(question.serial(), question.serial());
  wire::Answer answer;
  Rows rows =
      database_.query("SELECT * FROM strandings WHERE key IN (?, ?) AND second >= ? AND second < ? LIMIT ?",
                      keys.first, keys.last, question.from(), question.until(), kMaxRowsPerAnswer);
  while (rows.next()) {
    wire::Stranding& stranding = *answer.mutable_detail()->add_strandings();
    stranding.set_second(rows.integer(0));
    stranding.set_key(rows.integer(1));
    stranding.set_server(rows.integer(2));
  }
  if (!with_far_servers) return answer;
  for (Rows far = database_.query(
           "SELECT DISTINCT server FROM strandings WHERE key = ? AND second > ? - ? AND second < ?",
           kFarServerKey, question.from(), kFarServerGap, question.until());
       far.next();) {
    wire::Stranding& stranding = *answer.mutable_detail()->add_strandings();
    stranding.set_key(kFarServerKey);
    stranding.set_server(far.integer(0));
  }
  return answer;
}

}  // namespace tidegate::telemetry
