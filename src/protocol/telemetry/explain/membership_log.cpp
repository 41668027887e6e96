#include "telemetry/explain/membership_log.h"

#include <algorithm>
#include <deque>
#include <set>
#include <tuple>

#include "config/group.h"
#include "config/state/members.h"
#include "telemetry/explain/moves.h"
#include "telemetry/explain/ranks.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {
namespace {

// A row's position is the size of all rows so far, so the oldest can be cut by size without a scan.
constexpr std::int64_t kBytesPerRow = 256;
constexpr std::int64_t kMaxBytes = kBytesPerRow * (MembershipLog::kMostRows - 1);

constexpr Serial kBeginning = 0;              // In place of a group's.
constexpr std::int64_t kFoundingVersion = 1;  // It has no groups.

// These bound the size of an answer.
constexpr int kMostOthers = 16;
constexpr std::size_t kMostMoves = 100;
constexpr int kMostCeilingChanges = 20'000;  // For each group.
constexpr int kSettingsInFull = 1'000;       // Beyond this many for a group, one is sent for each second.

// The period ends a second or two ago even in a question about the present. Such a question also covers the
// changes since, so that an address can be looked up right after it has moved.
Second end_of(const wire::Question::Holder& question) {
  return std::max(question.until(), question.second());
}

bool overlaps(const std::string& packed, const Prefix& prefix) {
  std::string_view rest = packed;
  while (const std::optional<Prefix> member = take_member(rest)) {
    if (member->overlaps(prefix)) return true;
  }
  return false;
}

std::string pack_settings(const MemberChange& change, Second until) {
  const std::optional<GroupLimits>& limits = change.former;
  if (!limits) return {};
  wire::Answer::Holder::Settings settings;
  settings.set_serial(limits->serial);
  settings.set_until(until);
  for (const Rate cap : limits->caps) settings.add_caps(cap.bits_per_second);
  write_mode(limits->mode, settings);
  settings.set_shadow(limits->shadow);
  settings.mutable_ceilings()->Add(change.ceilings.begin(), change.ceilings.end());
  return settings.SerializeAsString();
}

// What one row says of a question's subject.
struct Mention {
  bool held = false;  // The row's group had it until then.
  bool concerned = false;
};

Mention mention_in(const Rows& row, const wire::Question::Holder& question) {
  std::string_view packed = question.prefix();
  const std::optional<Prefix> prefix = take_member(packed);
  if (!prefix) {
    const bool named = row.bytes(4) == question.name();
    return {named && row.integer(6) == 0, named};
  }
  const bool held = overlaps(row.bytes(7), *prefix);
  return {held, held || overlaps(row.bytes(8), *prefix)};
}

// Adds what the row's group lost and gained of the subject, if anything.
void add_transfer(const Rows& row, const Prefix& subject, std::vector<Transfer>& transfers) {
  Transfer transfer = transfer_within(subject, row.bytes(7), row.bytes(8));
  if (transfer.lost.empty() && transfer.gained.empty()) return;
  transfer.group.set_serial(row.integer(3));
  transfer.group.set_name(row.bytes(4));
  transfers.push_back(std::move(transfer));
}

// Leaves out the ceilings whose members are among those `seen`, and adds the others' to them.
void keep_first_changes(wire::Answer::Holder::Settings& settings, std::set<std::string>& seen) {
  for (auto& ceiling : std::exchange(*settings.mutable_ceilings(), {})) {
    if (seen.insert(ceiling.member()).second) *settings.add_ceilings() = std::move(ceiling);
  }
}

}  // namespace

MembershipLog::MembershipLog(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS member_changes (
      position INTEGER PRIMARY KEY, second INTEGER, version INTEGER, serial INTEGER, name TEXT, loose INTEGER,
      created INTEGER, departed BLOB, arrived BLOB);
    CREATE INDEX IF NOT EXISTS member_changes_by_time ON member_changes (second);
  )");
  if (database_.integer("SELECT count(*) FROM pragma_table_info('member_changes') WHERE name = 'former'") ==
      0)
    database_.define("ALTER TABLE member_changes ADD COLUMN former BLOB");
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
    const std::string former = pack_settings(change, second);
    position += kBytesPerRow + std::ssize(change.departed) + std::ssize(change.arrived) + std::ssize(former);
    database_.run("INSERT INTO member_changes VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", position, second,
                  version, change.serial, change.name, change.mode == Mode::kLoose, change.created,
                  Blob{change.departed}, Blob{change.arrived}, Blob{former});
  }
  // The last row that is too old stays, to show that the log reaches back that far.
  const std::int64_t expired = database_.integer(
      "SELECT position FROM member_changes WHERE second < ? ORDER BY second DESC, position DESC",
      second - kDetailRetention);
  database_.run("DELETE FROM member_changes WHERE position < ?", std::max(expired, position - kMaxBytes));
  transaction.commit();
}

wire::Answer MembershipLog::answer(const wire::Question::Holder& question) {
  wire::Answer answer;
  wire::Answer::Holder& holder = *answer.mutable_holder();
  holder = across_ranks(question, [&](const wire::Question::Holder& in_one_scope) {
    wire::Answer::Holder found;
    find_holder(in_one_scope, found);
    find_others(in_one_scope, found);
    find_moves(in_one_scope, found);
    return found;
  });
  holder.set_version(version_at(question.second()));
  holder.set_watched(watched_since(std::min(question.second(), question.from())));
  std::set<Serial> serials = {holder.serial(), question.present_serial()};
  for (const wire::Answer::Holder::Other& other : holder.others()) serials.insert(other.serial());
  serials.erase(0);
  for (const Serial serial : serials) add_settings(serial, {question.from(), question.until()}, holder);
  return answer;
}

std::int64_t MembershipLog::version_at(Second second) {
  return database_.integer(
      "SELECT version FROM member_changes WHERE second < ? ORDER BY second DESC, position DESC", second);
}

// A restart has missed nothing if it begins at the version that the log had reached.
bool MembershipLog::watched_since(Second second) {
  std::int64_t reached = version_at(second);
  Rows rows = database_.query(
      "SELECT version, serial FROM member_changes WHERE second >= ? ORDER BY second, position", second);
  for (; rows.next(); reached = rows.integer(0)) {
    const bool begins = rows.integer(1) == kBeginning;
    if (begins ? rows.integer(0) > std::max(reached, kFoundingVersion) : reached == 0) return false;
  }
  return reached != 0;
}

// The first change to the subject from then on shows where it was before.
void MembershipLog::find_holder(const wire::Question::Holder& question, wire::Answer::Holder& holder) {
  std::int64_t found_in = 0;  // An address that moves arrives and departs in one version.
  Rows rows = database_.query("SELECT * FROM member_changes WHERE second >= ? ORDER BY second, position",
                              question.second());
  while (rows.next() && (found_in == 0 || rows.integer(2) == found_in)) {
    const Mention mention = rows.integer(3) == kBeginning ? Mention{} : mention_in(rows, question);
    if (!mention.concerned) continue;
    found_in = rows.integer(2);
    holder.set_serial(rows.integer(3));
    holder.set_name(rows.bytes(4));
    holder.set_loose(rows.integer(5) != 0);
    holder.set_only_since(mention.held ? 0 : rows.integer(1));
    if (mention.held) break;
  }
}

void MembershipLog::find_others(const wire::Question::Holder& question, wire::Answer::Holder& holder) {
  Rows rows = database_.query(
      "SELECT * FROM member_changes WHERE second >= ? AND second < ? AND serial != 0 ORDER BY second DESC, "
      "position DESC",
      question.from(), end_of(question));
  while (holder.others_size() < kMostOthers && rows.next()) {
    const auto serial = static_cast<Serial>(rows.integer(3));
    if (std::ranges::count(holder.others(), serial, &wire::Answer::Holder::Other::serial) > 0 ||
        !mention_in(rows, question).concerned) {
      continue;
    }
    wire::Answer::Holder::Other& other = *holder.add_others();
    other.set_serial(serial);
    other.set_name(rows.bytes(4));
  }
}

void MembershipLog::find_moves(const wire::Question::Holder& question, wire::Answer::Holder& holder) {
  std::string_view packed = question.prefix();
  const std::optional<Prefix> subject = take_member(packed);
  if (!subject) return;
  Rows rows = database_.query(
      "SELECT * FROM member_changes WHERE second >= ? AND serial != 0 ORDER BY second, position",
      question.from());
  std::deque<wire::Answer::Holder::Move> moves;
  for (bool more = rows.next(); more && (moves.empty() || moves.back().second() < end_of(question));) {
    const Second second = rows.integer(1);
    std::vector<Transfer> transfers;
    for (const std::int64_t version = rows.integer(2); more && rows.integer(2) == version;
         more = rows.next()) {
      if (transfers.size() < kMostMoves) add_transfer(rows, *subject, transfers);
    }
    for (wire::Answer::Holder::Move& move : moves_in(transfers)) {
      moves.emplace_back(std::move(move)).set_second(second);
      if (moves.size() > kMostMoves) moves.pop_front();
    }
  }
  holder.mutable_moves()->Add(moves.begin(), moves.end());
}

// A row holds the settings from before its change, so the first row after the span tells how the span ended.
// For each ceiling, so does the first later row that changes it.
void MembershipLog::add_settings(Serial serial, Span span, wire::Answer::Holder& holder) {
  Rows rows = database_.query(
      "SELECT former FROM member_changes WHERE second >= ? AND serial = ? AND length(former) > 0 "
      "ORDER BY second, position",
      span.from, serial);
  std::set<std::string> changed_later;
  int ceilings = 0;
  int count = 0;
  for (Second reached = span.from - 1; rows.next();) {
    wire::Answer::Holder::Settings settings;
    if (!settings.ParseFromString(rows.bytes(0))) throw_damaged("a stored record is damaged");
    if (settings.until() >= span.until) keep_first_changes(settings, changed_later);
    if (ceilings >= kMostCeilingChanges) settings.clear_ceilings();
    ceilings += settings.ceilings_size();
    const bool tells_of_span =
        reached < span.until && (++count <= kSettingsInFull || settings.until() > reached);
    reached = settings.until();
    if (tells_of_span || !settings.ceilings().empty()) *holder.add_settings() = std::move(settings);
  }
}

bool knows_better(const wire::Answer::Holder& one, const wire::Answer::Holder& other) {
  const auto merit = [](const wire::Answer::Holder& holder) {
    return std::tuple(holder.watched(), holder.version(), holder.serial() != 0);
  };
  return merit(one) > merit(other);
}

}  // namespace tidegate::telemetry
