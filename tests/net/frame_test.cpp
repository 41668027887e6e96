#include "net/frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/status.h"

namespace tidegate {
namespace {

Keyring keys(std::string_view letters) {
  std::string text = "# a comment\n\n";
  for (const char letter : letters) text += std::string(32, letter) + "\r\n";
  return Keyring::parse(text).value();
}

class FrameTest : public testing::Test {
 protected:
  static std::string sealed(const Keyring& ring, NodeId sender = server_id(4095)) {
    wire::Envelope message;
    message.mutable_slice();
    return seal_frame(ring, sender, allocator_id(1), message);
  }
};

TEST_F(FrameTest, OpensForItsReceiverAlone) {
  const std::string bytes = sealed(keys("a"));
  const std::optional<Frame> frame = open_frame(keys("a"), allocator_id(1), bytes);
  ASSERT_TRUE(frame);
  EXPECT_EQ(frame->sender, server_id(4095));
  EXPECT_TRUE(frame->is_slice_message());
  EXPECT_EQ(open_frame(keys("a"), allocator_id(1), sealed(keys("a"), allocator_id(4095))).value().sender,
            allocator_id(4095));
  EXPECT_FALSE(open_frame(keys("a"), allocator_id(2), bytes));
  EXPECT_FALSE(open_frame(keys("a"), server_id(1), bytes));
}

TEST_F(FrameTest, RefusesEveryFlippedBitAndEveryTruncation) {
  const Keyring ring = keys("a");
  const std::string bytes = sealed(ring);
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string changed = bytes;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    EXPECT_FALSE(open_frame(ring, allocator_id(1), changed)) << bit;
    EXPECT_FALSE(open_frame(ring, allocator_id(0), changed)) << bit;
  }
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(open_frame(ring, allocator_id(1), bytes.substr(0, size))) << size;
  }
}

TEST_F(FrameTest, NeighbouringStepsOfARotationUnderstandEachOther) {
  const std::vector<Keyring> steps{keys("a"), keys("ab"), keys("ba"), keys("b")};
  for (std::size_t i = 1; i < steps.size(); ++i) {
    EXPECT_TRUE(open_frame(steps[i], allocator_id(1), sealed(steps[i - 1]))) << i;
    EXPECT_TRUE(open_frame(steps[i - 1], allocator_id(1), sealed(steps[i]))) << i;
  }
  EXPECT_FALSE(open_frame(steps.back(), allocator_id(1), sealed(steps.front())));
}

TEST(Keyring, RefusesAWeakKeyWithoutQuotingIt) {
  const std::string message = message_of(Keyring::parse("\nhunter2\n").status());
  EXPECT_THAT(message, testing::HasSubstr("line 2"));
  EXPECT_THAT(message, testing::Not(testing::HasSubstr("hunter2")));
  EXPECT_FALSE(Keyring::parse("").ok());
}

TEST(Keyring, TakesNoByteOrderMarkForAPartOfAKey) {
  for (const std::string mark : {"\xEF\xBB\xBF", "\xFF\xFE", "\xFE\xFF"}) {
    const std::string text = mark + std::string(32, 'k');
    EXPECT_THAT(message_of(Keyring::parse(text).status()), testing::HasSubstr("byte order mark"));
    EXPECT_TRUE(Keyring::parse("#\n" + text).ok());  // The way to keep a key that 0.4.0 has read so.
  }
}

TEST(Keyring, ARowOfDashesIsNoKey) {
  EXPECT_THAT(message_of(Keyring::parse(std::string(32, 'k') + "\n" + std::string(40, '-')).status()),
              testing::HasSubstr("line 2"));
}

}  // namespace
}  // namespace tidegate
