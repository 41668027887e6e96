#pragma once

#include <atomic>
#include <cstdint>

#include "base/cap_array.h"
#include "base/published.h"

namespace tidegate {

// A packet between two groups is counted as dropped by one cap. This counts it for the other end, which loses
// it too. One thread writes, and any may read.
class OtherEndDrops {
 public:
  void count(CapId bystander, CapId blamed, std::uint32_t length) {
    entries_[bystander].blamed.set(group_of(blamed));
    entries_[bystander].bytes.add(length);
    packets_.store(packets() + 1, std::memory_order_release);
  }

  // How many it has ever counted. Later calls of bytes() include all of these.
  [[nodiscard]] std::uint64_t packets() const { return packets_.load(std::memory_order_acquire); }

  // Ever.
  [[nodiscard]] std::uint64_t bytes(CapId cap) const { return packets() > 0 ? entries_[cap].bytes.get() : 0; }

  // The slot that refused the last of them.
  [[nodiscard]] GroupId blamed(CapId cap) const { return entries_[cap].blamed.get(); }

 private:
  struct Entry {
    Published<std::uint64_t> bytes;
    Published<GroupId> blamed;
  };

  CapArray<Entry> entries_;
  alignas(64) std::atomic<std::uint64_t> packets_ = 0;
};

}  // namespace tidegate
