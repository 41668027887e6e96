#include <gtest/gtest.h>
#include <malloc.h>

#include "enforce/meter.h"

namespace tidegate {
namespace {

std::int64_t allocated_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

// Neither a meter that is lent to a bucket nor a pool that is never asked for a token reserves anything.
TEST(Raises, AreForgottenByAMeterThatReservesNothing) {
  Instant now{100s};
  Meter meter;
  meter.raise(now, kWholeCap / 2, now, kNever);
  const auto swing_for = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 16ms) {
      meter.raise(now, kWholeCap / 2 + kWholeCap / 100, now, kNever);
      meter.cut(kWholeCap / 2);
    }
  };
  swing_for(10s);
  const std::int64_t before = allocated_bytes();
  swing_for(3min);
  EXPECT_LT(allocated_bytes() - before, 10'000);
}

}  // namespace
}  // namespace tidegate
