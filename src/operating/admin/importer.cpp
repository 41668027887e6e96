#include "admin/importer.h"

#include <algorithm>
#include <deque>
#include <thread>

#include "admin/step_submitter.h"
#include "base/status.h"
#include "config/state/machine.h"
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

StepSubmitter submitter_for(const NodeLink& link, const std::stop_token& called_off = {}) {
  const auto submit = [link, called_off](const wire::Command& command) {
    return link.await<wire::CommandResult>(
        [copy = command, called_off](Instant now, AllocatorNode& node, const auto& finish) mutable {
          node.submit(
              now, std::move(copy), [finish](Instant, auto outcome) { finish(std::move(outcome)); },
              called_off);
        },
        absl::StatusCode::kDeadlineExceeded);
  };
  return StepSubmitter(submit, called_off);
}

wire::Command with_verdict(wire::Command stamp, wire::CommandResult verdict) {
  *stamp.mutable_verdict() = std::move(verdict);
  return stamp;
}

// Patience runs out only while the slowest server makes no progress.
void wait_for_servers(const NodeLink& link, ConfigVersion version, Duration patience,
                      const std::stop_token& called_off) {
  const auto slowest = [version](Instant now, AllocatorNode& node, const auto& finish) {
    ConfigVersion least = version;
    for (const FleetServer& server : node.status(now).servers) {
      if (server.leased) least = std::min(least, server.prepared_version);
    }
    finish(least);
  };
  const auto start = std::chrono::steady_clock::now();
  auto moved_at = start;
  for (ConfigVersion reached = 0; !called_off.stop_requested(); std::this_thread::sleep_for(5ms)) {
    const ConfigVersion least = link.await<ConfigVersion>(slowest).value_or(version);
    const auto now = std::chrono::steady_clock::now();
    if (least > reached) moved_at = now;
    reached = std::max(reached, least);
    if (least == version || now >= moved_at + patience || now >= start + kLongestProgress) return;
  }
}

absl::StatusOr<StageProgress> current_stage(const NodeLink& link) {
  return link.await<StageProgress>([](Instant now, AllocatorNode& node, const auto& finish) {
    node.read(now, [&node, finish](Instant, const absl::Status& status) {
      status.ok() ? finish(node.config().stage_progress()) : finish(status);
    });
  });
}

// The import that has displaced ours may be a repeat of the same call, whose outcome is then ours too.
absl::Status wait_for_successor(const NodeLink& link, const std::stop_token& called_off) {
  TIDEGATE_ASSIGN(StageProgress seen, current_stage(link));
  const std::uint64_t successor = seen.stage;
  for (auto moved_at = std::chrono::steady_clock::now(); successor != 0 && seen.stage == successor;) {
    std::this_thread::sleep_for(50ms);
    const auto now = std::chrono::steady_clock::now();
    TIDEGATE_ASSIGN(const StageProgress latest, current_stage(link));
    if (std::exchange(seen, latest) != latest) moved_at = now;
    if (called_off.stop_requested() || now > moved_at + 2 * kLongestLastWait)
      return absl::DeadlineExceededError(
          "another import has taken its place, and may be a repeat of this call");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ConfigView> current_view(const NodeLink& link) {
  return link.await<ConfigView>([](Instant now, AllocatorNode& node, const auto& finish) {
    node.read(now, [&node, finish](Instant, const absl::Status& status) {
      status.ok() ? finish(node.config().view()) : finish(status);
    });
  });
}

absl::StatusOr<std::optional<wire::CommandResult>> earlier_result(const NodeLink& link,
                                                                  const std::string& key) {
  return link.await<std::optional<wire::CommandResult>>(
      [key](Instant, AllocatorNode& node, const auto& finish) { finish(node.config().result_under(key)); });
}

absl::StatusOr<wire::CommandResult> save_verdict(const NodeLink& link, wire::Command stamp,
                                                 wire::CommandResult verdict) {
  if (stamp.idempotency_key().empty()) return verdict;
  return submitter_for(link).submit(with_verdict(std::move(stamp), std::move(verdict)));
}

absl::StatusOr<wire::CommandResult> run_import(const NodeLink& link, Import import, ImportProgress& progress,
                                               const std::stop_token& abandoned) {
  StepSubmitter submitter = submitter_for(link, abandoned);
  std::deque<ConfigVersion> recent;  // Of the last steps. Other changes may lie between them.
  // One step at a time leaves the replicas' event loops free while it is saved, and slows down when they are
  // busy.
  while (!import.done()) {
    wire::Command command = import.next_command();
    const bool last = command.stage().has_commit();
    progress.phase = last ? "switching" : "staging";
    if (!recent.empty() && (last || recent.size() == kStepsAhead)) {
      wait_for_servers(link, last ? recent.back() : recent.front(), last ? kLongestLastWait : kLongestWait,
                       abandoned);
      recent.pop_front();
    }
    // A refused switch would spend the key, so another step fetches the refusal.
    if (const std::uint64_t ours = command.stage().stage();
        last && current_stage(link).value_or(StageProgress{ours}).stage != ours) {
      command.mutable_stage()->clear_commit();
      command.mutable_stage()->set_carry(true);
    }
    const auto result = submitter.submit(command);
    if (!result.ok()) {
      if (command.has_stage()) link.submit(import.abort_command(), [](const auto&) {});
      return result.status();
    }
    recent.push_back(result->version());
    import.on_result(*result);
    progress.staged = import.rows_staged();
  }
  if (import.result().code() == 0) return import.result();
  if (recent.size() > 1) TIDEGATE_TRY(wait_for_successor(link, abandoned));
  // A refused step has not spent the key, unless it was the last.
  return submitter.submit(with_verdict(import.stamp(), import.result()));
}

}  // namespace tidegate::admin
