#pragma once

#include "consensus/fixture.h"

namespace tidegate::consensus {

// For tests of the guard against old disks, in which servers act as witnesses.
class GateTest : public WorldTest {
 protected:
  // Leaves `count` changes on the leader and the first follower only, and returns the latter's disk before
  // them.
  DiskContents write_without_second(int count) {
    DiskContents old = subject->disk(first);
    subject->kill(a(second));
    EXPECT_TRUE(writes(leader, count));
    return old;
  }

  void kill_servers(int from, int to) {
    for (int i = from; i < to; ++i) subject->kill(s(i));
  }

  void start_servers(int from, int to) {
    for (int i = from; i < to; ++i) subject->start(s(i));
  }

  testing::AssertionResult stays_out_of_service() {
    const auto serves = [&] { return subject->leader() || subject->replica(first).is_current(); };
    return subject->run_until(serves, 5s) ? testing::AssertionFailure() << subject->describe()
                                          : testing::AssertionSuccess();
  }
};

}  // namespace tidegate::consensus
