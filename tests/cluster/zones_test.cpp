#include "cluster/fixture.h"

namespace tidegate {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;

class ClusterInZones : public RunningCluster {
 protected:
  ClusterInZones() { zones = 3; }

  std::string run(std::vector<std::string> words, int exit_code = 0) {
    words.insert(words.end(), {"--dir", layout.dir});
    const Program::Outcome outcome = run_tidegate(words);
    EXPECT_EQ(outcome.exit_code, exit_code) << outcome.output;
    return outcome.output;
  }
};

TEST_F(ClusterInZones, LimitsChangeByOneCommand) {
  run({"fleet", "zone", "elsewhere", "a2"});
  EXPECT_THAT(run({"status"}),
              AllOf(ContainsRegex("\na +1 +1 +a0\n"), ContainsRegex("\nelsewhere +0 +0 +a2\n")));
  EXPECT_THAT(run({"fleet", "limits", "--tolerated-dead", "most"}, 2),
              HasSubstr(R"(a whole number, or "zone")"));
  EXPECT_FALSE(api->put_group(group_with_cap(Rate{2'000'000})).ok());

  EXPECT_THAT(
      run({"fleet", "limits", "--tolerated-dead", "zone", "--min-cap", "1Mbps", "--max-servers", "16"}),
      ContainsRegex("in force +1Mbps +16 +zone \\(of a, b, c\\)"));
  EXPECT_TRUE(set_cap(Rate{2'000'000}));

  fault({"kill", "s0"});
  EXPECT_THAT(run({"fleet", "limits", "--max-servers", "32", "--wait-timeout", "3"}, 4),
              HasSubstr("goes on"));
  EXPECT_THAT(run({"status"}), HasSubstr("waits until these have a lease, or are removed: s0"));
  EXPECT_THAT(run({"fleet", "limits"}), ContainsRegex("changing to +1Mbps +32"));
  fault({"start", "s0"});
  EXPECT_THAT(run({"fleet", "limits", "--max-servers", "32"}), ContainsRegex("in force +1Mbps +32"));
}

}  // namespace
}  // namespace tidegate
