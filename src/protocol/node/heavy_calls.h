#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "config/state/heavy_lane.h"
#include "config/state/machine.h"
#include "consensus/disk.h"
#include "lease/voter/service.h"

namespace tidegate {

// Takes the heavy changes that were submitted to one replica through its HeavyLane and into the log: first
// the parts of a large command, then the command, and that once more if servers had to make room.
class HeavyCalls {
 public:
  using Submitted = std::function<void(Instant now, absl::StatusOr<wire::CommandResult> result)>;
  using Save = std::function<void(Instant now, std::string command, Submitted done)>;

  HeavyCalls(NodeId self, const ConfigMachine& config, const LeaseService& lease, consensus::Disk& disk,
             Save save)
      : self_(self), config_(config), lease_(lease), disk_(disk), save_(std::move(save)) {}

  [[nodiscard]] bool takes(const wire::Command& command) const;
  void submit(Instant now, wire::Command command, Submitted done);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return std::min(lane_.next_deadline(), next_part_at_); }

 private:
  struct Call;

  void enter(Instant now, const std::shared_ptr<Call>& call);
  void take_turn(Instant now);
  void send_part(Instant now);
  void send_command(Instant now);
  void finish(Instant now, absl::StatusOr<wire::CommandResult> result);
  [[nodiscard]] HeavyLane::Servers state_of_others(Instant now) const;

  NodeId self_;
  const ConfigMachine& config_;
  const LeaseService& lease_;
  consensus::Disk& disk_;
  Save save_;

  HeavyLane lane_;
  std::shared_ptr<Call> call_;  // Whose turn it is.
  Instant next_part_at_ = kNever;
  ConfigVersion room_version_ = 0;      // Of this replica's last announcement.
  ConfigVersion last_version_ = 0;      // Of its last heavy change,
  ConfigVersion previous_version_ = 0;  // and of the one before.
};

}  // namespace tidegate
