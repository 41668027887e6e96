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
    subject = std::make_unique<World>(options);
    leader = subject->settle();
    EXPECT_GE(leader, 0) << subject->describe();
    first = (leader + 1) % options.replicas;
    second = (leader + 2) % options.replicas;
    return *subject;
  }

  void TearDown() override {
    if (subject) {
      EXPECT_THAT(subject->violations(), testing::IsEmpty());
    }
  }

  testing::AssertionResult writes(int replica, int count = 1, const std::string& command = {}) {
    for (int i = 0; i < count; ++i) {
      const World::Outcome outcome = subject->submit(replica, command);
      if (!subject->succeeds(outcome)) {
        return testing::AssertionFailure() << outcome->value_or(absl::UnknownError("no answer")) << "\n"
                                           << subject->describe();
      }
    }
    return testing::AssertionSuccess();
  }

  testing::AssertionResult becomes_current(int replica, Duration limit) {
    if (subject->run_until([&] { return subject->replica(replica).is_current(); }, limit))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << subject->describe();
  }

  void restart_on(int replica, DiskContents contents) {
    subject->kill(a(replica));
    subject->disk(replica) = std::move(contents);
    subject->start(a(replica));
  }

  std::unique_ptr<World> subject;
  int leader = 0;
  int first = 0;  // Followers.
  int second = 0;
};

}  // namespace tidegate::consensus
