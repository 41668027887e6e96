// A disk that fails to read for a while has not damaged the file, which must not be set aside.
#include <gtest/gtest.h>
#include <sqlite3.h>

#include "support/scratch_dir.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {
namespace {

void let_reads_fail(bool fail) {
  constexpr auto kFailingRead = +[](int, void*, std::size_t, off_t) -> ssize_t {
    errno = EIO;
    return -1;
  };
  sqlite3_vfs* const files = sqlite3_vfs_find(nullptr);
  for (const char* call : {"pread", "pread64"})
    files->xSetSystemCall(files, call, fail ? reinterpret_cast<sqlite3_syscall_ptr>(kFailingRead) : nullptr);
}

TEST(AReadError, IsNoDamage) {
  const ScratchDir scratch;
  Database(scratch / "bills").define("CREATE TABLE bills (bytes); INSERT INTO bills VALUES (7)");
  Database database(scratch / "bills");
  database.define("CREATE TABLE IF NOT EXISTS bills (bytes)");
  const auto read = [&] { EXPECT_EQ(database.integer("SELECT bytes FROM bills"), 7); };
  const auto check = [&] { database.check_structure("bills"); };
  const auto complain = [](const StorageError& error) { EXPECT_FALSE(means_damage(error)) << error.what(); };
  for (const bool fails : {true, false}) {
    let_reads_fail(fails);
    EXPECT_EQ(survive(complain, read), !fails);
    EXPECT_EQ(survive(complain, check), !fails);
  }
}

}  // namespace
}  // namespace tidegate::telemetry
