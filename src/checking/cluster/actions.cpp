#include "cluster/actions.h"

#include <csignal>

#include "base/status.h"
#include "cluster/files.h"
#include "cluster/keeper.h"
#include "cluster/patience.h"
#include "net/fd.h"

namespace tidegate {
namespace {

namespace fs = std::filesystem;
using scenario::FaultAction;
using scenario::ProcessState;

// A process that has been sent SIGKILL or SIGSTOP does no more work. Waiting for the kernel to finish with it
// only spares the caller a surprise, so it must not take long.
constexpr Duration kCourtesyWait = 10ms;
constexpr Duration kProcessPatience = 60s;

}  // namespace

absl::StatusOr<AppliedFault> FaultRun::apply() try {
  applied_.before = std::chrono::system_clock::now();
  TIDEGATE_TRY(dispatch());
  took_hold();
  return applied_;
} catch (const fs::filesystem_error& error) {
  return absl::FailedPreconditionError(error.what());
}

absl::Status FaultRun::dispatch() {
  const scenario::Degradation& worse = applied_.fault.degradation;
  switch (applied_.fault.action) {
    case FaultAction::kStart:
      return with_targets_locked(&FaultRun::start);
    case FaultAction::kStop:
      return with_targets_locked(&FaultRun::stop);
    case FaultAction::kWipe:
      return with_targets_locked(&FaultRun::wipe);
    case FaultAction::kSaveDisk:
      return with_targets_locked(&FaultRun::save_disks);
    case FaultAction::kRewind:
      return with_targets_locked(&FaultRun::rewind);
    case FaultAction::kKill:
      kill();
      break;
    case FaultAction::kPause:
      pause();
      break;
    case FaultAction::kResume:
      resume();
      break;
    case FaultAction::kPartition:
    case FaultAction::kMute:
      cut(applied_.fault.action == FaultAction::kPartition);
      break;
    case FaultAction::kDegrade:
      for (const NodeId node : targets())
        memory_.faults_of(applied_.fault.network).degrade(node, worse.delay, worse.jitter, worse.loss);
      break;
    case FaultAction::kSlowDisk:
      for (const NodeId node : targets()) memory_.harness.node(node).disk_delay = worse.delay.count();
      break;
    case FaultAction::kHeal:
      for (std::size_t network = 0; network <= (memory_.networks > 1 ? 2 : 0); ++network)
        memory_.faults_of(network).heal();
      for (Harness::Node& node : memory_.harness.nodes) node.disk_delay = 0;
      break;
  }
  return absl::OkStatus();
}

absl::Status FaultRun::with_targets_locked(absl::Status (FaultRun::*action)()) {
  std::vector<NodeId> sorted = targets();
  std::ranges::sort(sorted);
  TIDEGATE_ASSIGN(const Fd lock, lock_nodes(layout_, sorted));
  return (this->*action)();
}

void FaultRun::kill() {
  signal_targets(ProcessState::kDown, SIGKILL);
  wait_until(kCourtesyWait, [this] {
    return std::ranges::all_of(targets(), [this](NodeId node) { return memory_.process(node).pid == 0; });
  });
}

void FaultRun::pause() {
  for (const NodeId node : targets()) {
    NodeProcess& process = memory_.process(node);
    ProcessState running = ProcessState::kRunning;
    if (process.wanted.compare_exchange_strong(running, ProcessState::kPaused)) process.signal(SIGSTOP);
  }
  took_hold();
  wait_until(kCourtesyWait, [this] {
    return std::ranges::all_of(targets(), [this](NodeId node) {
      return memory_.process(node).frozen || memory_.process(node).pid == 0;
    });
  });
}

void FaultRun::resume() {
  for (const NodeId node : targets()) {
    NodeProcess& process = memory_.process(node);
    ProcessState paused = ProcessState::kPaused;
    if (process.wanted.compare_exchange_strong(paused, ProcessState::kRunning)) process.signal(SIGCONT);
  }
}

void FaultRun::cut(bool both_ways) {
  LinkFaults& faults = memory_.faults_of(applied_.fault.network);
  for (const NodeId near : targets()) {
    for (const NodeId far : applied_.fault.others) {
      faults.cut(near, far);
      if (both_ways) faults.cut(far, near);
    }
  }
}

absl::Status FaultRun::stop() {
  signal_targets(ProcessState::kDown, SIGTERM);
  // No router takes a local server's traffic away, so a second signal ends its wait for that.
  signal_targets(ProcessState::kDown, SIGINT);
  signal_targets(ProcessState::kDown, SIGCONT);
  return wait_until_gone(targets());
}

absl::Status FaultRun::start() {
  std::vector<NodeId> down;
  std::ranges::copy_if(targets(), std::back_inserter(down),
                       [this](NodeId node) { return memory_.process(node).state() == ProcessState::kDown; });
  TIDEGATE_TRY(wait_until_gone(down));
  for (const NodeId node : down) {
    memory_.process(node).wanted = ProcessState::kRunning;
    memory_.process(node).start_requested = true;
  }
  ::kill(memory_.keeper, kStartSignal);
  took_hold();

  for (const NodeId node : down) {
    const NodeProcess& process = memory_.process(node);
    const auto listening_or_overruled = [&] {
      return memory_.harness.gauges_of(node).live() || process.wanted != ProcessState::kRunning;
    };
    wait_until(kProcessPatience, [&] {
      if (process.start_requested) return !keeper_lives(layout_);
      return listening_or_overruled() || process.pid == 0;
    });
    if (!listening_or_overruled()) {
      return absl::UnavailableError(to_string(node) + " did not start; " + last_words(layout_, node));
    }
  }
  return absl::OkStatus();
}

absl::Status FaultRun::wipe() {
  TIDEGATE_TRY(kill_and_empty_disks());
  return start();
}

absl::Status FaultRun::rewind() {
  for (const NodeId node : targets()) {
    if (!exists(layout_.saved_disk(node))) {
      return absl::FailedPreconditionError(to_string(node) + " has no saved disk; use save_disk first");
    }
  }
  TIDEGATE_TRY(kill_and_empty_disks());
  for (const NodeId node : targets())
    copy(layout_.saved_disk(node), layout_.disk(node), fs::copy_options::recursive);
  return start();
}

absl::Status FaultRun::kill_and_empty_disks() {
  signal_targets(ProcessState::kDown, SIGKILL);
  TIDEGATE_TRY(wait_until_gone(targets()));
  for (const NodeId node : targets()) remove_all(layout_.disk(node));
  return absl::OkStatus();
}

absl::Status FaultRun::save_disks() {
  TIDEGATE_TRY(make_private_directory(layout_.saved_disks()));
  for (const NodeId node : targets()) TIDEGATE_TRY(save_disk(node));
  return absl::OkStatus();
}

// The node is frozen for the copy, which is then what a crash at that moment would have left.
absl::Status FaultRun::save_disk(NodeId node) {
  remove_all(layout_.saved_disk(node));
  const NodeProcess& process = memory_.process(node);
  process.signal(SIGSTOP);
  wait_until(kProcessPatience, [&] { return process.frozen || process.pid == 0; });
  std::error_code error;
  copy(layout_.disk(node), layout_.saved_disk(node), fs::copy_options::recursive, error);
  if (process.wanted != ProcessState::kPaused) {
    process.signal(SIGCONT);
    if (process.wanted == ProcessState::kPaused) process.signal(SIGSTOP);  // A pause came in between.
  }
  if (error)
    return absl::InternalError("cannot copy " + layout_.disk(node).string() + ": " + error.message());
  return absl::OkStatus();
}

void FaultRun::signal_targets(ProcessState wanted, int number) {
  for (const NodeId node : targets()) {
    memory_.process(node).wanted = wanted;
    memory_.process(node).signal(number);
  }
  took_hold();
}

absl::Status FaultRun::wait_until_gone(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (!wait_until(kProcessPatience, [&] { return memory_.process(node).pid == 0; })) {
      return absl::DeadlineExceededError(to_string(node) + " has not ended; " + last_words(layout_, node));
    }
  }
  return absl::OkStatus();
}

void FaultRun::took_hold() {
  if (applied_.after < applied_.before) applied_.after = std::chrono::system_clock::now();
}

}  // namespace tidegate
