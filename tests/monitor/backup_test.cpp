// The command and the API for usage in backups, on real processes.
#include <gmock/gmock.h>

#include "admin/description.h"
#include "monitor/watched_cluster.h"
#include "net/fd.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class UsageInBackups : public WatchedCluster {
 protected:
  // Also checks the answer against the API's description.
  http::Response call(const http::Request& request) {
    ClientOptions options = api->options();
    options.patience = 30s;
    const http::Response response = ApiClient::create(options)->exchange(request, kBulkAttempt).value();
    EXPECT_EQ(departure_from_description(request, response), "") << request.path;
    return response;
  }

  http::Response post(std::string path, std::string body, http::Fields query = {}) {
    return call({.method = "POST",
                 .path = std::move(path),
                 .query = std::move(query),
                 .headers = {{"content-type", "application/octet-stream"}},
                 .body = std::move(body)});
  }

  const std::string file = scratch.path() / "backup";
};

TEST_F(UsageInBackups, TheApiAndTheCommandTakeEachOthersFiles) {
  const std::string backup = call({.method = "GET", .path = "/v1/backup"}).body;
  ASSERT_TRUE(write_private_file(file, backup).ok());
  const json by_command = json::parse(run({"restore", file, "--discard-later-changes", "--json"}));
  EXPECT_EQ(by_command["usage"]["left_out"], 0);
  EXPECT_EQ(by_command["usage"]["whole"], true);

  run({"backup", file});
  for (const char* flag : {"dry_run", "discard_later_changes"}) {
    const http::Response answer = post("/v1/restore", read_small_file(file).value(), {{flag, "true"}});
    EXPECT_EQ(json::parse(answer.body)["usage"]["whole"], true) << answer.body;
  }
  const http::Fields groups_alone = {{"discard_later_changes", "true"}, {"without_usage", "true"}};
  EXPECT_THAT(post("/v1/restore", backup, groups_alone).body,
              AllOf(HasSubstr("version"), Not(HasSubstr("usage"))));
  const http::Response part = call({.method = "GET", .path = "/v1/backup/usage"});
  EXPECT_FALSE(part.headers.contains("tidegate-next-part"));
  EXPECT_EQ(json::parse(post("/v1/restore/usage", part.body).body)["usage"]["left_out"], 0);

  run({"backup", file, "--without-usage"});
  EXPECT_FALSE(json::parse(run({"restore", file, "--dry-run", "--json"})).contains("usage"));
}

TEST_F(UsageInBackups, ADamagedOrCutFileChangesNothing) {
  run({"backup", file});
  const std::string backup = read_small_file(file).value();
  ASSERT_TRUE(set_cap(Rate{20'000'000}));
  std::string flipped = backup;
  flipped[flipped.size() - 40] ^= 1;
  for (const std::string& bad : {flipped, backup.substr(0, backup.size() - 16)}) {
    ASSERT_TRUE(write_private_file(file, bad).ok());
    EXPECT_THAT(run({"restore", file, "--discard-later-changes"}, 2), HasSubstr("damaged or cut short"));
    EXPECT_EQ(post("/v1/restore", bad, {{"discard_later_changes", "true"}}).status, 400);
    EXPECT_EQ(post("/v1/restore/usage", bad).status, 400);
  }
  EXPECT_EQ(call({.method = "GET", .path = "/v1/backup/usage", .query = {{"after", "x"}}}).status, 400);
  EXPECT_EQ(api->get_group("acme")->version, version);
}

}  // namespace
}  // namespace tidegate::monitor
