#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "audit/quantiles.h"
#include "audit/records.h"
#include "net/fd.h"
#include "rehearsal/lanes.h"

namespace tidegate::rehearsal {

// A new file in memory, which a child does not inherit unless told to.
[[nodiscard]] absl::StatusOr<Fd> create_memory(std::size_t size);
[[nodiscard]] absl::StatusOr<std::shared_ptr<char>> map_memory(const Fd& memory, std::size_t size);

// The memory that a server's worker shares with its host: its load, and the counts of its verdicts. The host
// can read every count, the unfinished ones too, after the server has been frozen or killed.
class Board {
 public:
  struct Notes {
    std::uint64_t load_bytes = 0;
    std::uint64_t capacity = 0;
    std::atomic<bool> waiting;         // The worker has prepared its traffic.
    std::atomic<bool> ready;           // Since then, the server has said that it is ready.
    std::atomic<Duration::rep> start;  // Of traffic, by the steady clock. 0 until the host knows it.
    std::atomic<bool> finished;

    // The host reads these once the server has finished or ended.
    std::uint64_t counts = 0;
    bool overflowed = false;
    std::uint64_t skipped_packets = 0;
    audit::Histogram lateness;
  };

  [[nodiscard]] static absl::StatusOr<Board> create(const ServerLoad& load);
  [[nodiscard]] static absl::StatusOr<Board> attach(Fd memory);

  [[nodiscard]] const Fd& memory() const { return memory_; }
  [[nodiscard]] Notes& notes() const { return *reinterpret_cast<Notes*>(bytes_.get()); }
  [[nodiscard]] std::span<audit::PacketCount> room() const;
  [[nodiscard]] std::span<const audit::PacketCount> counts() const { return room().first(notes().counts); }
  [[nodiscard]] std::string_view load() const;

 private:
  Fd memory_;
  std::shared_ptr<char> bytes_;  // The notes, then the room for counts, then the load.
};

}  // namespace tidegate::rehearsal
