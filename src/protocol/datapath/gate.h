#pragma once

#include <memory>

#include "base/shard_map.h"
#include "datapath/address_shares.h"
#include "datapath/token_use.h"
#include "enforce/allowance.h"
#include "packet/verdict.h"
#include "policy/evenness.h"
#include "policy/joint_limit.h"
#include "policy/messages.h"
#include "policy/pulse_filter.h"
#include "policy/side_traffic.h"
#include "policy/tcp_gauge.h"

namespace tidegate {

// What the control thread keeps about a cap that workers serve: see Lanes.
struct LaneState {
  float packet_bytes = tuning::kFullPacket;  // The mean, lately.
  float tcp_packet_bytes = tuning::kFullPacket;
  bool shallow = false;
  bool is_small = false;  // It is shallow only to relieve the server: see Lanes::is_strained().
  bool screens = false;   // There is no lane, and cores thin a flood.
  bool retry_due = false;
  DropCause cause = DropCause::kSliceLag;  // Of the drops that have not been gathered yet.
  Instant closed_at = kLongAgo;
  Instant used_at = kLongAgo;       // When workers were last found to have counted something.
  Instant tried_at = kLongAgo;      // To open it.
  Instant unsettled_at = kLongAgo;  // When the slice was last less than all of this server's part.
  Instant had_jumbo_at = kLongAgo;

  // Of a shallow lane.
  Instant checked_at = kLongAgo;
  Duration idle_then{};
  std::uint64_t dropped_then = 0;
  float stalls = 0;  // Checks that found it idle and dropping, in about the last second.
  Instant too_shallow_at = kLongAgo;
  Duration too_shallow{};  // Its depth then.

  void note_length(Instant now, std::uint32_t length) {
    if (length > tuning::kFullPacket) had_jumbo_at = now;
  }
};

// What a share has been worth since some time, which is the same for all calls until it moves on.
class MeanShare {
 public:
  explicit MeanShare(Share share) : share_(to_fraction(share)) {}

  void follow(Instant since, Instant now, Share share) {
    if (since >= changed_at_) surplus_ = 0;
    surplus_ += (share_ - to_fraction(share)) * to_seconds(now - since);
    share_ = to_fraction(share);
    changed_at_ = now;
  }

  // A fraction of the cap.
  [[nodiscard]] double between(Instant since, Instant now) const {
    return since >= changed_at_ ? share_ : std::max(0.0, share_ + surplus_ / to_seconds(now - since));
  }

 private:
  double share_;
  double surplus_ = 0;  // Seconds of the cap, beyond what the present share would have been worth.
  Instant changed_at_ = kLongAgo;
};

// All that a server knows of one cap that has traffic, or terms of its own.
struct Gate {
  Gate(CapId cap, ShardId shard, Allowance allowance)
      : cap(cap),
        shard(shard),
        allowance(std::move(allowance)),
        mean_share(this->allowance.meter().share()) {}

  CapId cap;
  ShardId shard;
  bool has_own_slice = false;  // Rather than the default one.
  bool slice_is_all = false;   // See Advice.
  bool report_due = false;
  std::uint8_t collections_due = 0;  // Of usage. See GateTable::note_use().
  bool list_due = false;             // Of its addresses. It goes with the report.
  FairnessVersion fairness_version = kNoFairness;
  std::uint64_t held_bytes = 0;

  Allowance allowance;
  Shaper shaper;
  Fairness fairness;
  std::unique_ptr<AddressShares> addresses;  // Only while it has advice, or minimums on an even share.
  MemberKey last_key = 0;                    // Of the Policer's last packet.
  LaneState lane;

  DemandEstimator demand;
  Evenness evenness;
  TcpGauge tcp;
  SideTraffic side_traffic;
  PulseFilter pulse;
  JointLimit joint;
  Demand told;                   // What the owner last heard.
  float told_error = 0;          // Of its rate.
  Instant wake_at = kNever;      // To look for silence.
  double unasked_demand = 0;     // Bytes dropped without an ask since the last one.
  double ask_credit = 0;         // Bytes that may be asked for beyond the advice, as the pool has shown room.
  Instant raised_at = kLongAgo;  // When the slice last grew.
  Instant cut_at = kLongAgo;
  Instant overloaded_at = kLongAgo;  // When demand last passed the present share.
  Instant full_at = kLongAgo;        // When advice that it is full was last replaced.
  Instant asked_at = kLongAgo;
  Instant tokens_paid_by = kLongAgo;
  Instant joined_at = kLongAgo;             // When a packet last paid another cap too.
  Instant met_full_at = kLongAgo;           // One that was full.
  Instant whole_cap_busy_until = kLongAgo;  // If it had to send all that this server is offered.

  // Since usage was last collected.
  std::uint64_t forwarded_bytes = 0;
  std::uint64_t marked_bytes = 0;
  std::array<std::uint64_t, kDropCauses> dropped_bytes{};
  double waited_byte_seconds = 0;
  Duration longest_wait{};
  Profile offered;
  MeanShare mean_share;

  TokenUse token_use;

  [[nodiscard]] bool is_blocked() const { return allowance.cap() == kBlocked; }
  [[nodiscard]] bool pays_other_caps(Instant now) const { return now < joined_at + tuning::kSharedMemory; }

  // A busy server reads its packets in batches, so this many bytes at once are no sign of a train.
  [[nodiscard]] double batch_bytes() const { return demand.rate() * to_seconds(tuning::kBatchSpan); }

  // Whether the slice stands in for the cap's pool, which then has nothing to give.
  [[nodiscard]] bool has_whole_cap() const {
    return slice_is_all && allowance.meter().share() >= to_share(tuning::kFullLoad) &&
           may_be_thin(demand.rate() / demand.lump());
  }
};

// A set of places in a Path.
using PathMask = std::uint8_t;
inline constexpr PathMask kAllPlaces = (1U << kMostCaps) - 1;

[[nodiscard]] constexpr bool has(PathMask mask, std::size_t place) { return (mask >> place & 1U) != 0; }

// The caps that a packet pays, all or none: its source's, and then its destination's.
struct Path {
  std::array<Gate*, kMostCaps> gates{};
  std::uint8_t size = 0;

  bool operator==(const Path&) const = default;
  [[nodiscard]] auto begin() const { return gates.begin(); }
  [[nodiscard]] auto end() const { return gates.begin() + size; }
  [[nodiscard]] Gate& operator[](std::size_t place) const { return *gates[place]; }

  [[nodiscard]] PathMask places_in(ShardId shard) const {
    PathMask places = 0;
    for (std::size_t i = 0; i < size; ++i) places |= gates[i]->shard == shard ? 1U << i : 0U;
    return places;
  }
};

[[nodiscard]] inline bool meets_full(const Path& path) {
  return std::ranges::any_of(path, [](const Gate* gate) { return gate->fairness.full; });
}

}  // namespace tidegate
