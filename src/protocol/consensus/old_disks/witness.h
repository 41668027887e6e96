#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/node_id.h"
#include "base/region.h"
#include "base/server_disk.h"
#include "consensus/old_disks/history.h"
#include "consensus/routing/messenger.h"
#include "wire/outbox.h"

namespace tidegate::consensus {

// A server's record of how far the allocators' log has come, by which a restarted replica can tell that its
// disk is old. It only answers, so it needs no timer. Give it every ConsensusMessage, from the server's
// start, with or without a lease.
//
// It says only what it has synced. After a start it is *uninformed*, as its own disk may be old or empty,
// until a leader that was confirmed after that start has spoken to it. No leader counts it until then. A gate
// counts it, with an allowance for old disks, only if it has *restored* a mark from its disk.
class Witness {
 public:
  static constexpr const char* kRecordName = "witness";

  // `seed` must differ at every start.
  Witness(std::uint64_t seed, ServerDisk& disk, Outbox& outbox);

  void receive(Instant now, NodeId from, const wire::ConsensusMessage& message);

  // It answers nobody meanwhile.
  [[nodiscard]] bool is_disk_broken(Instant now) const { return latest_ != synced_ && now >= synced_by_; }

  // Whether 0.4.0 or an earlier release wrote its record. Later processes are told the same, until this one
  // has saved what follows from that.
  [[nodiscard]] bool follows_earlier_release() const { return follows_earlier_release_; }
  void forget_earlier_release() { follows_earlier_release_ = false; }

  // A planned stop. It asks to stay on the list of witnesses for a while.
  void leave(const Region& region);

  // At first, that of its record. For another region it is as a witness on an empty disk.
  [[nodiscard]] RegionId region() const { return latest_.region; }
  void set_region(RegionId region);

 private:
  struct Mark {
    bool informed = false;  // The fields below are at least what this server said before it last started.
    Term term = 0;          // It witnesses nothing for a leader of a lower term.
    Position position;
    std::optional<Position> last_change;  // See wire::WitnessClaim.
    Position set_position;
    std::string set;  // The newest list of witnesses that it was told of, as it came.
    RegionId region = kUnknownRegion;

    // Unlike `position`, it is in the log of every later leader, unless saved changes have been lost.
    Position stable;
    std::uint64_t stable_digest = 0;
    bool stable_from_disk = false;

    bool operator==(const Mark&) const = default;
  };

  void note(const wire::WitnessClaim& claim);
  void save(Instant now);
  void on_saved(Instant now, const Mark& mark);
  void testify(NodeId to, const std::optional<wire::GateAsk>& ask);

  ServerDisk& disk_;
  Outbox& outbox_;
  std::uint64_t incarnation_;
  bool restored_ = false;
  bool follows_earlier_release_ = false;

  Mark latest_;
  Mark synced_;
  bool writing_ = false;
  Instant synced_by_ = kNever;  // While the marks differ: when the disk will count as broken.

  // Those to answer after the next sync, by the sender and the replica whose gate asks, if one does.
  std::map<std::pair<NodeId, std::optional<NodeIndex>>, std::optional<wire::GateAsk>> waiting_;
};

}  // namespace tidegate::consensus
