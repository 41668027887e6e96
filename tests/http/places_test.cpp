// Who gives way when a server has all the connections that it takes.
#include <deque>
#include <semaphore>

#include "http/server_fixture.h"
#include "support/few_descriptors.h"
#include "support/known_issue.h"

namespace tidegate::http {
namespace {

using ::testing::StartsWith;

constexpr std::size_t kPlaces = 8;
constexpr std::string_view kWaitingPut =
    "PUT /things/a HTTP/1.1\r\nAuthorization: Bearer pen\r\nExpect: 100-continue\r\nContent-Length: "
    "2\r\n\r\n";

class HttpPlaces : public HttpServer {
 protected:
  HttpPlaces() {
    options.limits.connections = kPlaces;
    const Handler never = [this](const Request&, const Reply&) { called.release(); };
    router.add({"GET", "/never", Access::kPublic, never, /*max_body=*/0, /*timeout=*/60s});
    start();
  }

  const RawClient& hold(std::string_view bytes) {
    EXPECT_TRUE(held.emplace_back(*server).send(bytes));
    return held.back();
  }

  [[nodiscard]] int status_of_newcomer() const {
    return send({.method = "GET", .path = "/open"}).value_or(Response{.status = 0}).status;
  }

  std::counting_semaphore<> called{0};
  std::deque<RawClient> held;
};

TEST_F(HttpPlaces, SilentAndSlowStrangersGiveWayOldestFirst) {
  for (const std::string_view bytes : {"", "GET /op", "GET /open HTTP/1.1\r\nContent-Length: 5\r\n\r\nx"}) {
    held.clear();
    start();
    for (std::size_t i = 0; i < 3 * kPlaces; ++i) hold(bytes);
    EXPECT_EQ(status_of_newcomer(), 200) << bytes;
    EXPECT_EQ(send(put("pen"))->status, 200) << bytes;
    EXPECT_EQ(held.front().read_some(), "");
    EXPECT_TRUE(held.front().has_input());
    EXPECT_FALSE(held.back().has_input());
  }
}

TEST_F(HttpPlaces, StrangersWhoseCallsAreRunningGiveWay) {
  for (std::size_t i = 0; i < kPlaces; ++i) {
    hold("GET /never HTTP/1.1\r\n\r\n");
    ASSERT_TRUE(called.try_acquire_for(20s));
  }
  EXPECT_EQ(status_of_newcomer(), 200);
}

TEST_F(HttpPlaces, ConnectionsWithATokenGiveWayBetweenCalls) {
  for (std::size_t i = 0; i < 2 * kPlaces; ++i) {
    EXPECT_THAT(hold("PUT /things/a HTTP/1.1\r\nAuthorization: Bearer pen\r\n\r\n").read_some(),
                StartsWith("HTTP/1.1 200"));
  }
}

TEST_F(HttpPlaces, AFloodOfStrangersClosesNoConnectionOfAnOperator) {
  const RawClient& idle = hold("PUT /things/a HTTP/1.1\r\nAuthorization: Bearer pen\r\n\r\n");
  ASSERT_THAT(idle.read_some(), StartsWith("HTTP/1.1 200"));
  const RawClient& busy = hold(kWaitingPut);
  ASSERT_THAT(busy.read_some(), StartsWith("HTTP/1.1 100"));
  for (std::size_t i = 0; i < 10 * kPlaces; ++i) hold("");
  EXPECT_EQ(status_of_newcomer(), 200);
  EXPECT_TRUE(busy.send("hi") && idle.send("GET /open HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(busy.read_some(), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(idle.read_some(), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpPlaces, AFloodFromOtherHostsDisplacesNoCallerWhoIsStillSending) {
  const RawClient& caller = hold("GET /op");
  for (std::size_t i = 0; i < 10 * kPlaces; ++i)
    held.emplace_back(*server, Endpoint::parse(fmt::format("127.0.0.{}:0", 2 + i % 3)).value());
  EXPECT_EQ(status_of_newcomer(), 200);
  EXPECT_TRUE(caller.send("en HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(caller.read_some(), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpPlaces, AFloodFromManyHostsDisplacesNoCaller) {
  options.limits.connections = 32;
  start();
  const RawClient& caller = hold("GET /op");
  for (std::size_t i = 0; i < 96; ++i)
    held.emplace_back(*server, Endpoint::parse(fmt::format("127.0.0.{}:0", 2 + i % 24)).value());
  ASSERT_EQ(status_of_newcomer(), 200);
  EXPECT_TRUE(caller.send("en HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(caller.read_some(), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpPlaces, ASlowFloodFromManyHostsSparesACallerWithTwoConnections) {
  options.limits.connections = 32;
  start();
  const auto flood = [&](int from, int count) {
    for (int i = from; i < from + count; ++i)
      held.emplace_back(*server, Endpoint::parse(fmt::format("127.0.0.{}:0", 2 + i)).value());
  };
  flood(0, 40);
  const std::array callers = {&hold("GET /op"), &hold("GET /op")};
  flood(40, 8);
  ASSERT_EQ(status_of_newcomer(), 200);
  for (const RawClient* caller : callers) EXPECT_FALSE(caller->has_input());
}

// Each place is then held by another host, and nothing tells the caller from the rest.
TEST_F(HttpPlaces, KnownIssueAFloodFromAHostForEachPlaceDisplacesACaller) {
  const RawClient& caller = hold("GET /op");
  for (std::size_t i = 0; i < 10 * kPlaces; ++i)
    held.emplace_back(*server, Endpoint::parse(fmt::format("127.0.0.{}:0", 2 + i % kPlaces)).value());
  ASSERT_EQ(status_of_newcomer(), 200);
  known_issue::fails("idle-connections-lock-out",
                     [&] { EXPECT_FALSE(caller.has_input()) << "the caller's connection was closed"; });
}

TEST_F(HttpPlaces, AStrangerGivesWayWhenDescriptorsRunOut) {
  ASSERT_THAT(hold("GET /open HTTP/1.1\r\n\r\n").read_some(), StartsWith("HTTP/1.1 200"));
  const FewDescriptors only_the_clients(1);
  EXPECT_THAT(hold("GET /open HTTP/1.1\r\n\r\n").read_some(), StartsWith("HTTP/1.1 200"));
}

// Or strangers could keep the process from reading a token file that revokes one, and from writing its own.
TEST_F(HttpPlaces, StrangersLeaveDescriptorsForOtherWork) {
  constexpr int kSpare = 100;
  options.limits.connections = 1024;
  server.reset();
  {
    const FewDescriptors few(kSpare);
    start();
  }
  for (int i = 0; i < kSpare / 2; ++i) hold("");
  EXPECT_EQ(status_of_newcomer(), 200);
  EXPECT_EQ(held.front().read_some(), "");
  EXPECT_TRUE(held.front().has_input());
}

// Each connection that is busy gets a turn between two of the listener's.
TEST_F(HttpServer, ANewcomerDoesNotWaitATurnForEachConnectionBeforeIt) {
  constexpr int kQueued = 120;
  std::binary_semaphore entered{0};
  std::binary_semaphore go_on{0};
  int turns = 0;
  router.add({"GET", "/turn", Access::kPublic, [&](const Request&, const Reply& reply) {
                if (turns++ == 0) {
                  entered.release();
                  go_on.acquire();
                }
                reply({.body = fmt::format("turn {}", turns)});
              }});
  start();
  const RawClient busy(*server);
  std::string calls;
  for (int i = 0; i < kQueued; ++i) calls += "GET /turn HTTP/1.1\r\n\r\n";
  ASSERT_TRUE(busy.send(calls));
  entered.acquire();
  std::deque<RawClient> queued;
  for (int i = 0; i < kQueued; ++i) queued.emplace_back(*server);
  EXPECT_TRUE(queued.back().send("GET /turn HTTP/1.1\r\nConnection: close\r\n\r\n"));
  go_on.release();
  const std::string answer = queued.back().read_to_end();
  server.reset();
  EXPECT_LT(std::stoi(answer.substr(answer.rfind(' '))), kQueued / 10);
}

TEST_F(HttpPlaces, OnlyCallsWithATokenTurnANewcomerAway) {
  for (std::size_t i = 0; i < kPlaces; ++i)
    ASSERT_THAT(hold(kWaitingPut).read_some(), StartsWith("HTTP/1.1 100"));
  EXPECT_EQ(status_of_newcomer(), 429);
  for (const RawClient& client : held) {
    EXPECT_TRUE(client.send("hi"));
    EXPECT_THAT(client.read_some(), StartsWith("HTTP/1.1 200"));
  }
}

}  // namespace
}  // namespace tidegate::http
