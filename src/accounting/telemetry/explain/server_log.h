#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/lease_state.h"
#include "consensus/old_disks/history.h"
#include "telemetry/explain/talkers.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

inline constexpr Second kDetailRetention = 6 * 3600;
inline constexpr Second kMaxDetailSpan = 3600;  // In one question.
inline constexpr Second kStatementRetention = 2 * 86400;
inline constexpr std::int64_t kMaxLogBytes = std::int64_t{2} << 30;

// A full socket's backlog shows in the lines within this long of its last overflow. One second is too few: a
// packet counts only when it leaves the hold queue, and the second in which a stall ends may be all but over.
inline constexpr Second kBacklogSeconds = 2;

// A server's condition in one second.
struct Condition {
  LeaseState lease_state =
      LeaseState::kLeased;  // kGrace if a lease ran out in it, even if a new one followed.
  bool averaged = false;    // The sample came late, so this is an even part of several seconds.
  std::uint64_t received_packets = 0;
  std::uint64_t socket_dropped_packets = 0;
  bool stalled = false;  // The server stood still as this second ended, and read its packets later.
};

// Such a server drops what it reads without asking whose it is.
[[nodiscard]] bool is_out_of_service(const wire::Spell& spell);

using Peers = std::set<std::uint16_t>;  // The servers of a roster.

// Reads the sealed statement in a row's first column. Throws StorageError if it is damaged.
[[nodiscard]] wire::Statement statement_in(const Rows& rows);

// What a server keeps on its own disk: each second's traffic, and its statements. Throws StorageError.
class ServerLog {
 public:
  explicit ServerLog(Database& database);

  // The lists must be sorted by key.
  void append(Second second, const Condition& condition, std::span<const Line> lines,
              std::span<const Talker> talkers = {}, std::span<const Line> ceilings = {});

  // Adds an estimate of more traffic to a second that has been stated, and marks it as averaged.
  void amend(Second second, std::vector<Line> more_lines, std::vector<Line> more_ceilings);
  void append(const wire::Statement& statement);

  // Set for as long as a process may forward bytes that are not recorded yet.
  [[nodiscard]] bool is_marked_running();
  void mark_running(bool running);

  // Drops all that reaches past the start of this second.
  void forget_from(Second second);

  // The region that the records are of. Unknown in the log of an earlier release.
  [[nodiscard]] consensus::RegionId region();
  void store_region(consensus::RegionId region);

  // Whatever lies before this second is of another region, and is left out of every answer. Usually 0.
  [[nodiscard]] Second hidden_until() const { return hidden_until_; }
  void hide_until(Second second) { hidden_until_ = second; }  // For this process only.
  void store_hidden_until(Second second);                     // For later processes only.

  // Hands over and deletes the statements that end by this second.
  void take_statements(Second until, const std::function<void(wire::Statement)>& take);

  // Later processes hide nothing. Hidden seconds outside the span, which only `explain` reads, are deleted.
  void store_revealed(Span span);

  // The roster as of the last call, by this process or an earlier one.
  [[nodiscard]] Peers roster();
  void store_roster(const Peers& servers);

  // Drops the seconds that are too old, and the oldest others while the file is too large.
  void prune(Second now);
  void expire_statements(Second now);

  [[nodiscard]] std::vector<Line> lines(Second second, KeyRange keys = {});
  [[nodiscard]] std::vector<Line> ceilings(Second second, KeyRange keys = {});
  [[nodiscard]] std::vector<Talker> talkers(Second second, KeyRange keys);

  // The keys of about `count` lines from `first` on, in whole pages.
  [[nodiscard]] KeyRange keys_of_next(std::size_t count, Second second, Key first);

  // Widens a span that begins or ends within a stall or its backlog, to take in all of both.
  [[nodiscard]] Span with_whole_stalls(Span span);

  // Runs on past the span as far as the backlog of a socket that overflowed in it.
  [[nodiscard]] std::vector<wire::Spell> spells(Span span);

  // From the first second that is held at or after `from`, to the end of the last. Empty if there are none.
  [[nodiscard]] Span seconds_from(Second from);

  // Visits the statements that end after `after`, in order, until `visit` returns false.
  void statements(Second after, const std::function<bool(wire::Statement)>& visit);
  [[nodiscard]] std::optional<wire::Statement> last_statement();
  [[nodiscard]] bool has_statement_in(Span span);
  [[nodiscard]] bool has_statement_ending_at(Second second);

 private:
  void prune_detail(Second before);

  Database& database_;
  Second hidden_until_ = 0;
};

}  // namespace tidegate::telemetry
