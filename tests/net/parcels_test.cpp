#include "net/parcels.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace tidegate {
namespace {

using testing::ElementsAre;

// Two ends of a path whose round trip is 2 ms.
class ParcelsTest : public testing::Test {
 protected:
  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      most_in_flight = std::max(most_in_flight, in_flight.size());
      if (is_faulty) std::ranges::shuffle(in_flight, random);
      for (const auto& [to, parcel] : std::exchange(in_flight, {})) {
        const auto frame = ends.at(to.index).receive(now, server_id(1 - to.index), parcel);
        if (frame) arrived.push_back(*frame);
      }
      for (Parcels& parcels : ends) parcels.tick(now);
    }
  }

  std::string post(std::size_t size) {
    std::string frame(size, 0);
    std::ranges::generate(frame, std::ref(random));
    ends[0].post(now, server_id(1), frame);
    return frame;
  }

  Instant now;
  std::mt19937 random{static_cast<std::uint32_t>(Parcels::kPartBytes)};
  bool is_faulty = false;
  bool is_cut = false;
  std::deque<std::pair<NodeId, wire::Parcel>> in_flight;
  std::size_t most_in_flight = 0;
  Parcels::Send send = [this](NodeId to, const wire::Envelope& message) {
    for (auto copies = is_faulty ? (random() % 10 + 7) / 8 : 1; copies > 0 && !is_cut; --copies)
      in_flight.emplace_back(to, message.parcel());
  };
  std::array<Parcels, 2> ends{Parcels(1, send), Parcels(100, send)};
  std::vector<std::string> arrived;
};

TEST_F(ParcelsTest, CarryFramesAFewPartsAtATime) {
  for (const std::size_t size :
       {std::size_t{1}, Parcels::kPartBytes, 9 * Parcels::kPartBytes, std::size_t{300'000}}) {
    const std::string frame = post(size);
    run(100ms);
    EXPECT_THAT(std::exchange(arrived, {}), ElementsAre(frame));
  }
  EXPECT_EQ(most_in_flight, 8);
}

TEST_F(ParcelsTest, CarryAFrameOnceThroughLossRepeatsAndReordering) {
  is_faulty = true;
  for (int round = 0; round < 20; ++round) {
    const std::string frame = post(1 + random() % 50'000);
    run(8s);
    EXPECT_THAT(std::exchange(arrived, {}), ElementsAre(frame));
  }
}

TEST_F(ParcelsTest, GiveUpOnASilentPeerAndThenTakeTheNextFrame) {
  post(300'000);
  run(10ms);
  is_cut = true;
  run(7s);
  for (const Parcels& parcels : ends) EXPECT_EQ(parcels.next_deadline(), kNever);
  is_cut = false;
  const std::string frame = post(5000);
  run(10ms);
  EXPECT_THAT(arrived, ElementsAre(frame));
}

}  // namespace
}  // namespace tidegate
