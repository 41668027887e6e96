#pragma once

#include <cstdint>

#include "base/cap_marks.h"
#include "base/published.h"

namespace tidegate {

// A packet between two groups is counted as dropped by one cap. This counts it for the other end, which loses
// it too. One thread writes, and any may read.
class OtherEndDrops {
 public:
  void count(CapId bystander, CapId blamed, std::uint32_t length) {
    entries_[bystander].blamed.set(group_of(blamed));
    entries_[bystander].bytes.add(length);
    has_any_.update(true);
    marks_.mark(bystander);
  }

  // Where bytes() has risen.
  [[nodiscard]] const CapMarks& marks() const { return marks_; }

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
  CapMarks marks_;
  alignas(64) Published<bool> has_any_;  // Until then, nobody maps the pages of `entries_`.
};

}  // namespace tidegate
