// One flipped bit anywhere in a replica's file, which also reaches the order of rows and the indexes.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "support/scratch_dir.h"
#include "telemetry/billing/usage_book.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kFirst = 1'800'000'000;
constexpr Serial kFirstSerial = 0x6b49'd200'0001;

class FlippedFile : public testing::Test {
 protected:
  void write_book() {
    Database database(path);
    UsageBook book(database);
    Tallies tallies;
    for (Serial serial = kFirstSerial; serial < kFirstSerial + 4; ++serial) {
      book.name(std::array{NamedGroup{serial, fmt::format("g{}", serial - kFirstSerial)}});
      tallies[key_of(serial, Direction::kIngress)] = 120'000;
    }
    for (Second start = kFirst; start < kFirst + 3 * kInterval; start += kInterval) {
      wire::Statement statement;
      statement.set_from(start);
      statement.set_until(start + kInterval);
      *statement.mutable_tallies() = to_wire(tallies);
      book.add(0, statement);
    }
  }

  // All that a bill or a peer takes from the book.
  std::string read_book() {
    Database database(path);
    database.define("PRAGMA synchronous = OFF");
    UsageBook book(database);
    if (book.has_damage()) throw StorageError("it answers nothing until that is mended");
    const wire::Answer::Names names = book.names_after(0, 100);
    std::string all = fmt::format("{} {}\n", fmt::join(names.serials(), " "), fmt::join(names.names(), " "));
    for (const NamedGroup& group : book.groups_after(0, 100))
      all += fmt::format("{} {}\n", group.name, fmt::join(book.serials_named(group.name), " "));
    const Second began = book.accounts().contains(0) ? interval_of(book.accounts().at(0).began) : 0;
    for (Second start = began; start < began + 3 * kInterval; start += kInterval) {
      for (const auto& [key, bytes] : book.tallies(start))
        all += fmt::format("{} {}: {} bytes\n", start, key, bytes);
    }
    return all;
  }

  std::vector<std::int64_t> pages_of_sums_and_names() {
    std::vector<std::int64_t> pages;
    Database database(path);
    Rows rows = database.query(
        "SELECT rootpage FROM sqlite_master WHERE tbl_name IN ('sums', 'sum_checks', 'names', "
        "'name_checks')");
    while (rows.next()) pages.push_back(rows.integer(0));
    return pages;
  }

  void expect_every_flip_noticed_or_harmless() {
    constexpr std::size_t kPage = 4096;
    const std::string sound = read_book();
    ASSERT_THAT(sound, testing::HasSubstr("bytes"));
    const std::vector<std::int64_t> pages = pages_of_sums_and_names();
    const std::string file = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
    int noticed = 0;
    for (const std::int64_t page : pages) {
      for (std::size_t bit = (page - 1) * kPage * 8; bit < page * kPage * 8; ++bit) {
        if (file[bit / 8] == 0) continue;
        std::string flipped = file;
        flipped[bit / 8] = static_cast<char>(static_cast<unsigned char>(file[bit / 8]) ^ (1U << bit % 8));
        std::filesystem::remove(path.string() + "-wal");
        std::ofstream(path) << flipped;
        noticed += !survive([](const StorageError&) {},
                            [&] { EXPECT_EQ(read_book(), sound) << "page " << page << ", bit " << bit; });
      }
    }
    EXPECT_GT(noticed, 100);
  }

  ScratchDir scratch;
  std::filesystem::path path = scratch.path() / "telemetry.db";
};

TEST_F(FlippedFile, ChangesNoSumAndNoName) {
  write_book();
  expect_every_flip_noticed_or_harmless();
}

TEST_F(FlippedFile, OfTheReleaseBeforeChangesNoneEither) {
  std::filesystem::copy(std::filesystem::path(TIDEGATE_SOURCE_DIR) / "tests/fixtures/release-0.2.0/a0",
                        scratch.path());
  const std::string before = read_book();
  {
    Database database(path);
    UsageBook book(database);
    while (book.has_unsealed()) book.seal_next();
  }
  EXPECT_EQ(read_book(), before);
  expect_every_flip_noticed_or_harmless();
}

}  // namespace
}  // namespace tidegate::telemetry
