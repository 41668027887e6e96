#include "allocate/census.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace tidegate {
namespace {

// A list that is this close to the last one differs only by noise, and counts for so much beside it.
constexpr double kAlike = 0.25;

// Adds up traffic in bands, two for each doubling of an address's rate.
class BandSum {
 public:
  // `rate` belongs to so many `addresses`. One that is spread over servers counts in part.
  void add(double rate, double addresses) {
    if (rate < 1 || addresses <= 0) return;
    const double each = rate / addresses;
    Band& band = bands_.at(std::clamp<int>(std::ilogb(each * each), 0, kBands - 1));
    band = {band.rate + rate, band.addresses + addresses};
    all_ = {all_.rate + rate, all_.addresses + addresses};
  }

  [[nodiscard]] double addresses() const { return all_.addresses; }

  // Returns their rate.
  double write(std::vector<AddressBand>& bands) const {
    bands.clear();
    for (const Band& band : bands_) {
      if (band.rate > 0) bands.push_back({band.rate / all_.rate, band.addresses});
    }
    return all_.rate;
  }

 private:
  static constexpr int kBands = 80;

  struct Band {
    double rate = 0;
    double addresses = 0;
  };

  std::array<Band, kBands> bands_{};
  Band all_;
};

[[nodiscard]] bool are_alike(double one, double other) { return std::abs(one - other) <= kAlike * other; }

[[nodiscard]] std::uint64_t whole(float rate) { return static_cast<std::uint64_t>(rate); }

void add_unlisted(const MinimumTable::Rates& minimums, std::vector<AddressList::Entry>& entries) {
  if (entries.empty() || entries.front().key != kMoreAddresses) return;
  absl::btree_map<MemberKey, float> unlisted(minimums.begin(), minimums.end());
  for (const AddressList::Entry& entry : entries) unlisted.erase(entry.key);
  for (const auto& [key, minimum] : unlisted) entries.push_back({key});
}

}  // namespace

std::optional<Census::Counted> Census::count(Instant now, ServerIndex server, const AddressList& piece,
                                             const MinimumTable::Rates* minimums) {
  List& list = lists_[server];
  list.heard_at = now;
  if (piece.is_first_piece) list.next.clear();
  list.next.insert(list.next.end(), piece.entries.begin(), piece.entries.end());
  list.next.resize(std::min(list.next.size(), kLongestAddressList));
  if (!piece.is_last_piece) return std::nullopt;

  subtract(list);
  list.entries = std::exchange(list.next, {});
  if (minimums != nullptr) add_unlisted(*minimums, list.entries);
  Counted counted{.answer = {.cap = piece.cap, .entries = list.entries}};
  BandSum latest;
  const float guaranteed = std::exchange(list.guaranteed, 0);
  for (AddressList::Entry& entry : counted.answer.entries) {
    const std::uint64_t here = whole(entry.rate);
    std::uint64_t& overall = overall_[entry.key];
    entry.rate = static_cast<float>(overall);
    overall += here;
    if (minimums != nullptr && minimums->contains(entry.key)) entry.minimum = minimums->at(entry.key);
    if (here == 0) continue;
    const double part = static_cast<double>(here) / static_cast<double>(overall);
    const double within = std::min(static_cast<double>(here), part * entry.minimum);
    list.guaranteed += static_cast<float>(within);
    latest.add(static_cast<double>(here) - within, part);
  }
  const double rate = std::exchange(list.rate, latest.write(list.bands));
  const double addresses = latest.addresses();
  counted.is_news = !are_alike(rate, list.rate) || !are_alike(list.addresses, addresses) ||
                    !are_alike(guaranteed, list.guaranteed);
  // Slices follow the number of addresses, and should not move with its noise.
  list.addresses += (addresses - list.addresses) * (counted.is_news ? 1 : kAlike);
  for (AddressBand& band : list.bands) band.addresses *= list.addresses / addresses;
  return counted;
}

void Census::expire(Instant now, absl::FunctionRef<bool(ServerIndex)> is_silent) {
  absl::erase_if(lists_, [&](const auto& item) {
    if (now < item.second.heard_at + tuning::kAddressMemory && !is_silent(item.first)) return false;
    subtract(item.second);
    return true;
  });
}

std::span<const AddressBand> Census::bands_of(ServerIndex server) const {
  const auto found = lists_.find(server);
  return found == lists_.end() ? std::span<const AddressBand>() : found->second.bands;
}

std::span<const AddressBand> Census::bands_of_all(absl::FunctionRef<bool(ServerIndex)> is_included,
                                                  std::optional<double> counted_rate) {
  BandSum sum;
  for (const auto& [server, list] : lists_) {
    if (!is_included(server)) continue;
    for (const AddressBand& band : list.bands) sum.add(band.part * list.rate, band.addresses);
  }
  const double rate = sum.write(sum_);
  for (AddressBand& band : sum_)
    band.addresses *= std::clamp(counted_rate.value_or(rate) / rate, tuning::kLeastWeight, 1.0);
  return sum_;
}

float Census::guaranteed_on(ServerIndex server) const {
  const auto found = lists_.find(server);
  return found == lists_.end() ? 0 : found->second.guaranteed;
}

float Census::guaranteed_on_all(absl::FunctionRef<bool(ServerIndex)> is_included) const {
  float sum = 0;
  for (const auto& [server, list] : lists_)
    sum += list.guaranteed > 0 && is_included(server) ? list.guaranteed : 0;
  return sum;
}

void Census::subtract(const List& list) {
  for (const AddressList::Entry& entry : list.entries) {
    const auto found = overall_.find(entry.key);
    if (found == overall_.end()) continue;
    found->second -= whole(entry.rate);
    if (found->second == 0) overall_.erase(found);
  }
}

}  // namespace tidegate
