#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/ring.h"
#include "base/shard_set.h"
#include "base/timers.h"
#include "datapath/debt_book.h"
#include "datapath/gate.h"
#include "datapath/queued_caps.h"

namespace tidegate {

class Lanes;

// A server's caps: their limits, their slices, and what the owner should hear of their demand. A cap on the
// default slice has a Gate only while it has traffic.
class GateTable {
 public:
  explicit GateTable(ShardMap shards = {}) : shard_map_(shards), shards_(shards.count) {}

  // It is told of every change from then on.
  void attach(Lanes& lanes) { lanes_ = &lanes; }
  void use(const MinimumTable& minimums) { address_room_.minimums = &minimums; }

  // Call it before any gate is opened.
  void keep_debts_in(DebtPages& pages) { debts_.emplace(pages); }

  // ---- From the configuration and the lease

  // A zero cap marks an unused slot.
  void set_limits(Instant now, GroupId group, const GroupLimits& limits);
  void set_ladder(Instant now, const Ladder& ladder);

  // Goes down the ladder as time passes. Call it before spending anything.
  void keep_up(Instant now) {
    if (now >= ladder_.end_of(state_)) follow_ladder(now);
  }

  // ---- From the owners

  void set_default_slice(Instant now, ShardId shard, Share slice, Instant since);

  // Returns from when whatever was given up is free for others.
  Instant grant(Instant now, CapId cap, Share slice, Instant since, bool is_default);
  void advise(Instant now, const Advice& advice);
  void take_answer(Instant now, const AddressList& answer);
  void set_pool_far(ShardId shard, bool far) { shards_[shard].pool_far = far; }

  // Gives up every slice, the default included.
  void forfeit(Instant now);

  // Gives up the part of the shard's slices above the even share, unless the short lease still covers it.
  void forfeit_lapsed(Instant now, ShardId shard);

  // ---- For the owners

  // Whether another thread may still be sending on a share that was given up.
  [[nodiscard]] bool is_cutting(ShardId shard) const;

  [[nodiscard]] std::vector<Holding> holdings(Instant now, ShardId shard);

  // What bounds all of those.
  struct MostHeld {
    Share share = 0;  // Held and owed together.
    Instant tokens_paid_by = kLongAgo;
  };
  [[nodiscard]] MostHeld most_held(Instant now, ShardId shard) const;

  [[nodiscard]] bool has_reports(ShardId shard) const { return !shards_[shard].reports_due.empty(); }
  // The shards that have got reports to send since the last call.
  [[nodiscard]] ShardSet take_stirred() { return std::exchange(stirred_, {}); }

  // Of one cap. It may turn out to be none.
  struct News {
    std::optional<Report> report;
    std::optional<AddressList> addresses;
  };
  [[nodiscard]] News next_report(Instant now, ShardId shard);
  [[nodiscard]] Report report(Instant now, CapId cap);

  // ---- For the packet path

  // It stays in place while it has traffic.
  [[nodiscard]] Gate& open(Instant now, CapId cap) {
    Gate* const found = find(cap);
    Gate& gate = found != nullptr ? *found : create(now, cap);
    note_use(gate);
    return gate;
  }

  void count_demand(Instant now, Gate& gate, double bytes, Instant arrived);

  // Call it before the gate's `addresses` count anything of the key.
  [[nodiscard]] Odds odds(Instant now, Gate& gate, MemberKey key);
  [[nodiscard]] AddressChances& address_chances() const { return address_room_.chances(); }

  // Whether some packets have come to pay other caps since the last call.
  [[nodiscard]] bool take_path_change() { return std::exchange(paths_changed_, false); }

  // Call it every few milliseconds, with whether packets that have paid are held up in the kernel.
  void follow_kernel_queue(Instant now, bool is_held_up, absl::FunctionRef<KernelQueue(CapId)> queue_of);
  [[nodiscard]] const QueuedCaps& queued() const { return queued_; }
  [[nodiscard]] QueuedCaps& queued() { return queued_; }

  // From now on its shares of these strict caps are shares of what is left beside such a part.
  using KeptBack = absl::btree_map<CapId, double>;
  void keep_back(Instant now, KeptBack parts);

  // Looks for silence, and closes gates that are at rest.
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return std::min(silences_.next(), listings_.next()); }

  // Whether what overflows a slice can be asked for, now or once there is an owner again.
  [[nodiscard]] bool has_pool(const Gate& gate) const {
    return allows_tokens(state_) && !shards_[gate.shard].pool_far;
  }
  [[nodiscard]] bool has_pools(const Path& path, PathMask places) const;

  // Whether the slice may end before it has paid for such a packet, which the pool could pay for instead.
  // One that it could only just pay for would leave its batch no time to be sent in, and all of that is lost.
  [[nodiscard]] bool needs_pool(Instant now, const Gate& gate, std::uint32_t length) const {
    const Duration to_send = gate.allowance.is_lent() ? 0s : tuning::kTimerSlack;  // A bucket has its own.
    return has_pool(gate) && !gate.allowance.lasts_to_pay(now + to_send, ladder_, length);
  }

  [[nodiscard]] DropCause drop_cause(const Gate& gate, bool for_room) const;

  // ---- Inspection

  [[nodiscard]] Gate* find(CapId cap) const { return cap < by_cap_.size() ? by_cap_[cap] : nullptr; }
  [[nodiscard]] const Ladder& ladder() const { return ladder_; }
  [[nodiscard]] LeaseState state() const { return state_; }
  [[nodiscard]] ShardMap shards() const { return shard_map_; }
  [[nodiscard]] Share default_slice(ShardId shard) const { return shards_[shard].default_slice; }
  [[nodiscard]] const GroupLimits& limits(GroupId group) const {
    return limits_[group < limits_.size() ? group : kNoGroup];
  }
  [[nodiscard]] Rate rate_of(CapId cap) const { return limits(group_of(cap)).cap(direction_of(cap)); }

  // The fraction of a cap that this server may use now, without tokens.
  [[nodiscard]] double usable_fraction(Instant now, CapId cap) const;

  // Traffic waits for collect_usage(), so that visits only the gates that were opened or noted here lately.
  // A packet may be counted a collection later than it came.
  void note_use(Gate& gate) {
    if (std::exchange(gate.collections_due, 2) == 0) in_use_.push_back(gate.cap);
  }

  // Opens the gate if workers have dropped or marked packets that it has not counted yet.
  void look_for_drops(Instant now, CapId cap);

  // Appends the caps that had traffic since the last call, and resets their counts.
  void collect_usage(Instant now, std::vector<Usage>& usage);

 private:
  [[nodiscard]] Rate shared_rate(CapId cap, const GroupLimits& limits) const;

  // The gates of one shard, and the terms that its owner sets for all of them.
  struct ShardState {
    std::vector<std::unique_ptr<Gate>> gates;
    Share default_slice = 0;
    Instant default_since = kLongAgo;
    bool pool_far = false;
    Ring<CapId> reports_due;
    std::size_t next_to_close = 0;
    Instant closed_at = kLongAgo;
  };

  void for_each_gate(const auto& visit) {
    for (const ShardState& shard : shards_) for_each_gate(shard.gates, visit);
  }
  // Traffic waits for these passes at a new lease, and they would spend most of their time waiting for
  // memory.
  void for_each_gate(const auto& gates, const auto& visit) const {
    constexpr std::size_t kAhead = 3;
    const auto ahead = [&](std::size_t i) -> const Gate& { return *gates[std::min(i, gates.size() - 1)]; };
    for (std::size_t i = 0; i < gates.size(); ++i) {
      for (std::size_t at = 0; at < sizeof(Gate); at += 64)
        __builtin_prefetch(reinterpret_cast<const char*>(&ahead(i + 2 * kAhead)) + at);
      prefetch_lane(ahead(i + kAhead).cap);
      visit(*gates[i]);
    }
  }
  void prefetch_lane(CapId cap) const;
  Gate& create(Instant now, CapId cap);
  void follow_ladder(Instant now);
  void retune(Instant now, Gate& gate) const;
  Report tell(Instant now, Gate& gate, bool has_demand);
  void advise_addresses(Instant now, Gate& gate, bool was_shared);
  void rank_without_advice(Instant now, Gate& gate);
  void schedule_list(Instant now, const Gate& gate);
  void queue_report(Gate& gate);
  void close_some(Instant now, ShardState& shard);
  void shed(Instant now);
  void close(ShardState& shard, std::size_t place);
  void take_usage(Gate& gate, std::vector<Usage>& usage, bool with_profile = false) const;

  AddressRoom address_room_;            // It outlives the gates.
  std::vector<GroupLimits> limits_{1};  // By GroupId.
  std::vector<Gate*> by_cap_;
  ShardMap shard_map_;
  std::vector<ShardState> shards_;
  ShardSet stirred_;
  std::size_t gate_count_ = 0;
  ShardId shard_to_close_ = 0;
  Instant ticked_at_ = kLongAgo;
  int sheddings_due_ = 0;
  Instant shed_at_ = kLongAgo;  // Until then, a cap that has no gate may have used its share.
  std::vector<Usage> parked_;   // Of gates that have closed, or changed hands.
  std::vector<CapId> in_use_;   // Their gates have collections due, or have closed.
  Instant collected_at_{};

  Ladder ladder_;
  LeaseState state_ = LeaseState::kAlone;
  Instant state_since_ = kLongAgo;  // Before this, others may have been on even shares.
  bool paths_changed_ = false;

  Lanes* lanes_ = nullptr;
  std::optional<DebtBook> debts_;
  QueuedCaps queued_;
  KeptBack kept_back_;
  Timers<CapId> silences_;
  Timers<CapId> listings_;
};

}  // namespace tidegate
