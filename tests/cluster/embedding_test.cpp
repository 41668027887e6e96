// The installed library, as a provider would use it.
#include <unistd.h>

#include "cluster/by_hand.h"

namespace tidegate {
namespace {

std::string port_of(const std::string& address) { return address.substr(address.rfind(':') + 1); }

class Embedding : public ByHand {
 protected:
  static testing::AssertionResult cmake(std::vector<std::string> words) {
    const Program::Outcome outcome = Program(std::move(words), TIDEGATE_CMAKE).finish();
    return outcome.exit_code == 0 ? testing::AssertionSuccess()
                                  : testing::AssertionFailure() << outcome.output;
  }
};

TEST_F(Embedding, TheInstalledExampleJoinsARegionAndKeepsTheCap) {
  const std::filesystem::path prefix = scratch.path() / "prefix";
  const std::filesystem::path build = scratch.path() / "build";
  ASSERT_TRUE(cmake({"--install", TIDEGATE_BUILD_DIR, "--prefix", prefix}));
  EXPECT_EQ(access((prefix / "share/tidegate/send-vxlan.py").c_str(), X_OK), 0);
  ASSERT_TRUE(cmake({"-S", prefix / "share/tidegate/forwarder", "-B", build, "-GNinja",
                     "-DCMAKE_PREFIX_PATH=" + prefix.string(), "-DCMAKE_C_FLAGS=" TIDEGATE_C_FLAGS}));
  ASSERT_TRUE(cmake({"--build", build}));
  const std::string script = R"sh(export PKG_CONFIG_PATH=$(dirname $(find "$0" -name tidegate.pc)) &&
      cc $1 "$0/share/tidegate/forwarder/forwarder.c" -o "$0/out" $(pkg-config --cflags --libs tidegate) &&
      ! ldd $(find "$0" -name libtidegate.so) | grep -e libraft -e libcsv -e libssl -e libcrypto)sh";
  const Program::Outcome by_pkg_config =
      Program({"-c", script, prefix, TIDEGATE_C_FLAGS}, "/bin/sh").finish();
  EXPECT_EQ(by_pkg_config.exit_code, 0) << by_pkg_config.output;

  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const Program allocator(command("allocator", "a0"), prefix / "bin/tidegate");
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
  Program forwarder({config, "s0", port_of(ports[3]), port_of(sink.address())}, build / "forwarder");
  ASSERT_TRUE(wait_until(kPatience, [&] { return http_status("http://" + ports[4], "/readyz") == 200; }));
  expect_flood_is_cut_to_10_mbps(ports[3], sink);

  forwarder.signal(SIGTERM);
  const Program::Outcome outcome = forwarder.finish();
  EXPECT_EQ(outcome.exit_code, 0) << outcome.output;
}

}  // namespace
}  // namespace tidegate
