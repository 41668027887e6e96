#include "telemetry/billing/recovery/run_announcer.h"

#include <gmock/gmock.h>

#include "telemetry/startup_recorder.h"

namespace tidegate::telemetry {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

class RunAnnouncerTest : public testing::Test, public Outbox {
 protected:
  void send(NodeId to, const wire::Envelope& message) override {
    EXPECT_TRUE(message.telemetry().answer().has_running_since());
    told.push_back(to);
  }

  void learn_region() {
    Region region;
    region.servers = {{server_id(0)}, {server_id(1)}};
    region.replicas = {{allocator_id(0)}};
    announcer.set_region(region);
  }

  // Calls it whenever it asks to be.
  void run_until(Duration since_start) {
    while (next <= Instant{} + since_start) next = announcer.keep_telling(next);
  }

  RunAnnouncer announcer{server_id(0), *this};
  Instant next{};
  std::vector<NodeId> told;
};

// Word of a second that the last process stated as idle would make a false gap.
TEST_F(RunAnnouncerTest, IsSilentUntilJustBeforeAServerCanHaveALease) {
  learn_region();
  run_until(900ms);
  EXPECT_THAT(told, IsEmpty());
  run_until(999ms);
  EXPECT_THAT(told, UnorderedElementsAre(server_id(1), allocator_id(0)));
}

TEST_F(RunAnnouncerTest, TellsSoonAfterALongWaitForTheRosterAndThenSeldom) {
  run_until(1h);
  learn_region();
  run_until(1h + 200ms);
  EXPECT_EQ(told.size(), 2);
  run_until(2h);
  EXPECT_LT(told.size(), 2 * 130);
}

class StartupRecorderTest : public testing::Test, public Outbox {
 protected:
  StartupRecorderTest() {
    Region region;
    region.replicas = {{allocator_id(0)}};
    startup_recorder.set_region(region);
  }

  void send(NodeId /*to*/, const wire::Envelope& message) override {
    if (message.telemetry().question().has_time()) last_call = message.telemetry().call();
    if (message.telemetry().answer().has_running_since()) ++times_told;
  }

  static constexpr Instant kStart{1h};
  StartupRecorder startup_recorder{kStart, /*wall_time=*/100s, server_id(0), *this, /*seed=*/1};
  std::uint64_t last_call = 0;
  int times_told = 0;
};

TEST_F(StartupRecorderTest, SamplesByTheRegionsSecondsOnceItKnowsThem) {
  startup_recorder.tick(kStart);
  EXPECT_EQ(startup_recorder.next_sample(), kStart + 1s);
  wire::TelemetryMessage message;
  message.set_call(last_call);
  message.mutable_answer()->mutable_time()->set_region_micros(100'450'000);
  startup_recorder.receive(kStart, allocator_id(0), message);
  EXPECT_EQ(startup_recorder.next_sample(), kStart + 550ms);
  startup_recorder.hold(kStart + 551ms, {});
  EXPECT_EQ(startup_recorder.next_sample(), kStart + 1550ms);
}

TEST_F(StartupRecorderTest, TellsOfNoRunWhileItIsStopped) {
  startup_recorder.tick(kStart);
  startup_recorder.hold(kStart + 1s, {.stopping = true});
  startup_recorder.tick(kStart + 1s);
  EXPECT_EQ(times_told, 0);
  startup_recorder.hold(kStart + 2s, {});
  startup_recorder.tick(kStart + 2s);
  EXPECT_EQ(times_told, 1);
}

}  // namespace
}  // namespace tidegate::telemetry
