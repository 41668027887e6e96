// How an owner's limit on its pools' debts reaches the next owner.
#include "lease/election/token_debt.h"

#include <gtest/gtest.h>

#include "lease/fleet.h"

namespace tidegate::lease {
namespace {

class TokenDebt : public testing::Test {
 protected:
  TokenDebt() {
    fleet.run(5s);
    find_owner();
  }

  void find_owner() {
    fleet.run_until([&] {
      for (std::uint16_t replica = 0; replica < 5; ++replica) {
        owner = allocator_id(replica);
        if (fleet.is_running(owner) && fleet.has_owner_lease(replica)) return true;
      }
      return false;
    });
  }

  // Returns what the next one inherits.
  Duration kill_owner() {
    fleet.kill(owner);
    find_owner();
    return fleet.owner_lease(owner.index).inherited_token_debt;
  }

  [[nodiscard]] Duration limit() const { return fleet.owner_lease(owner.index).token_debt; }

  void raise_limit_to_300ms() {
    fleet.need_token_debt(owner, 200ms);
    fleet.run(5ms);
    ASSERT_EQ(limit(), 300ms);
  }

  Fleet fleet{{.replicas = 5}};
  NodeId owner;
};

TEST_F(TokenDebt, IsShortOnceNoPoolHasNeededMoreForAWhile) {
  raise_limit_to_300ms();
  fleet.run(3s);
  EXPECT_EQ(kill_owner(), kShortestTokenDebt);
}

TEST_F(TokenDebt, RisesOnlyOnceAMajorityKnows) {
  for (std::uint16_t step = 1; step <= 3; ++step) fleet.cut(owner, allocator_id((owner.index + step) % 5));
  fleet.need_token_debt(owner, 200ms);
  fleet.run(50ms);
  EXPECT_EQ(limit(), kShortestTokenDebt);
}

TEST_F(TokenDebt, StaysDeclaredUntilTheLastLongDebtIsPaid) {
  raise_limit_to_300ms();
  fleet.run_until([&] { return limit() < 300ms; });
  fleet.run(700ms);
  EXPECT_EQ(kill_owner(), 300ms);
}

TEST_F(TokenDebt, IsPassedOnByAnOwnerThatSoonDiesToo) {
  raise_limit_to_300ms();
  EXPECT_EQ(kill_owner(), 300ms);
  fleet.run(50ms);
  EXPECT_EQ(kill_owner(), 300ms);
}

TEST(DeclaredDebt, IsTheLongestUntilAnOwnerHasSpoken) {
  DeclaredDebt debt;
  debt.note(1, 100, 0s);
  EXPECT_EQ(debt.get(), kLongestTokenDebt);
}

TEST(DeclaredDebt, IsNotLoweredByALateRollCall) {
  DeclaredDebt debt;
  debt.note(1, 101, 200ms);
  debt.note(1, 100, 30ms);
  EXPECT_EQ(debt.get(), 200ms);
}

TEST(DebtDeclarer, TrustsNoAnswerFromBeforeItLoweredItsDeclaration) {
  Region region;
  region.replicas.push_back({.id = allocator_id(0)});
  DebtDeclarer declarer{Quorum(region)};
  const Instant start{100s};
  declarer.hear(0, start, kLongestTokenDebt);
  declarer.take_office(start);
  declarer.tick(start + 1s);
  declarer.tick(start + 2s);
  ASSERT_EQ(declarer.declared(), kShortestTokenDebt);
  declarer.hear(0, start + 1999ms, kLongestTokenDebt);
  declarer.need(200ms);
  EXPECT_EQ(declarer.limit(), kShortestTokenDebt);
}

}  // namespace
}  // namespace tidegate::lease
