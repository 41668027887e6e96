// A region that an earlier release left on its disks, started with today's programs.

#include <gmock/gmock.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <regex>

#include "cluster/by_hand.h"
#include "wire/levels.h"

namespace tidegate {
namespace {

class ReleasedRegion : public ByHand, public testing::WithParamInterface<std::string> {};

TEST_P(ReleasedRegion, ResumesWithItsGroups) {
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const std::filesystem::path released = TIDEGATE_SOURCE_DIR "/tests/fixtures/release-" + GetParam();
  std::filesystem::remove_all(scratch.path() / "disks/a0");
  for (const char* node : {"a0", "s0"})
    std::filesystem::copy(released / node, scratch.path() / "disks" / node);
  const Program allocator(command("allocator", "a0"));
  const Program server(command("server", "s0"));

  EXPECT_TRUE(sink.gets_packet_via(ports[3]));
  const std::regex last_row(",[a-z_]*\n");  // Those releases' exports lack that column.
  EXPECT_EQ(std::regex_replace(api(30s).get("/v1/export", {}).value(), last_row, "\n"),
            read_small_file(released / "groups.csv").value());
  EXPECT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());

  // The server answers once it knows whose its records are.
  std::string listed;
  const nlohmann::json none = R"({"decided": [], "kept_aside": [], "silent": []})"_json;
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return nlohmann::json::parse(listed = api(5s).get("/v1/foreign-usage").value_or("{}")) == none;
  })) << listed;

  const http::Request finish{.method = "POST", .path = "/v1/upgrade/finish"};
  EXPECT_TRUE(wait_until(kPatience, [&] { return api(5s).call(finish).ok(); }));
  EXPECT_EQ(nlohmann::json::parse(api(30s).get("/v1/upgrade").value()).at("level"), newest_level());
}

INSTANTIATE_TEST_SUITE_P(, ReleasedRegion, testing::Values("0.2.0", "0.3.0", "0.4.0", "0.5.0"));

}  // namespace
}  // namespace tidegate
