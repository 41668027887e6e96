#include "net/stream_seal.h"

#include "net/sealed_pair.h"

namespace tidegate {
namespace {

using enum Opened::Verdict;

class SealedStream : public SealedPair {
 protected:
  void SetUp() override {
    ASSERT_EQ(answerer.greet(now, allocator.sessions, greeting).verdict, kFresh);
    proof = caller.prove(answerer.answer()).value();
    ASSERT_TRUE(answerer.is_proof(allocator.sessions, proof));
  }

  Opened open(const std::string& frame) { return answerer.open(now, allocator.sessions, frame, room); }

  End server{server_id(2), own_keys(server_id(2))};
  End allocator{allocator_id(0), cluster_keys()};
  StreamCaller caller{server.sessions, allocator.id};
  StreamAnswerer answerer;
  std::string greeting = caller.greeting();
  std::string proof;
  std::string room;
};

TEST_F(SealedStream, AFrameIsHiddenAndCountsOnlyInItsPlace) {
  const std::string frame = caller.seal("a statement");
  EXPECT_THAT(frame, testing::Not(testing::HasSubstr("statement")));
  const Opened opened = open(frame);
  EXPECT_EQ(opened.frame.payload, "a statement");
  EXPECT_EQ(opened.frame.sender, server.id);
  EXPECT_EQ(open(frame).verdict, kRefused);
}

TEST_F(SealedStream, ARecordedConnectionProvesNothingToEitherEnd) {
  StreamAnswerer next;
  ASSERT_EQ(next.greet(now, allocator.sessions, greeting).verdict, kFresh);
  EXPECT_FALSE(next.is_proof(allocator.sessions, proof));
  EXPECT_FALSE(StreamCaller(server.sessions, allocator.id).prove(answerer.answer()));
}

TEST_F(SealedStream, ARevocationEndsItAndAllowsNoOther) {
  allocator.sessions.set_serials({{server.id, 1}});
  EXPECT_NE(open(caller.seal("a statement")).verdict, kFresh);
  StreamAnswerer next;
  EXPECT_EQ(
      next.greet(now, allocator.sessions, StreamCaller(server.sessions, allocator.id).greeting()).verdict,
      kRefused);
}

}  // namespace
}  // namespace tidegate
