#pragma once

#include <cstdint>

#include "base/cap_array.h"
#include "base/published.h"

namespace tidegate {

// A packet between two groups is counted as dropped by one cap. This counts it for the other end, which loses
// it too. One thread writes, and any may read.
class OtherEndDrops {
 public:
  void count(CapId bystander, CapId blamed, std::uint32_t length) {
    has_any_.update(true);
    entries_[bystander].blamed.set(group_of(blamed));
    entries_[bystander].bytes.add(length);
  }

  // Ever.
  [[nodiscard]] std::uint64_t bytes(CapId cap) const {
    return has_any_.get() ? entries_[cap].bytes.get() : 0;
  }

  // The slot that refused the last of them.
  [[nodiscard]] GroupId blamed(CapId cap) const { return entries_[cap].blamed.get(); }

 private:
  struct Entry {
    Published<std::uint64_t> bytes;
    Published<GroupId> blamed;
  };

  CapArray<Entry> entries_;
  alignas(64) Published<bool> has_any_;
};

}  // namespace tidegate
