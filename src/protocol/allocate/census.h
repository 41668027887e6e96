#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "base/minimum_table.h"
#include "ledger/ledger.h"
#include "policy/address_list.h"
#include "policy/demand.h"

namespace tidegate {

// What each address of one busy cap is offered, over all servers. It is the sum of the servers' latest lists.
//
// A plan needs no single address, only each server's *bands*: its traffic, sorted by how busy the addresses
// are. So a plan costs the same however many there are. What lies within an address's minimum is in no band.
class Census {
 public:
  struct Counted {
    AddressList answer;
    bool is_news = false;  // The server's bands have changed by more than noise.
  };

  // Takes a piece of a server's list. None until the list is whole.
  [[nodiscard]] std::optional<Counted> count(Instant now, ServerIndex server, const AddressList& piece,
                                             const MinimumTable::Rates* minimums = nullptr);

  // Forgets the lists that have not been renewed, and those of servers that are silent.
  void expire(Instant now, absl::FunctionRef<bool(ServerIndex)> is_silent);

  // These are empty if nothing is known, and valid until the census next changes.
  [[nodiscard]] std::span<const AddressBand> bands_of(ServerIndex server) const;

  // If only `counted_rate` of their traffic counts as demand, its addresses count for as much less.
  [[nodiscard]] std::span<const AddressBand> bands_of_all(absl::FunctionRef<bool(ServerIndex)> is_included,
                                                          std::optional<double> counted_rate);

  // The bytes a second that lie within minimums.
  [[nodiscard]] float guaranteed_on(ServerIndex server) const;
  [[nodiscard]] float guaranteed_on_all(absl::FunctionRef<bool(ServerIndex)> is_included) const;

 private:
  struct List {
    std::vector<AddressList::Entry> entries;
    std::vector<AddressList::Entry> next;  // The pieces that have come so far.
    std::vector<AddressBand> bands;
    double rate = 0;  // These two are of the bands.
    double addresses = 0;
    float guaranteed = 0;
    Instant heard_at;
  };

  void subtract(const List& list);

  absl::btree_map<ServerIndex, List> lists_;
  absl::flat_hash_map<MemberKey, std::uint64_t> overall_;  // Whole numbers, so that nothing is left over.
  std::vector<AddressBand> sum_;
};

}  // namespace tidegate
