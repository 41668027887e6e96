#include "daemon/usable_cores.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

#include "support/scratch_dir.h"

namespace tidegate {
namespace {

TEST(UsableCores, TheSmallestQuotaAboveTheProcessCounts) {
  const ScratchDir folder;
  const std::filesystem::path& root = folder.path();
  const auto write = [&](const std::filesystem::path& file, const char* text) {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  const unsigned allowed = usable_cores(root);
  write("proc/self/cgroup", "1:name=systemd:/old\n0::/outer/inner\n");
  write("sys/fs/cgroup/outer/inner/cpu.max", "max 100000\n");
  EXPECT_EQ(usable_cores(root), allowed);
  write("sys/fs/cgroup/outer/cpu.max", "250000 100000\n");
  EXPECT_EQ(usable_cores(root), std::min(allowed, 2U));
  write("sys/fs/cgroup/cpu.max", "50000 100000\n");
  EXPECT_EQ(usable_cores(root), 1);
}

}  // namespace
}  // namespace tidegate
