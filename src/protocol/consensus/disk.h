#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace tidegate::consensus {

using Term = std::uint64_t;
using Index = std::uint64_t;

// Names a log entry. The order is Raft's "more up to date".
struct Position {
  Term term = 0;
  Index index = 0;

  auto operator<=>(const Position&) const = default;
};

// Immutable, so threads and queues share it instead of copying it.
using Blob = std::shared_ptr<const std::string>;

[[nodiscard]] inline Blob make_blob(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

// These values are stored on disk.
enum class EntryKind : std::uint8_t { kCommands = 1, kBarrier = 2, kMembers = 3, kWitnesses = 4 };

struct Entry {
  Term term = 0;
  EntryKind kind = EntryKind::kBarrier;
  Blob data;  // Never null.
};

struct HardState {
  Term term = 0;
  std::uint64_t voted_for = 0;
  Index stable = 0;  // Entries up to here may be applied at the next start. It may lag.
  std::optional<std::uint32_t>
      sponsor;  // The replica that confirmed the last orderly stop. See orderly_stop.h.

  bool operator==(const HardState&) const = default;
};

// One atomic change. Its parts take effect in the order of the fields.
struct DiskWrite {
  std::optional<HardState> state;
  Index replace_from = 0;  // Unless zero, `entries` replace every entry from this index on.
  std::vector<Entry> entries;
  Index discard_before = 0;
};

struct DiskContents {
  HardState state;
  Index first_index = 1;  // Of `entries`, if there are any.
  std::vector<Entry> entries;
  Blob snapshot;  // Null if there is none.

  // What a write means: the reference for every disk, and all that a simulated one needs.
  void apply(const DiskWrite& write);
};

// A replica's durable storage, and its way to work off the event loop. No call blocks. Each `done` runs later
// on the event loop, never from within the call, and never once the replica is gone.
class Disk {
 public:
  using Done = std::function<void(Instant now, const absl::Status& status)>;
  using Loaded = std::function<void(Instant now, absl::StatusOr<Blob> snapshot)>;

  virtual ~Disk() = default;

  // Success means synced. One write is in flight at a time. One that fails, or is cut short by a crash, has
  // taken effect wholly or not at all.
  virtual void write(DiskWrite write, Done done) = 0;

  // Replaces the snapshot, on the same terms. It may overlap a write, and should not hold it up.
  virtual void save_snapshot(Blob snapshot, Done done) = 0;
  virtual void load_snapshot(Loaded done) = 0;

  // Runs and destroys `job` on another thread, and passes its result to `done`.
  virtual void offload(std::function<absl::Status()> job, Done done) = 0;

  // The same for a job that changes wait for, so that it does not queue behind a snapshot.
  virtual void offload_urgently(std::function<absl::Status()> job, Done done) {
    offload(std::move(job), std::move(done));
  }

  // Lets go of something large on another thread, as freeing a snapshot takes tens of milliseconds.
  void dispose(std::shared_ptr<const void> spent) {
    if (spent)
      offload([spent = std::move(spent)] { return absl::OkStatus(); }, [](Instant, const absl::Status&) {});
  }
};

}  // namespace tidegate::consensus
