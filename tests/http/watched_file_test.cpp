#include "http/watched_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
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

WatchedFile<std::string> watch(const std::filesystem::path& path) {
  return {[path] { return read_small_file(path); }, path};
}

template <class Condition>
bool comes_true(Condition holds) {
  for (const Instant end = local_now() + 20s; !holds(); std::this_thread::sleep_for(5ms))
    if (local_now() > end) return false;
  return true;
}

TEST(WatchedFile, ThatIsInForceOutlastsAPowerCut) {
  const ScratchDir scratch;
  const auto path = scratch.path() / "key";
  std::ofstream(path) << "copied here with no sync";
  if (!has_no_place_on_disk(path)) GTEST_SKIP() << "this file system does not show what is unwritten";
  const auto file = watch(path);
  EXPECT_TRUE(comes_true([&] { return !has_no_place_on_disk(path); }));
}

TEST(WatchedFile, IsFollowedThoughEveryLookEndsLate) {
  const ScratchDir scratch;
  const auto path = scratch.path() / "on-a-slow-mount";
  std::ofstream(path) << "a token and a leaver's";
  auto file = watch(path);
  ASSERT_EQ(file.status(), absl::OkStatus());
  std::ofstream(path) << "a token";
  EXPECT_TRUE(comes_true([&] { return file.follow() && file.contents() == "a token"; }));
}

// Its second reading waits until `late` is set, and returns that.
struct StuckFile {
  StuckFile() {
    std::ofstream(path) << "changed";
    file.look(0s);
    EXPECT_TRUE(comes_true([&] { return *loads == 2; }));
  }

  ScratchDir scratch;
  std::filesystem::path path = scratch.path() / "tokens";
  std::promise<absl::StatusOr<std::string>> late;
  std::shared_ptr<std::atomic<int>> loads = std::make_shared<std::atomic<int>>();
  WatchedFile<std::string> file{[loads = loads, late = late.get_future().share()] {
                                  const int load = ++*loads;
                                  return load == 2 ? late.get() : std::to_string(load);
                                },
                                path};
};

TEST(WatchedFile, KeepsItsContentsWhileItsReadingHangsAndWhenThatFails) {
  StuckFile stuck;
  EXPECT_FALSE(stuck.file.take_news());
  stuck.late.set_value(absl::InternalError("EIO"));
  EXPECT_TRUE(comes_true([&] { return stuck.file.take_news(); }));
  EXPECT_EQ(stuck.file.status(), absl::InternalError("EIO"));
  EXPECT_EQ(stuck.file.contents(), "1");
}

TEST(WatchedFile, TakesNothingFromALookThatEndsAfterANewerOne) {
  StuckFile stuck;
  EXPECT_TRUE(comes_true([&] { return stuck.file.follow() && stuck.file.contents() != "1"; }));
  stuck.late.set_value("a revoked token");
  std::this_thread::sleep_for(200ms);
  stuck.file.take_news();
  EXPECT_NE(stuck.file.contents(), "a revoked token");
}

}  // namespace
}  // namespace tidegate::http
