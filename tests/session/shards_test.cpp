// A server has one lease, and a session with each of two shards' owners.
#include "session/session_story.h"

namespace tidegate {
namespace {

class ShardedSession : public SessionStory {
 protected:
  static constexpr ShardId kCapsShard = 1;
  static constexpr ShardId kOtherShard = 0;

  ShardedSession() : SessionStory({.count = 2}) { short_lease = 170ms; }

  void let_server_0_fill_the_cap() {
    servers[0].packet = 10'000;
    pass(2s);
    ASSERT_GT(slice(0), 0.9);
  }

  void cut_server_0_from(ShardId shard) {
    on_message = [this, shard](wire::SliceMessage& message) {
      if (passing.server() == 0 && message.shard() == shard) message.clear_body();
    };
  }
};

TEST_F(ShardedSession, AServerIsReadyOnceEveryOwnerHasWelcomedIt) {
  cut_server_0_from(kOtherShard);
  pass(50ms);
  EXPECT_FALSE(servers[0].agent.greeted());
  EXPECT_FALSE(servers[0].agent.ready(now));
  on_message = nullptr;
  pass(50ms);
  EXPECT_TRUE(servers[0].agent.ready(now));
  EXPECT_EQ(slice(0), to_fraction(default_slice(region)));
}

TEST_F(ShardedSession, AnOwnerWithAnotherNumberOfShardsGetsNoSession) {
  service.set_shards({.count = 3});
  std::ignore = service.set_region(now, region);
  bool was_invited = false;
  on_message = [&](const wire::SliceMessage& message) { was_invited |= message.has_invite(); };
  pass(100ms);
  ASSERT_TRUE(was_invited);
  EXPECT_FALSE(servers[0].agent.greeted());
  EXPECT_EQ(slice(0), 0);
}

TEST_F(ShardedSession, AnotherShardsConfirmationDoesNotBringBackWhatOthersWereGiven) {
  let_server_0_fill_the_cap();
  servers[0].renews_short = false;
  pass(short_lease + 1ms);
  cut_server_0_from(kCapsShard);
  servers[1].packet = 10'000;
  prove_lapsed(0);
  pass(50ms);
  ASSERT_GT(slice(1), 0.7);
  servers[0].renews_short = true;
  pass(50ms);
  EXPECT_EQ(slice(0), 0.25);
  on_message = nullptr;
  pass(3s);
  EXPECT_NEAR(slice(0), 0.5, 0.1);
}

TEST_F(ShardedSession, MeetingAnotherShardUnderANewLeaseBringsBackNothingOfTheOld) {
  let_server_0_fill_the_cap();
  cut_off(0);
  servers[1].packet = 10'000;
  pass(kLeaseLength + 1ms);
  prove_silent(0);
  pass(1s);
  ASSERT_GT(slice(1), 0.9);
  cut_server_0_from(kCapsShard);
  servers[0].renews = servers[0].connected = true;
  pass(100ms);
  EXPECT_EQ(slice(0), 0);
}

TEST_F(ShardedSession, AnOwnerCannotGrantAnotherShardsCap) {
  on_message = [](wire::SliceMessage& message) {
    if (message.shard() != kOtherShard || !message.frame().batch().has_welcome()) return;
    wire::SliceGrant& grant = *message.mutable_frame()->mutable_batch()->add_grants();
    grant.set_cap(kCap);
    grant.set_slice(kWholeCap);
  };
  pass(50ms);
  EXPECT_EQ(slice(0), to_fraction(default_slice(region)));
}

TEST_F(ShardedSession, AServerHasLeftOnceEveryOwnerHasHeard) {
  let_server_0_fill_the_cap();
  cut_server_0_from(kOtherShard);
  servers[0].agent.leave(now);
  pass(50ms);
  EXPECT_FALSE(servers[0].agent.has_left());
  on_message = nullptr;
  pass(50ms);
  EXPECT_TRUE(servers[0].agent.has_left());
}

}  // namespace
}  // namespace tidegate
