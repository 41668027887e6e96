#include "base/time.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

TEST(Drift, SpansHoldOnAClockThatIsAThousandPartsPerMillionOff) {
  for (const Duration span : {1ms, 170ms, 400ms, 3'600'000ms}) {
    EXPECT_GE(at_least(span) * 1000, span * 1001);
    EXPECT_LE(at_most(span) * 1001, span * 1000);
  }
}

}  // namespace
}  // namespace tidegate
