#include "allocate/census.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

using Entries = std::vector<AddressList::Entry>;

class CensusStory : public testing::Test {
 protected:
  Entries list(ServerIndex server, Entries entries) {
    return census.count(now, server, {.entries = std::move(entries)}).value().answer.entries;
  }

  double addresses_of(ServerIndex server) const {
    double sum = 0;
    for (const AddressBand& band : census.bands_of(server)) sum += band.addresses;
    return sum;
  }

  Instant now{100s};
  Census census;
};

TEST_F(CensusStory, AnswersWithWhatTheOtherServersLastListed) {
  EXPECT_EQ(list(0, {{1, 100}, {3, 50}}), (Entries{{1, 0}, {3, 0}}));
  EXPECT_EQ(list(1, {{1, 300}}), (Entries{{1, 100}}));
  EXPECT_EQ(list(0, {{1, 200}, {3, 50}}), (Entries{{1, 300}, {3, 0}}));
  EXPECT_EQ(list(0, {}), Entries{});
  EXPECT_EQ(list(1, {{1, 300}}), (Entries{{1, 0}}));
}

TEST_F(CensusStory, CountsAnAddressAtEachServerByItsPartThere) {
  list(1, {{1, 3e6}});
  list(0, {{1, 1e6}, {3, 5e3}});
  EXPECT_DOUBLE_EQ(addresses_of(0), 1.25);
  EXPECT_EQ(census.bands_of(0).size(), 2);
  EXPECT_TRUE(census.bands_of(7).empty());
}

TEST_F(CensusStory, AListCountsOnlyOnceItIsWhole) {
  EXPECT_FALSE(census.count(now, 0, {.entries = {{5, 9}}, .is_last_piece = false}));  // Its session ends.
  EXPECT_FALSE(census.count(now, 0, {.entries = {{1, 100}}, .is_last_piece = false}));
  EXPECT_EQ(list(1, {{1, 300}}), (Entries{{1, 0}}));
  const auto counted = census.count(now, 0, {.entries = {{3, 50}}, .is_first_piece = false});
  ASSERT_TRUE(counted);
  EXPECT_EQ(counted->answer.entries, (Entries{{1, 300}, {3, 0}}));
}

TEST_F(CensusStory, ForgetsSilentServersAndOldLists) {
  list(0, {{1, 100}});
  list(1, {{1, 200}});
  census.expire(now, [](ServerIndex server) { return server == 0; });
  EXPECT_EQ(list(2, {{1, 0}}), (Entries{{1, 200}}));
  census.expire(now += tuning::kAddressMemory, [](ServerIndex) { return false; });
  EXPECT_EQ(list(2, {{1, 0}}), (Entries{{1, 0}}));
}

TEST(CensusOfAFullList, NamesEveryAddressWithAMinimum) {
  const MinimumTable::Rates minimums{{1, 5e6F}};
  const AddressList list{.entries = {{kMoreAddresses}, {3, 1e6}}};
  EXPECT_EQ(Census().count(Instant{100s}, 0, list, &minimums).value().answer.entries.back(),
            (AddressList::Entry{1, 0, 5e6}));
}

}  // namespace
}  // namespace tidegate
