#include "http/watched_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <fstream>
#include <thread>

#include "net/clock.h"
#include "net/fd.h"
#include "support/scratch_dir.h"

namespace tidegate::http {
namespace {

bool has_no_place_on_disk(const std::filesystem::path& path) {
  alignas(fiemap) std::array<char, sizeof(fiemap) + sizeof(fiemap_extent)> room{};
  auto* const map = reinterpret_cast<fiemap*>(room.data());
  map->fm_length = FIEMAP_MAX_OFFSET;
  map->fm_extent_count = 1;
  return ioctl(Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), FS_IOC_FIEMAP, map) == 0 &&
         (map->fm_extents[0].fe_flags & FIEMAP_EXTENT_DELALLOC) != 0;
}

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

}  // namespace
}  // namespace tidegate::http
