#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <utility>
#include <variant>
#include <vector>

#include "allocate/queue_reserves.h"
#include "base/minimum.h"
#include "base/published.h"
#include "base/region.h"
#include "lease/terms.h"
#include "ledger/outline.h"
#include "session/threads/host.h"

namespace tidegate {

// What other threads have to tell one shard, in order. It also says which thread runs that shard, so the
// order holds through a move.
class ShardMailbox {
 public:
  using Limits = std::vector<std::pair<GroupId, GroupLimits>>;
  struct Minimums {
    GroupId group = kNoGroup;
    std::vector<Minimum> all;
  };
  using Reserves = std::vector<KeptReserve>;  // For the next Owner.
  struct Move {
    SliceThreadId to = 0;
  };
  using Content = std::variant<Limits, Minimums, std::shared_ptr<const Region>,
                               std::shared_ptr<const OwnerLease>, Reserves, Move, OutlineNews>;
  struct Letter {
    Instant posted;
    Content content;
  };

  // Without a host, nobody is woken.
  void set_host(SliceHost* host) { host_ = host; }

  // ---- For any thread
  void post(Instant now, Content content);
  [[nodiscard]] SliceThreadId thread() const { return thread_.load(std::memory_order_acquire); }
  [[nodiscard]] bool has_mail() const { return waiting_since_.get() != kNever; }
  [[nodiscard]] Instant waiting_since() const { return waiting_since_.get(); }  // Or kNever.

  // ---- For the shard's thread
  [[nodiscard]] std::vector<Letter> take();
  void pass_to(SliceThreadId thread);  // The caller must not touch the shard again.

 private:
  SliceHost* host_ = nullptr;
  std::atomic<SliceThreadId> thread_ = 0;
  Published<Instant> waiting_since_{kNever};
  std::mutex mutex_;  // For all writing. Nobody does more under it than to add a letter.
  std::vector<Letter> letters_;
};

}  // namespace tidegate
