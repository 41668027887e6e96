#include "telemetry/membership_log.h"

#include <tuple>

#include "config/members.h"
#include "telemetry/server_log.h"

namespace tidegate::telemetry {
namespace {

// A row's position is the size of all rows so far, so the oldest can be cut by size without a scan.
constexpr std::int64_t kMaxBytes = std::int64_t{64} << 20;
constexpr std::int64_t kBytesPerRow = 256;

constexpr Serial kBeginning = 0;  // In place of a group's.

bool overlaps(const std::string& packed, const Prefix& prefix) {
  std::string_view rest = packed;
  while (const std::optional<Prefix> member = take_member(rest)) {
    if (member->overlaps(prefix)) return true;
  }
  return false;
}

}  // namespace

MembershipLog::MembershipLog(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS member_changes (
      position INTEGER PRIMARY KEY, second INTEGER, version INTEGER, serial INTEGER, name TEXT, loose INTEGER,
      created INTEGER, departed BLOB, arrived BLOB);
    CREATE INDEX IF NOT EXISTS member_changes_by_time ON member_changes (second);
  )");
}

void MembershipLog::begin(Second second, std::uint64_t version) {
  const MemberChange beginning{.serial = kBeginning};
  append(second, version, {&beginning, 1});
}

void MembershipLog::append(Second second, std::uint64_t version, std::span<const MemberChange> changes) {
  if (changes.empty()) return;
  auto transaction = database_.begin();
  std::int64_t position = database_.integer("SELECT max(position) FROM member_changes");
  for (const MemberChange& change : changes) {
    position += kBytesPerRow + std::ssize(change.departed) + std::ssize(change.arrived);
    database_.run("INSERT INTO member_changes VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", position, second, version,
                  change.serial, change.name, change.mode == Mode::kLoose, change.created,
                  Blob{change.departed}, Blob{change.arrived});
  }
  // The last row that is too old stays, to show that the log reaches back that far.
  const std::int64_t expired = database_.integer(
      "SELECT position FROM member_changes WHERE second < ? ORDER BY second DESC, position DESC",
      second - kDetailRetention);
  database_.run("DELETE FROM member_changes WHERE position < ?", std::max(expired, position - kMaxBytes));
  transaction.commit();
}

// The first change to the subject from then on shows where it was before.
wire::Answer MembershipLog::answer(const wire::Question::Holder& question) {
  std::string_view packed = question.prefix();
  const std::optional<Prefix> prefix = take_member(packed);
  wire::Answer answer;
  wire::Answer::Holder& holder = *answer.mutable_holder();
  holder.set_version(database_.integer(
      "SELECT version FROM member_changes WHERE second < ? ORDER BY second DESC, position DESC",
      question.second()));
  holder.set_watched(holder.version() != 0);

  std::int64_t found_in = 0;  // An address that moves arrives and departs in one version.
  Rows rows = database_.query("SELECT * FROM member_changes WHERE second >= ? ORDER BY second, position",
                              question.second());
  while (rows.next() && (found_in == 0 || rows.integer(2) == found_in)) {
    if (rows.integer(3) == kBeginning) {
      holder.set_watched(false);
      continue;
    }
    const bool named = !prefix && rows.bytes(4) == question.name();
    const bool held = prefix ? overlaps(rows.bytes(7), *prefix) : named && rows.integer(6) == 0;
    if (!held && !named && !(prefix && overlaps(rows.bytes(8), *prefix))) continue;
    found_in = rows.integer(2);
    holder.set_serial(rows.integer(3));
    holder.set_name(rows.bytes(4));
    holder.set_loose(rows.integer(5) != 0);
    holder.set_only_since(held ? 0 : rows.integer(1));
    if (held) break;
  }
  return answer;
}

bool knows_better(const wire::Answer::Holder& one, const wire::Answer::Holder& other) {
  const auto merit = [](const wire::Answer::Holder& holder) {
    return std::tuple(holder.watched(), holder.version(), holder.serial() != 0);
  };
  return merit(one) > merit(other);
}

}  // namespace tidegate::telemetry
