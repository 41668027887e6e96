// A server's outage record can be an old one, and must then undo no cut.
#include <gtest/gtest.h>

#include "sim/story.h"

namespace tidegate::sim {
namespace {

using scenario::mbps;

// All four servers are in an outage. It ends for s0 alone, which enforces a cut from 40 to 10 Mbps. Then the
// replicas die, and s0 comes back to peers that know only the old cap.
double forwarded_mbps(const std::function<void(Story&)>& age_the_record) {
  Story story(12s);
  story.script.fault(1s, "partition", "a0-2");
  story.script.fault(3s, "heal");
  story.script.fault(3s, "partition", "s1-3", "s0 a0-2");
  story.script.change(5s, {.group = story.group, .caps = {mbps(10), mbps(10)}});
  story.script.fault(7s, "kill", "a0-2 s0");
  story.script.fault(7s, "heal");
  age_the_record(story);
  story.flood({0, 1, 2, 3}, 10s);
  const audit::Totals totals = simulate(story.plan, {}).report.totals;
  return 80.0 * static_cast<double>(totals.received) / static_cast<double>(totals.sent);
}

TEST(ScriptedOutageRecord, ADiskThatGoesBackIntoTheOutageUndoesNoCut) {
  const auto rewind = [](Story& story) {
    story.script.fault(2900ms, "save_disk", "s0");
    story.script.fault(7100ms, "rewind", "s0");
  };
  EXPECT_LE(forwarded_mbps(rewind), 10.1);
}

}  // namespace
}  // namespace tidegate::sim
