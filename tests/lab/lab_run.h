#pragma once

#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/program.h"
#include "scenario/files.h"
#include "scenario/script.h"
#include "support/scratch_dir.h"
#include "support/stolen_time.h"

// Ends the test if the run is invalid only for the harness's own losses, and the host is measured to have
// been starved. An exceeded cap or a crash gives exit code 1 even then, and fails.
#define SKIP_IF_STARVED(outcome, stolen)                                           \
  if ((outcome).exit_code == 2 && (stolen).has_starved() &&                        \
      (outcome).output.find("INVALID RUN: the harness lost") != std::string::npos) \
  GTEST_SKIP() << "the hypervisor took " << (stolen).worst() << " of a core's second\n" << (outcome).output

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
  StolenTime stolen;
};

// The processes with both texts in their command lines, whose words end with zeros.
inline std::vector<pid_t> processes_naming(const std::string& text, const std::string& also = "") {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string words;
    std::getline(std::ifstream(entry.path() / "cmdline"), words);
    if (words.find(text) != std::string::npos && words.find(also) != std::string::npos)
      found.push_back(std::stoi(entry.path().filename()));
  }
  return found;
}

// Ends a node of the run in `out`, as no fault of its scenario asked for.
inline bool crash_node(const std::string& out, const std::string& id, int signal = SIGKILL) {
  const std::vector<pid_t> found = processes_naming(out, std::string("--id") + '\0' + id + '\0');
  return found.size() == 1 && kill(found.front(), signal) == 0;
}

// A strict group of 10 Mbps that is offered 20 on one of three servers.
inline scenario::Scenario small_scenario(Duration duration) {
  scenario::Scenario made{.servers = 3, .allocators = 3, .duration = duration, .seed = 1};
  scenario::Script script(made, "test");
  script.offer(script.add_group("acme", scenario::mbps(10)),
               {.end = duration, .rate = scenario::mbps(20), .bytes = 1250, .servers = {0}});
  return made;
}

}  // namespace tidegate::lab
