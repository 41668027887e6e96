#include "node/heavy_calls.h"

#include <fmt/core.h>

#include <optional>

#include "config/state/uploads.h"

namespace tidegate {
namespace {

// Parts do not wait for each other to be saved, or a slow disk would be waited for dozens of times.
constexpr Duration kPartGap = 1ms;

bool is_large(const wire::Command& command) { return command.ByteSizeLong() > kCommandPartBytes; }

}  // namespace

struct HeavyCalls::Call {
  wire::Command command;  // Or the joiner of its parts.
  Submitted done;
  bool changes_groups = command.has_groups();
  std::optional<ConfigVersion> announced_after;
  std::vector<std::string> parts;
  std::size_t parts_sent = 0;
  std::size_t parts_saved = 0;

  absl::Status cut(NodeId replica) {
    if (const std::size_t size = command.ByteSizeLong(); size > kMaxUploadBytes) {
      command = {};
      return absl::InvalidArgumentError(
          fmt::format("the change takes {} bytes, and the limit is {}", size, kMaxUploadBytes));
    }
    CutCommand pieces = cut_command(command, replica);
    parts = std::move(pieces.parts);
    command.Swap(&pieces.joiner);
    return absl::OkStatus();
  }
};

bool HeavyCalls::takes(const wire::Command& command) const {
  return is_large(command) || config_.is_heavy(command);
}

void HeavyCalls::submit(Instant now, wire::Command command, Submitted done) {
  const auto call = std::make_shared<Call>(Call{std::move(command), std::move(done)});
  if (!is_large(call->command)) return enter(now, call);
  disk_.offload_urgently([call, self = self_] { return call->cut(self); },
                         [this, call](Instant then, const absl::Status& status) {
                           status.ok() ? enter(then, call) : call->done(then, status);
                         });
}

void HeavyCalls::enter(Instant now, const std::shared_ptr<Call>& call) {
  lane_.enter(now, [this, call](Instant then, const absl::Status& status) {
    if (!status.ok()) return call->done(then, status);
    call_ = call;
    take_turn(then);
  });
}

void HeavyCalls::tick(Instant now) {
  if (now >= lane_.next_deadline()) lane_.tick(now, [&] { return state_of_others(now); });
  if (now >= next_part_at_) send_part(now);
}

void HeavyCalls::take_turn(Instant now) {
  if (call_->changes_groups) {
    const ConfigVersion last = config_.last_heavy_version();
    call_->command.set_after_heavy_version(last);
    call_->command.set_announce(call_->announced_after != last);  // Each heavy change may use up the room.
  }
  if (call_->parts_saved == call_->parts.size()) return send_command(now);
  next_part_at_ = now;
}

void HeavyCalls::send_part(Instant now) {
  const std::size_t index = call_->parts_sent++;
  next_part_at_ = call_->parts_sent < call_->parts.size() ? now + kPartGap : kNever;
  save_(now, call_->parts[index], [this, call = call_](Instant then, const auto& result) {
    if (call != call_) return;
    if (absl::IsDeadlineExceeded(result.status()))
      return finish(then, absl::UnavailableError("the change was not made: saving it took too long"));
    if (!result.ok()) return finish(then, result);
    if (++call->parts_saved == call->parts.size()) send_command(then);
  });
}

void HeavyCalls::send_command(Instant now) {
  save_(now, call_->command.SerializeAsString(), [this](Instant then, auto result) {
    if (!result.ok() || !result->overtaken()) return finish(then, std::move(result));
    if (result->announced()) {
      lane_.excuse_turn(then);
      room_version_ = result->version();
      call_->announced_after = call_->command.after_heavy_version();
    }
    if (result->lacks_parts()) call_->parts_sent = call_->parts_saved = 0;
    lane_.go_back(then);
  });
}

void HeavyCalls::finish(Instant now, absl::StatusOr<wire::CommandResult> result) {
  next_part_at_ = kNever;
  if (result.ok() && result->version() > last_version_)
    previous_version_ = std::exchange(last_version_, result->version());
  lane_.leave(now);
  std::exchange(call_, nullptr)->done(now, std::move(result));
}

HeavyLane::Servers HeavyCalls::state_of_others(Instant now) const {
  auto state = HeavyLane::Servers::kReady;
  for (const RosterEntry& entry : config_.region().servers) {
    const lease::ServerRecord record = lease_.record(entry.id);
    if (!record.is_leased(now)) continue;
    if (record.prepared_version < room_version_) return HeavyLane::Servers::kMakingRoom;
    if (record.version < config_.last_heavy_version()) state = HeavyLane::Servers::kLagging;
  }
  // A replica that falls a second behind gives up the slices. One that was waited for in vain is left behind.
  for (const NodeId replica : lease_.replicas()) {
    const PeerRecord peer = lease_.peer(replica);
    if (peer.is_serving(now) && peer.version >= previous_version_ && peer.version < last_version_)
      state = HeavyLane::Servers::kLagging;
  }
  return state;
}

}  // namespace tidegate
