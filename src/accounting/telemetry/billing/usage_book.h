#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "telemetry/billing/recovery/known_roster.h"
#include "telemetry/billing/recovery/late_starts.h"
#include "telemetry/billing/recovery/lost_servers.h"
#include "telemetry/billing/recovery/sightings.h"
#include "telemetry/billing/server_account.h"
#include "telemetry/billing/spare_statements.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

struct NamedGroup {
  Serial serial = 0;
  std::string name;

  bool operator==(const NamedGroup&) const = default;
};

// What a group is called while its name is not known. No group can be given such a name.
[[nodiscard]] std::string stand_in_for(Serial serial);

// One replica's sums of all servers' statements, by interval. Each change is one transaction that covers the
// sums, their coverage and the server's account. Throws StorageError, also for an interval that is damaged.
class UsageBook {
 public:
  explicit UsageBook(Database& database);

  // False from the book's creation until it has been compared with the other replicas'.
  [[nodiscard]] bool is_whole() const { return whole_; }
  void mark_whole();

  // Keeps the earliest that it is told of.
  void note_founding(Second second);
  void note_lost(Span period);

  // Every book may be old, so what has happened since this one last followed the roster may be forgotten.
  void note_old_disk(Second now) { note_lost({known_roster_.followed_until(), now}); }

  // Servers' records have moved the clock, so a recent recovery took the lost time to end too early.
  void note_recorded_leap(Span leap);
  [[nodiscard]] const LostHistory& lost_history() const { return lost_; }

  [[nodiscard]] const ServerAccounts& accounts() const { return accounts_; }
  [[nodiscard]] const Sightings& sightings() const { return sightings_; }
  [[nodiscard]] KnownRoster& known_roster() { return known_roster_; }
  [[nodiscard]] SpareStatements& spares() { return spares_; }

  // Opens an account for each newcomer, and notes when the others went.
  void set_roster(const wire::Roster& roster, Second now);

  // The region has this roster, and a moment ago it had the version `previous`. A server that the roster
  // lacks owes nothing up to now, should its name come back.
  void follow_roster(const wire::Roster& roster, std::uint64_t previous, Second now);

  // The end of the newest statement that it has of any server.
  [[nodiscard]] Second booked_until() const;

  // It has the tenures of a majority's books, as of now.
  void note_compared(Second now) { compared_at_ = now; }

  // It has the tenures of every book, and an account for each server of this roster.
  void note_all_compared(const wire::Roster& roster, Second now);

  // Books a new machine's wait as idle, unless it may have run. Call it after a comparison with every other
  // book, each of which had booked the machine's start.
  void settle_late_start(std::uint16_t server, Span wait);
  [[nodiscard]] const LateStarts& late_starts() const { return late_starts_; }

  // Learns when servers came and went.
  void adopt_tenures(const wire::Answer::Inventory& theirs);

  // Adds a server's next statement. One that was added before changes nothing.
  void add(std::uint16_t server, const wire::Statement& statement);

  // Lets add() take the server's statements again from its first. Seconds that the sums have are not added
  // twice.
  void rewind(std::uint16_t server);

  // The server had records from this second on, so each second since then that it does not state is a gap.
  void expect_statements_from(std::uint16_t server, Second from);

  // A lost region had a server of this name since `from`. It still owes nothing new from `until` on.
  void extend_account(std::uint16_t server, Second from, Second until);

  // For each server, the time whose usage it keeps aside until the operator decides. Bills show it as a gap.
  void set_undecided(std::map<std::uint16_t, Span> spans) { undecided_ = std::move(spans); }
  [[nodiscard]] const std::map<std::uint16_t, Span>& undecided() const { return undecided_; }

  // See telemetry/billing/recovery/sightings.h.
  void note_running(std::uint16_t server, Second second);

  // The server has forwarded bytes in this second that no statement will have. It need have no account.
  void doubt(std::uint16_t server, Second second);

  // The server has said that it forwards nothing after the statements that have been added.
  void note_drained(std::uint16_t server);

  // Replaces an interval with another replica's, if that includes everything here and more, and no sum falls.
  // Either way it learns what the other knows of idle and doubted seconds.
  void adopt(Second start, const wire::Answer::Interval& theirs);

  // Adds another replica's spare statement, and returns whether that was new.
  bool merge(const wire::Spare& spare);

  // Intervals and names that failed their checksums. Once discarded the intervals are gaps, and the groups
  // are called #SERIAL, until they are adopted again.
  [[nodiscard]] bool has_damage() const { return !damaged_.empty() || !damaged_names_.empty(); }
  void discard_damage();

  // An earlier release's intervals have no checksums, until seal_next() has come to each.
  [[nodiscard]] bool has_unsealed() const { return has_unsealed_; }
  void seal_next();

  [[nodiscard]] Coverage coverage(Second start);
  [[nodiscard]] Tallies tallies(Second start, KeyRange keys = {});
  [[nodiscard]] static KeyRange page_of(Key key);  // Reading these costs no more than reading one.
  [[nodiscard]] wire::Answer::Inventory inventory(Second from);
  [[nodiscard]] std::int64_t digest(Second start);
  [[nodiscard]] std::optional<Second> oldest_interval();
  [[nodiscard]] Second interval_before(Second second);  // 0 if there is none.
  // The keys from `first` to the end of so many stored pages, or else all the rest.
  [[nodiscard]] KeyRange pages_from(Second start, Key first, int pages);

  // The bytes of one key's page in all intervals of a span. The first call adds those up, and the book then
  // keeps the sums up to date. It takes the rows that it reads from `effort`, and begins no sums once that is
  // spent.
  [[nodiscard]] std::optional<Tallies> summed(Span span, Key key, std::int64_t& effort);
  // The first keys of the pages that have changed since the last call, if it keeps any such sums.
  [[nodiscard]] std::set<Key> take_changed_pages() { return std::exchange(changed_pages_, {}); }

  // Names outlive their groups for as long as their usage does. Naming a group again says that it is back.
  void name(std::span<const NamedGroup> groups);
  void keep_only(const absl::flat_hash_set<Serial>& existing, Second now);
  [[nodiscard]] wire::Answer::Names names_after(Serial after, std::size_t limit);
  void adopt(const wire::Answer::Names& names, Second now);
  [[nodiscard]] std::int64_t name_count();
  [[nodiscard]] Serial oldest_serial();  // Named or not. 0 if it has none.
  // Whether it has failed to store names, or has usage of a group that is newer than all that it can name.
  [[nodiscard]] bool has_missed_names();
  // Each serial without a name, and a time by which its group was gone, or 0.
  [[nodiscard]] std::map<Serial, Second> nameless();
  [[nodiscard]] std::uint64_t stand_ins_made() const { return stand_ins_made_; }
  [[nodiscard]] std::vector<NamedGroup> groups_after(Serial after, std::size_t limit);
  [[nodiscard]] std::vector<Serial> serials_named(const std::string& name);
  [[nodiscard]] std::optional<std::string> name_of(Serial serial);

  // The time to expire things by: `now`, less whatever would take an interval from a book that is not full.
  // So a clock that has leapt ahead erases nothing.
  [[nodiscard]] Second expiry_clock(Second now);
  void prune(Second now);

 private:
  void open_accounts();
  void open_lost_history();
  void open_span_sums();
  void store_span_sums(Span span, Key first_key, const Tallies& sums);
  void add_to_span_sums(Second start, const Tallies& more, bool takes_back = false);
  void excuse(std::uint16_t server, Span span);
  [[nodiscard]] Second first_booked(std::uint16_t server);
  bool book(std::uint16_t server, const wire::Statement& statement,
            const std::function<bool(ServerAccount&, Coverage&)>& admit);
  void readmit(std::uint16_t server);
  void open_names();
  [[nodiscard]] std::vector<NamedGroup> unchecked_names();
  void list_unnamed(const Tallies& tallies);
  void store_name(Serial serial, const std::string& name);
  [[nodiscard]] std::string checked_name(Serial serial, std::string name);
  [[nodiscard]] Serial bereft_of(const std::string& name);  // Whose checksum that has, and no name. Or 0.
  [[noreturn]] void throw_name_damage(Serial serial);
  void discard_name(Serial serial);
  [[nodiscard]] bool has_seals(Second start);
  void erase(Span starts);
  [[noreturn]] void throw_damage(Second start);
  [[nodiscard]] bool lowers_a_sum(Second start, const Tallies& tallies);
  void update(std::uint16_t server, const ServerAccount& account);
  void add_tallies(Second start, const Tallies& more);  // And lists their groups.
  void store(const LostHistory& lost);
  void store(const Sightings& sightings);
  void store(Second start, const Coverage& coverage);
  void store(std::uint16_t server, const ServerAccount& account);

  Database& database_;
  KnownRoster known_roster_;
  SpareStatements spares_;
  LateStarts late_starts_;
  ServerAccounts accounts_;  // As committed.
  Sightings sightings_;      // Likewise.
  std::map<std::uint16_t, Span> undecided_;
  std::set<Second> damaged_;
  std::set<Serial> damaged_names_;
  absl::flat_hash_set<Serial> listed_;  // Saves looking each group up again until the next pruning.
  wire::Roster current_;                // The region had this roster until `current_until_`.
  Second current_until_ = 0;
  Second compared_at_ = 0;
  std::uint64_t stand_ins_made_ = 0;
  LostHistory lost_;
  Second sealed_until_ = 0;
  std::set<Key> changed_pages_;
  bool has_span_sums_ = false;
  bool has_unsealed_ = false;
  bool names_refused_ = false;
  bool whole_ = false;
};

}  // namespace tidegate::telemetry
