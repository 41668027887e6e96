#include "consensus/snapshots/backup_file.h"

#include <gtest/gtest.h>

#include "consensus/snapshots/backup.h"

namespace tidegate::consensus {
namespace {

std::string backup_with_parts(const std::vector<std::string>& cursors) {
  BackupWriter writer;
  std::string backup;
  writer.append("groups", backup);
  for (const std::string& cursor : cursors) {
    wire::UsagePart part;
    part.add_intervals()->set_start(300);
    part.set_next(cursor);
    writer.append(seal_usage(part), backup);
  }
  writer.finish(backup);
  return backup;
}

TEST(BackupFile, SaysWhetherItHasAllUsage) {
  const std::string backup = backup_with_parts({"i300", ""});
  EXPECT_EQ(BackupReader(backup).next().value(), "groups");
  EXPECT_EQ(check_backup(BackupReader(backup))->intervals, 2);
  EXPECT_TRUE(check_backup(BackupReader(backup))->is_whole);
  EXPECT_FALSE(check_backup(BackupReader(backup_with_parts({"i300"})))->is_whole);
}

TEST(BackupFile, PassesTheCheckWithWhichAnEarlierReleaseSavesIt) {
  EXPECT_TRUE(open_backup(backup_with_parts({"i300", ""})).ok());
}

TEST(BackupFile, AnyFlippedBitCutOrAdditionIsNoticed) {
  const std::string backup = backup_with_parts({"i300", ""});
  const auto is_taken = [](const std::string& bytes) {
    return has_usage(bytes) ? check_backup(BackupReader(bytes)).ok() : open_backup(bytes).ok();
  };
  ASSERT_TRUE(is_taken(backup));
  EXPECT_FALSE(is_taken(backup + "\n"));
  for (std::size_t bit = 0; bit < 8 * backup.size(); ++bit) {
    std::string damaged = backup;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(is_taken(damaged)) << bit;
    EXPECT_FALSE(is_taken(backup.substr(0, bit / 8))) << bit;
  }
}

}  // namespace
}  // namespace tidegate::consensus
