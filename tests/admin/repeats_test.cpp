#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "admin/live_region.h"
#include "net/socket.h"

// A call is made once, however often it is sent or submitted.
namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;

std::string table(const std::string& rows) { return "name,mode,ingress_cap,egress_cap,members\n" + rows; }

// So many groups that they are staged.
std::string long_table() {
  std::string rows;
  for (int i = 0; i < 60'000; ++i) rows += "g" + std::to_string(i) + ",strict,1Gbps,1Gbps,\n";
  return table(rows);
}

class Repeats : public LiveRegion {
 protected:
  void succeed(const std::string& command) {
    const Outcome outcome = run(command);
    EXPECT_EQ(outcome.exit_code, 0) << command << ": " << outcome.output;
  }

  // Makes the call, runs the command, and makes the call again at another replica.
  void expect_replay(int status, const std::string& method, const std::string& target,
                     const std::string& body, const std::string& between) {
    SCOPED_TRACE(method + ' ' + target + "; " + between);
    const http::Fields key = {{"idempotency-key", std::to_string(++keys_)}};
    Answer first = call(method, target, body, key);
    ASSERT_EQ(first.status, status) << first.body;
    succeed(between);
    const std::string groups = call("GET", "/v1/export").body;
    const Answer second = call(method, target, body, key, /*replica=*/1);
    if (status == 200) first.json["replayed"] = true;
    EXPECT_EQ(second.json, first.json);
    EXPECT_EQ(call("GET", "/v1/export").body, groups);
  }

 private:
  int keys_ = 0;
};

TEST_F(Repeats, OfImportsAndRestoresGetTheFirstResult) {
  const std::string acme = table("acme,strict,100Mbps,100Mbps,100.64.0.1\n");
  expect_replay(200, "POST", "/v1/import", acme, "tidegate group set other --cap 10Mbps");
  expect_replay(200, "POST", "/v1/import", acme, "tidegate group set acme --cap 20Mbps");
  expect_replay(200, "POST", "/v1/import", acme, "tidegate member move other 100.64.0.1");
  expect_replay(400, "POST", "/v1/import", acme, "tidegate group delete other");
  expect_replay(200, "POST", "/v1/import?replace=true", acme, "tidegate group set newer --cap 10Mbps");
  expect_replay(200, "POST", "/v1/restore?discard_later_changes=true", call("GET", "/v1/backup").body,
                "tidegate group set newest --cap 10Mbps");
}

TEST_F(Repeats, OfAnImportThatIsStillStagedMakeIt) {
  const std::string groups = long_table();
  const auto send_to = [&](std::size_t replica) {
    return call("POST", "/v1/import", groups, {{"idempotency-key", "tonight"}}, replica);
  };
  auto first = std::async(std::launch::async, send_to, 0);
  for (const Answer& answer : {send_to(1), first.get()}) {
    ASSERT_EQ(answer.status, 200) << answer.body;
    EXPECT_EQ(answer.json["created"], 60'000);
  }
}

TEST_F(Repeats, ARestoreUndoesAPolicyThatWasSetWhileItWasStaged) {
  ASSERT_EQ(call("POST", "/v1/import", long_table()).status, 200);
  const std::string backup = call("GET", "/v1/backup").body;
  succeed("tidegate group delete g1");
  auto restore = std::async(std::launch::async,
                            [&] { return call("POST", "/v1/restore?discard_later_changes=true", backup); });
  while (restore.wait_for(1ms) != std::future_status::ready &&
         call("GET", "/v1/import").json["phase"] != "staging") {
  }
  const Answer set = call("PUT", "/v1/outage-policy", R"({"policy": "even-shares"})");
  ASSERT_EQ(set.status, 200) << set.body;
  const bool was_earlier = set.json["version"] < restore.get().json["version"];
  EXPECT_EQ(call("GET", "/v1/status").json["outage_policy"], was_earlier ? "stop" : "even-shares");
}

TEST_F(Repeats, OfChangesToTheFleetGetTheFirstResult) {
  const Fd unanswered = bind_udp(Endpoint::loopback(0)).value();
  const std::string address = Endpoint::of_socket(unanswered.get()).to_string();
  ASSERT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));
  expect_replay(200, "PUT", "/v1/allocators/a3", json{{"address", address}}.dump(), "true");
  expect_replay(200, "DELETE", "/v1/allocators/a3", "", "true");
  expect_replay(404, "DELETE", "/v1/allocators/a3", "",
                "tidegate fleet add a3 --wait-timeout 0 " + address + "; test $? = 4");
  EXPECT_EQ(call("GET", "/v1/status").json["allocators"].size(), 4);
}

TEST_F(Repeats, OfTheCommandThatCreatedAGroupUndoNothing) {
  const std::string create = "tidegate group set acme --cap 100Mbps --idempotency-key create";
  succeed(create + " && tidegate group set acme --cap 20Mbps && " + create);
  EXPECT_EQ(call("GET", "/v1/groups/acme").json["ingress_cap"], 20'000'000);
  succeed("tidegate group delete acme && " + create);
  EXPECT_EQ(call("GET", "/v1/groups/acme").status, 404);
}

// With a replica down, changes wait for the servers, and reads do not.
TEST_F(Repeats, AnImportWithoutAKeyIsAppliedOnceThroughAStall) {
  fault("kill", "a2");
  succeed("tidegate group set acme --cap 100Mbps --wait --timeout 30");
  for (const char* server : {"s0", "s1", "s2"}) fault("pause", server);
  auto import = std::async(std::launch::async,
                           [&] { return call("POST", "/v1/import", table("acme,strict,50Mbps,50Mbps,\n")); });
  std::this_thread::sleep_for(3600ms);
  for (const char* server : {"s0", "s1", "s2"}) fault("resume", server);
  const Answer answer = import.get();
  EXPECT_EQ(answer.status, 200) << answer.body;
  const json changes = call("GET", "/v1/changes?group=acme").json["changes"];
  ASSERT_EQ(changes.size(), 2) << changes;
  EXPECT_THAT(changes[0]["summary"].get<std::string>(), HasSubstr("-> 50Mbps"));
}

}  // namespace
}  // namespace tidegate
