#include "scenario/fault.h"

#include <gtest/gtest.h>

namespace tidegate::scenario {
namespace {

constexpr ProcessState kUp = ProcessState::kRunning;

std::string resolved(std::string_view action, std::string_view target, std::string_view value = "") {
  const FleetState fleet{{kUp, ProcessState::kDown, ProcessState::kPaused, kUp},
                         {ProcessState::kDown, kUp, kUp, kUp, kUp},
                         allocator_id(1)};
  const auto fault = parse_fault(action, target, value);
  const auto result = fault.ok() ? resolve(*fault, fleet) : fault.status();
  return result.ok() ? to_string(*result) : "refused";
}

TEST(Fault, RolesAreResolvedAgainstTheFleet) {
  EXPECT_EQ(resolved("kill", "leader s0-1"), "kill s0-1 a1");
  EXPECT_EQ(resolved("kill", "follower"), "kill a2");
  EXPECT_EQ(resolved("Pause", "followers"), "pause a2-4");
  EXPECT_EQ(resolved("start", "all"), "start s1 a0");
  EXPECT_EQ(resolved("resume", "all"), "resume s2");
}

TEST(Fault, ACutWithNoFarSideIsFromAllTheOthers) {
  EXPECT_EQ(resolved("partition", "s0 a0"), "partition s0 a0 from s1-3 a1-4");
  EXPECT_EQ(resolved("mute", "leader", "a0-4"), "mute a1 from a0 a2-4");
}

TEST(Fault, MistakesAreRefused) {
  EXPECT_EQ(resolved("slow_disk", "a0-2", "delay_ms=400"), "slow_disk a0-2 delay_ms=400");
  for (const char* value : {"", "loss=0.1", "delay_ms=1 jitter_ms=1", "delay_ms=-1"})
    EXPECT_EQ(resolved("slow_disk", "a0", value), "refused");
  EXPECT_EQ(resolved("degrade", "s0", "loss=0.02 delay_ms=1.5"),
            "degrade s0 delay_ms=1.5 jitter_ms=0 loss=0.02");
  for (const char* value : {"", "loss=2", "loss=nan", "delay=1", "delay_ms=-1"})
    EXPECT_EQ(resolved("degrade", "s0", value), "refused");
  for (const char* target : {"", "all", "s4", "s3-1", "3", "s", "s0-99999"})
    EXPECT_EQ(resolved("kill", target), "refused");
  EXPECT_EQ(resolved("heal", "s0"), "refused");
  EXPECT_EQ(resolved("kill", "s0", "s1"), "refused");
}

}  // namespace
}  // namespace tidegate::scenario
