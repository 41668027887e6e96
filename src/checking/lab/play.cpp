#include "lab/play.h"

#include <fmt/format.h>

#include "lab/change_player.h"
#include "lab/fault_player.h"
#include "lab/observer.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

Observer observe(const scenario::Scenario& scenario, const Site& site, const RunClock& clock,
                 Traffic& traffic, Notebook& notebook, Evidence& evidence) {
  std::this_thread::sleep_until(clock.steady(-1ms));
  Observer observer(scenario, site, clock.now());
  const auto look_at = [&](Duration at) {
    std::this_thread::sleep_until(clock.steady(at));
    const Duration now = clock.now();
    observer.look(now);
    traffic.look(now);
  };
  for (Duration at{}; at < scenario.duration;) {
    at = std::min(at + Observer::kPeriod, scenario.duration);
    look_at(at);
    if (at % 1s == 0s)
      notebook.show_status(fmt::format("{:7.1f} s  of {:g}: {}", to_seconds(at),
                                       to_seconds(scenario.duration), traffic.status()));
  }
  evidence.costs = observer.costs();
  look_at(scenario.duration + Traffic::kDrainTime);
  evidence.overflows = observer.overflows();
  evidence.core_wait_max_ms = scenario::to_millis(observer.longest_core_wait());
  return observer;
}

}  // namespace

Evidence play(const scenario::Scenario& scenario, Site& site, Traffic& traffic, Notebook& notebook,
              std::optional<RunClock::Wall::time_point> start) {
  Evidence evidence;
  const RunClock clock(start.value_or(RunClock::Wall::now() + traffic.lead_time()));
  evidence.started_unix_ns = Duration{clock.wall_start().time_since_epoch()}.count();
  traffic.start(clock);
  ChangePlayer changes(scenario, site.access().api, clock, notebook);
  const Observer observer = [&] {
    const std::jthread faults(
        [&](const std::stop_token& stop) { play_faults(scenario, site, clock, notebook, stop); });
    return observe(scenario, site, clock, traffic, notebook, evidence);
  }();
  traffic.finish(notebook, evidence);
  changes.finish();
  if (evidence.costs) evidence.costs->crashes = observer.crashes();
  evidence.history = notebook.history();
  evidence.history.tolerances = {site.access().tolerance};
  notebook.add_complaints(evidence);
  return evidence;
}

}  // namespace tidegate::lab
