#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "base/server_disk.h"
#include "base/time.h"

namespace tidegate::lease {

// The newest version that a server has applied, on its disk. A restarted server may get an older table from a
// node that is behind, and must not go back on a change by forwarding by that one. No node in its reach may
// have the last changes, as after a loss of power, so the record holds those too.
//
// The machine's memory has a copy, which changes at once, whatever becomes of the disk. Without that copy, a
// record that is missing, or that takes no write, may have lost any change. It then speaks for a table only
// once this process has written it, or has had proof that the table will do. Even then the disk may be old,
// or may have refused writes until the machine rebooted. So the record is *whole* only by that proof, or by
// the copy of one that was.
//
// The copy outlives a return to old disks, on which an earlier release may have given its versions to other
// changes. So its changes are redone only if the disk has the mark of the last write that it knows of, or of
// the next.
class VersionRecord {
 public:
  // Gives the last changes up to the version in force, in any form.
  using ChangesUpTo = std::function<std::string(std::uint64_t version)>;

  // `seed` must differ at each start.
  VersionRecord(ServerDisk& disk, std::uint64_t seed);

  void take_changes_from(ChangesUpTo source) { source_ = std::move(source); }
  void take_changes_anew() { changes_up_to_ = 0; }
  [[nodiscard]] const std::string& last_changes() const { return changes_; }
  [[nodiscard]] bool may_redo_changes() const { return may_redo_; }
  void abandon_changes() { may_redo_ = false; }
  [[nodiscard]] bool is_written() const { return written_ != 0; }                 // By this process.
  [[nodiscard]] std::uint64_t synced_version() const { return synced_version_; }  // Likewise.

  // Call it again and again with the version in force, once no earlier process can be writing.
  void keep(Instant now, std::uint64_t version);

  // The allocators say that the table is current. That outranks a record from a region that is gone.
  void note_current(std::uint64_t version);

  // N - K servers pledge by a table that is no newer.
  void note_proof() { note_whole(); }

  [[nodiscard]] std::uint64_t least_version() const { return version_; }

  // Whether this version lacks nothing that the server has ever applied, as far as it can know.
  [[nodiscard]] bool speaks_for(std::uint64_t version) const { return is_borne_out_ && version >= version_; }

  // The same, by the server's own disk alone.
  [[nodiscard]] bool proves(std::uint64_t version) const { return was_found_ && speaks_for(version); }

  // The same, and no disk can have made the server forget a version.
  [[nodiscard]] bool guarantees(std::uint64_t version) const { return is_whole_ && version >= version_; }

 private:
  void note_whole();
  [[nodiscard]] std::string heading(std::uint64_t mark) const;
  void write(Instant now, const std::string& changes);

  ServerDisk& disk_;
  std::uint64_t mark_;  // Of the last write that has ended. Each has the next number.
  std::uint64_t version_ = 0;
  ChangesUpTo source_;
  std::string changes_;
  std::uint64_t changes_up_to_ = 0;
  bool may_redo_ = false;  // Otherwise the record has no mark, so that the next process knows too.
  bool was_found_ = false;
  bool is_borne_out_ = false;
  bool is_whole_ = false;
  std::uint64_t synced_version_ = 0;
  std::uint64_t edition_ = 1;  // Of the record in this process,
  std::uint64_t written_ = 0;  // on the disk
  std::uint64_t copied_ = 0;   // and in the memory.
  Instant write_from_ = kLongAgo;
};

}  // namespace tidegate::lease
