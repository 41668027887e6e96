// Real processes that lose their power while one allocator is down.
#include "cluster/fixture.h"

namespace tidegate {
namespace {

class PowerCut : public RunningCluster {
 protected:
  // Leaves a change on a1 and a2 alone, and the mark of it with every server.
  void SetUp() override {
    RunningCluster::SetUp();
    ASSERT_TRUE(wait_until(kPatience, [&] { return marks() == 3; }));
    fault({"save_disk", "a1"});
    fault({"kill", "a0"});
    ASSERT_TRUE(set_cap(Rate{20'000'000}));
  }

  [[nodiscard]] int marks() const {
    int count = 0;
    for (std::uint16_t i = 0; i < 3; ++i)
      count += std::filesystem::exists(layout.disk(server_id(i)) / "witness.record") ? 1 : 0;
    return count;
  }

  void expect_full_service() {
    ASSERT_TRUE(settles());
    EXPECT_EQ(api->get_group("acme").value().definition.limits.caps[0], Rate{20'000'000});
    for (std::size_t i = 0; i < 3; ++i) EXPECT_TRUE(sink.gets_packet_via(server(i).data));
    EXPECT_TRUE(set_cap(Rate{30'000'000}));
  }
};

TEST_F(PowerCut, EverythingElseStartsCold) {
  fault({"kill", "a1 a2 s0-2"});
  fault({"start", "a1 a2 s0-2"});
  expect_full_service();
}

TEST_F(PowerCut, OneMoreAllocatorAndMostServersRestart) {
  fault({"kill", "a1 s0 s1"});
  fault({"start", "a1 s0 s1"});
  expect_full_service();
}

TEST_F(PowerCut, AnOldDiskWaitsForTheOnlyOtherHolder) {
  fault({"kill", "a1 a2 s0-2"});
  fault({"rewind", "a1"});
  fault({"start", "a0 s0-2"});
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return read_small_file(layout.log(allocator_id(1))).value().find("others have seen entry") !=
           std::string::npos;
  }));
  EXPECT_FALSE(cluster->leader());

  fault({"start", "a2"});
  expect_full_service();
}

}  // namespace
}  // namespace tidegate
