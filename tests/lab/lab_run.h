#pragma once

#include <nlohmann/json.hpp>

#include "cluster/program.h"
#include "scenario/files.h"
#include "scenario/script.h"
#include "support/scratch_dir.h"

namespace tidegate::lab {

// `tidegate lab run` on a scenario, in a scratch folder.
struct LabRun {
  explicit LabRun(const scenario::Scenario& scenario) {
    EXPECT_TRUE(write_scenario(scenario, dir / "scenario").ok());
  }

  [[nodiscard]] std::vector<std::string> command(std::vector<std::string> more = {}) const {
    more.insert(more.begin(), {"lab", "run", dir / "scenario", "--out", dir / "out"});
    return more;
  }

  [[nodiscard]] nlohmann::json report() const {
    return nlohmann::json::parse(scenario::read_file(dir / "out/report.json").value());
  }

  ScratchDir dir;
};

// A strict group of 10 Mbps that is offered 20 on one of three servers.
inline scenario::Scenario small_scenario(Duration duration) {
  scenario::Scenario made{.servers = 3, .allocators = 3, .duration = duration, .seed = 1};
  scenario::Script script(made, "test");
  script.offer(script.add_group("acme", scenario::mbps(10)),
               {.end = duration, .rate = scenario::mbps(20), .bytes = 1250, .servers = {0}});
  return made;
}

}  // namespace tidegate::lab
