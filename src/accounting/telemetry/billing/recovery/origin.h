#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>

#include "base/region.h"
#include "telemetry/billing/recovery/foreign_statements.h"
#include "telemetry/billing/statement_writer.h"

namespace tidegate::telemetry {

// Keeps a server's statements from reaching any region but the one that they were written in, as another
// would bill them to its own groups with the same serials.
//
// The log carries its region's id, and each replica names its region when it asks (see region_ids.h). A
// server that finds itself in another region sets the log aside and begins a new one. It cannot know whether
// that region replaces the old one, so the operator decides.
//
// The log of an earlier release has no id. It takes the one in the server's witness record. If that is
// missing too, or is the id that all early regions share, a book must show that it has read all of this log.
class Origin {
 public:
  // Throws StorageError, as do note_question(), note_book(), save() and decide().
  Origin(NodeId self, Database& database, ServerLog& log, StatementWriter& statements);

  // `of_table` is unknown until the server has a table. `of_witness` is from the disk, as the process found
  // it.
  void set_region(const Region& region, consensus::RegionId of_table, consensus::RegionId of_witness);

  // If it returns an interval's start, ask that replica's book for the interval, and pass it to note_book().
  [[nodiscard]] std::optional<Second> note_question(NodeId replica,
                                                    const wire::Question::Statements& question);
  void note_book(NodeId replica, Second booked_until, const wire::Answer::Interval& booked);

  [[nodiscard]] bool may_state_to(NodeId replica) const;

  // Whether the log is known to be of the server's present region, or known to be of another.
  [[nodiscard]] bool is_at_home() const;
  [[nodiscard]] bool has_moved() const;

  // Call it once has_moved(). The old statements are withheld at once, even if the disk is full.
  void begin_new_log(Second running_since);

  // The same for a log of another region with the same id. See twins.h.
  void leave_twin(Second running_since);

  // Saves the log's id, then the closed statements, and then moves those of other regions aside.
  void save();
  [[nodiscard]] bool is_saved() const { return region_ == stored_region_ && unsaved_stays_.empty(); }

  void decide(const wire::Question::Decision& decision);
  [[nodiscard]] const wire::ForeignUsage& foreign_usage() const { return foreign_.summary(); }

  // Old statements stay while they may yet be set aside, and for the usual time after an adoption.
  [[nodiscard]] bool may_expire_statements(Second now) const;

 private:
  static constexpr std::ptrdiff_t kNoMajority = PTRDIFF_MAX;  // Until the replicas are known.

  struct Asker {
    std::set<consensus::RegionId> region_ids;  // In its last question.
    bool has_shown_book = false;               // It has said how far it has booked this server.
  };

  [[nodiscard]] consensus::RegionId present_region() const;  // Unknown, or an id that no other region has.
  [[nodiscard]] bool may_have_been_read_by(const Asker& asker, Second booked_until);
  void settle();

  NodeId self_;
  ServerLog& log_;
  StatementWriter& statements_;
  ForeignStatements foreign_;
  consensus::RegionId stored_region_;
  consensus::RegionId region_;  // Of the log.
  Second inherited_until_;      // The end of what earlier processes wrote.
  consensus::RegionId of_table_ = consensus::kUnknownRegion;
  consensus::RegionId taken_back_for_ = consensus::kUnknownRegion;  // What it had aside of this one is back.
  std::map<NodeId, Asker> replicas_;
  std::ptrdiff_t majority_ = kNoMajority;
  std::deque<ForeignStatements::Stay> unsaved_stays_;
  bool takes_present_id_ = false;  // The log has no id of its own, and it has no bytes or a book has read it.
  bool has_been_at_home_ = false;  // So this process too may have forwarded for the log's region.
};

}  // namespace tidegate::telemetry
