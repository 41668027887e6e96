#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "daemon/attach/tap_records.h"
#include "daemon/attach/wrapped.h"
#include "datapath/lane_rules.h"
#include "enforce/buckets.h"
#include "enforce/drawing.h"

// The part of the shared memory that is kept for each cap.
namespace tidegate::attach {

// What the daemon and all cores know of one cap, beside its lane.
struct alignas(16) CapState {
  static constexpr std::uint32_t kWholeSlice = UINT16_MAX;

  std::atomic<std::uint32_t> recalls;  // Credit that was drawn before the last one is void.

  std::atomic<std::uint32_t> away;    // Its packets that have been handed over and have not come back.
  std::atomic<std::uint32_t> unread;  // The places that they take in the TAP's queue.
  Published<Tap> tap;                 // The TAP that those packets took.
  Published<bool> is_draining;        // Later packets are dropped instead, until these are back.
  Published<std::uint16_t> slice;     // The last that the owner has granted. See bpf/orphan.h.
};

// All that is kept for each cap is in *pages*, for so many caps in a row. A machine has only those that its
// region needs.
inline constexpr std::size_t kPageCaps = 8192;
inline constexpr std::size_t kMostPages = 2 * (std::size_t{kMaxGroups} + 1) / kPageCaps;

// The pages for the same caps are the items of one BPF array, in this order.
enum PageItem : std::uint8_t { kLanePage, kUsagePage, kFirstCorePage };

// What the daemon and all cores share. The daemon maps the first two over a part of its own arrays.
struct LanePage {
  std::array<Bucket, kPageCaps> buckets;
  std::array<LaneTerms, kPageCaps> terms;
  std::array<CapState, kPageCaps> states;
  std::array<std::atomic<std::int64_t>, kPageCaps> orphans_paid_until;  // See bpf/orphan.h.
};

// Only for the next daemon, as the UsageNotes are.
struct CapUsage {
  std::uint64_t serial;  // These two are its slot's, as in GroupLimits.
  GroupId parent;
  std::atomic<std::uint32_t> changed_in;  // See UsageNotes.
  std::atomic<std::uint64_t> collected;   // Of the bytes that the cores have billed...
  std::atomic<std::uint64_t> before;      // ...and before that change.

  // As of a collection, unless it has changed in two later ones.
  [[nodiscard]] std::uint64_t collected_by(std::uint32_t collection) const {
    return changed_in > collection ? before : collected;
  }
};
using UsagePage = std::array<CapUsage, kPageCaps>;

// Stands for a cap without pages, whose packets the daemon bills itself.
inline constexpr CapId kUnpagedCap = cap_id(kNoGroup, Direction::kEgress);
static_assert(kUnpagedCap != 0);

// What one core keeps. Its alignment lets the items be mapped singly, whatever the machine's page size.
struct alignas(65'536) CapPage {
  static constexpr CapId kMarkCaps = 16;

  // All that most packets touch.
  struct alignas(32) Credit {
    static constexpr std::uint32_t kSetAside = 1;  // Each packet must go by the lane's rules.

    Published<std::uint64_t> spent;  // These two are as in KernelPath::CapTotals.
    Published<std::uint64_t> forwarded;
    std::uint32_t left;
    std::uint32_t tag;           // Twice the cap's recalls when it was drawn, plus kSetAside.
    Published<bool> has_losses;  // Its Account has counted bytes. Otherwise the daemon need not read that.
    Published<GroupId> refuser;  // This and `refused_elsewhere` are as in KernelPath::CapTotals.
  };
  struct Account {
    Drawing drawing;
    LaneNotes notes;
    Published<std::uint64_t> unsent;
    Published<std::uint64_t> refused_elsewhere;
  };

  [[nodiscard]] Credit& credit(CapId cap) { return wrapped_at(credits, cap); }
  [[nodiscard]] Account& account(CapId cap) { return wrapped_at(accounts, cap); }

  // As CapMarks::mark(), after counting forwarded bytes, or dropped, marked or unsent ones.
  void mark_forwarded(CapId cap) const {
    wrapped_at(forwarded_marks, cap / kMarkCaps).store(true, std::memory_order_release);
  }
  void mark_loss(CapId cap) const {
    wrapped_at(loss_marks, cap / kMarkCaps).store(true, std::memory_order_release);
  }

  mutable std::array<std::atomic<bool>, kPageCaps / kMarkCaps> forwarded_marks;
  mutable std::array<std::atomic<bool>, kPageCaps / kMarkCaps> loss_marks;
  std::array<Credit, kPageCaps> credits;
  std::array<Account, kPageCaps> accounts;
};

static_assert(sizeof(LanePage) <= sizeof(CapPage) && sizeof(UsagePage) <= sizeof(CapPage));

}  // namespace tidegate::attach
