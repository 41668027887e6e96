// The status page states only what its replica knows, and of the subject that was asked for.

#include "monitor/page_fixture.h"

namespace tidegate::monitor {
namespace {

TEST_F(StatusPage, AReplicaThatIsCutOffCallsLeasesAndTrafficUnknown) {
  const auto traffic = flow(0, 2);
  const std::size_t follower = (cluster->leader()->index + 1) % 3;
  sign_in("", follower);
  fault({"partition", "a" + std::to_string(follower)});
  EXPECT_TRUE(reads("#leased", "^unknown"));
  EXPECT_TRUE(reads("#forwarded", "^unknown"));
  EXPECT_TRUE(reads("#no-traffic", "unknown"));
  EXPECT_TRUE(holds("!/without a lease|No group had traffic/.test(document.body.innerText)"));
}

TEST_F(StatusPage, APrefixThatOnlyOverlapsAGroupIsPartlyInIt) {
  sign_in("#group=100.64.0.0/28");
  EXPECT_TRUE(reads("#summary", "28 is partly in acme"));
}

TEST_F(StatusPage, AClickShowsTheGroupOfThatNameThoughItIsAnothersAddress) {
  run({"group", "set", "100.64.0.1", "--cap", "10Mbps", "--members", "100.64.1.2", "--wait"});
  const Flow traffic(server(0).data, Rate{1'000'000}, Address::ipv4(0x64400102));
  sign_in("#group=nobody");
  ASSERT_TRUE(reads("#busiest", "100.64.0.1"));
  browser.click("#busiest button");
  EXPECT_TRUE(reads("#group-name", "^100.64.0.1"));
}

TEST_F(StatusPage, APastedLinkOutranksWhatWasLeftInTheSearchBox) {
  add_neighbour();
  sign_in();
  browser.type_and_enter("#subject", "acme");
  ASSERT_TRUE(reads("#group-name", "^acme"));
  browser.evaluate("location.hash = '#group=globex'");
  ASSERT_TRUE(reads("#group-name", "^globex"));
  browser.type_and_enter("#at", "1s");
  EXPECT_TRUE(holds("/at=/.test(location.hash) && /group=globex/.test(location.hash)"));
}

TEST_F(StatusPage, AFrozenReplicaStopsBeingHealthyBeforeItsCallFails) {
  sign_in();
  ASSERT_TRUE(reads("#verdict", "^Healthy"));
  fault({"pause", "a0"});
  EXPECT_TRUE(reads("#verdict", "^Waiting for a0"));
}

TEST_F(StatusPage, AGatewaysOwnJsonIsAnOutageThatPasses) {
  sign_in("#group=acme");
  ASSERT_TRUE(reads("#verdict", "^Healthy"));
  browser.evaluate(R"(
    window.realFetch = fetch;
    window.fetch = async () => new Response('{"status": "maintenance"}'))");
  ASSERT_TRUE(reads("#verdict", "^a0 does not answer"));
  EXPECT_TRUE(reads("#missing", "does not answer"));
  browser.evaluate("window.fetch = realFetch");
  EXPECT_TRUE(reads("#verdict", "^Healthy"));
  EXPECT_TRUE(reads("#group-name", "^acme"));
}

// A look at an hour is otherwise repeated only after minutes.
TEST_F(StatusPage, AServerThatReturnsIsAskedAgain) {
  sign_in();
  browser.evaluate(R"(
    const real = setTimeout;
    window.setTimeout = (task, wait) => real(task, wait > 5000 ? 150000 : wait))");
  fault({"pause", "s1"});
  ASSERT_TRUE(reads("#problems", "without a lease: s1"));
  browser.evaluate("location.hash = '#group=acme&at=1s&window=2'");
  ASSERT_TRUE(reads("#missing", "s1 .did not answer"));
  fault({"resume", "s1"});
  EXPECT_TRUE(holds("/Ingress/.test(summary.textContent) && !/did not answer/.test(missing.textContent)"));
}

}  // namespace
}  // namespace tidegate::monitor
