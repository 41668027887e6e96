// With K or fewer servers left, they keep their leases but may not go above the even share.

#include "monitor/page_fixture.h"

namespace tidegate::monitor {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class TooFewServers : public StatusPage {
 protected:
  TooFewServers() { tolerated_dead = "1"; }
};

TEST_F(TooFewServers, EveryCapIsSaidToBeHeldToEvenShares) {
  EXPECT_EQ(get("/v1/status")["even_shares"], false);
  fault({"kill", "s1 s2"});
  const auto traffic = flow(0, 8);
  sign_in("#group=acme&window=2");
  ASSERT_TRUE(reads("#summary",
                    "because too few servers were known to be leased, so every cap was held to even shares"));
  EXPECT_THAT(
      run({"explain", "acme", "--window", "2s"}),
      AllOf(HasSubstr("held to even shares"), HasSubstr("s on an even share"), Not(HasSubstr("no lease"))));
  EXPECT_TRUE(reads("#verdict", "^Every cap is held to even shares"));
  EXPECT_THAT(run({"status"}),
              HasSubstr("every cap is held to even shares, so each server forwards at most 1/3"));
  fault({"start", "s1"});
  EXPECT_TRUE(reads("#verdict", "^1 server without a lease"));
}

}  // namespace
}  // namespace tidegate::monitor
