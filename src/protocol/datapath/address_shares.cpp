#include "datapath/address_shares.h"

#include <algorithm>
#include <cmath>

namespace tidegate {
namespace {

// Lists are this many memories apart. After as long, an idle address has next to no rate.
constexpr double kMemoriesPerList = 2.5;
constexpr Duration kShortestListGap = 10ms;

// A server lists at most 20,000 addresses a second.
constexpr Duration kListGapPerAddress = 50us;

// However many addresses other caps have, each can tell so many apart.
constexpr std::size_t kFewestAddresses = 4;

constexpr double kShortestPacket = 20;
constexpr float kYieldingPart = 0.02F;  // Of the cap's chance. Lanes count no demand at a chance of 0.

[[nodiscard]] double largest_lately(double before, double bytes) {
  return std::max({tuning::kFullPacket, bytes, 0.99 * before});
}

[[nodiscard]] std::size_t most_addresses(const AddressRoom& room) {
  return room.addresses < kMostAddressesOfServer ? kMostAddressesOfCap : kFewestAddresses;
}

}  // namespace

AddressShares::~AddressShares() {
  room_.addresses -= entries_.size();
  for (const Entry& entry : entries_) {
    if (entry.is_published) room_.chances().erase(cap_, entry.key);
  }
}

Odds AddressShares::odds(Instant now, MemberKey key) {
  keep_up(now);
  Entry* const entry = open(now, key);
  if (entry == nullptr) return odds_of({});
  entry->seen_at = now;
  if (entry->minimum > 0) guaranteed_at_ = now;
  age(*entry);
  if (const double room = room_for(*entry); is_divided() && !is_near(room) && entry->minimum == 0) {
    const double credit = entry->credit / credit_range(*entry);
    least_credit_ = std::min(credit, least_credit_ + room / tuning::kMostLumps);
    most_credit_ = std::max(credit, most_credit_ - room / tuning::kMostLumps);
  }
  return with_minimum_first(*entry, odds_of(*entry));
}

void AddressShares::count_offered(MemberKey key, double bytes) {
  Entry* const entry = find(key);
  const auto rise = static_cast<float>(bytes / memory_);
  if (entry != nullptr) entry->here += rise;
  if (entry == nullptr || (!entry->is_answered && entry->here <= fairness_.fair_rate))
    newcomers_.here += rise;
}

void AddressShares::count_guaranteed(MemberKey key, double bytes) {
  guaranteed_.here += static_cast<float>(bytes / memory_);
  Entry* const entry = find(key);
  if (entry == nullptr) return;
  entry->rights -= static_cast<float>(bytes);
  entry->length = static_cast<float>(largest_lately(entry->length, bytes));
}

void AddressShares::count_passed(MemberKey key, double bytes) {
  Entry* const entry = find(key);
  if (entry == nullptr) return;
  lump_ = largest_lately(lump_, bytes);
  entry->credit = static_cast<float>(std::max(entry->credit - bytes, -credit_range(*entry)));
}

void AddressShares::publish(MemberKey key) {
  Entry* const entry = find(key);
  if (entry == nullptr) return;
  // In one huge page, or each look-up would walk the page tables.
  if (!std::exchange(entry->is_published, true))
    room_.sets.populate(sizeof(AddressChances) / sizeof(AddressChances::Set) - 1);
  republish(*entry);
}

bool AddressShares::has_minimum(MemberKey key) const {
  const auto found = places_.find(key);
  if (found != places_.end()) return entries_[found->second].minimum > 0;
  return room_.minimums != nullptr && room_.minimums->rate_of(cap_, key) > 0;
}

// Together they may have one address's rate, or as much as if the cap made no difference between addresses.
float AddressShares::newcomers_chance() const {
  if (must_yield({})) return kYieldingPart * fairness_.chance;
  if (newcomers_.here <= fairness_.fair_rate) return 1;
  return std::max(fairness_.chance, fairness_.fair_rate / newcomers_.here);
}

void AddressShares::advise(Instant now, const Fairness& fairness) {
  if (fairness.is_shared && !fairness_.is_shared) hurry(now);
  fairness_ = fairness;
  if (entries_.size() == 1) republish(entries_.front());
}

void AddressShares::take_answer(Instant now, const AddressList& answer) {
  keep_up(now);
  for (const AddressList::Entry& answered : answer.entries) {
    Entry* entry = find(answered.key);
    if (entry == nullptr && answered.minimum > 0 && entries_.size() < kLongestAddressList)
      entry = &add(now, answered.key);
    if (entry == nullptr) continue;
    age(*entry);
    if (!std::exchange(entry->is_answered, true))
      newcomers_.here = std::max(0.0F, newcomers_.here - entry->here);
    entry->elsewhere = answered.rate;
    if (std::exchange(entry->minimum, answered.minimum) != answered.minimum) hurry(now);
    republish(*entry);
  }
}

void AddressShares::relist(Instant now) {
  hurry(now);
  for (Entry& entry : entries_) entry.is_listed = false;
}

Instant AddressShares::due() const {
  if (entries_.empty() || (!is_divided() && entries_.front().is_listed)) return kNever;
  // By then the list has nearly always gone with an ask or a report.
  if (!is_divided())
    return std::max(began_at_, tended_at_) +
           from_seconds(kMemoriesPerList * to_seconds(tuning::kAddressSpan));
  const Duration gap = std::clamp(std::max(tended_at_, began_at_) - began_at_, kShortestListGap,
                                  from_seconds(kMemoriesPerList * longest_memory()));
  return tended_at_ + std::max(gap, kListGapPerAddress * static_cast<std::int64_t>(room_.addresses));
}

void AddressShares::tend(Instant now) {
  keep_up(now);
  tended_at_ = now;
  for (std::size_t i = entries_.size(); i-- > 0;) {
    Entry& entry = entries_[i];
    if (now < entry.seen_at + tuning::kAddressMemory) {
      age(entry);
      republish(entry);
      continue;
    }
    if (entry.is_published) room_.chances().erase(cap_, entry.key);
    places_[entries_.back().key] = i;
    places_.erase(entry.key);
    entry = entries_.back();
    entries_.pop_back();
    --room_.addresses;
  }
}

std::optional<AddressList> AddressShares::list(Instant now) {
  AddressList list{.cap = cap_};
  if (entries_.size() >= most_addresses(room_)) list.entries.push_back({kMoreAddresses});
  const Instant since = now - from_seconds(kMemoriesPerList * longest_memory());
  for (Entry& entry : entries_) {
    if (!std::exchange(entry.is_listed, true) || entry.seen_at >= since)
      list.entries.push_back({entry.key, entry.here});
  }
  if (!std::exchange(has_listed_traffic_, !list.entries.empty()) && list.entries.empty()) return std::nullopt;
  return list;
}

AddressShares::Entry* AddressShares::find(MemberKey key) {
  if (last_found_ >= entries_.size() || entries_[last_found_].key != key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return nullptr;
    last_found_ = found->second;
  }
  return &entries_[last_found_];
}

// Null if there is no room.
AddressShares::Entry* AddressShares::open(Instant now, MemberKey key) {
  if (Entry* const entry = find(key)) return entry;
  return entries_.size() < most_addresses(room_) || has_minimum(key) ? &add(now, key) : nullptr;
}

AddressShares::Entry& AddressShares::add(Instant now, MemberKey key) {
  if (!is_divided()) hurry(now);
  ++room_.addresses;
  places_[key] = entries_.size();
  const float minimum = room_.minimums == nullptr ? 0 : room_.minimums->rate_of(cap_, key);
  return entries_.emplace_back(Entry{.key = key, .minimum = minimum, .at = now, .seen_at = now});
}

void AddressShares::keep_up(Instant now) {
  if (now == std::exchange(now_, now)) return;
  const double shortest = std::max(to_seconds(kShortestListGap) / 2, seconds_for(tuning::kFewestLumps));
  memory_ = std::min(std::max(to_seconds(now - began_at_) / kMemoriesPerList, shortest), longest_memory());
  for (Entry* const sum : {&newcomers_, &guaranteed_}) {
    if (sum->here > 0) age(*sum);
    sum->at = now;
  }
}

// As its rate fades, so does the part of its traffic that is here. What it earns is the integral of that.
void AddressShares::age(Entry& entry) const {
  const double seconds = to_seconds(now_ - std::exchange(entry.at, now_));
  if (seconds <= 0) return;
  const double before = entry.here;
  const double after = before * std::exp(-seconds / memory_);
  entry.here = after < 1 ? 0 : static_cast<float>(after);
  if (!is_divided()) return;
  const double elsewhere = std::max(1.0F, entry.elsewhere);
  // If all are in debt, the fair rate is too low, and a flood's debt could not be told from theirs.
  const double rate = fairness_.fair_rate * (1 - tuning::kFairnessChange * std::min(0.0, most_credit_));
  const double seconds_here = memory_ * std::log((before + elsewhere) / (after + elsewhere));
  const double earned = (entry.minimum + rate) * seconds_here;
  entry.rights =
      static_cast<float>(std::min(entry.rights + entry.minimum * seconds_here, most_rights(entry)));
  entry.credit =
      fairness_.fair_rate == 0 ? 0 : static_cast<float>(std::min(entry.credit + earned, credit_range(entry)));
}

double AddressShares::credit_range(const Entry& entry) const {
  return std::max(tuning::kFewestLumps * lump_, entry.part_here() * (entry.minimum + fairness_.fair_rate) *
                                                    to_seconds(tuning::kAddressSpan));
}

double AddressShares::most_rights(const Entry& entry) {
  const double overall =
      std::max(tuning::kMostLumps * entry.length, entry.minimum * to_seconds(tuning::kAddressSpan));
  return std::max(tuning::kFewestLumps * entry.length, entry.part_here() * overall);
}

// A sender that is further beyond the fair rate may be owed much, but is never light. Nor is one that is
// about as far beyond it as all traffic is beyond the cap: nobody else could make room for the quiet ones.
bool AddressShares::is_near(double room) const {
  const double caps_room = std::min(1.0, pressure_ * Odds::alike(fairness_).passing);
  return room >= std::max(1 / tuning::kSteadySwing, tuning::kSteadySwing * caps_room);
}

// To a minimum that is in use. A sweep's addresses are too thin to measure, and would all pass for light
// ones.
bool AddressShares::must_yield(const Entry& entry) const {
  if (!has_minimum_in_use() || entry.minimum > 0) return false;
  const bool was_idle = entry.here * memory_ < kShortestPacket;
  return seconds_for(1) > longest_memory() || (was_idle && entries_.size() >= most_addresses(room_) / 4);
}

// The fair rate, over what the address is offered.
double AddressShares::room_for(const Entry& entry) const {
  return (entry.minimum + fairness_.fair_rate) / std::max(1.0F, entry.here + entry.elsewhere);
}

Odds AddressShares::odds_of(const Entry& entry) const {
  if (!is_divided() || fairness_.fair_rate == 0) return Odds::alike(fairness_);
  if (must_yield(entry)) return {Odds::alike(fairness_).passing, newcomers_chance()};
  const double room = room_for(entry);
  const bool keeps_near = is_near(room) || entry.minimum > 0;  // Or is owed its rate whatever the others get.
  const double own = entry.credit / credit_range(entry);
  // If all that are far beyond the fair rate have too little, or too much, it is that rate which is wrong.
  const double credit = keeps_near ? own : own - (least_credit_ + most_credit_) / 2;
  const double chance = std::min(1.0, room * std::exp2(credit)) * (keeps_near ? 1 : tuning::kFairPart);
  const double most = entry.is_answered ? 1 : newcomers_chance();
  return {static_cast<float>(std::min(most, room)), static_cast<float>(std::min(most, chance)),
          !keeps_near && own < std::min(-0.5, most_credit_ - 0.5)};
}

// What goes first leaves a smaller chance to the rest of the address's packets.
Odds AddressShares::with_minimum_first(const Entry& entry, Odds odds) const {
  if (entry.minimum == 0 || !is_divided()) return odds;
  if (entry.rights >= 0) return {.passing = odds.passing, .is_guaranteed = true};
  const double within = entry.minimum / std::max(1.0F, entry.here + entry.elsewhere);
  if (within >= 1) return odds;
  const double rest = std::max(0.0, odds.chance - within) / (1 - within);
  odds.chance = static_cast<float>(rest * (is_near(room_for(entry)) ? 1 : tuning::kFairPart));
  return odds;
}

// In a lane no light packet can wait. So credit must not let a flood's fair packets fill it.
void AddressShares::republish(const Entry& entry) {
  if (!entry.is_published) return;
  const Odds odds = odds_of(entry);
  const float most = is_near(odds.passing) || entry.minimum > 0 ? 1 : odds.passing;
  room_.chances().set(cap_, entry.key, to_chance(std::min(odds.chance, most)));
}

// The time that the fair rate takes for so many.
double AddressShares::seconds_for(double packets) const {
  return fairness_.fair_rate > 0 ? packets * lump_ / fairness_.fair_rate : 0;
}

double AddressShares::longest_memory() const {
  const double usual = to_seconds(tuning::kAddressSpan);
  return std::clamp(seconds_for(4 * tuning::kFewestLumps), usual, 4 * usual);
}

}  // namespace tidegate
