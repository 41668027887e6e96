#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/group.h"
#include "policy/demand.h"

namespace tidegate {

// Some of a cap's addresses, with their rates. A server lists what it is offered, and the owner answers with
// what the same addresses are offered over all servers.
struct AddressRates {
  struct Entry {
    AddressHash address = 0;
    std::uint64_t rate = 0;  // Bytes a second.
  };
  static constexpr std::size_t kMostEntries = 100;  // So many fit a datagram.

  CapId cap = 0;
  std::vector<Entry> entries;  // Sorted by address, also from one part of a list to the next.
  bool ends_list = false;
  double unrated = 0;  // Bytes a second of the whole list's addresses that the server knew no rate for.
};

// Some traffic, sorted by how much its addresses send over all servers. That is enough to tell what part of
// it is within any fair rate, however many addresses there are.
class RateMix {
 public:
  // `rate` of this traffic belongs to an address that sends `overall`. Both must be positive.
  void add(std::uint64_t rate, std::uint64_t overall);
  void add(const RateMix& other, double weight);
  void add_unrated(double rate) { unrated_ += rate; }

  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double unrated() const { return unrated_; }

  // The part of the traffic that passes if no address gets more than `fair_rate`.
  [[nodiscard]] double part_within(double fair_rate) const;

  // The fair rate at which `part` of the traffic passes.
  [[nodiscard]] double fair_rate_for(double part) const;

 private:
  // The addresses whose overall rates lie between two neighbouring powers of two.
  struct Band {
    double rate = 0;
    double addresses = 0;  // Each counts by the part of its traffic that is in this mix.
  };

  std::array<Band, 48> bands_{};
  double rate_ = 0;
  double unrated_ = 0;
};

// The owner's sum of the servers' lists for one cap.
class Census {
 public:
  using Server = std::uint16_t;

  // Counts a part of a server's list, and replaces its rates by those over all servers. Returns whether those
  // are worth sending back: they are too low until every server has had time to list its own.
  bool count(Instant now, Server server, AddressRates& rates);

  // Forgets the servers whose lists have stopped coming.
  void expire(Instant now);

  // These are null if nothing is known, and valid until the census next changes.
  [[nodiscard]] const RateMix* mix_of(Server server) const;
  [[nodiscard]] const RateMix* sum_of(absl::FunctionRef<bool(Server)> is_included);

 private:
  struct List {
    std::deque<AddressRates::Entry> last;  // As far as `next` has not replaced it yet.
    std::deque<AddressRates::Entry> next;
    RateMix mix;
    Instant ended_at = kLongAgo;
    Instant expires_at = kLongAgo;
  };

  void remove_first(std::deque<AddressRates::Entry>& entries);
  void end_list(Instant now, List& list, double unrated);

  absl::btree_map<Server, std::unique_ptr<List>> lists_;
  absl::flat_hash_map<AddressHash, std::uint64_t> overall_;
  RateMix sum_;
  bool is_complete_ = false;
};

}  // namespace tidegate
