#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/minimum_table.h"
#include "base/published.h"
#include "session/owner.h"
#include "session/threads/mailbox.h"

namespace tidegate {

// All that an allocator has for one shard: its limits, and its Owner while there is an owner lease. One
// thread at a time runs it. The others reach it through its mailbox, and read what it publishes.
//
// It reads its mail before each step. So it acts under an owner lease only once it has every change that the
// node had made by then, however late its thread is.
class ShardKeeper {
 public:
  struct Figures {
    Published<Ballot> open_under;  // The ballot under which it hands out shares, or 0.
    Published<Ballot> abandoned;   // The last whose Owner could not follow a change of roster.
    Published<std::uint64_t> slice_entries;
    Published<std::uint64_t> token_entries;
    Published<std::uint64_t> messages;  // Received.
    Published<Owner::Blame> blame;
  };

  // `planner` must outlive it.
  ShardKeeper(Shard shard, const Planner& planner) : shard_(shard), planner_(planner) {}

  // ---- For any thread
  [[nodiscard]] ShardMailbox& mailbox() { return mailbox_; }
  [[nodiscard]] const ShardMailbox& mailbox() const { return mailbox_; }
  [[nodiscard]] const Figures& figures() const { return figures_; }
  [[nodiscard]] Duration take_needed_token_debt();
  [[nodiscard]] std::vector<OutlineEntry> take_outlines(Ballot ballot);  // Those of a lower one are lost.
  void collect_stranded(std::vector<Stranded>& stranded);
  void collect_reserves(std::vector<KeptReserve>& reserves);

  // ---- For the thread that its mailbox names

  // Call it before receive() or tick(), with the thread's links, which must outlive the shard. Returns false
  // if the shard has now moved to another thread. It moves `now` on if another thread has told it of a later
  // time.
  [[nodiscard]] bool read_mail(Instant& now, Links& links);
  void receive(NodeId from, const wire::SliceBundle& bundle, const wire::SliceMessage& message);
  void tick();
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] Owner* owner() const { return owner_.get(); }  // Only to prefetch. It may be null.
  [[nodiscard]] const Account* account(CapId cap) const;

 private:
  void take(Instant posted, const ShardMailbox::Limits& limits);
  void take(Instant posted, const ShardMailbox::Minimums& minimums);
  void take(Instant posted, const std::shared_ptr<const Region>& region);
  void take(Instant posted, const std::shared_ptr<const OwnerLease>& owner_lease);
  void take(Instant posted, const ShardMailbox::Reserves& reserves);
  void take(Instant posted, const ShardMailbox::Move& move);
  void take(Instant posted, const OutlineNews& news);
  [[nodiscard]] bool may_act() const { return owner_ && now_ < until_; }
  void publish();
  void use(Links& links);

  ShardMailbox mailbox_;

  alignas(64) Shard shard_;
  const Planner& planner_;
  Links* links_ = nullptr;
  std::unique_ptr<Links> transit_;  // They hold its sessions on the way between two threads.
  Instant now_ = kLongAgo;          // Threads read the clock apart, and an Owner's time must never go back.
  SliceThreadId destination_ = 0;
  std::shared_ptr<const Region> region_ = std::make_shared<Region>();
  std::vector<GroupLimits> limits_;  // By place in the shard.
  MinimumTable minimums_;
  ShardMailbox::Reserves inherited_;
  Ballot last_ballot_ = 0;
  Instant until_ = kLongAgo;
  OwnerStats stats_;
  std::unique_ptr<Owner> owner_;

  Figures figures_;
  std::atomic<Duration> needed_token_debt_{};
  std::atomic<Ballot> outlines_under_ = 0;  // Zero while there are none.
  std::mutex lists_mutex_;                  // For the rest.
  std::vector<OutlineEntry> outlines_;
  std::map<std::pair<CapId, ServerIndex>, double> stranded_;
  std::map<KeptReserve::Key, KeptReserve> reserves_;
};

}  // namespace tidegate
