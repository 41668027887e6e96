#pragma once

#include <deque>
#include <span>
#include <utility>

#include "telemetry/billing/recovery/sightings.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {

// Sums one server's seconds into statements, and serves them to the replicas. The open statement is never
// stored: after a crash it is summed again from the log's seconds. Throws StorageError.
class StatementWriter {
 public:
  // Closes whatever the last process left open.
  explicit StatementWriter(ServerLog& log);

  // The end of the last second added, by this process or an earlier one. 0 on an empty disk.
  [[nodiscard]] Second until() const { return open_.until; }

  // Starts this process's record at `second`, which is not before until(). The time since a planned stop is
  // stated to be idle, and the time since a crash is left as a gap.
  void resume(Second second);

  // Before resume(): gives up the record from `second` on.
  void forget_from(Second second);

  // Leaves the time up to `second` unstated.
  void skip_to(Second second);

  // Before resume(): this process has forwarded bytes that will not be added, so its start is a gap too.
  void note_loss() { crashed_ = true; }

  // Before resume(): the last process has left nothing that this one will not add, so its end is no gap.
  void forgive_crash() { crashed_ = false; }

  // Whether a crash now would lose nothing, and no doubt either.
  [[nodiscard]] bool is_all_in_log() const { return unsaved_.empty() && !remainder_ && !partial_; }

  // Before resume(): whether this process has stopped with nothing forwarded, and so leaves no gap.
  // Returns whether that is news.
  bool set_ended_idle(bool idle) { return std::exchange(ended_idle_, idle) != idle; }

  // The next second to be added lacks some of its bytes.
  void doubt_next();

  // Another server has started in this second. The next statement says so, and is due at once.
  void note_sighting(std::uint16_t server, Second second) { sightings_.emplace(server, second); }
  [[nodiscard]] bool has_sightings() const { return !sightings_.empty(); }

  // Each statement names one roster, so a change closes the open one.
  void set_roster(Peers roster);

  // This process forwarded these lines, and more if `partial`, in a second that an earlier one has stated.
  void add_remainder(Second second, std::span<const Line> lines, bool partial);
  [[nodiscard]] bool has_remainder() const { return remainder_.has_value(); }

  // The end of the last statement that is closed.
  [[nodiscard]] Second closed_until() const { return open_.from; }

  // Whether the next second to be added lacks bytes, as when the last process may have crashed in it. It is
  // billed, in a statement of its own, and stays a gap.
  [[nodiscard]] bool next_is_partial() const { return partial_ && open_.length() == 0; }

  // Adds the second that starts at until().
  void add(std::span<const Line> lines, const Condition& condition);

  // Closes the open statement if it has lasted long enough to be worth its bytes on the wire.
  void close_if_due();
  void close(bool stopped);

  // For a backup, which has only closed statements. Returns whether it closed one that reaches `until`. It
  // does so only a few times in an interval, as each takes room for two days.
  bool close_early(Second until);

  // Moves closed statements to the log. Until that works they are served from memory. Call it before any
  // traffic is forwarded too: it leaves the mark by which the next process knows of a crash.
  void save();

  // The server is leaving the roster, so once it has stopped it forwards nothing more.
  void set_leaving(bool leaving) { leaving_ = leaving; }
  [[nodiscard]] bool has_left() const { return leaving_ && stopped_; }

  // Visits the closed statements that end after `after`, in order. It skips the rest of the log once `visit`
  // returns false.
  void visit_closed(Second after, const std::function<bool(wire::Statement)>& visit);

  // The answer is `whole` if it reaches the end of all that the server will ever forward.
  [[nodiscard]] wire::Answer answer(const wire::Question::Statements& question);

 private:
  [[nodiscard]] wire::Statement open_statement(KeyRange keys = {}) const;

  ServerLog& log_;
  Span open_;
  Tallies tallies_;
  Sightings sightings_;
  std::optional<wire::Statement::Remainder> remainder_;
  std::vector<std::uint16_t> leased_;  // Seconds of the open statement, counted from its interval's start.
  Peers roster_;
  std::pair<Second, int> early_closes_;  // An interval, and how many it has had.
  bool roster_is_saved_ = true;
  bool crashed_;  // The last process did.
  bool first_ = true;
  bool partial_ = false;
  bool stopped_ = false;
  bool leaving_ = false;
  bool ended_idle_ = false;
  std::deque<wire::Statement> unsaved_;
};

}  // namespace tidegate::telemetry
