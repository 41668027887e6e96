#pragma once

#include <mutex>

#include "absl/functional/function_ref.h"
#include "daemon/attach/program.h"

namespace tidegate::attach {

// The kernel has no counter for a cap without pages. It bills such packets to a spare one, from which the
// daemon learns whether each has left the machine. One that leaves only later makes a gap.
class SpareCounter {
 public:
  static constexpr CapId kCap = cap_id(kNoGroup, Direction::kEgress);
  static_assert(kCap != 0 && kCap < kPageCaps);

  explicit SpareCounter(const Program& program) : program_(program) {}

  // Whether the packet that `send` gives to the kernel has left. It should add `bytes` to the counter.
  [[nodiscard]] bool sees_leave(std::uint64_t bytes, absl::FunctionRef<void()> send);

  // Call it in every turn.
  void look_for_latecomers();

 private:
  [[nodiscard]] std::uint64_t take();

  const Program& program_;
  std::mutex mutex_;
  std::uint64_t taken_ = 0;
  bool is_used_ = false;
};

}  // namespace tidegate::attach
