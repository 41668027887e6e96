#include "datapath/address_lists.h"

#include <absl/container/btree_map.h>

namespace tidegate {
namespace {

static_assert(AddressCounts::kSections * AddressCounts::kSectionSlots <= 2 * std::size_t{kMaxGroups});

constexpr Duration kListGap = tuning::kLongestMemory;

// A server sends no more than one part of a list in this time, on average. That bounds the owners' work.
constexpr Duration kPartGap = 4ms;

// An address keeps its slot and its rate through so many lists without traffic.
constexpr std::uint64_t kMostIdleLists = 16;

}  // namespace

void AddressLists::begin(Instant now, CapId cap) {
  Section& section = sections_[AddressCounts::section_of(cap)];
  if (section.due_at == kNever) section.listed_at = now;
  section.began_at = now;
  section.due_at = std::min(section.due_at, now + tuning::kLongestPlanGap);
}

void AddressLists::tick(Instant now) {
  if (waiting_.empty()) {
    const Section* const first = std::ranges::min_element(sections_, {}, &Section::due_at);
    if (now < first->due_at) return;
    list(now, static_cast<std::size_t>(first - sections_.data()));
  }
  for (; !waiting_.empty() && paced_until_ <= now; waiting_.pop_front()) {
    paced_until_ = std::max(paced_until_, now - tuning::kOverdue) + kPartGap;
    std::deque<AddressRates>& due = due_[shard_map_.shard_of(waiting_.front().cap)];
    if (std::ssize(due) >= kListGap / kPartGap) due.pop_front();  // Its owner is out of reach.
    due.push_back(std::move(waiting_.front()));
  }
}

void AddressLists::list(Instant now, std::size_t section) {
  Section& times = sections_[section];
  const double seconds = to_seconds(now - std::exchange(times.listed_at, now));
  absl::btree_map<CapId, AddressRates> lists;
  bool is_in_use = false;
  for (std::size_t i = 0; i < AddressCounts::kSectionSlots; ++i) {
    AddressSlot& slot = slots_[static_cast<CapId>(section * AddressCounts::kSectionSlots + i)];
    const std::uint64_t id = slot.id.get();
    if (id == 0) continue;
    is_in_use = true;
    const auto cap = static_cast<CapId>(id >> 32U);
    if (const double rate = static_cast<double>(slot.bytes.get()) / seconds; rate > 0) {
      lists[cap].entries.push_back({static_cast<AddressHash>(id), static_cast<std::uint64_t>(rate)});
      if (slot.rate.get() == 0) lists[cap].unrated += rate;
      slot.bytes.set(0);
      slot.idle_lists = 0;
    } else if (++slot.idle_lists == 1) {
      lists.try_emplace(cap);  // Even an empty list replaces the last one.
    } else if (slot.idle_lists > kMostIdleLists) {
      slot.rate.set(0);
      slot.id.set(0);
    }
  }
  // A new cap's first lists come sooner.
  const Duration gap = std::clamp<Duration>(now - times.began_at, tuning::kLongestPlanGap, kListGap);
  times.due_at = is_in_use ? now + gap : kNever;
  for (auto& [cap, rates] : lists) queue(cap, rates.entries, rates.unrated);
}

void AddressLists::queue(CapId cap, std::vector<AddressRates::Entry>& entries, double unrated) {
  std::ranges::sort(entries, {}, &AddressRates::Entry::address);
  waiting_.push_back({.cap = cap});
  for (const AddressRates::Entry& entry : entries) {
    if (waiting_.back().entries.size() == AddressRates::kMostEntries) waiting_.push_back({.cap = cap});
    waiting_.back().entries.push_back(entry);
  }
  waiting_.back().ends_list = true;
  waiting_.back().unrated = unrated;
}

AddressRates AddressLists::next(ShardId shard) {
  AddressRates rates = std::move(due_[shard].front());
  due_[shard].pop_front();
  return rates;
}

void AddressLists::take(const AddressRates& overall) {
  const AddressCounts table(&slots_[0]);
  for (const AddressRates::Entry& entry : overall.entries) {
    if (AddressSlot* const slot = table.find(overall.cap, entry.address)) slot->rate.set(entry.rate);
  }
}

double AddressLists::least_rate(Instant now, CapId cap, const AddressSlot& slot) const {
  const Instant since = std::min(sections_[AddressCounts::section_of(cap)].listed_at, now - kListGap);
  return std::max(static_cast<double>(slot.rate.get()),
                  static_cast<double>(slot.bytes.get()) / to_seconds(now - since));
}

}  // namespace tidegate
