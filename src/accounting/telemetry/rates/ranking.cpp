#include "telemetry/rates/ranking.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

double ratio(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

double score(const CapRate& cap, RateOrder order) {
  switch (order) {
    case RateOrder::kOffered:
      return static_cast<double>(cap.offered);
    case RateOrder::kForwarded:
      return static_cast<double>(cap.forwarded);
    case RateOrder::kDropped:
      return static_cast<double>(cap.dropped);
    case RateOrder::kBelowCap:
      return static_cast<double>(cap.dropped_below_cap);
    case RateOrder::kLoss:
      // A suspended customer loses everything, as is meant, and would hide those who need help.
      return cap.cap == kBlocked ? 0 : ratio(cap.dropped, std::max(cap.offered, cap.forwarded + cap.dropped));
    case RateOrder::kFill:
      return cap.cap == kUnlimited || cap.cap == kBlocked ? 0
                                                          : ratio(cap.offered, cap.cap.bits_per_second / 8);
    case RateOrder::kSerial:
      break;
  }
  return 0;
}

struct Ranked {
  double score = 0;
  std::span<const CapRate> caps;  // One group's.

  bool operator<(const Ranked& other) const {
    return score != other.score ? score > other.score : caps.data() < other.caps.data();
  }
};

}  // namespace

RatePage page_of(const Rates& rates, const RateQuery& query) {
  RatePage page{.second = rates.second, .digest = rates.digest, .missing = rates.missing};
  std::vector<Ranked> ranked;
  std::span<const CapRate> rest = rates.caps;
  if (query.only)
    rest = std::ranges::equal_range(rest, *query.only, {},
                                    [](const CapRate& cap) { return serial_of(cap.key); });
  while (!rest.empty()) {
    const auto caps = rest.first(rest.size() > 1 && serial_of(rest[0].key) == serial_of(rest[1].key) ? 2 : 1);
    rest = rest.subspan(caps.size());
    const auto higher = [&](RateOrder order) {
      return std::max(score(caps.front(), order), score(caps.back(), order));
    };
    const bool full = caps.front().full || caps.back().full;
    ++page.busy;
    page.full += full ? 1 : 0;
    page.losing += higher(RateOrder::kLoss) > 0 ? 1 : 0;
    if (full || !query.only_full) ranked.push_back({higher(query.order), caps});
  }
  const auto first = ranked.begin() + static_cast<std::ptrdiff_t>(std::min(query.offset, ranked.size()));
  const auto last = first + std::min(static_cast<std::ptrdiff_t>(query.limit), ranked.end() - first);
  std::nth_element(ranked.begin(), first, ranked.end());
  std::nth_element(first, last, ranked.end());
  std::sort(first, last);
  for (const Ranked& one : std::span(first, last)) {
    GroupRate& group = page.groups.emplace_back(GroupRate{.serial = serial_of(one.caps.front().key)});
    for (const CapRate& cap : one.caps)
      group.directions[static_cast<std::size_t>(direction_in(cap.key))] = cap;
  }
  page.more = last != ranked.end();
  return page;
}

}  // namespace tidegate::telemetry
