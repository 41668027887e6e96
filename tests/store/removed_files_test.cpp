#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "consensus/snapshots/snapshot_format.h"
#include "store/test_disk.h"
#include "support/scratch_dir.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class RemovedFiles : public testing::Test {
 protected:
  void begin() {
    disk.close();
    fs::remove_all(dir);
    ASSERT_EQ(disk.open(dir), absl::OkStatus());
    ASSERT_EQ(vote(), absl::OkStatus());
  }
  absl::Status vote() { return disk.write({.state = {{++term, 1, 0}}}); }

  ScratchDir scratch;
  fs::path dir = scratch.path() / "a0";
  TestDisk disk;
  consensus::Term term = 0;
};

TEST_F(RemovedFiles, FailEveryLaterWrite) {
  for (const char* name : {"", "log.sqlite", "log.sqlite-wal", "snapshot"}) {
    begin();
    ASSERT_EQ(disk.open(dir), absl::OkStatus());
    ASSERT_EQ(disk.save_snapshot(consensus::seal_snapshot({}, "the state")), absl::OkStatus());
    ASSERT_EQ(vote(), absl::OkStatus());
    fs::remove_all(dir / name);
    for (int round = 0; round < 2; ++round)
      EXPECT_THAT(message_of(vote()), AllOf(HasSubstr(dir / name), HasSubstr("has been removed")));
  }
}

TEST_F(RemovedFiles, AreNotMadeGoodByACopy) {
  begin();
  fs::rename(dir, scratch.path() / "aside");
  fs::copy(scratch.path() / "aside", dir);
  EXPECT_THAT(message_of(vote()), HasSubstr("log.sqlite has been removed or replaced"));
}

TEST_F(RemovedFiles, StopAReplicaThatHasRunThereFromStarting) {
  for (const bool emptied : {false, true}) {
    begin();
    overwrite(dir / "telemetry.db", "");
    disk.close();
    fs::remove(dir / "log.sqlite");
    if (emptied) overwrite(dir / "log.sqlite", "");
    EXPECT_THAT(message_of(disk.open(dir)), HasSubstr("log.sqlite is corrupt: it is missing or empty"));
  }
}

}  // namespace
}  // namespace tidegate::store
