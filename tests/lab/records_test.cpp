#include <gmock/gmock.h>

#include "base/status.h"
#include "lab/archive.h"
#include "lab/harness_loss.h"
#include "lab/lab_run.h"
#include "lab/observer.h"
#include "lab/plot.h"

namespace tidegate::lab {
namespace {

using audit::PacketRecord;
using testing::HasSubstr;

// One packet a millisecond to s0 from 1 s on: `.` arrived, `x` did not, and `L` was lost by the harness.
std::string after_marking(std::string pattern, const Evidence& evidence) {
  std::vector<PacketRecord> packets;
  for (std::uint32_t i = 0; i < pattern.size(); ++i) {
    const std::uint32_t sent = 1'000'000 + 1000 * i;
    packets.push_back({sent, pattern[i] == '.' ? sent : PacketRecord::kNotReceived, 0, 0, 1250});
  }
  mark_overflows(evidence, packets);
  for (std::size_t i = 0; i < pattern.size(); ++i) {
    if (packets[i].received_us == PacketRecord::kLostByHarness) pattern[i] = 'L';
  }
  return pattern;
}

TEST(HarnessLoss, IsTheLongestRunsOfMissingPacketsAtThatServerAndTime) {
  EXPECT_EQ(after_marking(".x.xxxx.xx.x", {.overflows = {{0, true, 1s, 1100ms, 5}}}), ".x.LLLL.Lx.x");
  EXPECT_EQ(after_marking(".xx.", {.overflows = {{Overflow::kAnyServer, true, 1s, 1100ms, 9}}}), ".LL.");
  EXPECT_EQ(after_marking(".xx.", {.overflows = {{1, true, 1s, 1100ms, 5}, {0, true, 3s, 3100ms, 5}}}),
            ".xx.");
}

// Every node gives the same report.
struct PlantedSite : Site {
  PlantedSite() : Site({}) {}
  absl::Status settle(std::uint64_t /*version*/) override { return absl::OkStatus(); }
  absl::StatusOr<AppliedFault> apply(const scenario::Fault& /*fault*/) override { return AppliedFault{}; }
  bool is_ready(NodeId /*node*/) const override { return true; }
  std::optional<NodeReport> report(NodeId /*node*/) const override { return node; }

  NodeReport node;
};

TEST(HarnessLoss, LeavesOutAServersFullSocketThoughItWaitedForACore) {
  const scenario::Scenario made = small_scenario(4s);
  PlantedSite site;
  Observer observer(made, site, 1s);
  site.node.cpu_wait = 90ms;
  site.node.gauges.counters.packets_overflowed = 2;
  observer.look(1100ms);
  ASSERT_FALSE(observer.overflows().empty());
  EXPECT_EQ(after_marking(".xx.", {.overflows = observer.overflows()}), ".xx.");
}

TEST(Archive, GivesPacketsBackAndNoticesDamage) {
  const ScratchDir dir;
  scenario::Random random(1);
  std::vector<PacketRecord> packets;
  for (std::uint32_t i = 0; i < 150'000; ++i) {
    const std::uint32_t sent = random.below(4'000'000);
    const std::array<std::uint32_t, 4> fates = {sent, sent + random.below(300'000),
                                                PacketRecord::kNotReceived, PacketRecord::kLostByHarness};
    packets.push_back(
        {sent, fates.at(random.below(4)), 0, static_cast<std::uint16_t>(random.below(3)), 1250});
  }
  const scenario::Scenario made = small_scenario(4s);
  ASSERT_TRUE(write_packets(packets, dir.path()).ok());
  EXPECT_TRUE(read_packets(made, dir.path()).value() == packets);
  EXPECT_THAT(message_of(read_packets({.servers = 3}, dir.path()).status()),
              HasSubstr("names a row or server"));

  std::string bytes = *scenario::read_file(dir / "packets.zst");
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(scenario::write_file(dir / "packets.zst", bytes).ok());
  EXPECT_THAT(message_of(read_packets(made, dir.path()).status()), HasSubstr("cut short or damaged"));
}

TEST(Archive, RefusesEvidenceThatDoesNotFitItsScenario) {
  const ScratchDir dir;
  Evidence evidence;
  evidence.history.changes.push_back({.event = 7});
  ASSERT_TRUE(write_evidence(evidence, dir.path()).ok());
  EXPECT_THAT(message_of(read_evidence(small_scenario(4s), dir.path()).status()),
              HasSubstr("evidence.json: a change does not match"));
}

TEST(Plot, KeepsTextAsText) {
  const audit::Trace trace{
      .group = "<script>", .step = 100ms, .offered = {2e6}, .forwarded = {1e6}, .cap = {1e6}};
  const std::vector<Mark> marks = {{0s, Mark::Kind::kChange, "</title><script>"}};
  EXPECT_THAT(plot(trace, marks),
              testing::AllOf(HasSubstr("&lt;script&gt;"), testing::Not(HasSubstr("<script>"))));
}

}  // namespace
}  // namespace tidegate::lab
