#include "config/member_index.h"

#include <algorithm>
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
    return std::nullopt;
  };
  return prefix.base.family == Family::kIpv4 ? insert_into(ipv4_) : insert_into(ipv6_);
}

void MemberIndex::erase(const Prefix& prefix) {
  if (prefix.base.family == Family::kIpv4) {
    ipv4_.erase(key_in(ipv4_, prefix.last()));
  } else {
    ipv6_.erase(key_in(ipv6_, prefix.last()));
  }
}

std::vector<MemberIndex::Entry> MemberIndex::overlapping(const Prefix& prefix, std::size_t limit) const {
  const auto search = [&](const auto& map) {
    std::vector<Entry> found;
    for (auto item = map.lower_bound(key_in(map, prefix.base)); item != map.end() && found.size() < limit;
         ++item) {
      const Entry entry = entry_of(*item);
      if (!entry.prefix.overlaps(prefix)) break;
      found.push_back(entry);
    }
    return found;
  };
  return prefix.base.family == Family::kIpv4 ? search(ipv4_) : search(ipv6_);
}

void MemberIndex::drop(std::size_t count) {
  const auto drop_from = [&](auto& map) {
    const auto dropped = static_cast<std::ptrdiff_t>(std::min<std::size_t>(count, map.size()));
    map.erase(std::prev(map.end(), dropped), map.end());
  };
  drop_from(ipv4_);
  drop_from(ipv6_);
}

}  // namespace tidegate
