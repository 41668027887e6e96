#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "datapath/bulletin.h"
#include "datapath/kernel_queue.h"
#include "datapath/lane_rules.h"
#include "enforce/buckets.h"

namespace tidegate {

struct Talk;

// The control thread's view of the cores that police packets inside the kernel, on an attached server. They
// serve themselves from the lanes as workers do, and hand all other packets to a worker.
class KernelPath : public KernelCredit {
 public:
  // Bytes of one cap, ever, over all cores.
  struct CapTotals {
    std::uint64_t spent = 0;  // These three are as its lane counts them, so a group's include its ceilings'.
    std::uint64_t dropped = 0;
    std::uint64_t marked = 0;
    std::uint64_t unsent = 0;  // Like forwarded(), this is by the slot of each address, as in PacketOutcomes.
    std::uint64_t refused_elsewhere = 0;  // These two are as in OtherEndDrops.
    GroupId refuser = kNoGroup;
  };

  // As a worker's counters.
  struct Totals {
    std::uint64_t unknown_passed_packets = 0;
    std::uint64_t unknown_passed_bytes = 0;
    std::uint64_t unpoliced_packets = 0;
    std::uint64_t billing_doubts = 0;
    Instant last_packet = kLongAgo;
  };

  using KernelCredit::share;
  virtual void share(LaneTerms* terms) = 0;
  virtual void share(AddressChances* chances) = 0;
  [[nodiscard]] virtual Bulletin& bulletin() = 0;

  // Whether it has memory for the cap yet. Until then the cap must have no lane, as its bucket will move.
  [[nodiscard]] virtual bool knows(CapId cap) const = 0;

  // For the outage policy, should the daemon die.
  virtual void note_slice(CapId cap, Share slice) = 0;

  // Starts reading what a recall will need.
  virtual void prefetch(CapId cap) const = 0;

  // How many may each hold credit.
  [[nodiscard]] virtual std::size_t cores() const = 0;

  // These hand over what the cores have reported since the last call. The first appends.
  virtual void take_arrivals(std::vector<Arrival>& arrivals) = 0;
  virtual void take_shadow_packets(absl::FunctionRef<void(const ShadowPacket&)> take) = 0;

  // Appends the packets that the cores have sampled since the last call. Call it about once a second.
  virtual void collect_talks(std::vector<Talk>& talks) = 0;

  // Whether packets are handed over faster than they are taken.
  [[nodiscard]] virtual bool is_crowded() const = 0;

  // Whether any device's queue keeps packets waiting, and the worst that a cap has met.
  [[nodiscard]] virtual bool is_held_up() const = 0;
  [[nodiscard]] virtual KernelQueue queue_of(CapId cap) const = 0;

  // Visits the caps whose packets have lately paid them and then waited for another cap.
  virtual void take_second_waits(Instant now, absl::FunctionRef<void(CapId, double most_bytes)> visit) = 0;

  // These keep, in memory that outlives the daemon, what its successor needs to bill the traffic that was
  // never collected: whose each slot is, how many of a cap's forwarded() bytes have been collected, and when
  // all caps' were.
  virtual void note_owner(GroupId slot, const GroupLimits& limits) = 0;
  virtual void note_collected(CapId cap, std::uint64_t forwarded) = 0;
  virtual void note_all_collected(Instant now) = 0;

  // As CapMarks::take(), for the caps whose forwarded bytes have risen, or their dropped or unsent ones.
  enum class Marks : std::uint8_t { kForwarded, kLosses };
  virtual void take_marks(Marks kind, CapId from, CapId until,
                          absl::FunctionRef<void(CapId, CapId)> visit) = 0;

  [[nodiscard]] virtual std::uint64_t forwarded(CapId cap) const = 0;
  [[nodiscard]] virtual CapTotals totals(CapId cap) const = 0;
  [[nodiscard]] virtual Totals totals() const = 0;
};

}  // namespace tidegate
