#include "telemetry/explain/membership_log.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sqlite3.h>

#include <random>

#include "config/state/members.h"
#include "support/scratch_dir.h"

namespace tidegate::telemetry {
namespace {

void index_all(MembershipLog& log) {
  while (log.index_some()) {
  }
}

std::string packed(const Prefix& prefix) { return pack_members(std::array{prefix}); }

// Scattered over 10.0.0.0/8 and one IPv6 /64, and never the same for two numbers.
std::string members_of(std::uint32_t number) {
  const std::uint32_t low = (number * 2'654'435'761U) & 0xffffffU;
  return packed(Prefix::single(Address::ipv4(0x0a000000U | low))) +
         packed(Prefix::single(Address::ipv6(0x20010db8ULL << 32U, low)));
}

// Counts SQLite's reads of its files, while it lives.
struct ReadCounter {
  ReadCounter() {
    reads = 0;
    set(reinterpret_cast<sqlite3_syscall_ptr>(+[](int file, void* bytes, std::size_t size, off_t offset) {
      ++reads;
      return pread(file, bytes, size, offset);
    }));
  }
  ~ReadCounter() { set(nullptr); }
  ReadCounter(const ReadCounter&) = delete;
  ReadCounter& operator=(const ReadCounter&) = delete;

  static void set(sqlite3_syscall_ptr read) {
    sqlite3_vfs* const files = sqlite3_vfs_find(nullptr);
    for (const char* call : {"pread", "pread64"}) files->xSetSystemCall(files, call, read);
  }

  static inline int reads = 0;
};

TEST(MembershipLogTest, AQuestionAfterAnImportReadsFewOfItsPages) {
  const ScratchDir scratch;
  Database database(scratch / "telemetry.db");
  std::vector<MemberChange> import;
  for (std::uint32_t serial = 1; serial <= 100'000; ++serial)
    import.push_back({serial, fmt::format("g{}", serial), Mode::kStrict, true, "", members_of(serial)});
  MembershipLog(database).begin(100, 1);
  MembershipLog(database).append(100, 2, import);
  MembershipLog log(database);  // As after a restart.
  index_all(log);

  for (const std::string& prefix : {std::string(), members_of(777).substr(0, 5), members_of(777).substr(5)}) {
    wire::Question::Holder question;
    question.set_second(90);
    question.set_from(90);
    question.set_until(110);
    question.set_name("g777");
    question.set_prefix(prefix);
    const ReadCounter counter;
    const wire::Answer answer = log.answer(question);
    EXPECT_EQ(answer.holder().serial(), 777);
    EXPECT_TRUE(answer.holder().watched());
    EXPECT_LT(ReadCounter::reads, 40);  // Of 1,300.
  }
}

TEST(MembershipLogTest, TheIndexChangesNoAnswer) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto any_prefix = [&] {
    const bool is_ipv4 = random() % 2 == 0;
    Prefix prefix =
        Prefix::single(is_ipv4 ? Address::ipv4(~(random() % 20'000)) : Address::ipv6(1, random() % 20'000));
    prefix.length -= random() % 6;
    prefix.base = Address::of(prefix.base.family, prefix.base.value() & ~prefix.host_mask());
    return packed(prefix);
  };
  Database database(":memory:");
  MembershipLog indexed(database);
  indexed.begin(1000, 1);
  for (std::uint64_t version = 2; version < 1000; ++version) {
    const auto second = static_cast<Second>(1000 + 30 * version);  // The oldest rows expire.
    if (version % 300 == 0) indexed.begin(second, version);
    std::vector<MemberChange> changes(1 + random() % 8);
    for (MemberChange& change : changes) {
      const Serial serial = 1 + random() % 2000;
      change = {serial,       std::to_string(serial),       Mode::kStrict, false, any_prefix(),
                any_prefix(), GroupLimits{.serial = serial}};
    }
    indexed.append(second, version, changes);
    index_all(indexed);
  }
  MembershipLog scanned(database);
  int found = 0;
  for (int round = 0; round < 200; ++round) {
    wire::Question::Holder question;
    question.set_from(static_cast<Second>(random() % 31'000));
    question.set_second(question.from() + 1000);
    question.set_until(question.from() + 3000);
    question.set_present_serial(1 + random() % 2000);
    round % 2 == 0 ? question.set_prefix(any_prefix()) : question.set_name(std::to_string(random() % 2000));
    const wire::Answer answer = indexed.answer(question);
    ASSERT_EQ(answer.SerializeAsString(), scanned.answer(question).SerializeAsString()) << round;
    found += answer.holder().serial() != 0 ? 1 : 0;
  }
  EXPECT_GT(found, 100);
}

}  // namespace
}  // namespace tidegate::telemetry
