// Readers get only a node's spare time, and cost it nothing once they have given up.
#include <gmock/gmock.h>

#include "telemetry/explain/detail_reader.h"
#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Key kAcme = key_of(1, Direction::kIngress);

class ReaderQueueTest : public testing::Test, Outbox {
 protected:
  // Its work takes so many steps.
  void ask(std::uint64_t call, int steps = 1, bool detail = true) {
    wire::TelemetryMessage message;
    message.set_call(call);
    message.mutable_question()->mutable_rates();
    if (detail) message.mutable_question()->mutable_detail();
    queue.add(now, allocator_id(0), message, [this, call, steps](Instant) mutable {
      worked.push_back(call);
      return --steps == 0 ? std::optional(wire::Answer{}) : std::nullopt;
    });
  }

  void serve_all() {
    while (queue.serve(now)) {
    }
  }

  Instant now{};
  ReaderQueue queue{*this};
  std::vector<std::uint64_t> worked;
  std::vector<std::uint64_t> answered;

 private:
  void send(NodeId /*to*/, const wire::Envelope& message) override {
    answered.push_back(message.telemetry().call());
  }
};

TEST_F(ReaderQueueTest, RepeatsOfInterleavedCallsAreWorkedOutOnce) {
  for (const int call : {1, 2, 1, 2}) ask(call);
  serve_all();
  for (const int call : {1, 2}) ask(call);
  serve_all();
  EXPECT_THAT(worked, ElementsAre(2, 1));
  EXPECT_THAT(answered, ElementsAre(2, 1, 1, 2));
}

TEST_F(ReaderQueueTest, WorkStopsWhenTheAskerHasGivenUp) {
  ask(1);
  ask(2, /*steps=*/3);
  queue.serve(now);
  now += Inquiry{}.timeout;
  serve_all();
  EXPECT_THAT(worked, ElementsAre(2));
  EXPECT_THAT(answered, IsEmpty());
}

TEST_F(ReaderQueueTest, ALongDetailGivesWayToBriefQuestionsButNotToAnotherDetail) {
  ask(1, /*steps=*/2);
  queue.serve(now);
  ask(2);
  ask(3, /*steps=*/1, /*detail=*/false);
  serve_all();
  EXPECT_THAT(worked, ElementsAre(1, 3, 1, 2));
}

TEST(DetailReaderTest, AnHourIsReadInManyStepsAndLacksNoSecond) {
  Database database(":memory:");
  ServerLog log(database);
  for (Second second = 1; second <= 3600; ++second) {
    log.append(second, {.lease_state = second % 1000 == 0 ? LeaseState::kGrace : LeaseState::kLeased},
               std::array{passing(kAcme, second)});
  }
  wire::Question::Detail question;
  question.set_serial(1);
  question.set_from(1);
  question.set_until(3601);
  DetailReader reader(log, question, 3601);
  int steps = 0;
  std::optional<wire::Answer> answer;
  for (; !answer; ++steps) answer = reader.step();
  EXPECT_GT(steps, 20);
  const std::vector<Line> lines = unpack(answer->detail().lines()).value();
  ASSERT_EQ(lines.size(), 3600);
  for (std::uint64_t second = 0; const Line& line : lines) ASSERT_EQ(line.offered, ++second);
}

class Readers : public testing::Test {
 protected:
  Readers() {
    region.name({1, "acme"});
    region.offer(server_id(0), passing(kAcme, 1000));
    region.run(10s);
  }

  void explain_many(int calls) {
    for (int call = 0; call < calls; ++call) {
      region.hub(0).explain(region.time_at(allocator_id(0)), 1, {region.now() - 6, region.now() - 1},
                            [this](const auto&) { ++explained; });
    }
  }

  FakeRegion region{1, 3};
  int explained = 0;
};

TEST_F(Readers, AServerWithoutSpareTimeAnswersNoExplainAndBooksItsStop) {
  region.keep_busy(server_id(0), true);
  EXPECT_THAT(region.explain(0, 1, {region.now() - 6, region.now() - 1}).blanks,
              ElementsAre(Blank{server_id(0), Blank::Kind::kNoAnswer, 5}));
  explain_many(30);
  region.run(100ms);
  region.stop(server_id(0));
  region.run(3s);
  EXPECT_EQ(region.usage(0, {.name = "acme"})->report.groups.at(0).directions[0].total_bytes,
            region.forwarded(kAcme));
}

TEST_F(Readers, AReplicaThatIsFullOfExplainCallsStillAnswersABill) {
  region.keep_busy(allocator_id(0), true);
  explain_many(32);
  EXPECT_TRUE(absl::IsResourceExhausted(region.hub(0).check_room_to_explain()));
  EXPECT_TRUE(region.usage(0, {.name = "acme"}).ok());
  EXPECT_EQ(explained, 0);
  region.keep_busy(allocator_id(0), false);
  region.run(1s);
  EXPECT_EQ(explained, 32);
  EXPECT_TRUE(region.hub(0).check_room_to_explain().ok());
}

}  // namespace
}  // namespace tidegate::telemetry
