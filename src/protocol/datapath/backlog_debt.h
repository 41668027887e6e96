#pragma once

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/group.h"
#include "base/time.h"

namespace tidegate {

// Keeps caps when a queue behind the policer holds packets and then lets them go at once.
//
// What leaves in a second is what the policer passed in it, plus the queue's backlog at its start. So time is
// cut into half seconds, and a cap's largest backlog in one is repaid in the next, by discarding as many
// bytes that the policer has passed. Every second that starts in one half contains all of the next. The
// discarded bytes have used up their share, so no other server sends in their place.
//
// It belongs to one forwarding thread.
class BacklogDebt {
 public:
  static constexpr Duration kPeriod = 500ms;
  static constexpr Duration kLongestQueue =
      100ms;  // One that has held a packet for longer counts as stalled.

  struct Cap {
    CapId id = 0;
    std::int64_t even_share = 0;  // Bytes a second: the cap, divided among all threads of all servers.
    bool is_busy = false;
    bool has_room = false;  // For this server's backlog, which then need not be repaid. See QueuedCaps.
  };
  using Caps = absl::InlinedVector<Cap, 4>;  // Those that are enforced on one packet.

  // Call it before each batch. `is_delayed` says that the queue keeps packets for longer than a working link
  // does. A period without such a delay leaves no debt.
  void advance(Instant now, bool is_delayed);

  // A packet has entered the queue, or has left it or been dropped there.
  void add(const Caps& caps, std::uint32_t length);
  void remove(const Caps& caps, std::uint32_t length);

  // False if admit() would pass every packet.
  [[nodiscard]] bool is_active() const { return was_delayed_ || has_debts_; }

  // Whether a packet that the policer has passed may be sent. A queue that `is_stalled` gets no more of a cap
  // that has a backlog, which keeps debts small enough to repay.
  [[nodiscard]] bool admit(const Caps& caps, std::uint32_t length, bool is_stalled);

 private:
  struct Account {
    Cap cap;
    std::int64_t backlog = 0;
    std::int64_t peak_backlog = 0;  // This and the rest are of the present period.
    std::int64_t owed = 0;
    std::int64_t sent = 0;

    [[nodiscard]] std::int64_t free_backlog() const;
    [[nodiscard]] bool must_repay(std::uint32_t length) const;
  };

  void start_period();

  absl::flat_hash_map<CapId, Account> accounts_;
  Instant period_end_ = kLongAgo;
  bool was_delayed_ = false;  // In the present period.
  bool is_delayed_ = false;
  bool has_debts_ = false;
};

}  // namespace tidegate
