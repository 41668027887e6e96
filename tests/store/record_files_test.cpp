#include "store/record_files.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sys/stat.h>
#include <fstream>

#include "store/test_disk.h"
#include "support/scratch_dir.h"
#include "support/unwritten_file.h"

namespace tidegate::store {
namespace {

class RecordFilesTest : public testing::Test {
 protected:
  ServerDisk& start(NodeId self = server_id(1)) {
    disk = open_server_disk(scratch.path(), self, address, [this](std::function<void(Instant)> task) {
      loop.post([task = std::move(task)] { task(local_now()); });
    });
    return *disk;
  }

  absl::Status write(const std::string& name, const std::string& bytes) {
    std::optional<absl::Status> result;
    disk->write(name, bytes, [&](Instant, const absl::Status& status) { result = status; });
    EXPECT_FALSE(result.has_value());
    while (!result) loop.run_once(kNever);
    return *result;
  }

  ScratchDir scratch;
  std::string address = scratch.path().filename();  // No other test has it.
  EventLoop loop;
  std::unique_ptr<ServerDisk> disk;
};

TEST_F(RecordFilesTest, KeepsTheLastWriteOfEachRecord) {
  EXPECT_EQ(start().read("one"), "");
  const std::string binary("\0\n\xff", 3);
  ASSERT_TRUE(write("one", "first").ok());
  ASSERT_TRUE(write("two", binary).ok());
  ASSERT_TRUE(write("one", "second").ok());
  EXPECT_EQ(start().read("one"), "second");
  EXPECT_EQ(disk->read("two"), binary);
}

TEST_F(RecordFilesTest, TheRoomThatRootSetsAsideBelongsToTheOwnerOfTheDirectory) {
  constexpr uid_t kService = 65'534;
  if (chown(scratch.path().c_str(), kService, kService) != 0) GTEST_SKIP() << "it takes root";
  EXPECT_EQ(start().read("one"), "");
  struct stat facts{};
  ASSERT_EQ(stat((scratch.path() / "one.record.room0").c_str(), &facts), 0);
  EXPECT_EQ(facts.st_uid, kService);
}

TEST_F(RecordFilesTest, ADamagedRecordOrAnotherServersIsEmpty) {
  start();
  ASSERT_TRUE(write("one", "first").ok());
  EXPECT_EQ(start(server_id(11)).read("one"), "");

  const std::filesystem::path file = scratch.path() / "one.record";
  const std::string whole = contents_of(file);
  for (std::size_t i = 0; i < whole.size(); ++i) {
    std::string flipped = whole;
    flipped[i] ^= 1;
    for (const std::string& bytes : {flipped, whole.substr(0, i)}) {
      overwrite(file, bytes);
      EXPECT_EQ(start().read("one"), "") << i;
    }
  }
  ASSERT_TRUE(write("one", "second").ok());
  EXPECT_EQ(start().read("one"), "second");
}

TEST_F(RecordFilesTest, ANumberOutlivesTheProcessWhateverBecomesOfItsDirectory) {
  EXPECT_EQ(start().recall(), 0);
  disk->remember(7);
  disk->remember(8);
  EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
  EXPECT_EQ(start(server_id(2)).recall(), 0);
  EXPECT_EQ(start().recall(), 8);
  disk->remember(0);
  EXPECT_EQ(start().recall(), 0);
}

TEST_F(RecordFilesTest, SoDoesACopyOfARecord) {
  EXPECT_EQ(start().recall_copy(), "");
  disk->remember_copy("a longer one");
  disk->remember_copy("the last");
  EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
  EXPECT_EQ(start(server_id(2)).recall_copy(), "");
  EXPECT_EQ(start().recall_copy(), "the last");
}

TEST_F(RecordFilesTest, FilesThatWereJustCopiedOutlastAPowerCutOnceTheDiskIsOpen) {
  const std::filesystem::path file = scratch.path() / "copied";
  std::ofstream(file) << "with no sync";
  if (!has_no_place_on_disk(file)) GTEST_SKIP() << "this file system does not show what is unwritten";
  start();
  EXPECT_FALSE(has_no_place_on_disk(file));
}

// So a witness goes on when its disk is full.
TEST_F(RecordFilesTest, OnlyTheFirstTwoWritesMakeNewFiles) {
  namespace fs = std::filesystem;
  start();
  ASSERT_TRUE(write("one", "first").ok() && write("one", "again").ok());
  const fs::path record = scratch.path() / "one.record";
  std::error_code missing;
  fs::create_hard_link(record, scratch.path() / "a");
  fs::create_hard_link(scratch.path() / "one.record.new", scratch.path() / "b", missing);
  for (const char* bytes : {"a longer second", "third", "4th", "and the longest fifth"}) {
    ASSERT_TRUE(write("one", bytes).ok());
    EXPECT_EQ(fs::hard_link_count(record), 2);
    EXPECT_EQ(start().read("one"), bytes);
  }
}

TEST_F(RecordFilesTest, EvenThoseTakeFilesThatWereSetAsideAtTheStart) {
  namespace fs = std::filesystem;
  EXPECT_EQ(start().read("one"), "");
  const ScratchDir links;
  for (const fs::directory_entry& file : fs::directory_iterator(scratch.path())) {
    EXPECT_GT(file.file_size(), 0);
    fs::create_hard_link(file, links.path() / file.path().filename());
  }
  for (const char* bytes : {"first", "second", "third"}) {
    ASSERT_TRUE(write("one", bytes).ok());
    EXPECT_EQ(fs::hard_link_count(scratch.path() / "one.record"), 2);
    EXPECT_EQ(start().read("one"), bytes);
  }
  EXPECT_EQ(std::distance(fs::directory_iterator(scratch.path()), {}), 2);
}

TEST_F(RecordFilesTest, AFailedWriteSaysSoAndKeepsTheRecord) {
  start();
  ASSERT_TRUE(write("one", "first").ok());
  std::filesystem::create_directory(scratch.path() / "one.record.new");
  EXPECT_THAT(write("one", "second").ToString(), testing::HasSubstr("one.record"));
  EXPECT_EQ(start().read("one"), "first");
}

}  // namespace
}  // namespace tidegate::store
