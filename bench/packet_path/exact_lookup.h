#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include "path.h"

namespace tidegate::bench {

// Classifies one family with a table that knows only exact keys: one table for each prefix length, longest
// first, and each is asked only for the addresses that are still unknown. A Table has add(key, group) and
// find(keys, groups).
template <typename Table>
class FamilyLookup {
 public:
  using Key = typename Table::Key;

  explicit FamilyLookup(const Traffic& traffic) {
    std::map<unsigned, std::size_t> counts;
    for (const auto& [member, group] : traffic.members) {
      if (member.base.family == kFamily) ++counts[member.host_bits()];
    }
    for (const auto& [host_bits, count] : counts) tables_.try_emplace(host_bits, count);
    for (const auto& [member, group] : traffic.members) {
      if (member.base.family == kFamily)
        tables_.at(member.host_bits()).add(static_cast<Key>(member.base.value()), group);
    }
  }

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) {
    if (tables_.empty()) return;
    std::array<Key, 2 * kBatch> keys;
    std::array<GroupId*, 2 * kBatch> answers;
    std::array<GroupId, 2 * kBatch> groups;
    std::size_t open = 0;
    for (std::size_t i = 0; i < packets.size(); ++i) {
      charges[i].length = packets[i].length;
      keys[open] = static_cast<Key>(packets[i].source.value());
      answers[open] = &charges[i].source;
      keys[open + 1] = static_cast<Key>(packets[i].destination.value());
      answers[open + 1] = &charges[i].destination;
      open += packets[i].source.family == kFamily ? 2 : 0;
    }
    for (auto& [host_bits, table] : tables_) {
      if (open == 0) break;
      for (std::size_t i = 0; host_bits > 0 && i < open; ++i) keys[i] = keys[i] >> host_bits << host_bits;
      table.find(std::span(keys).first(open), groups);
      const std::size_t asked = std::exchange(open, 0);
      for (std::size_t i = 0; i < asked; ++i) {
        *answers[i] = groups[i];
        keys[open] = keys[i];
        answers[open] = answers[i];
        open += groups[i] == kNoGroup;
      }
    }
  }

 private:
  static constexpr Family kFamily = sizeof(Key) == 4 ? Family::kIpv4 : Family::kIpv6;

  std::map<unsigned, Table> tables_;  // By host bits.
};

template <typename Ipv4Table, typename Ipv6Table>
class ExactLookup {
 public:
  explicit ExactLookup(const Traffic& traffic) : ipv4_(traffic), ipv6_(traffic) {}

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) {
    ipv4_.classify(packets, charges);
    ipv6_.classify(packets, charges);
  }

 private:
  FamilyLookup<Ipv4Table> ipv4_;
  FamilyLookup<Ipv6Table> ipv6_;
};

}  // namespace tidegate::bench
