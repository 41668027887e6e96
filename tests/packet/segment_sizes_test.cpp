#include "packet/segment_sizes.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

class SegmentSizesTest : public testing::Test {
 protected:
  // The sequence numbers soon wrap round.
  std::optional<std::size_t> send(std::uint32_t offset, std::uint32_t length, std::size_t flow = 1) {
    return sizes.observe(flow, {.sequence = 0xffff'f000 + offset, .length = length, .is_cut = length > 1228});
  }

  SegmentSizes sizes;
};

TEST_F(SegmentSizesTest, BytesThatAreLostTwiceGiveTheSize) {
  EXPECT_EQ(send(0, 5 * 1398), std::nullopt);
  EXPECT_EQ(send(0, 7 * 948), std::nullopt);
  EXPECT_EQ(send(0, 2 * 948), 948);
  EXPECT_EQ(send(0, 4 * 948), 948);
  EXPECT_EQ(send(5 * 1398, 5000), 948);
  EXPECT_EQ(send(0, 5000, /*flow=*/1 + (2 << 16)), std::nullopt);
}

TEST_F(SegmentSizesTest, OneLossOrOneRepeatedPacketChangesNothing) {
  EXPECT_EQ(send(0, 2048), std::nullopt);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(send(1024, 1024), std::nullopt);
}

TEST_F(SegmentSizesTest, NewDataNeverPassesForResent) {
  std::uint32_t offset = 0;
  for (int i = 0; i < 200'000; ++i) {
    const std::uint32_t length = 60'000 + i % 2 * 600;
    ASSERT_EQ(send(offset, length), std::nullopt) << i;
    offset += length;
  }
}

}  // namespace
}  // namespace tidegate
