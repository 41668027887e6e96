#include "config/state/member_index.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <iterator>

namespace tidegate {
namespace {

using Ipv6Key = std::pair<std::uint64_t, std::uint64_t>;

Address address_of(std::uint32_t key) { return Address::ipv4(key); }
Address address_of(const Ipv6Key& key) { return Address::ipv6(key.first, key.second); }

template <typename Map>
typename Map::key_type key_in(const Map&, const Address& address) {
  if constexpr (std::is_same_v<typename Map::key_type, Ipv6Key>) {
    return {address.high, address.low};
  } else {
    return static_cast<std::uint32_t>(address.low);
  }
}

template <typename Item>
MemberIndex::Entry entry_of(const Item& item) {
  Prefix prefix{address_of(item.first), static_cast<std::uint8_t>(item.second.length)};
  prefix.base = Address::of(prefix.base.family, prefix.base.value() & ~prefix.host_mask());
  return {prefix, item.second.group};
}

}  // namespace

std::optional<MemberIndex::Entry> MemberIndex::insert(const Prefix& prefix, GroupId group) {
  const auto insert_into = [&](auto& map) -> std::optional<Entry> {
    const auto next = map.lower_bound(key_in(map, prefix.base));
    if (next != map.end() && entry_of(*next).prefix.overlaps(prefix)) return entry_of(*next);
    map.try_emplace(next, key_in(map, prefix.last()), Owner{group, prefix.length});
    census_.add(prefix);
    return std::nullopt;
  };
  return prefix.base.family == Family::kIpv4 ? insert_into(ipv4_) : insert_into(ipv6_);
}

void MemberIndex::erase(const Prefix& prefix) {
  census_.remove(prefix);
  if (prefix.base.family == Family::kIpv4) {
    ipv4_.erase(key_in(ipv4_, prefix.last()));
  } else {
    ipv6_.erase(key_in(ipv6_, prefix.last()));
  }
}

std::vector<MemberIndex::Entry> MemberIndex::overlapping(const Prefix& prefix, std::size_t limit) const {
  std::vector<Entry> found;
  std::ignore = first_overlapping(prefix, [&](const Entry& entry) {
    found.push_back(entry);
    return found.size() >= limit;
  });
  return found;
}

std::optional<MemberIndex::Entry> MemberIndex::first_overlapping(
    const Prefix& prefix, absl::FunctionRef<bool(const Entry&)> wanted) const {
  const auto search = [&](const auto& map) -> std::optional<Entry> {
    for (auto item = map.lower_bound(key_in(map, prefix.base)); item != map.end(); ++item) {
      const Entry entry = entry_of(*item);
      if (!entry.prefix.overlaps(prefix)) break;
      if (wanted(entry)) return entry;
    }
    return std::nullopt;
  };
  return prefix.base.family == Family::kIpv4 ? search(ipv4_) : search(ipv6_);
}

void MemberIndex::Builder::add(std::span<const Prefix> prefixes, GroupId group) {
  for (const Prefix& prefix : prefixes) {
    census_.add(prefix);
    const Address last = prefix.last();
    if (last.family == Family::kIpv4) {
      ipv4_.emplace_back(static_cast<std::uint32_t>(last.low), Owner{group, prefix.length});
    } else {
      ipv6_.emplace_back(Ipv6Key{last.high, last.low}, Owner{group, prefix.length});
    }
  }
}

std::optional<std::pair<MemberIndex::Entry, MemberIndex::Entry>> MemberIndex::Builder::sort() {
  // In order of last address, a prefix that holds others has one of them next to it.
  const auto sort_items = [](auto& items) -> std::optional<std::pair<Entry, Entry>> {
    boost::sort::pdqsort_branchless(items.begin(), items.end(),
                                    [](const auto& a, const auto& b) { return a.first < b.first; });
    const auto clash = std::ranges::adjacent_find(
        items, [](const auto& a, const auto& b) { return entry_of(b).prefix.base <= address_of(a.first); });
    if (clash == items.end()) return std::nullopt;
    return std::pair(entry_of(clash[0]), entry_of(clash[1]));
  };
  const auto clash = sort_items(ipv4_);
  return clash ? clash : sort_items(ipv6_);
}

MemberIndex MemberIndex::Builder::build() && {
  MemberIndex index;
  for (const auto& [key, owner] : std::exchange(ipv4_, {}))
    index.ipv4_.try_emplace(index.ipv4_.end(), key, owner);
  for (const auto& [key, owner] : std::exchange(ipv6_, {}))
    index.ipv6_.try_emplace(index.ipv6_.end(), key, owner);
  index.census_ = std::move(census_);
  return index;
}

}  // namespace tidegate
