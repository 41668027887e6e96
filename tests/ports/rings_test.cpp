#include "ports/memif/rings.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <random>
#include <set>

#include "ports/frames.h"

namespace tidegate::ports::memif {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The test plays the peer. As a client it has buffers of 2,048 bytes, like DPDK and VPP.
class MemifRings : public testing::Test {
 protected:
  static constexpr unsigned kBits = 4;
  static constexpr std::uint16_t kSlots = 1U << kBits;
  static constexpr std::uint32_t kPeerBuffer = 2048;

  MemifRings() {
    connection_->regions.push_back(SharedRegion::make(2 * ring_bytes(kBits)).value());
    connection_->regions.push_back(SharedRegion::make(std::size_t{2} * kSlots * kPeerBuffer).value());
    std::uint32_t offset = 0;
    for (std::vector<Ring>* const rings : {&connection_->incoming, &connection_->outgoing}) {
      std::byte* const start = &connection_->regions[0].bytes()[offset == 0 ? 0 : ring_bytes(kBits)];
      rings->push_back({reinterpret_cast<RingHeader*>(start), kSlots, Fd(eventfd(0, EFD_NONBLOCK))});
      for (Slot& slot : std::span(rings->back().slots(), kSlots))
        slot = {0, 1, kPeerBuffer, std::exchange(offset, offset + kPeerBuffer), 0};
    }
  }

  void be_server() { rings_ = server_rings(connection_, 0, pool_, overflowed_); }
  void be_client() { rings_ = client_rings(connection_, 0, pool_); }
  [[nodiscard]] const Ring& in() const { return connection_->incoming[0]; }
  [[nodiscard]] const Ring& out() const { return connection_->outgoing[0]; }
  [[nodiscard]] char* buffer_of(const Slot& slot) const {
    return reinterpret_cast<char*>(&connection_->regions[1].bytes()[slot.offset]);
  }

  // As DPDK 22.11 does, it leaves the flags of a frame's first slot as they were.
  void write_as_client(std::string_view text) {
    for (bool is_first = true; !text.empty(); is_first = false) {
      Slot& slot = in().slots()[in().header->head++ % kSlots];
      if (!is_first) slot.flags = 0;
      slot.length = text.copy(buffer_of(slot), kPeerBuffer);
      text.remove_prefix(slot.length);
      if (!text.empty()) slot.flags |= Slot::kContinues;
    }
  }

  std::vector<std::string> receive() {
    return texts_from(pool_, [&](std::span<Frame> room) { return rings_->receive(room); });
  }

  bool send(const std::string& text) {
    const Frame frame = frame_of(text, pool_);
    const bool is_sent = rings_->send({&frame, 1}) == 1;
    if (!is_sent) pool_.give(frame.bytes);
    return is_sent;
  }

  // Each round, the peer changes a few bytes of the rings, and hands over some slots.
  void survive_a_peer_that_scribbles(std::atomic<std::uint16_t> RingHeader::* index) {
    std::mt19937 random(1);
    const std::span memory = connection_->regions[0].bytes();
    std::size_t received = 0;
    for (int round = 0; round < 100'000; ++round) {
      for (const Ring* const ring : {&in(), &out()}) {
        ring->header->*index += random() % 4;
        ring->slots()[random() % kSlots] = {0, 1, 64, 0, 0};
      }
      memory[random() % memory.size()] = static_cast<std::byte>(random() >> random() % 32);
      const std::uint16_t own =
          index == &RingHeader::head ? in().header->tail.load() : in().header->head - kSlots;
      if (round % 100 == 0) in().header->*index = own;
      received += receive().size();
      if (index == &RingHeader::head) {
        ASSERT_THAT(receive(), IsEmpty());
      }
      send(text_of_size(1 + random() % 200));
    }
    EXPECT_GT(received, 1000);
    rings_.reset();
    std::set<std::byte*> buffers;
    while (pool_.left() > 0) buffers.insert(pool_.take());
    EXPECT_EQ(buffers.size(), kTestBuffers);
  }

  std::shared_ptr<Connection> connection_ = std::make_shared<Connection>();
  FramePool pool_ = make_pool();
  std::atomic<std::uint64_t> overflowed_ = 0;
  std::unique_ptr<Rings> rings_;
};

TEST_F(MemifRings, FramesAfterAJumboFrameAreReceivedOnceThoughItsSenderLeavesItsFlags) {
  be_server();
  for (const std::size_t size : {2100, 9018, 4096}) {
    write_as_client(text_of_size(size));
    ASSERT_THAT(receive(), ElementsAre(text_of_size(size)));
    for (std::size_t small = 60; small < 60 + 3 * kSlots; small += 2) {
      write_as_client(text_of_size(small));
      write_as_client(text_of_size(small + 1));
      ASSERT_THAT(receive(), ElementsAre(text_of_size(small), text_of_size(small + 1)));
    }
  }
  EXPECT_THAT(receive(), IsEmpty());
}

TEST_F(MemifRings, AFrameThatIsLongerThanABufferKeepsItsSizeAndItsStart) {
  be_server();
  write_as_client(text_of_size(12'000));
  write_as_client("next");
  std::string start = text_of_size(12'000).substr(0, FramePool::kBufferBytes);
  start.resize(12'000);
  EXPECT_THAT(receive(), ElementsAre(start, "next"));
}

TEST_F(MemifRings, AClientThatOverrunsItsRingLosesThoseFramesAndNoLaterOnes) {
  be_server();
  for (int i = 0; i <= kSlots / 2; ++i) write_as_client(text_of_size(2100));
  EXPECT_THAT(receive(), IsEmpty());
  EXPECT_EQ(overflowed_, kSlots + 2);
  write_as_client("one");
  write_as_client("two");
  EXPECT_THAT(receive(), ElementsAre("one", "two"));
}

TEST_F(MemifRings, ASlotOutsideItsRegionGivesAnEmptyFrame) {
  be_server();
  for (int i = 0; i < 4; ++i) write_as_client("frame");
  in().slots()[0].region = 2;
  in().slots()[1].offset = UINT32_MAX;
  in().slots()[2].length = UINT32_MAX;
  EXPECT_THAT(receive(), ElementsAre("", "", "", "frame"));
}

TEST_F(MemifRings, AJumboFrameIsSentWholeOrNotAtAllAndItsFlagsAreNotLeftBehind) {
  be_server();
  const std::string jumbo = text_of_size(9018);
  out().header->head = 4;
  EXPECT_FALSE(send(jumbo));
  EXPECT_EQ(out().header->tail, 0);

  out().header->head = kSlots;
  ASSERT_TRUE(send(jumbo));
  ASSERT_EQ(out().header->tail, 5);
  std::string joined;
  for (Slot& slot : std::span(out().slots(), 5)) {
    joined.append(buffer_of(slot), std::exchange(slot.length, kPeerBuffer));
    EXPECT_EQ(slot.flags, joined.size() < jumbo.size() ? Slot::kContinues : 0);
  }
  EXPECT_EQ(joined, jumbo);

  out().header->head += 5;
  for (int i = 0; i < kSlots; ++i) ASSERT_TRUE(send("small"));
  EXPECT_FALSE(send("small"));
  for (const Slot& slot : std::span(out().slots(), kSlots)) EXPECT_EQ(slot.flags, 0);
}

TEST_F(MemifRings, OnlyAReaderThatDoesNotPollIsWoken) {
  be_client();
  eventfd_t rung = 0;
  ASSERT_TRUE(send("one"));
  EXPECT_EQ(eventfd_read(out().bell.get(), &rung), 0);
  out().header->flags = RingHeader::kReaderPolls;
  ASSERT_TRUE(send("two"));
  EXPECT_NE(eventfd_read(out().bell.get(), &rung), 0);
}

TEST_F(MemifRings, AServerLosesNoBufferToAPeerThatScribbles) {
  be_server();
  survive_a_peer_that_scribbles(&RingHeader::head);
}

TEST_F(MemifRings, NorDoesAClient) {
  be_client();
  survive_a_peer_that_scribbles(&RingHeader::tail);
}

}  // namespace
}  // namespace tidegate::ports::memif
