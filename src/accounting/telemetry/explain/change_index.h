#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/address.h"
#include "telemetry/lines.h"

namespace tidegate::telemetry {

// A set of numbers, held as ranges. Call seal() after the last add(), and before overlaps().
template <typename Number>
class RangeSet {
 public:
  void add(Number first, Number last) { ranges_.emplace_back(first, last); }

  void seal() {
    std::ranges::sort(ranges_);
    std::vector<Range> joined;
    for (const auto& [first, last] : ranges_) {
      if (joined.empty() || (first > joined.back().second && first - joined.back().second > 1))
        joined.emplace_back(first, last);
      joined.back().second = std::max(joined.back().second, last);
    }
    ranges_ = std::move(joined);
    ranges_.shrink_to_fit();
  }

  [[nodiscard]] bool overlaps(Number first, Number last) const {
    const auto range = std::ranges::lower_bound(ranges_, first, {}, &Range::second);
    return range != ranges_.end() && range->first <= last;
  }

 private:
  using Range = std::pair<Number, Number>;

  std::vector<Range> ranges_;
};

// What a run of rows of the MembershipLog is about, so that a question can skip it unread. It may claim a
// name or an address that no row has, but denies none that one has.
class ChangeIndex {
 public:
  // The members are packed lists.
  void add(Serial serial, std::string_view name, std::string_view departed, std::string_view arrived);
  void seal();

  [[nodiscard]] bool may_have(Serial serial) const { return serials_.overlaps(serial, serial); }
  [[nodiscard]] bool may_have(std::string_view name) const;
  [[nodiscard]] bool may_have(const Prefix& prefix) const;  // In any scope.

 private:
  RangeSet<Serial> serials_;
  RangeSet<std::uint32_t> name_hashes_;
  RangeSet<std::uint32_t> ipv4_;
  RangeSet<Uint128> ipv6_;
};

}  // namespace tidegate::telemetry
