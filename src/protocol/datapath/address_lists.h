#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/cap_array.h"
#include "base/shard_map.h"
#include "datapath/address_counts.h"
#include "policy/census.h"

namespace tidegate {

// A server's part in the census of its crowded caps: it turns the packet cores' counts into lists for the
// owners, and puts their answers where the cores find them.
class AddressLists {
 public:
  explicit AddressLists(ShardMap shards) : shard_map_(shards), due_(shards.count) {}

  // For any thread.
  [[nodiscard]] AddressCounts counts() const { return AddressCounts(&slots_[0]); }

  // The cap has become crowded, so its packets are counted from now on.
  void begin(Instant now, CapId cap);

  // The cap is still crowded and has traffic.
  void keep_up(Instant now, CapId cap) {
    if (sections_[AddressCounts::section_of(cap)].due_at == kNever) begin(now, cap);
  }

  // Makes the lists that are due. It needs no timer, as a server with traffic is never idle for long.
  void tick(Instant now);

  [[nodiscard]] bool has_next(ShardId shard) const { return !due_[shard].empty(); }
  [[nodiscard]] AddressRates next(ShardId shard);
  void take(const AddressRates& overall);

  // The address's rate as the owner told it, unless this server alone has since seen more.
  [[nodiscard]] double least_rate(Instant now, CapId cap, const AddressSlot& slot) const;

 private:
  struct Section {
    Instant began_at = kLongAgo;  // For its newest cap.
    Instant listed_at = kLongAgo;
    Instant due_at = kNever;
  };

  void list(Instant now, std::size_t section);
  void queue(CapId cap, std::vector<AddressRates::Entry>& entries, double unrated);

  CapArray<AddressSlot> slots_;  // Used for its lazily mapped memory, and not indexed by cap.
  std::array<Section, AddressCounts::kSections> sections_;
  ShardMap shard_map_;
  std::deque<AddressRates> waiting_;
  std::vector<std::deque<AddressRates>> due_;  // By shard.
  Instant paced_until_ = kLongAgo;
};

}  // namespace tidegate
