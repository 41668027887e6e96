#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "police/gate.h"

namespace tidegate {

// Bytes of a cap that the packet path may forward without consulting the gate. Or else a refusal: a span in
// which it drops the cap's packets, and only counts them.
struct Credit {
  using Tick = std::uint32_t;  // About a microsecond; wraps after an hour, and is cleared every second.

  std::uint32_t bytes = 0;
  Tick until = 0;
  Tick last_use = 0;
  std::uint32_t drawn : 31 = 0;  // `bytes` when the credit was given, plus what a refusal has dropped.
  std::uint32_t refusal : 1 = 0;

  [[nodiscard]] static Tick tick(Instant time) {
    return static_cast<Tick>(time.time_since_epoch().count() >> 10);
  }
  [[nodiscard]] bool covers(std::uint32_t length, Tick now) const { return bytes >= length && lasts(now); }
  [[nodiscard]] bool lasts(Tick now) const { return static_cast<std::int32_t>(until - now) > 0; }
  void use(std::uint32_t length, Tick now) {
    bytes -= length;
    last_use = now;
  }
  [[nodiscard]] bool refuse(std::uint32_t length, Tick now) {
    if (refusal == 0 || !lasts(now) || (drawn | length) >= 1U << 30U) return false;
    drawn += length;
    last_use = now;
    return true;
  }
};

// The gates of a server's caps. A cap with no recent traffic and no terms of its own has none: one pattern
// allowance stands for all of those, so an idle group costs no time and almost no memory.
class GateTable {
 public:
  GateTable();

  [[nodiscard]] const Stance& stance() const { return stance_; }
  [[nodiscard]] Share default_slice() const { return pattern_.terms().slice; }
  [[nodiscard]] const GroupLimits& limits(GroupId group) const;
  [[nodiscard]] std::size_t size() const { return live_.size(); }

  // Indexed by CapId, and as long as the highest group needs. Those of kNoGroup belong to the caller.
  [[nodiscard]] std::vector<Credit>& credits() { return credits_; }

  // Both take back the gate's credit first, so that the gate is up to date. open() makes one if need be.
  Gate& open(Instant now, CapId cap);
  Gate* find(Instant now, CapId cap);
  void for_each(Instant now, absl::FunctionRef<void(Gate&)> visit);

  [[nodiscard]] const Terms& terms(CapId cap) const;

  // Lets the packet path go on for a while without the gate, if the slice has room.
  void extend_credit(Instant now, Gate& gate, std::uint32_t length);

  // Lets it drop without the gate, which must have no credit out.
  void refuse_until(const Gate& gate, Instant until);

  // Starts reading what open() and a packet will need.
  void prefetch(CapId cap) const;

  void set_limits(Instant now, GroupId group, const GroupLimits& limits);
  void set_tenure(Instant now, const Tenure& tenure);
  void set_default_slice(Instant now, Share slice, Instant since);

  // Forgets the gates that the pattern can stand for again.
  void close_idle(Instant now);

  void collect_usage(Instant now, std::vector<Usage>& usage);

 private:
  void cover(GroupId group);
  void settle(Instant now, Gate& gate);
  void take_usage(Gate& gate, std::vector<Usage>& usage) const;

  Stance stance_;
  Allowance pattern_;
  std::vector<GroupLimits> limits_;           // By GroupId.
  std::vector<Credit> credits_;               // By CapId.
  std::vector<std::unique_ptr<Gate>> gates_;  // By CapId.
  std::vector<CapId> live_;                   // The caps that have a gate.
  std::vector<Usage> parked_;                 // Of groups whose slot has changed hands.
};

}  // namespace tidegate
