#include "config/state/member_index.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <iterator>

namespace tidegate {
namespace {

using Ipv6Key = std::pair<std::uint64_t, std::uint64_t>;

Address address_of(std::uint32_t key) { return Address::ipv4(key); }
Address address_of(const Ipv6Key& key) { return Address::ipv6(key.first, key.second); }
Address address_of(const Address& key) { return key; }

template <typename Items>
auto key_in(const Items& /*items*/, const Address& address) {
  using Key = std::remove_const_t<typename Items::value_type::first_type>;
  if constexpr (std::is_same_v<Key, Address>) {
    return address;
  } else if constexpr (std::is_same_v<Key, Ipv6Key>) {
    return Ipv6Key{address.high, address.low};
  } else {
    return static_cast<std::uint32_t>(address.low);
  }
}

template <typename Item>
MemberIndex::Entry entry_of(const Item& item) {
  Prefix prefix{address_of(item.first), static_cast<std::uint8_t>(item.second.length)};
  prefix.base = Address::of(prefix.base.family, prefix.base.value() & ~prefix.host_mask(), prefix.base.scope);
  return {prefix, item.second.group};
}

bool may_meet_arrays(const Prefix& prefix) {
  return prefix.base.family == Family::kIpv4 && prefix.base.scope.is_plain();
}

bool is_any(const MemberIndex::Entry& /*entry*/) { return true; }

}  // namespace

MemberIndex::MemberIndex(const TablePlan& plan) {
  for (const std::uint32_t top : plan.dense_ranges) {
    const Prefix range{Address::ipv4(top << 16U), DenseTable::kPageLength};
    if (!dense_.holds(range)) dense_.add_page(range);
  }
}

bool MemberIndex::is_dense(const Prefix& prefix) const {
  return may_meet_arrays(prefix) && prefix.host_bits() == 0 && dense_.holds(prefix);
}

void MemberIndex::prefetch(const Prefix& prefix) const {
  if (is_dense(prefix)) dense_.prefetch(prefix);
}

std::optional<MemberIndex::Entry> MemberIndex::first_dense(
    std::uint64_t from, std::uint64_t until, absl::FunctionRef<bool(const Entry&)> wanted) const {
  while (const std::optional<Address> member = dense_.first_member(from, until)) {
    const Entry entry{Prefix::single(*member), dense_.find(*member) - 1};
    if (wanted(entry)) return entry;
    from = member->low + 1;
  }
  return std::nullopt;
}

std::optional<MemberIndex::Entry> MemberIndex::insert(const Prefix& prefix, GroupId group) {
  if (may_meet_arrays(prefix) && dense_.first_member(prefix.base.low, prefix.last().low + 1))
    return first_overlapping(prefix, is_any);
  const auto insert_into = [&](auto& map) -> std::optional<Entry> {
    const auto next = map.lower_bound(key_in(map, prefix.base));
    if (next != map.end() && entry_of(*next).prefix.overlaps(prefix)) return entry_of(*next);
    if (is_dense(prefix)) {
      dense_.set(prefix, group + 1);
    } else {
      map.try_emplace(next, key_in(map, prefix.last()), Owner{group, prefix.length});
    }
    census_.add(prefix);
    return std::nullopt;
  };
  return with_part(*this, prefix.base, insert_into);
}

void MemberIndex::erase(const Prefix& prefix) {
  census_.remove(prefix);
  if (is_dense(prefix)) {
    dense_.set(prefix, kNoGroup);
  } else {
    with_part(*this, prefix.base, [&](auto& map) { map.erase(key_in(map, prefix.last())); });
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

std::vector<MemberIndex::Entry> MemberIndex::on_networks(const Prefix& prefix, std::size_t limit) const {
  constexpr std::size_t kMostScopes = 65'536;  // A few milliseconds' worth.
  const Family family = prefix.base.family;
  std::vector<Entry> found;
  auto first = scoped_.lower_bound(Address::of(family, 0));
  for (std::size_t tried = 0; tried < kMostScopes && found.size() < limit; ++tried) {
    if (first == scoped_.end() || first->first.family != family) break;
    const Scope scope = first->first.scope;
    const std::optional<Entry> entry = first_overlapping(prefix.in(scope), is_any);
    if (entry && scope.has_network()) found.push_back(*entry);
    first = scoped_.upper_bound(Address::of(family, ~Uint128{0}, scope));
  }
  return found;
}

std::optional<MemberIndex::Entry> MemberIndex::first_overlapping(
    const Prefix& prefix, absl::FunctionRef<bool(const Entry&)> wanted) const {
  // The arrays are searched in the gaps between the tree's entries.
  std::uint64_t searched = prefix.base.low;
  const auto search_arrays = [&](std::uint64_t until) -> std::optional<Entry> {
    if (!may_meet_arrays(prefix) || until <= searched) return std::nullopt;
    return first_dense(std::exchange(searched, until), until, wanted);
  };
  const auto search = [&](const auto& map) -> std::optional<Entry> {
    for (auto item = map.lower_bound(key_in(map, prefix.base)); item != map.end(); ++item) {
      const Entry entry = entry_of(*item);
      if (!entry.prefix.overlaps(prefix)) break;
      if (const auto earlier = search_arrays(entry.prefix.base.low)) return earlier;
      if (wanted(entry)) return entry;
    }
    return search_arrays(prefix.last().low + 1);
  };
  return with_part(*this, prefix.base, search);
}

void MemberIndex::Builder::add(std::span<const Prefix> prefixes, GroupId group) {
  for (const Prefix& prefix : prefixes) {
    census_.add(prefix);
    with_part(*this, prefix.base, [&](auto& items) {
      items.emplace_back(key_in(items, prefix.last()), Owner{group, prefix.length});
    });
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
  if (auto clash = sort_items(ipv4_)) return clash;
  if (auto clash = sort_items(ipv6_)) return clash;
  return sort_items(scoped_);
}

std::optional<std::pair<MemberIndex::Entry, MemberIndex::Entry>> MemberIndex::Builder::build(
    MemberIndex& into) && {
  constexpr std::size_t kLookAhead = 32;
  MemberIndex index(census_.plan());
  const auto last_of = [&](std::size_t place) { return Prefix::single(Address::ipv4(ipv4_[place].first)); };
  std::size_t left = 0;
  for (std::size_t i = 0; i < ipv4_.size(); ++i) {
    if (i + kLookAhead < ipv4_.size()) index.prefetch(last_of(i + kLookAhead));
    const Prefix single = last_of(i);
    const Owner owner = ipv4_[i].second;
    if (owner.length != single.length || !index.is_dense(single)) {
      ipv4_[left++] = ipv4_[i];
    } else if (const GroupId held = index.dense_.find(single.base); held != kNoGroup) {
      return std::pair(Entry{single, held - 1}, Entry{single, owner.group});
    } else {
      index.dense_.set(single, owner.group + 1);
    }
  }
  ipv4_.resize(left);
  if (auto clash = sort()) return clash;
  for (const auto& item : std::exchange(ipv4_, {})) {
    const Entry entry = entry_of(item);
    if (const auto inside = index.first_dense(entry.prefix.base.low, entry.prefix.last().low + 1, is_any))
      return std::pair(*inside, entry);
    index.ipv4_.insert(index.ipv4_.end(), item);
  }
  for (const auto& item : std::exchange(ipv6_, {})) index.ipv6_.insert(index.ipv6_.end(), item);
  for (const auto& item : std::exchange(scoped_, {})) index.scoped_.insert(index.scoped_.end(), item);
  index.census_ = std::move(census_);
  into = std::move(index);
  return std::nullopt;
}

}  // namespace tidegate
