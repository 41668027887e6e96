#include "net/fd.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <csignal>

#include "base/status.h"
#include "support/scratch_dir.h"

namespace tidegate {
namespace {

TEST(PrivateFile, AShortWriteGivesItsCauseAndKeepsTheOldFile) {
  const ScratchDir folder;
  const std::filesystem::path file = folder.path() / "backup";
  ASSERT_TRUE(write_private_file(file, "old").ok());

  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{.rlim_cur = 10, .rlim_max = usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const absl::Status status = write_private_file(file, std::string(100, 'x'));
  setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);

  EXPECT_EQ(message_of(status), "cannot write " + file.string() + ": File too large");
  EXPECT_EQ(read_small_file(file).value(), "old");
}

TEST(PrivateFile, GoesThroughALinkAndIntoAPipe) {
  const ScratchDir folder;
  ASSERT_TRUE(write_private_file(folder / "target", "old").ok());
  std::filesystem::create_symlink("target", folder / "link");
  ASSERT_TRUE(write_private_file(folder / "link", "new").ok());
  EXPECT_EQ(read_small_file(folder / "target").value(), "new");

  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), 0600), 0);
  const Fd reader(open((folder / "pipe").c_str(), O_RDONLY | O_NONBLOCK));
  ASSERT_TRUE(write_private_file(folder / "pipe", "x").ok());
  char byte = 0;
  EXPECT_EQ(read(reader.get(), &byte, 1), 1);
}

TEST(PrivateFile, WhatRootWritesStaysReadableByTheService) {
  constexpr uid_t kService = 4242;
  const ScratchDir folder;
  if (chown(folder.path().c_str(), kService, kService) != 0) GTEST_SKIP() << "this needs root";
  const std::string file = folder / "data/a0/tokens";
  ASSERT_TRUE(make_private_directory(folder / "data/a0").ok());
  ASSERT_TRUE(write_private_file(file, "one").ok());
  struct stat found{};
  stat(file.c_str(), &found);
  EXPECT_EQ(std::pair(found.st_uid, found.st_mode & 0777), std::pair(kService, 0600U));

  ASSERT_EQ(chown(file.c_str(), 0, kService) | chmod(file.c_str(), 0644), 0);
  ASSERT_TRUE(write_private_file(file, "two").ok());
  stat(file.c_str(), &found);
  EXPECT_EQ(std::tuple(found.st_uid, found.st_gid, found.st_mode & 0777), std::tuple(0U, kService, 0640U));
}

TEST(PrivateFile, CanKeepAllItsReaders) {
  const ScratchDir folder;
  const std::string file = folder / "tokens";
  ASSERT_TRUE(write_private_file(file, "one").ok());
  ASSERT_EQ(chmod(file.c_str(), 0644), 0);
  ASSERT_TRUE(write_private_file(file, "two", Others::kReadAsBefore).ok());
  EXPECT_EQ(std::filesystem::status(file).permissions(), std::filesystem::perms{0644});

  // A version, and then the tag and rights, and the id, of: the owner, user 4242, the group, the mask,
  // others.
  const std::vector<std::uint32_t> list{2, 0x60001, ~0U, 0x40002, 4242, 0x4, ~0U, 0x40010, ~0U, 0x20, ~0U};
  constexpr const char* kName = "system.posix_acl_access";
  if (setxattr(file.c_str(), kName, list.data(), 4 * list.size(), 0) != 0) GTEST_SKIP() << "no access lists";
  ASSERT_TRUE(write_private_file(file, "three").ok());
  std::vector<std::uint32_t> kept(list.size());
  getxattr(file.c_str(), kName, kept.data(), 4 * kept.size());
  EXPECT_EQ(kept, list);
}

}  // namespace
}  // namespace tidegate
