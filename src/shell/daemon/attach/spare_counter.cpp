#include "daemon/attach/spare_counter.h"

namespace tidegate::attach {

std::uint64_t SpareCounter::take() {
  std::uint64_t bytes = 0;
  for (CapPage& page : program_.first_pages.items.subspan(kFirstCorePage))
    bytes += page.credit(kCap).forwarded.get();
  return bytes - std::exchange(taken_, bytes);
}

bool SpareCounter::sees_leave(std::uint64_t bytes, absl::FunctionRef<void()> send) {
  const std::scoped_lock lock(mutex_);
  is_used_ = true;
  const std::uint64_t late = take();
  send();
  const std::uint64_t left = take();
  if (late != 0 || (left != 0 && left != bytes)) ++program_.shared->billing_doubts;
  return left != 0;
}

void SpareCounter::look_for_latecomers() {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && is_used_ && take() != 0)
    ++program_.shared->billing_doubts;
}

}  // namespace tidegate::attach
