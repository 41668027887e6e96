#include "lab/fault_player.h"

#include <fmt/core.h>

#include "base/status.h"

namespace tidegate::lab {
namespace {

using scenario::FaultAction;

constexpr Duration kReadyPoll = 5ms;

class FaultPlayer {
 public:
  FaultPlayer(Site& site, const RunClock& clock, Notebook& notebook)
      : site_(site), clock_(clock), notebook_(notebook) {}

  // False if told to stop first.
  bool wait_until(Duration time, const std::stop_token& stop) {
    while (!starting_.empty() && clock_.now() + kReadyPoll < time) {
      std::erase_if(starting_, [&](NodeId node) { return note_if_ready(node); });
      if (!clock_.sleep_until(clock_.now() + kReadyPoll, stop)) return false;
    }
    return clock_.sleep_until(time, stop);
  }

  void apply(const scenario::Fault& fault) {
    const absl::StatusOr<AppliedFault> applied = site_.apply(fault);
    const Duration returned = clock_.now();
    if (!applied.ok()) {
      notebook_.distrust(fmt::format("{} {} failed at {:.1f} s: {}", to_string(fault.action),
                                     to_string(fault.target), to_seconds(returned),
                                     message_of(applied.status())));
      return;
    }
    // A node that is told to stop may work on until it has exited.
    const audit::FaultRecord record{clock_.of(applied->before),
                                    fault.action == FaultAction::kStop ? returned : clock_.of(applied->after),
                                    applied->fault};
    notebook_.edit_history([&](audit::History& history) {
      history.faults.push_back(record);
      if (fault.action != FaultAction::kSaveDisk) return;
      for (const NodeId node : record.fault.target)
        history.doubts.push_back({node, record.begun, returned});  // Frozen for the copy.
    });
    notebook_.announce(fmt::format("{:7.1f} s  {}", to_seconds(record.begun), to_string(record.fault)));
    if (fault.action == FaultAction::kStart || fault.action == FaultAction::kWipe ||
        fault.action == FaultAction::kRewind) {
      starting_.insert(starting_.end(), record.fault.target.begin(), record.fault.target.end());
    }
  }

 private:
  bool note_if_ready(NodeId node) {
    if (!site_.is_ready(node)) return false;
    notebook_.edit_history([&](audit::History& history) { history.readies.push_back({clock_.now(), node}); });
    return true;
  }

  Site& site_;
  const RunClock& clock_;
  Notebook& notebook_;
  std::vector<NodeId> starting_;
};

}  // namespace

void play_faults(const scenario::Scenario& scenario, Site& site, const RunClock& clock, Notebook& notebook,
                 const std::stop_token& stop) {
  FaultPlayer player(site, clock, notebook);
  for (const scenario::Event& event : scenario.events) {
    const auto* const fault = std::get_if<scenario::Fault>(&event.what);
    if (fault == nullptr) continue;
    if (!player.wait_until(event.at, stop)) {
      notebook.complain(fmt::format("the run ended before the fault due at {:.1f} s could be applied",
                                    to_seconds(event.at)));
      return;
    }
    player.apply(*fault);
  }
  player.wait_until(2 * scenario::kLongestRun, stop);
}

}  // namespace tidegate::lab
