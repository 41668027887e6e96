#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "consensus/world.h"

namespace tidegate::consensus {

// A settled world, whose checks must all have passed by the end of the test.
class WorldTest : public testing::Test {
 protected:
  static NodeId a(int index) { return allocator_id(static_cast<std::uint16_t>(index)); }
  static NodeId s(int index) { return server_id(static_cast<std::uint16_t>(index)); }

  World& begin(WorldOptions options = {}) {
    TearDown();
    world_ = std::make_unique<World>(options);
    leader_ = world_->settle();
    EXPECT_GE(leader_, 0) << world_->describe();
    first_ = (leader_ + 1) % options.replicas;
    second_ = (leader_ + 2) % options.replicas;
    return *world_;
  }

  void TearDown() override {
    if (world_) {
      EXPECT_THAT(world_->violations(), testing::IsEmpty());
    }
  }

  testing::AssertionResult writes(int replica, int count = 1, const std::string& command = {}) {
    for (int i = 0; i < count; ++i) {
      const World::Outcome outcome = world_->submit(replica, command);
      if (!world_->succeeds(outcome)) {
        return testing::AssertionFailure() << outcome->value_or(absl::UnknownError("no answer")) << "\n"
                                           << world_->describe();
      }
    }
    return testing::AssertionSuccess();
  }

  testing::AssertionResult becomes_current(int replica, Duration limit) {
    if (world_->run_until([&] { return world_->replica(replica).is_current(); }, limit))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << world_->describe();
  }

  void restart_on(int replica, DiskContents contents) {
    world_->kill(a(replica));
    world_->disk(replica) = std::move(contents);
    world_->start(a(replica));
  }

  std::unique_ptr<World> world_;
  int leader_ = 0;
  int first_ = 0;  // Followers.
  int second_ = 0;
};

}  // namespace tidegate::consensus
