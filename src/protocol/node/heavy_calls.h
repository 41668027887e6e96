#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "config/state/machine.h"
#include "consensus/disk.h"
#include "lease/voter/service.h"
#include "node/write_gate.h"

namespace tidegate {

// Puts the heavy changes that were submitted to one replica into the log, one at a time, as its WriteGate
// lets them in: first the parts of a large command, then the command, and that once more if servers had to
// make room.
//
// Each replica does so on its own. So a change says which heavy change it follows, and one that another
// replica's has overtaken goes back to the gate.
class HeavyCalls {
 public:
  using Submitted = WriteGate::Submitted;
  using Save = std::function<void(Instant now, std::string command, Submitted done)>;

  HeavyCalls(NodeId self, const ConfigMachine& config, const LeaseService& lease, consensus::Disk& disk,
             WriteGate& gate, Save save)
      : self_(self), config_(config), lease_(lease), disk_(disk), gate_(gate), save_(std::move(save)) {}

  void submit(Instant now, const WriteGate::Write& write, wire::Command command, Submitted done);

  // Whether the last one is saved, servers have made the room that it asked for, and replicas have followed
  // it.
  [[nodiscard]] bool may_start_next(Instant now) const;

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_part_at_; }

 private:
  struct Call;

  void enter(Instant now, const std::shared_ptr<Call>& call);
  void take_turn(Instant now);
  void send_part(Instant now);
  void send_command(Instant now);
  void finish(Instant now, absl::StatusOr<wire::CommandResult> result);

  NodeId self_;
  const ConfigMachine& config_;
  const LeaseService& lease_;
  consensus::Disk& disk_;
  WriteGate& gate_;
  Save save_;

  std::shared_ptr<Call> call_;  // Whose turn it is.
  Instant next_part_at_ = kNever;
  Instant last_saved_at_ = kLongAgo;
  ConfigVersion room_version_ = 0;      // Of this replica's last announcement.
  ConfigVersion last_version_ = 0;      // Of its last heavy change,
  ConfigVersion previous_version_ = 0;  // and of the one before.
};

}  // namespace tidegate
