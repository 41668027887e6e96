#include "policy/census.h"

#include <algorithm>
#include <bit>

namespace tidegate {

void RateMix::add(std::uint64_t rate, std::uint64_t overall) {
  Band& band = bands_[std::min<std::size_t>(std::bit_width(overall), bands_.size() - 1)];
  band.rate += static_cast<double>(rate);
  band.addresses += static_cast<double>(rate) / static_cast<double>(overall);
  rate_ += static_cast<double>(rate);
}

void RateMix::add(const RateMix& other, double weight) {
  for (std::size_t i = 0; i < bands_.size(); ++i) {
    bands_[i].rate += weight * other.bands_[i].rate;
    bands_[i].addresses += weight * other.bands_[i].addresses;
  }
  rate_ += weight * other.rate_;
  unrated_ += weight * other.unrated_;
}

double RateMix::part_within(double fair_rate) const {
  double within = 0;
  for (const Band& band : bands_) within += std::min(band.rate, fair_rate * band.addresses);
  return within / rate_;
}

double RateMix::fair_rate_for(double part) const {
  double lighter = rate_;
  double addresses = 0;
  double fair_rate = 0;
  // Each step supposes that the bands so far are held to the fair rate, and the lighter ones pass whole. A
  // wrong supposition can only give too low a rate.
  for (std::size_t i = bands_.size(); i-- > 0;) {
    lighter -= bands_[i].rate;
    addresses += bands_[i].addresses;
    if (addresses > 0) fair_rate = std::max(fair_rate, (part * rate_ - lighter) / addresses);
  }
  return fair_rate;
}

bool Census::count(Instant now, Server server, AddressRates& rates) {
  std::unique_ptr<List>& place = lists_[server];
  if (place == nullptr) place = std::make_unique<List>();
  List& list = *place;
  is_complete_ |= list.ended_at != kLongAgo;
  list.expires_at = std::max(list.expires_at, now + tuning::kAdviceLife);

  std::erase_if(rates.entries, [](const AddressRates::Entry& entry) { return entry.rate == 0; });
  rates.entries.resize(std::min(rates.entries.size(), kMostListedAddresses - list.next.size()));
  for (AddressRates::Entry& entry : rates.entries) {
    while (!list.last.empty() && list.last.front().address <= entry.address) remove_first(list.last);
    list.next.push_back(entry);
    entry.rate = overall_[entry.address] += entry.rate;
  }
  if (rates.ends_list) end_list(now, list, rates.unrated);
  return is_complete_ && !rates.entries.empty();
}

void Census::end_list(Instant now, List& list, double unrated) {
  while (!list.last.empty()) remove_first(list.last);
  std::swap(list.last, list.next);
  list.mix = {};
  if (is_complete_) {
    for (const AddressRates::Entry& entry : list.last) list.mix.add(entry.rate, overall_.at(entry.address));
    list.mix.add_unrated(unrated);
  }
  // A server with very many addresses lists them less often.
  if (list.ended_at != kLongAgo) list.expires_at = now + (now - list.ended_at) + tuning::kAdviceLife;
  list.ended_at = now;
}

void Census::remove_first(std::deque<AddressRates::Entry>& entries) {
  const auto sum = overall_.find(entries.front().address);
  sum->second -= entries.front().rate;
  if (sum->second == 0) overall_.erase(sum);
  entries.pop_front();
}

void Census::expire(Instant now) {
  absl::erase_if(lists_, [&](const auto& item) {
    List& list = *item.second;
    if (now < list.expires_at) return false;
    while (!list.last.empty()) remove_first(list.last);
    while (!list.next.empty()) remove_first(list.next);
    return true;
  });
}

const RateMix* Census::mix_of(Server server) const {
  const auto found = lists_.find(server);
  return found != lists_.end() && found->second->mix.rate() > 0 ? &found->second->mix : nullptr;
}

const RateMix* Census::sum_of(absl::FunctionRef<bool(Server)> is_included) {
  sum_ = {};
  for (const auto& [server, list] : lists_) {
    if (is_included(server)) sum_.add(list->mix, 1);
  }
  return sum_.rate() > 0 ? &sum_ : nullptr;
}

}  // namespace tidegate
