#include "node/heavy_calls.h"

#include <fmt/core.h>

#include <optional>

#include "config/state/uploads.h"

namespace tidegate {
namespace {

// Parts do not wait for each other to be saved, or a slow disk would be waited for dozens of times.
constexpr Duration kPartGap = 1ms;

// A replica that takes longer than this over one change has given up the slices anyway.
constexpr Duration kPatienceWithReplicas = 1s;

bool is_large(const wire::Command& command) { return command.ByteSizeLong() > kCommandPartBytes; }

}  // namespace

struct HeavyCalls::Call {
  wire::Command command;  // Or the joiner of its parts.
  Submitted done;
  WriteGate::Write write;
  Instant turn_began;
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

void HeavyCalls::submit(Instant now, const WriteGate::Write& write, wire::Command command, Submitted done) {
  const auto call = std::make_shared<Call>(Call{std::move(command), std::move(done), write});
  if (!is_large(call->command)) return enter(now, call);
  disk_.offload_urgently([call, self = self_] { return call->cut(self); },
                         [this, call](Instant then, const absl::Status& status) {
                           status.ok() ? enter(then, call) : call->done(then, status);
                         });
}

void HeavyCalls::enter(Instant now, const std::shared_ptr<Call>& call) {
  gate_.enter(now, call->write, [this, call](Instant then, const absl::Status& status) {
    if (!status.ok()) return call->done(then, status);
    call_ = call;
    call->turn_began = then;
    take_turn(then);
  });
}

void HeavyCalls::tick(Instant now) {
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
      call_->write.since += then - call_->turn_began;  // A turn that was of use does not count as waiting.
      room_version_ = result->version();
      call_->announced_after = call_->command.after_heavy_version();
    }
    if (result->lacks_parts()) call_->parts_sent = call_->parts_saved = 0;
    gate_.leave(then, call_->write);
    enter(then, std::exchange(call_, nullptr));
  });
}

void HeavyCalls::finish(Instant now, absl::StatusOr<wire::CommandResult> result) {
  next_part_at_ = kNever;
  if (result.ok() && result->version() > last_version_) {
    previous_version_ = std::exchange(last_version_, result->version());
    last_saved_at_ = now;
  }
  gate_.leave(now, call_->write);
  std::exchange(call_, nullptr)->done(now, std::move(result));
}

bool HeavyCalls::may_start_next(Instant now) const {
  const auto is_making_room = [&](const RosterEntry& server) {
    const lease::ServerRecord record = lease_.record(server.id);
    return record.is_leased(now) && record.prepared_version < room_version_;
  };
  // A replica that lacks the change before the last too was waited for in vain, and is left behind.
  const auto is_following = [&](NodeId replica) {
    const PeerRecord peer = lease_.peer(replica);
    return peer.is_serving(now) && peer.version >= previous_version_ && peer.version < last_version_;
  };
  if (call_ || std::ranges::any_of(config_.region().servers, is_making_room)) return false;
  return now >= last_saved_at_ + kPatienceWithReplicas ||
         std::ranges::none_of(lease_.replicas(), is_following);
}

}  // namespace tidegate
