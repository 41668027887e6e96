#include "wire/paths.h"

#include <gmock/gmock.h>

#include <map>

namespace tidegate {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A server sends an allocator ten heartbeats a second, on a fake clock.
class PathsTest : public testing::Test {
 protected:
  static constexpr std::array kIds{server_id(0), allocator_id(0)};

  struct Flight {
    std::size_t to;
    std::size_t network;
    wire::Envelope message;
  };

  Paths::Send sender(std::size_t from) {
    return [this, from](NodeId, const wire::PathCheck& check) {
      wire::Envelope message;
      *message.mutable_path_check() = check;
      ++checks;
      if (Paths::is_long(check)) {
        message.mutable_path_check()->set_padding("long");
        if (drops_long.at(from)) return;
      }
      carry(from, check.is_on_second() ? 1 : 0, message);
    };
  }

  void carry(std::size_t from, std::size_t network, const wire::Envelope& message) {
    if (!is_cut.at(from).at(network))
      flights.emplace(now + delays.at(network), Flight{1 - from, network, message});
  }

  void send(std::size_t from, const wire::Envelope& message) {
    ends.at(from).note_sent(now, kIds.at(1 - from), message);
    const Paths::Choice path = choice(from);
    carry(from, path.datagrams, message);
    if (path.copies(message)) carry(from, 1 - path.datagrams, message);
  }

  void deliver(const Flight& flight) {
    Paths& end = ends.at(flight.to);
    const NodeId from = kIds.at(1 - flight.to);
    end.note_arrival(now, from, flight.network);
    if (flight.message.has_path_check()) return end.on_check(now, from, flight.message.path_check());
    end.note_received(now, from, flight.message);
    if (flight.to == 0) answered_at = now;
    wire::Envelope answer;
    answer.mutable_lease()->mutable_answer();
    if (flight.to == 1) send(1, answer);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 50us) {
      while (!flights.empty() && flights.begin()->first <= now)
        deliver(flights.extract(flights.begin()).mapped());
      for (Paths& each : ends) each.tick(now);
      wire::Envelope beat;
      beat.mutable_lease()->mutable_heartbeat();
      if (now.time_since_epoch() % 100ms == 0ns) send(0, beat);
    }
  }

  [[nodiscard]] Paths::Choice choice(std::size_t end) const { return ends.at(end).choice(kIds.at(1 - end)); }

  void expect_both_choose(std::uint8_t datagrams, std::uint8_t streams) const {
    for (const std::size_t end : {0, 1})
      EXPECT_EQ(choice(end), (Paths::Choice{datagrams, streams, false})) << end;
  }

  Instant now{1h};
  std::array<Paths, 2> ends{Paths(sender(0)), Paths(sender(1))};
  std::array<std::array<bool, kNetworks>, 2> is_cut{};  // By sender.
  std::array<bool, 2> drops_long{};                     // Likewise.
  std::array<Duration, kNetworks> delays{100us, 100us};
  std::multimap<Instant, Flight> flights;
  Instant answered_at;
  int checks = 0;
};

TEST_F(PathsTest, BothEndsLeaveANetworkThatFailsEitherWayAndReturnLater) {
  for (const std::size_t mute : {0, 1}) {
    run(5100ms);
    expect_both_choose(0, 0);
    is_cut.at(mute)[0] = true;
    run(3ms);
    expect_both_choose(1, 0);
    run(97ms);
    expect_both_choose(1, 1);
    EXPECT_THAT(ends[1].failing(now, 0), IsEmpty());
    run(1500ms);
    EXPECT_THAT(ends[1].failing(now, 0), ElementsAre(kIds[0]));
    is_cut = {};
    run(1s);
    EXPECT_THAT(ends[1].failing(now, 0), IsEmpty());
    expect_both_choose(1, 1);
  }
}

TEST_F(PathsTest, LeaveAFirstNetworkThatDropsLongDatagramsEitherWayUnlessItIsTheLast) {
  for (const std::size_t narrow : {0, 1}) {
    run(6s);
    expect_both_choose(0, 0);
    drops_long.at(narrow) = true;
    run(10s);
    EXPECT_THAT(ends[1].failing(now, 0), ElementsAre(kIds[0]));
    for (int i = 0; i < 100; ++i, run(100ms)) expect_both_choose(1, 1);
    is_cut[0][1] = true;
    run(300ms);
    for (int i = 0; i < 100; ++i, run(100ms)) ASSERT_EQ(choice(0).datagrams + choice(1).datagrams, 0);
    is_cut = {};
    drops_long = {};
  }
}

TEST_F(PathsTest, NameTheIdleNetworkOnceItFails) {
  run(1s);
  is_cut[1][1] = true;
  run(3s);
  expect_both_choose(0, 0);
  EXPECT_THAT(ends[0].failing(now, 1), ElementsAre(kIds[1]));
  EXPECT_THAT(ends[1].failing(now, 1), ElementsAre(kIds[0]));
  EXPECT_THAT(ends[1].failing(now, 0), IsEmpty());
}

TEST_F(PathsTest, BlameNoNetworkForAPeerThatIsGoneAndFindItOnEither) {
  run(1s);
  is_cut[1] = {true, true};
  run(10s);
  for (const std::size_t network : {0, 1}) EXPECT_THAT(ends[0].failing(now, network), IsEmpty());
  is_cut[1][1] = false;
  run(201ms);
  EXPECT_GT(answered_at, now - 100ms);
  expect_both_choose(1, 1);
}

TEST_F(PathsTest, RaceRarelyOnALongPath) {
  delays = {20ms, 25ms};
  run(10s);
  checks = 0;
  run(20s);
  expect_both_choose(0, 0);
  EXPECT_LE(checks, 4 * 10);
}

TEST_F(PathsTest, PreferAFarQuickerSecondNetworkAndCallNeitherFailed) {
  delays = {3ms, 100us};
  run(10s);
  for (int i = 0; i < 100; ++i, run(100ms)) ASSERT_EQ(choice(0).datagrams, 1);
  EXPECT_THAT(ends[0].failing(now, 0), IsEmpty());
}

}  // namespace
}  // namespace tidegate
