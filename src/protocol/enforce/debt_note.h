#pragma once

#include <atomic>

#include "base/group.h"
#include "base/time.h"
#include "enforce/share.h"

namespace tidegate {

// What one cap would still have to pay for if its server's process ended now, in memory that outlives the
// process. The process may end between any two stores, so a note is written before the traffic that it covers
// can leave, and what rises in it before what falls.
struct DebtNote {
  std::atomic<CapId> cap;     // 0 while the note is unused.
  std::atomic<bool> is_lent;  // The backlog of the cap's Bucket counts too.
  std::atomic<Share> share;   // It pays...
  std::atomic<Instant> paid_by;
  std::atomic<Duration> open;  // ...and then for so long again, for packets that may leave at any time.
  std::atomic<Instant> tokens_paid_by;
};

}  // namespace tidegate
