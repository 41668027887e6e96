// A half-upgraded region.
#include <fmt/core.h>

#include "cluster/fixture.h"
#include "net/frame.h"

namespace tidegate {
namespace {

using OtherVersion = RunningCluster;
using testing::HasSubstr;

TEST_F(OtherVersion, IsNamedByStatusUntilItIsUpgraded) {
  fault({"kill", "s1"});
  const ClusterManifest::Allocator& asked = cluster->manifest().allocators.at(0);
  const std::string frame = seal_frame(Keyring::load(layout.dir / "cluster.key").value(), server_id(1),
                                       allocator_id(0), {}, kSealedVersion + 1);
  const auto status = [&] {
    return run_tidegate({"status", "--endpoint", asked.admin, "--token-file", layout.dir / "tokens"}).output;
  };
  const std::string problem =
      fmt::format("refused (control format {}, not {}): s1\n", kSealedVersion + 1, kControlVersion);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    send_datagram(Endpoint::parse(asked.control).value(), frame);
    return status().find(problem) != std::string::npos;
  })) << status();
  EXPECT_THAT(status(), HasSubstr("NOT HEALTHY"));

  fault({"start", "s1"});
  ASSERT_TRUE(settles());
  EXPECT_THAT(status(), testing::Not(HasSubstr("control format")));
}

}  // namespace
}  // namespace tidegate
