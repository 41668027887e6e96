#pragma once

#include <cstdint>
#include <optional>

#include "base/server_disk.h"
#include "base/time.h"

namespace tidegate::lease {

// The version that a server enforces during an outage of the allocators, on its disk, where the next process
// finds it. At other times it is zero, so changes cost no write, and a disk from then proves nothing.
//
// A disk can go back, and a write can fail or be cut short. So the next process believes the disk only if the
// machine's memory, which changes at once, says the same.
class OutageRecord {
 public:
  explicit OutageRecord(ServerDisk& disk);

  // What the last process left.
  [[nodiscard]] std::uint64_t inherited() const { return inherited_; }

  // Call it again and again: that also repeats a write that has failed.
  void keep(Instant now, std::uint64_t version);

  // No later process can inherit a version, as the disk or the memory surely says zero.
  [[nodiscard]] bool is_clear() const {
    return (written_ == 0 && synced_) || (remembered_ == 0 && has_memory_);
  }

 private:
  ServerDisk& disk_;
  std::optional<std::uint64_t> remembered_;  // By this process, which may have failed to read the last one's.
  std::uint64_t inherited_ = 0;
  std::uint64_t written_ = 0;
  bool has_memory_ = false;  // It has read back a version that it had put there.
  bool synced_ = true;
  Instant write_from_ = kLongAgo;
};

}  // namespace tidegate::lease
