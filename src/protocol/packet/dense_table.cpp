#include "packet/dense_table.h"

#include <algorithm>

#include "base/check.h"

namespace tidegate {

void DenseTable::add_page(const Prefix& range) {
  if (index_ == nullptr) {
    index_memory_ = TableMemory(sizeof(Index));
    publish(index_, index_memory_.data());
  }
  if (unused_pages_.empty()) {
    auto* const slab = static_cast<Word*>(slabs_.emplace_back(kSlabBytes).data());
    *slab = 0;  // So the thread that prepares a table is the one to wait for its huge pages.
    for (std::size_t offset = 0; offset < kSlabBytes / sizeof(Word); offset += kPageWords) {
      check(members_.size() <= UINT16_MAX, "the limit on members keeps pages few");
      unused_pages_.push_back(static_cast<std::uint16_t>(members_.size()));
      index_->pages[members_.size()] = slab + offset;
      members_.push_back(0);
    }
  }
  publish(index_->directory[range.base.low >> 16U], unused_pages_.back());
  unused_pages_.pop_back();
}

void DenseTable::set(const Prefix& prefix, GroupId group) {
  const std::uint16_t page = index_->directory[prefix.base.low >> 16U];
  for (std::uint64_t address = prefix.base.low; address <= prefix.last().low; ++address) {
    Word& word = index_->pages[page][word_of(address)];
    const Word before = word >> shift_of(address) & kEntryMask;
    members_[page] += (group != kNoGroup ? 1 : 0) - (before != kNoGroup ? 1 : 0);
    publish(word, word ^ (before ^ group) << shift_of(address));
  }
  if (members_[page] > 0) return;
  publish(index_->directory[prefix.base.low >> 16U], 0);
  freed_pages_.raise();
  unused_pages_.push_back(page);
}

std::optional<Address> DenseTable::first_member(std::uint64_t from, std::uint64_t until) const {
  while (index_ != nullptr && from < until) {
    const std::uint64_t page_end = std::min<std::uint64_t>(until, (from | (kPageAddresses - 1)) + 1);
    const std::uint16_t page = index_->directory[from >> 16U];
    while (page != 0 && from < page_end) {
      const Word rest = index_->pages[page][word_of(from)] >> shift_of(from);
      if ((rest & kEntryMask) != 0) return Address::ipv4(static_cast<std::uint32_t>(from));
      from += rest != 0 ? 1 : kWordEntries - shift_of(from) / kEntryBits;
    }
    from = page_end;
  }
  return std::nullopt;
}

std::vector<std::uint16_t> DenseTable::ranges() const {
  std::vector<std::uint16_t> tops;
  for (std::size_t top = 0; index_ != nullptr && top < index_->directory.size(); ++top) {
    if (members_[index_->directory[top]] > 0) tops.push_back(static_cast<std::uint16_t>(top));
  }
  return tops;
}

DenseTable::Pass::Pass(const DenseTable& table, std::span<const PacketHeader> packets, Charge* charges)
    : freed_pages_(table.freed_pages_), freed_before_(freed_pages_.get()) {
  const Index* const index = observe(table.index_);
  if (index == nullptr) return;
  Query* end = queries_.data();
  for_each_end(packets, charges, [&](const Address& address, GroupId& answer) {
    const std::size_t page = observe(index->directory[address.low >> 16U & 0xffffU]) &
                             -static_cast<std::size_t>(address.family == Family::kIpv4);
    const Word* const word =
        index->pages[page] + (word_of(address.low) & -static_cast<std::uint32_t>(page != 0));
    __builtin_prefetch(word);
    *end = {word, &answer, shift_of(address.low)};
    end += page != 0;
  });
  open_ = {queries_.data(), end};
}

bool DenseTable::Pass::finish() const {
  for (const Query& query : open_) *query.answer |= observe(*query.word) >> query.shift & kEntryMask;
  return freed_pages_.get() == freed_before_;
}

}  // namespace tidegate
