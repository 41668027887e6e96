#include "http/watched_file.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "net/clock.h"
#include "support/scratch_dir.h"
#include "support/unwritten_file.h"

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

}  // namespace
}  // namespace tidegate::http
