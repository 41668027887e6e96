#include "store/shared_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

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

// That would take a lock which all processes of the machine share.
TEST(SharedFile, IsRewrittenWithoutAChangeToItsFolder) {
  const std::string name = "test-" + std::to_string(getpid());
  const SharedFile file(name);
  file.write("the first, longer text");
  std::filesystem::path path;
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm")) {
    if (entry.path().filename().string().starts_with("tidegate-" + name + "-")) path = entry.path();
  }
  const Fd first(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  file.write("the second");
  EXPECT_EQ(file.read(), "the second");
  EXPECT_EQ(lseek(first.get(), 0, SEEK_END), 10);

  SharedFile(name).remove();
  file.write("the third");
  EXPECT_EQ(file.read(), "the third");
  EXPECT_TRUE(file.remove());
}

}  // namespace
}  // namespace tidegate::store
