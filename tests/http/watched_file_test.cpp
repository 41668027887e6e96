#include "http/watched_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "net/clock.h"
#include "support/scratch_dir.h"
#include "support/unwritten_file.h"

// Stands in for the C library's, to make one name slow.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int stat(const char* path, struct stat* file) noexcept {
  if (std::string_view(path).ends_with("/on-a-slow-mount"))
    std::this_thread::sleep_for(std::chrono::milliseconds(1200));
  return fstatat(AT_FDCWD, path, file, 0);
}

namespace tidegate::http {
namespace {

TEST(WatchedFile, ThatIsInForceOutlastsAPowerCut) {
  const ScratchDir scratch;
  WatchedFile file(scratch.path() / "key");
  std::ofstream(file.path()) << "copied here with no sync";
  if (!has_no_place_on_disk(file.path())) GTEST_SKIP() << "this file system does not show what is unwritten";
  file.follow(absl::OkStatus);
  for (const Instant end = local_now() + 20s; has_no_place_on_disk(file.path()) && local_now() < end;)
    std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(has_no_place_on_disk(file.path()));
}

TEST(WatchedFile, IsFollowedThoughEveryLookEndsLate) {
  const ScratchDir scratch;
  WatchedFile file(scratch.path() / "on-a-slow-mount");
  std::ofstream(file.path()) << "a token and a leaver's";
  ASSERT_EQ(file.follow(absl::OkStatus), absl::OkStatus());
  std::ofstream(file.path()) << "a token";
  bool is_loaded = false;
  for (const Instant end = local_now() + 20s; !is_loaded && local_now() < end;
       std::this_thread::sleep_for(50ms))
    is_loaded = file.follow(absl::OkStatus) == absl::OkStatus();
  EXPECT_TRUE(is_loaded);
}

}  // namespace
}  // namespace tidegate::http
