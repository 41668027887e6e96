#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>

#include "absl/functional/function_ref.h"
#include "consensus/old_disks/history.h"
#include "datapath/debt_book.h"
#include "enforce/bucket.h"
#include "lease/outage/override.h"

// A process that is killed writes no handover. So a server with a standby keeps all that a handover says in
// an *estate*, which outlives it and is right at every instruction. journal/standby.md has the proof.
namespace tidegate {

// It starts as zero bytes. Its instants are of its writer's clock.
struct Estate {
  // Raise it with any change to this file, to a DebtNote or to a Bucket.
  static constexpr std::uint32_t kLayout = 2;

  std::atomic<Instant> noted_at;    // Whenever the node runs.
  std::atomic<bool> can_hand_over;  // Cleared before it does anything that a handover could not carry.
  std::atomic<bool> may_pledge;     // See PledgeGate.
  std::atomic<bool> is_ready;
  std::atomic<consensus::RegionId> region;
  std::atomic<std::uint64_t> version;  // No other node has been told of a higher one.
  std::atomic<OverrideMode> override_mode;
  std::atomic<Instant> override_until;
  DebtPages debts;
};

// What the next process inherits.
struct Will {
  std::optional<std::string> handover;    // See handover.h. Without one, it waits as after a crash.
  std::optional<std::string> table_word;  // In place of that, for Inheritance: only the right to pledge.
  Override override;
};

// Null if the cap's bucket is lost.
using FindBucket = absl::FunctionRef<const Bucket*(CapId)>;

// The process must run no more, and none of its packets may leave after `now`, which is by its own clock.
[[nodiscard]] Will read_will(Instant now, const Estate& estate, FindBucket find_bucket);

}  // namespace tidegate
