#include "store/handover_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace tidegate::store {
namespace {

TEST(HandoverFile, GoesToOneProcessOfTheSameServer) {
  const std::string region = "/no/such/region/" + std::to_string(getpid());
  EXPECT_FALSE(take_handover(region + "/s0"));
  leave_handover(region + "/s0", "debts");
  std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(take_handover(region + "/s1"));
  const TakenHandover handover = take_handover(region + "/./s0").value();
  EXPECT_EQ(handover.bytes, "debts");
  EXPECT_GE(handover.age, 9ms);
  EXPECT_FALSE(take_handover(region + "/s0"));
}

}  // namespace
}  // namespace tidegate::store
