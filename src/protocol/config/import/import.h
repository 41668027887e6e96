#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "config/state/machine.h"
#include "wire/config.pb.h"

namespace tidegate {

struct ImportRow {
  std::string name;
  wire::GroupSpec spec;
  std::uint64_t serial = 0;  // See identity.h.
};

enum class ImportMode : std::uint8_t {
  kMerge,    // Groups that no row names stay.
  kReplace,  // They are deleted.
};

// For a restore: rows_of(read_image(...)->groups), with kReplace.
[[nodiscard]] std::vector<ImportRow> rows_of(const GroupSlots& groups);

struct ImportPreview {
  struct Fault {
    std::size_t row = 0;  // From 0.
    Refusal refusal;
  };
  struct Difference {
    std::string name;
    std::string summary;
  };

  std::vector<Fault> faults;  // The first ones, by row. With any, the import would be refused.
  std::vector<Difference> created;
  std::vector<Difference> changed;
  std::vector<Difference> deleted;
  std::size_t unchanged = 0;
  TablePlan plan;                  // Of the outcome.
  std::optional<Refusal> refusal;  // If it would delete a protected group.
};

// A dry run. It reads every member, so keep it off the event loop.
[[nodiscard]] ImportPreview preview_import(const ConfigView& current, const std::vector<ImportRow>& rows,
                                           ImportMode mode);

// Turns rows into a series of small commands, of which only the last has any effect on traffic or on reads.
// Other changes may go on meanwhile. Submit them one at a time:
//
//   while (!import.done()) import.on_result(submit(import.next_command()));
//
// Between steps, let the servers come within a few versions, so that the last step finds them ready. A step
// whose outcome is unknown may be submitted again, if the stamp has an idempotency key.
class Import {
 public:
  // `stamp` gives the actor, the time and the idempotency key. The preview's `plan` saves the servers most of
  // their work. `last_serial` is that of the view which gave the rows their serials.
  Import(std::vector<ImportRow> rows, ImportMode mode, wire::Command stamp, TablePlan plan = {},
         std::uint64_t last_serial = UINT64_MAX);

  // The rows are a backup's, and keep their serials whatever happens to the live groups meanwhile.
  void as_restore() { source_ = wire::BACKUP_SOURCE; }

  // Other changes may make the preview wrong. So the switch checks the deletions again, and gives the counts.
  void count_at_switch(bool allow_mass_delete) { allow_mass_delete_ = allow_mass_delete; }

  [[nodiscard]] wire::Command next_command() const;
  void on_result(const wire::CommandResult& result);

  [[nodiscard]] bool done() const { return phase_ == Phase::kDone; }
  [[nodiscard]] const wire::CommandResult& result() const { return result_; }  // Once done.
  [[nodiscard]] std::size_t rows_staged() const { return next_row_; }

  [[nodiscard]] const wire::Command& stamp() const { return stamp_; }

  // For giving up midway. A refused step discards the stage by itself, as does a later import.
  [[nodiscard]] wire::Command abort_command() const;

 private:
  enum class Phase : std::uint8_t { kSingleBatch, kBegin, kAdd, kCarry, kCommit, kDone };

  [[nodiscard]] std::size_t chunk_end() const;
  void begin(wire::StageStep::Begin& step) const;
  void add_chunk(wire::GroupChanges& changes) const;

  std::vector<ImportRow> rows_;
  ImportMode mode_;
  wire::Command stamp_;
  TablePlan plan_;
  std::uint64_t last_serial_;
  std::optional<bool> allow_mass_delete_;
  wire::ImportSource source_ = wire::TABLE_SOURCE;
  Phase phase_ = Phase::kBegin;
  std::size_t next_row_ = 0;
  ConfigVersion stage_ = 0;
  wire::CommandResult result_;
};

}  // namespace tidegate
