#include "packet/dense_table.h"

#include <array>

#include "base/check.h"

namespace tidegate {

void DenseTable::add_page(const Prefix& range) {
  constexpr std::size_t kPageBytes = kPageAddresses * kEntryBytes;
  if (unused_pages_.empty()) {
    auto* const slab = static_cast<std::byte*>(slabs_.emplace_back(kSlabBytes).data());
    for (std::size_t offset = 0; offset + kPageBytes < kSlabBytes; offset += kPageBytes) {
      check(pages_.size() <= UINT16_MAX, "the limit on members keeps pages few");
      unused_pages_.push_back(static_cast<std::uint16_t>(pages_.size()));
      pages_.push_back({.entries = slab + offset});
    }
  }
  directory_.resize(std::size_t{1} << kPageLength);
  directory_[range.base.low >> 16U] = unused_pages_.back();
  unused_pages_.pop_back();
}

void DenseTable::set(const Prefix& prefix, GroupId group) {
  std::uint16_t& index = directory_[prefix.base.low >> 16U];
  Page& page = pages_[index];
  const std::uint32_t word = htole32(group);
  for (std::uint64_t address = prefix.base.low; address <= prefix.last().low; ++address) {
    std::byte* const entry = page.entries + (address & 0xffffU) * kEntryBytes;
    page.members += (group != kNoGroup ? 1 : 0) - (read(entry) != kNoGroup ? 1 : 0);
    std::memcpy(entry, &word, kEntryBytes);
  }
  if (page.members > 0) return;
  unused_pages_.push_back(index);
  index = 0;
}

std::vector<std::uint16_t> DenseTable::ranges() const {
  std::vector<std::uint16_t> tops;
  for (std::size_t top = 0; top < directory_.size(); ++top) {
    if (pages_[directory_[top]].members > 0) tops.push_back(static_cast<std::uint16_t>(top));
  }
  return tops;
}

void DenseTable::look_up(std::span<const PacketHeader> packets, Charge* charges) const {
  if (directory_.empty()) return;
  struct Query {
    const std::byte* entry;
    GroupId* answer;
  };
  std::array<Query, 2 * kPacketsPerPass> queries;
  Query* end = queries.data();
  for_each_end(packets, charges, [&](const Address& address, GroupId& answer) {
    const std::size_t page =
        directory_[address.low >> 16U & 0xffffU] & -static_cast<std::size_t>(address.family == Family::kIpv4);
    const std::size_t offset = (address.low & 0xffffU) * kEntryBytes & -static_cast<std::size_t>(page != 0);
    *end = {pages_[page].entries + offset, &answer};
    __builtin_prefetch(end->entry);
    end += page != 0;
  });
  for (const Query& query : std::span(queries.data(), end)) *query.answer |= read(query.entry);
}

}  // namespace tidegate
