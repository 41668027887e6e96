// What a data plane may hand to the library, in a region with a real allocator.
#include <cstring>
#include <thread>

#include "cluster/embedded_server.h"

namespace tidegate {
namespace {

class Library : public ByHand {
 protected:
  void SetUp() override {
    ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
    allocator.emplace(command("allocator", "a0"));
  }

  std::optional<Program> allocator;
};

TEST_F(Library, RefreshesAFlowsGroupsFromBeforeItWasReopened) {
  tidegate_groups kept{};
  const auto look_up = [&] {
    EmbeddedServer server(config, {.workers = 1});
    ASSERT_TRUE(server.serve_until_ready());
    const tidegate_packet packet = packet_to_member(1000);
    tidegate_decision decision;
    tidegate_worker_admit_known(server.worker(), tidegate_now_ns(), &packet, &kept, 1, &decision);
    tidegate_worker_sent(server.worker(), tidegate_now_ns());
  };
  look_up();
  EXPECT_EQ(kept.destination, 0);
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
  look_up();
  EXPECT_NE(kept.destination, 0);
}

TEST_F(Library, DropsAPacketOfALengthThatNoIpPacketHas) {
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000'000})).ok());
  EmbeddedServer server(config, {.workers = 1});
  ASSERT_TRUE(server.serve_until_ready());
  for (const std::uint32_t length : {0U, 1U, 19U, 20U, 131'073U, UINT32_MAX}) {
    const tidegate_packet packet = packet_to_member(length);
    tidegate_decision decision;
    tidegate_worker_admit(server.worker(), tidegate_now_ns(), &packet, 1, &decision);
    tidegate_worker_sent(server.worker(), tidegate_now_ns());
    EXPECT_EQ(decision.verdict == TIDEGATE_DROP, length != 20) << length;
  }
}

TEST_F(Library, TakesAnyByteButZeroInAFlagAsTrue) {
  GroupDefinition group = group_with_cap(Rate{10'000'000'000});
  group.members = {parse_prefix("ffff::/16").value()};
  ASSERT_TRUE(api(30s).put_group(group).ok());
  EmbeddedServer server(config, {.workers = 1});
  ASSERT_TRUE(server.serve_until_ready());
  tidegate_packet packet;
  std::memset(&packet, 0xff, sizeof packet);
  packet.length = 1000;
  tidegate_groups groups{};
  tidegate_decision decision;
  tidegate_worker_admit_known(server.worker(), tidegate_now_ns(), &packet, &groups, 1, &decision);
  tidegate_worker_sent(server.worker(), tidegate_now_ns());
  EXPECT_NE(groups.destination, 0);
}

}  // namespace
}  // namespace tidegate
