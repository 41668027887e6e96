#include "admin/limits.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "config/events/event_log.h"
#include "csv/groups_file.h"
#include "http/server.h"

// The largest region takes gigabytes, so these measure the longest form of each thing that it holds.
namespace tidegate::test {
namespace {

constexpr std::size_t kSample = 100;

std::string longest_member(std::size_t i) {
  return fmt::format("2aaa:aaaa:aaaa:aaaa:aaaa:aaaa:a{:03x}:aaa0/124", i);
}

std::string longest_name(std::size_t i) { return fmt::format("{:a>{}}", i, kMaxNameBytes); }

void expect_loadable(std::size_t bytes) {
  EXPECT_LT(bytes, admin::kMaxBulkBodyBytes);
  EXPECT_LT(bytes, http::ServerLimits().body_bytes_in_flight);
}

TEST(BulkLimits, HoldTheExportOfTheLargestRegion) {
  const Rate odd{kHighestCap.bits_per_second - 1};
  std::string row;
  csv::append_group(row, {longest_name(0), {{odd, odd}}}, {.ceilings = true, .protection = true});
  const std::size_t member = to_string(parse_prefix(longest_member(0)).value()).size() + 1;
  expect_loadable(kMaxGroupCount * row.size() + kMaxRegionMembers * member);
}

TEST(BulkLimits, HoldItsBackupDuringAnImport) {
  const auto machine = created_machine();
  const auto size_without_events = [&] {
    return machine->capture()->serialize().size() - machine->events().save().size();
  };
  const auto growth = [&](const auto& change) {
    const std::size_t before = size_without_events();
    for (std::size_t i = 0; i < kSample; ++i) {
      wire::Command command = batch({change(i)}, fmt::format("{:032}", machine->version()));
      command.set_actor(std::string(256, 'a'));
      EXPECT_EQ(machine->execute(command).message(), "");
    }
    return (size_without_events() - before) / kSample;
  };
  const auto bare = [](std::size_t i) { return put(longest_name(i), "", kHighestCap.bits_per_second); };
  const std::size_t with_record = growth(bare);
  const std::size_t record = growth(bare);
  constexpr std::size_t kLongerNumbers = 16;
  constexpr std::size_t kLongestSummary = 1'000;
  const std::size_t group = with_record - record + kLongerNumbers;
  const std::size_t table = kMaxGroupCount * group + kMaxRegionMembers * packed(longest_member(0)).size();
  const std::size_t departures = kMaxGroupCount * (kMaxNameBytes + kLongerNumbers);
  const std::size_t open_conditions = 4 * kMaxGroupCount * 9;
  const std::size_t events =
      EventLog::kMostBytes + EventLog::kMostEvents * 2 * kLongerNumbers + open_conditions;
  expect_loadable(2 * table + departures + events + History::kCapacity * (record + kLongestSummary));
}

}  // namespace
}  // namespace tidegate::test
