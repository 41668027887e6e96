#pragma once

#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "datapath/gate_table.h"
#include "datapath/kernel_path.h"
#include "datapath/other_end_drops.h"
#include "node/packet_outcomes.h"

namespace tidegate {

// Makes a server's usage of its workers' PacketOutcomes, and of the drops and delays that its gates have
// counted. What the gates let through is not what is billed: that may yet be dropped, and some traffic meets
// no gate.
class UsageTally {
 public:
  UsageTally(GateTable& gates, KernelPath* kernel) : gates_(gates), kernel_(kernel) {}

  void add(const PacketOutcomes& worker);
  void add(const OtherEndDrops& other_end_drops);
  void add_drops(const CapMarks& marks) { drop_marks_.push_back(&marks); }

  // Call it whenever the gates have been given a slot's limits.
  void follow_limits(GroupId slot, const GroupLimits& last);

  // Until close_books(), whatever is counted in the slot is its last group's, so nothing else may pass there.
  void keep_books(GroupId slot);
  void close_books(GroupId slot);
  [[nodiscard]] const absl::btree_set<GroupId>& kept_books() const { return kept_; }

  // Whether the slot, or a ceiling that is counted with it, meets the condition.
  [[nodiscard]] bool any_part(GroupId slot, absl::FunctionRef<bool(GroupId)> condition) const;

  // Appends each cap's traffic since the last call. Held packets wait meanwhile, on all servers at once, so a
  // cap without traffic must cost next to nothing.
  void collect(Instant now, std::vector<Usage>& usage);

 private:
  struct Losses {
    std::uint64_t too_big;
    std::uint64_t unsent;
    std::uint64_t unknown;
    std::uint64_t refused_elsewhere;

    bool operator==(const Losses&) const = default;
  };

  struct Bytes {
    std::uint64_t forwarded = 0;
    Losses lost{};
    std::uint64_t other_group = 0;  // See Usage.

    [[nodiscard]] std::uint64_t sum() const { return forwarded + lost.too_big + lost.unsent + lost.unknown; }
  };

  // Those that the slot's traffic is billed under.
  [[nodiscard]] const GroupLimits& limits_of(GroupId slot) const;

  // Of all threads, ever.
  [[nodiscard]] Losses total_losses(CapId cap) const;

  [[nodiscard]] Bytes& pending(CapId cap);  // Good until the next call.

  // These add to `pending_` what the totals have gained.
  void gather_all(Instant now);
  void gather(GroupId slot);
  void gather_forwarded(CapId from, CapId until);
  void gather_losses(CapId cap);

  [[nodiscard]] GroupId last_refuser(CapId cap);
  void hand_in(Usage& usage);
  void hand_in(CapId cap, std::vector<Usage>& usage);
  void hand_in_rest(Instant since, std::vector<Usage>& usage);
  void note_slice(Instant since, Usage& usage) const;

  GateTable& gates_;
  KernelPath* kernel_;  // Null unless the server is attached.
  std::vector<const PacketOutcomes*> workers_;
  std::vector<const OtherEndDrops*> other_end_drops_;
  std::vector<const CapMarks*> forwarded_marks_;
  std::vector<const CapMarks*> loss_marks_;
  std::vector<const CapMarks*> other_end_marks_;
  std::vector<const CapMarks*> drop_marks_;
  Instant collected_at_ = kLongAgo;

  // By slot: a deleted group's limits stay until the slot is used again, for the packets that were just
  // leaving.
  CapArray<GroupLimits> former_limits_;
  absl::btree_set<GroupId> kept_;  // They stay with their former limits, though they have others.
  GroupId changing_ = kNoGroup;    // Its usage under its former limits is being handed in.
  GroupId slots_ = 1;              // Past every slot that has had limits.
  absl::btree_set<std::pair<GroupId, GroupId>> ceilings_;  // Each after its group.

  // The totals, as last read. Losses are kept apart because most caps never have any, and so take no memory.
  CapArray<std::uint64_t> forwarded_;
  CapArray<Losses> losses_;

  // Not handed in yet. A group's include its ceilings'. An entry counts only while its cap has a place.
  std::vector<std::pair<CapId, Bytes>> pending_;
  CapArray<std::uint32_t> places_;  // In `pending_`, from 1.

  std::vector<Usage> parked_;  // Of slots whose limits have changed.

  absl::flat_hash_map<std::pair<const OtherEndDrops*, CapId>, std::uint64_t> refusals_;  // As last read.
};

}  // namespace tidegate
