#include "telemetry/explain/membership_log.h"

#include <algorithm>
#include <deque>
#include <ranges>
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
constexpr std::int64_t kBytesPerRun = kBytesPerRow * 256;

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

// A row that concerns a question's subject.
struct Mention {
  Second second = 0;
  std::int64_t version = 0;
  wire::Answer::Holder::Other group;
  bool loose = false;
  bool held = false;  // The row's group had the subject until then.
  Transfer transfer;  // Empty if the subject is a name.
};

std::optional<Mention> mention_in(const Rows& row, const std::optional<Prefix>& prefix,
                                  const std::string& name) {
  if (row.integer(3) == kBeginning) return std::nullopt;
  Mention mention;
  if (prefix) {
    mention.held = overlaps(row.bytes(7), *prefix);
    if (!mention.held && !overlaps(row.bytes(8), *prefix)) return std::nullopt;
    mention.transfer = transfer_within(*prefix, row.bytes(7), row.bytes(8));
  } else {
    if (row.bytes(4) != name) return std::nullopt;
    mention.held = row.integer(6) == 0;
  }
  mention.second = row.integer(1);
  mention.version = row.integer(2);
  mention.group.set_serial(row.integer(3));
  mention.group.set_name(row.bytes(4));
  mention.loose = row.integer(5) != 0;
  return mention;
}

// The first change to the subject from then on shows where it was before.
void find_holder(std::span<const Mention> mentions, Second second, wire::Answer::Holder& holder) {
  const auto first = std::ranges::lower_bound(mentions, second, {}, &Mention::second);
  // An address that moves arrives and departs in one version.
  for (auto mention = first; mention != mentions.end() && mention->version == first->version; ++mention) {
    holder.set_serial(mention->group.serial());
    holder.set_name(mention->group.name());
    holder.set_loose(mention->loose);
    holder.set_only_since(mention->held ? 0 : mention->second);
    if (mention->held) break;
  }
}

void find_others(std::span<const Mention> mentions, Span span, wire::Answer::Holder& holder) {
  for (const Mention& mention : std::views::reverse(mentions)) {
    if (span.contains(mention.second) && holder.others_size() < kMostOthers &&
        std::ranges::count(holder.others(), mention.group.serial(), &wire::Answer::Holder::Other::serial) ==
            0)
      *holder.add_others() = mention.group;
  }
}

void find_moves(std::span<const Mention> mentions, Span span, wire::Answer::Holder& holder) {
  std::deque<wire::Answer::Holder::Move> moves;
  auto next = std::ranges::lower_bound(mentions, span.from, {}, &Mention::second);
  while (next != mentions.end() && (moves.empty() || moves.back().second() < span.until)) {
    const Mention& first = *next;
    std::vector<Transfer> transfers;
    for (; next != mentions.end() && next->version == first.version; ++next) {
      if (transfers.size() < kMostMoves && !(next->transfer.lost.empty() && next->transfer.gained.empty()))
        transfers.emplace_back(next->transfer).group = next->group;
    }
    for (wire::Answer::Holder::Move& move : moves_in(transfers)) {
      moves.emplace_back(std::move(move)).set_second(first.second);
      if (moves.size() > kMostMoves) moves.pop_front();
    }
  }
  holder.mutable_moves()->Add(moves.begin(), moves.end());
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
  written_until_ = database_.integer("SELECT max(position) FROM member_changes");
}

void MembershipLog::begin(Second second, std::uint64_t version) {
  const MemberChange beginning{.serial = kBeginning};
  append(second, version, {&beginning, 1});
}

void MembershipLog::append(Second second, std::uint64_t version, std::span<const MemberChange> changes) {
  if (changes.empty()) return;
  auto transaction = database_.begin();
  std::int64_t position = written_until_;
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
  const std::int64_t first_kept = std::max(expired, position - kMaxBytes);
  database_.run("DELETE FROM member_changes WHERE position < ?", first_kept);
  transaction.commit();
  written_until_ = position;
  has_failed_to_index_ = false;
  while (!runs_.empty() && runs_.front().last < first_kept) runs_.pop_front();
}

bool MembershipLog::index_some() {
  if (written_until_ - indexed_until_ < kBytesPerRun || has_failed_to_index_) return false;
  has_failed_to_index_ = true;  // Unless it gets to the end.
  Run run{.after = indexed_until_};
  const std::int64_t first =
      database_.integer("SELECT min(position) FROM member_changes WHERE position > ?", run.after);
  run.last = std::min(first + kBytesPerRun, written_until_);
  for (Rows rows = rows_between(run.after, run.last); rows.next();) {
    run.newest = std::max(run.newest, rows.integer(1));
    run.index.add(rows.integer(3), rows.bytes(4), rows.bytes(7), rows.bytes(8));
  }
  run.index.seal();
  indexed_until_ = run.last;
  runs_.push_back(std::move(run));
  has_failed_to_index_ = false;
  return true;
}

Rows MembershipLog::rows_between(std::int64_t after, std::int64_t last) {
  return database_.query(
      "SELECT * FROM member_changes WHERE position > ? AND position <= ? ORDER BY position", after, last);
}

void MembershipLog::for_each_row(Second from, absl::FunctionRef<bool(const ChangeIndex&)> may_concern,
                                 absl::FunctionRef<void(const Rows&)> visit) {
  const auto read = [&](std::int64_t after, std::int64_t last) {
    for (Rows rows = rows_between(after, last); rows.next();) {
      if (rows.integer(1) >= from) visit(rows);
    }
  };
  for (const Run& run : runs_) {
    if (run.newest >= from && may_concern(run.index)) read(run.after, run.last);
  }
  read(indexed_until_, written_until_);
}

wire::Answer::Holder MembershipLog::answer_in_one_scope(const wire::Question::Holder& question) {
  std::string_view packed = question.prefix();
  const std::optional<Prefix> prefix = take_member(packed);
  std::vector<Mention> mentions;
  for_each_row(
      std::min(question.second(), question.from()),
      [&](const ChangeIndex& index) {
        return prefix ? index.may_have(*prefix) : index.may_have(question.name());
      },
      [&](const Rows& row) {
        if (std::optional<Mention> mention = mention_in(row, prefix, question.name()))
          mentions.push_back(*std::move(mention));
      });
  std::ranges::stable_sort(mentions, {}, &Mention::second);
  wire::Answer::Holder holder;
  find_holder(mentions, question.second(), holder);
  find_others(mentions, {question.from(), end_of(question)}, holder);
  find_moves(mentions, {question.from(), end_of(question)}, holder);
  return holder;
}

wire::Answer MembershipLog::answer(const wire::Question::Holder& question) {
  wire::Answer answer;
  wire::Answer::Holder& holder = *answer.mutable_holder();
  holder =
      across_ranks(question, [this](const auto& in_one_scope) { return answer_in_one_scope(in_one_scope); });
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
  const auto version_before = [this](std::int64_t position) {
    return database_.integer("SELECT version FROM member_changes WHERE position < ? ORDER BY position DESC",
                             position);
  };
  // Without an earlier row, the log itself must start with a beginning.
  bool is_whole = version_at(second) != 0 ||
                  database_.integer("SELECT serial = 0 FROM member_changes ORDER BY position") != 0;
  for_each_row(
      second, [](const ChangeIndex& index) { return index.may_have(kBeginning); },
      [&](const Rows& row) {
        if (row.integer(3) != kBeginning) return;
        const std::int64_t version = row.integer(2);
        if (version == 0 || version > std::max(version_before(row.integer(0)), kFoundingVersion))
          is_whole = false;
      });
  return is_whole;
}

// A row holds the settings from before its change, so the first row after the span tells how the span ended.
// For each ceiling, so does the first later row that changes it.
void MembershipLog::add_settings(Serial serial, Span span, wire::Answer::Holder& holder) {
  std::vector<wire::Answer::Holder::Settings> all;
  for_each_row(
      span.from, [serial](const ChangeIndex& index) { return index.may_have(serial); },
      [&](const Rows& row) {
        if (static_cast<Serial>(row.integer(3)) != serial || row.bytes(9).empty()) return;
        if (!all.emplace_back().ParseFromString(row.bytes(9))) throw_damaged("a stored record is damaged");
      });
  std::ranges::stable_sort(all, {}, &wire::Answer::Holder::Settings::until);
  std::set<std::string> changed_later;
  int ceilings = 0;
  int count = 0;
  for (Second reached = span.from - 1; wire::Answer::Holder::Settings & settings : all) {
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
