#include <fmt/format.h>
#include <gmock/gmock.h>

#include <thread>

#include "admin/live_region.h"
#include "client/api_client.h"

// Nothing that a caller says, or is told, gets lost without notice.
namespace tidegate {
namespace {

using ::testing::HasSubstr;

class LostWords : public LiveRegion {
 protected:
  void create() { ASSERT_EQ(run("tidegate group set acme --cap 100Mbps").exit_code, 0); }
  bool exists() { return call("GET", "/v1/groups/acme").status == 200; }
};

TEST_F(LostWords, AWriteThatTakesNoBodyRefusesOne) {
  create();
  for (const auto& [method, path] : {std::pair{"DELETE", "/v1/groups/acme"},
                                     {"PUT", "/v1/servers/s1/cordon"},
                                     {"DELETE", "/v1/servers/s1/cordon"},
                                     {"DELETE", "/v1/servers/s2"},
                                     {"DELETE", "/v1/allocators/a2"}}) {
    EXPECT_EQ(call(method, path, R"({"dry_run": true})").status, 400) << method << " " << path;
  }
  EXPECT_TRUE(exists());
  ApiClient client = ApiClient::create(local_cluster_options(scratch / "cluster").value()).value();
  for (const char* nothing : {"{}", " { }\n", "null"}) {
    create();
    EXPECT_TRUE(client.call({.method = "DELETE", .path = "/v1/groups/acme", .body = nothing}).ok())
        << nothing;
  }
}

TEST_F(LostWords, ALineEndInAValueDropsNoCondition) {
  const auto erase = [&](const std::string& after_token, const std::string& options) {
    create();
    return run(fmt::format("TIDEGATE_DIR= TIDEGATE_TOKEN='{}{}' tidegate group delete acme --endpoint {} {}",
                           cluster->manifest().token, after_token, cluster->manifest().allocators[0].admin,
                           options));
  };
  EXPECT_THAT(erase("\r\n", "--if-version 1").output, HasSubstr("the group is at version"));
  EXPECT_TRUE(exists());
  EXPECT_EQ(erase("", "--if-version 1 --idempotency-key 'key\r\n'").exit_code, 2);
  EXPECT_TRUE(exists());
  EXPECT_EQ(erase("\r", "").exit_code, 0);
}

TEST_F(LostWords, ARestoreGivesTheVersionOfItsLastStep) {
  create();
  ASSERT_EQ(run("tidegate backup backup && tidegate outage-policy even-shares").exit_code, 0);
  const int before = call("GET", "/v1/status").json["version"];
  const Outcome restored = run("tidegate restore backup --discard-later-changes --json");
  ASSERT_EQ(restored.exit_code, 0) << restored.output;
  const std::string answer = restored.output.substr(restored.output.find('{'));
  EXPECT_GT(nlohmann::json::parse(answer)["version"], before);
}

TEST_F(LostWords, TokenCommandsThatRunTogetherAllTakeEffect) {
  const Outcome added =
      run("for n in $(seq 30); do tidegate token add many t$n read >/dev/null & done; wait; grep -c ' read ' "
          "many");
  EXPECT_EQ(added.output, "30\n");
}

TEST_F(LostWords, AnAllocatorThatHasJustWokenTakesNoRunningServerForPoweredOff) {
  fault("partition", "s1", "a0");
  fault("pause", "a0");
  std::this_thread::sleep_for(1200ms);
  fault("resume", "a0");
  int status = 0;
  EXPECT_TRUE(
      eventually([&] { return (status = call("DELETE", "/v1/servers/s1?powered_off=true").status) != 503; }));
  EXPECT_EQ(status, 409);
}

TEST_F(LostWords, AChangeThatIsSavedBeforeAClosedPipeExitsAsSaved) {
  // Descriptor 4 writes to a pipe that has lost its only reader.
  const std::string closed =
      "rm -f pipe && mkfifo pipe && exec 3<>pipe 4>pipe 3<&- && env --default-signal=PIPE";
  for (const char* outputs : {">&4", ">&4 2>&4"}) {
    const Outcome outcome =
        run(fmt::format("({} tidegate group set acme --cap 100Mbps {})", closed, outputs));
    EXPECT_EQ(outcome.exit_code, 4) << outputs << ": " << outcome.output;
  }
  EXPECT_TRUE(exists());
}

}  // namespace
}  // namespace tidegate
