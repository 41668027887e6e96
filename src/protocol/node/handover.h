#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/shard_map.h"
#include "consensus/old_disks/history.h"
#include "datapath/policer.h"
#include "wire/handover.pb.h"

// A server that starts waits a second, so that all that its last process promised or sent is over. A process
// that stops in order can spare it that by a *handover*, which says what is not over yet. With that, the new
// process is where the old one would be if it had given up its lease and asked for another.
namespace tidegate {

// The configuration that a process enforces.
struct TableInForce {
  consensus::RegionId region = consensus::kUnknownRegion;
  std::uint64_t version = 0;
};

// For a server that has given up all its shares. None while a packet that they paid for may still leave.
[[nodiscard]] std::optional<std::string> write_handover(Instant now, TableInForce table,
                                                        const ShardMap& shards, Policer& policer);

// A handover that has been received, until it can be taken up.
class Inheritance {
 public:
  // It was written at least `age` ago. One that is damaged or too old is ignored.
  void receive(Instant now, const std::string& handover, Duration age);

  enum class Gain : std::uint8_t {
    kNone,
    kTable,  // It is as new as any that the server was ever counted as having.
    kLease,  // That too, and the server may ask for a lease.
  };

  // Puts its debts on the gates, if the table is no older than the last process's. It gains anything only
  // once.
  [[nodiscard]] Gain take_up(Instant now, TableInForce table, GateTable& gates);

 private:
  std::optional<wire::Handover> handover_;
  Instant written_at_;
};

}  // namespace tidegate
