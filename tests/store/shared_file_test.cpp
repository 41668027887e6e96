#include "store/shared_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace tidegate::store {
namespace {

TEST(SharedFile, RootsFileDoesNotBlockAnotherUsers) {
  constexpr uid_t kNobody = 65'534;
  if (geteuid() != 0 || seteuid(kNobody) != 0 || seteuid(0) != 0) GTEST_SKIP() << "it takes root";
  const SharedFile file("test-" + std::to_string(getpid()));
  file.write("by hand");
  ASSERT_EQ(seteuid(kNobody), 0);
  EXPECT_EQ(file.read(), std::nullopt);
  file.write("as a service");
  EXPECT_EQ(file.read(), "as a service");
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_TRUE(file.remove());
  EXPECT_FALSE(file.remove());
}

}  // namespace
}  // namespace tidegate::store
