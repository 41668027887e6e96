// A small fault suite on real processes under load. `scripts/bench faults` plays every kind on a full region.

#include <gmock/gmock.h>

#include "lab/lab_run.h"
#include "scenario/episodes.h"
#include "scenario/workload.h"

namespace tidegate::lab {
namespace {

scenario::Scenario background(Duration duration, std::uint64_t seed) {
  return scenario::generate_workload({.servers = 6,
                                      .groups = 300,
                                      .members = 3000,
                                      .offered = scenario::mbps(50),
                                      .duration = duration,
                                      .seed = seed});
}

void expect_every_promise(const scenario::Scenario& made) {
  const LabRun run(made);
  const Program::Outcome outcome = run_tidegate(run.command());
  SKIP_IF_STARVED(outcome, run.stolen);
  ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  const nlohmann::json report = run.report();
  EXPECT_EQ(report["costs"]["crashes"], 0) << outcome.output;
  EXPECT_LT(report["promises"]["floor"]["unscored"], 2.0 / 3) << outcome.output;
}

TEST(Faults, Scripted) {
  const std::vector<std::string_view> names = {"pause-servers",   "mute-servers",       "split",
                                               "regain-majority", "rewind-last-holder", "cold-start"};
  std::vector<scenario::Episode> episodes;
  std::ranges::copy_if(
      scenario::all_episodes(), std::back_inserter(episodes),
      [&](const scenario::Episode& episode) { return std::ranges::count(names, episode.name) > 0; });
  ASSERT_EQ(episodes.size(), names.size());
  scenario::Scenario made = background(3s + scenario::kEpisodeCycle * std::ssize(episodes), 1);
  scenario::Script script(made, "scripted");
  repeat_episodes(script, episodes);
  expect_every_promise(made);
}

TEST(Faults, Random) {
  scenario::Scenario made = background(40s, 2);
  scenario::Script script(made, "random");
  add_random_episodes(script);
  expect_every_promise(made);
}

}  // namespace
}  // namespace tidegate::lab
