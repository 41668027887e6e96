#include <SQLiteCpp/Database.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <random>

#include "absl/strings/str_cat.h"
#include "consensus/snapshots/snapshot_format.h"
#include "store/test_disk.h"
#include "support/scratch_dir.h"
#include "support/unwritten_file.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;
using consensus::DiskContents;
using consensus::DiskWrite;
using consensus::Entry;
using consensus::EntryKind;
using testing::AllOf;
using testing::HasSubstr;

std::string describe(const DiskContents& contents) {
  std::string text =
      absl::StrCat(contents.state.term, " ", contents.state.voted_for, " ", contents.state.stable);
  for (consensus::Index index = contents.first_index; const Entry& entry : contents.entries) {
    absl::StrAppend(&text, " ", index++, ":", entry.term, ":", static_cast<int>(entry.kind), ":",
                    *entry.data);
  }
  return text;
}

DiskWrite entries_from(consensus::Index from, std::size_t count, std::size_t bytes) {
  return {.state = {{7, 2, from}},
          .replace_from = from,
          .entries = std::vector(
              count, Entry{7, EntryKind::kCommands, consensus::make_blob(std::string(bytes, 'x'))})};
}

class FileDiskTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(disk.open(dir), absl::OkStatus()); }

  std::string error_on_opening() { return message_of(disk.open(dir)); }

  ScratchDir scratch;
  fs::path dir = scratch.path() / "a0";
  TestDisk disk;
  std::string snapshot = consensus::seal_snapshot({}, "the state");
};

TEST_F(FileDiskTest, ADirectoryThatWasJustCopiedOutlastsAPowerCutOnceItIsOpen) {
  ASSERT_EQ(disk.write(entries_from(1, 3, 10)), absl::OkStatus());
  ASSERT_EQ(disk.save_snapshot(snapshot), absl::OkStatus());
  const fs::path copy = scratch.path() / "copy";
  fs::copy(dir, copy);
  if (!has_no_place_on_disk(copy / "snapshot"))
    GTEST_SKIP() << "this file system does not show what is unwritten";
  ASSERT_EQ(disk.open(copy), absl::OkStatus());
  EXPECT_FALSE(has_no_place_on_disk(copy / "log.sqlite"));
  EXPECT_FALSE(has_no_place_on_disk(copy / "snapshot"));
}

TEST_F(FileDiskTest, OnlyItsOwnFilesStopAStartIfTheyCannotBeSynced) {
  fs::create_symlink("/proc/version", dir / "telemetry.db-wal");
  EXPECT_EQ(disk.open(dir), absl::OkStatus());
  fs::create_symlink("/proc/version", dir / "snapshot");
  EXPECT_THAT(error_on_opening(), HasSubstr("cannot sync"));
}

TEST_F(FileDiskTest, WhatRootWritesBelongsToTheOwnerOfTheDirectory) {
  constexpr uid_t kService = 65'534;
  if (chown(scratch.path().c_str(), kService, kService) != 0) GTEST_SKIP() << "it takes root";
  const fs::path services = scratch.path() / "a1";
  ASSERT_EQ(disk.open(services), absl::OkStatus());
  ASSERT_EQ(disk.write(entries_from(1, 3, 10)), absl::OkStatus());
  ASSERT_EQ(disk.save_snapshot(snapshot), absl::OkStatus());
  std::map<std::string, uid_t> owners;
  for (const fs::directory_entry& file : fs::directory_iterator(services)) {
    struct stat facts{};
    ASSERT_EQ(stat(file.path().c_str(), &facts), 0);
    owners[file.path().filename()] = facts.st_uid;
  }
  EXPECT_THAT(owners,
              AllOf(testing::SizeIs(testing::Ge(4)), testing::Each(testing::Pair(testing::_, kService))));
}

TEST_F(FileDiskTest, RootTakesNoFileFromItsOwner) {
  constexpr uid_t kService = 65'534;
  if (chown((dir / "lock").c_str(), kService, kService) != 0) GTEST_SKIP() << "it takes root";
  ASSERT_EQ(disk.open(dir), absl::OkStatus());
  struct stat facts{};
  ASSERT_EQ(stat((dir / "lock").c_str(), &facts), 0);
  EXPECT_EQ(facts.st_uid, kService);
}

TEST_F(FileDiskTest, AgreesWithTheReferenceOnRandomWrites) {
  ASSERT_EQ(disk.save_snapshot(snapshot), absl::OkStatus());
  std::mt19937 random(1);
  DiskContents reference;
  for (int round = 0; round < 100; ++round) {
    const auto within_log = [&] { return reference.first_index + random() % (reference.entries.size() + 1); };
    DiskWrite write = entries_from(random() % 20 == 0 ? 1 : within_log(), random() % 9, random() % 3 * 3000);
    if (random() % 4 == 0) write.discard_before = within_log();
    if (random() % 4 == 0) write.state.reset();
    reference.apply(write);
    ASSERT_EQ(disk.write(write), absl::OkStatus());
    if (round % 5 != 0) continue;
    ASSERT_EQ(disk.open(dir), absl::OkStatus());
    ASSERT_EQ(describe(disk.opened.contents), describe(reference)) << round;
  }
}

TEST_F(FileDiskTest, KeepsASponsorBesideTheVote) {
  for (const std::optional<std::uint32_t> sponsor : {std::optional(0U), std::optional(5U), {}}) {
    const consensus::HardState state{.term = 7, .voted_for = 2, .sponsor = sponsor};
    ASSERT_EQ(disk.write({.state = state}), absl::OkStatus());
    ASSERT_EQ(disk.open(dir), absl::OkStatus());
    EXPECT_EQ(disk.opened.contents.state, state);
  }
}

TEST_F(FileDiskTest, KeepsTheLastSnapshotWhenTheNextDoesNotFit) {
  EXPECT_EQ(disk.load_snapshot().value(), nullptr);
  ASSERT_EQ(disk.save_snapshot(snapshot), absl::OkStatus());
  fs::create_symlink("/dev/full", dir / "snapshot.new");
  const std::string next = consensus::seal_snapshot({}, "more state");
  EXPECT_THAT(message_of(disk.save_snapshot(next)),
              AllOf(HasSubstr(dir.string()), HasSubstr("No space left")));
  EXPECT_EQ(*disk.load_snapshot().value(), snapshot);
  EXPECT_EQ(disk.save_snapshot(next), absl::OkStatus());
  EXPECT_EQ(*disk.load_snapshot().value(), next);
}

TEST_F(FileDiskTest, RefusesASecondUserAndAnotherReplica) {
  EXPECT_THAT(message_of(TestDisk().open(dir)), HasSubstr("is in use by another process"));
  EXPECT_THAT(message_of(disk.open(dir, allocator_id(1))), HasSubstr("belongs to replica a0, not to a1"));
}

TEST_F(FileDiskTest, RefusesLaterFormats) {
  snapshot[8] = 2;
  ASSERT_EQ(disk.save_snapshot(snapshot), absl::OkStatus());
  EXPECT_THAT(error_on_opening(), HasSubstr("snapshot: its format is version 2"));
  SQLite::Database((dir / "log.sqlite").string(), SQLite::OPEN_READWRITE).exec("PRAGMA user_version = 2");
  EXPECT_THAT(error_on_opening(), HasSubstr("log.sqlite has format version 2"));
}

TEST_F(FileDiskTest, NamesADamagedOrMissingSnapshot) {
  ASSERT_EQ(disk.write(entries_from(5, 1, 1)), absl::OkStatus());
  EXPECT_THAT(error_on_opening(), HasSubstr("snapshot is corrupt: it is missing"));
  overwrite(dir / "snapshot", snapshot.substr(0, snapshot.size() - 1));
  EXPECT_THAT(error_on_opening(),
              AllOf(HasSubstr("snapshot is corrupt"), HasSubstr("start this replica again")));
}

// A log that is only cut short is an old disk, which the restart gate deals with.
TEST_F(FileDiskTest, NeverReadsADamagedLogAsAnother) {
  ASSERT_EQ(disk.write(entries_from(1, 30, 300)), absl::OkStatus());
  ASSERT_EQ(disk.open(dir), absl::OkStatus());
  const std::string intact = describe(disk.opened.contents);
  disk.close();
  const std::string bytes = contents_of(dir / "log.sqlite");
  int refused = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += 97) {
    std::string damaged = bytes;
    damaged[offset] ^= 0x11;
    overwrite(dir / "log.sqlite", damaged);
    if (const absl::Status status = disk.open(dir); status.ok()) {
      EXPECT_TRUE(intact.starts_with(describe(disk.opened.contents))) << offset;
      disk.close();
    } else {
      EXPECT_THAT(message_of(status), HasSubstr("log.sqlite")) << offset;
      ++refused;
    }
  }
  EXPECT_GT(refused, 90);
}

}  // namespace
}  // namespace tidegate::store
