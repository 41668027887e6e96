#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "packet/dense_table.h"
#include "packet/table_plan.h"

namespace tidegate {

// Disjoint prefixes in order, each with its group. Unlike the servers' AddressTable, it can say what overlaps
// a prefix.
//
// Its trees take about 12 bytes for an IPv4 member and 32 for IPv6, and a search of a large one waits for
// memory several times. So the single addresses of the /16s that were planned to be dense are in arrays
// instead.
class MemberIndex {
 public:
  struct Entry {
    Prefix prefix;
    GroupId group = kNoGroup;
  };

  class Builder;

  MemberIndex() = default;
  explicit MemberIndex(const TablePlan& plan);  // A large plan takes too long for an event loop.

  // Starts reading what a search for the prefix will need.
  void prefetch(const Prefix& prefix) const;

  // Changes nothing if the prefix overlaps an entry, and returns that entry.
  std::optional<Entry> insert(const Prefix& prefix, GroupId group);
  void erase(const Prefix& prefix);

  // The lowest entries that overlap `prefix`, up to `limit`.
  [[nodiscard]] std::vector<Entry> overlapping(const Prefix& prefix, std::size_t limit) const;

  // The lowest entry that overlaps `prefix` and is `wanted`. It asks of each in turn.
  [[nodiscard]] std::optional<Entry> first_overlapping(const Prefix& prefix,
                                                       absl::FunctionRef<bool(const Entry&)> wanted) const;

  // One entry that overlaps the prefix on each of the first networks that have any, up to `limit`.
  [[nodiscard]] std::vector<Entry> on_networks(const Prefix& prefix, std::size_t limit) const;

  [[nodiscard]] const TableCensus& census() const { return census_; }

 private:
  struct Owner {
    std::uint32_t group : 24;
    std::uint32_t length : 8;
  };

  // Calls `use` with the tree of an index, or the list of a builder, that the address belongs in.
  static auto with_part(auto& whole, const Address& address, const auto& use) {
    if (!address.scope.is_plain()) return use(whole.scoped_);
    return address.family == Family::kIpv4 ? use(whole.ipv4_) : use(whole.ipv6_);
  }

  [[nodiscard]] bool is_dense(const Prefix& prefix) const;
  [[nodiscard]] std::optional<Entry> first_dense(std::uint64_t from, std::uint64_t until,
                                                 absl::FunctionRef<bool(const Entry&)> wanted) const;

  DenseTable dense_;  // It has each group plus one, as callers may number groups from 0.

  // Keyed by each prefix's last address, so that lower_bound() of an address finds what holds it.
  absl::btree_map<std::uint32_t, Owner> ipv4_;
  absl::btree_map<std::pair<std::uint64_t, std::uint64_t>, Owner> ipv6_;
  absl::btree_map<Address, Owner> scoped_;  // Those of either family whose scope is not plain.
  TableCensus census_;
};

// Takes all the entries first and sorts them, which is several times as fast as inserting them in no order.
class MemberIndex::Builder {
 public:
  void add(std::span<const Prefix> prefixes, GroupId group);
  [[nodiscard]] const TableCensus& census() const { return census_; }

  // Two entries that overlap, if there are any.
  [[nodiscard]] std::optional<std::pair<Entry, Entry>> sort();

  // The same, and if there are none it makes the index.
  [[nodiscard]] std::optional<std::pair<Entry, Entry>> build(MemberIndex& into) &&;

 private:
  friend class MemberIndex;

  std::vector<std::pair<std::uint32_t, Owner>> ipv4_;
  std::vector<std::pair<std::pair<std::uint64_t, std::uint64_t>, Owner>> ipv6_;
  std::vector<std::pair<Address, Owner>> scoped_;
  TableCensus census_;
};

}  // namespace tidegate
