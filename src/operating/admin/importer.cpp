#include "admin/importer.h"

#include <algorithm>
#include <deque>
#include <thread>

#include "admin/calls.h"
#include "base/status.h"
#include "config/machine.h"
#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

// Steps that a leased server may be behind. Word of its progress takes a heartbeat or two.
constexpr std::size_t kStepsAhead = 128;

// A slow server gets this long at each step, and longer before the switch, which it must follow within a
// second.
constexpr auto kLongestWait = 500ms;
constexpr auto kLongestLastWait = 10s;

constexpr auto kLongestProgress = 90s;  // A stage that is idle for two minutes is discarded.

constexpr int kTriesOfAStep = 3;

absl::StatusOr<wire::CommandResult> submit_step(const NodeLink& link, const wire::Command& command) {
  absl::StatusOr<wire::CommandResult> result;
  for (int i = 0; i < kTriesOfAStep && !result.ok(); ++i) {
    result = link.await<wire::CommandResult>(
        [copy = command](Instant now, AllocatorNode& node, const auto& finish) mutable {
          node.submit(now, std::move(copy), [finish](Instant, auto outcome) { finish(std::move(outcome)); });
        });
  }
  return result;
}

// Patience runs out only while the slowest server makes no progress.
void wait_for_servers(const NodeLink& link, ConfigVersion version, Duration patience) {
  const auto slowest = [version](Instant now, AllocatorNode& node, const auto& finish) {
    ConfigVersion least = version;
    for (const FleetServer& server : node.status(now).servers) {
      if (server.leased) least = std::min(least, server.prepared_version);
    }
    finish(least);
  };
  const auto start = std::chrono::steady_clock::now();
  auto moved_at = start;
  for (ConfigVersion reached = 0;; std::this_thread::sleep_for(5ms)) {
    const ConfigVersion least = link.await<ConfigVersion>(slowest).value_or(version);
    const auto now = std::chrono::steady_clock::now();
    if (least > reached) moved_at = now;
    reached = std::max(reached, least);
    if (least == version || now >= moved_at + patience || now >= start + kLongestProgress) return;
  }
}

}  // namespace

absl::StatusOr<ConfigView> current_view(const NodeLink& link) {
  return link.await<ConfigView>([](Instant now, AllocatorNode& node, const auto& finish) {
    node.read(now, [&node, finish](Instant, const absl::Status& status) {
      status.ok() ? finish(node.config().view()) : finish(status);
    });
  });
}

absl::StatusOr<ConfigVersion> run_import(const NodeLink& link, Import import, ImportProgress& progress,
                                         const std::stop_token& abandoned) {
  std::deque<ConfigVersion> recent;  // Of the last steps. Other changes may lie between them.
  // One step at a time leaves the replicas' event loops free while it is saved, and slows down when they are
  // busy.
  while (!import.done()) {
    const wire::Command command = import.next_command();
    const bool last = command.stage().has_commit();
    progress.phase = last ? "switching" : "staging";
    if (!recent.empty() && (last || recent.size() == kStepsAhead)) {
      wait_for_servers(link, last ? recent.back() : recent.front(), last ? kLongestLastWait : kLongestWait);
      recent.pop_front();
    }
    const auto result = abandoned.stop_requested()
                            ? absl::AbortedError("the caller hung up, so nothing was changed")
                            : submit_step(link, command);
    if (!result.ok()) {
      if (command.has_stage()) link.submit(import.abort_command(), [](const auto&) {});
      return result.status();
    }
    recent.push_back(result->version());
    import.on_result(*result);
    progress.staged = import.rows_staged();
  }
  TIDEGATE_TRY(outcome_of(import.result()));
  return import.result().version();
}

}  // namespace tidegate::admin
