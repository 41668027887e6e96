#include "config/state/minimums.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

Refusal refuse(const Prefix& member, std::string_view cause) {
  return {.field = "minimums", .message = fmt::format("{} {}", to_string(member), cause)};
}

Refusal malformed() { return {.field = "minimums", .message = "the list is malformed"}; }

std::optional<Refusal> read_rates(const wire::MinimumSpec& spec, Minimum& minimum) {
  const std::array rates = {Rate{spec.ingress_rate()}, Rate{spec.egress_rate()}};
  for (std::size_t i = 0; i < rates.size(); ++i) {
    if (rates[i] == Rate{}) continue;
    if (rates[i] < kLowestMinimum || rates[i] > kHighestCap) {
      return refuse(minimum.member,
                    fmt::format("needs a rate from {} to {}, not {}", to_string(kLowestMinimum),
                                to_string(kHighestCap), to_string(rates[i])));
    }
    minimum.rates[i] = rates[i];
  }
  if (std::ranges::max(minimum.rates) == Rate{}) return refuse(minimum.member, "has no rate");
  return std::nullopt;
}

}  // namespace

wire::MinimumSpec to_spec(const Minimum& minimum) {
  wire::MinimumSpec spec;
  append_member(*spec.mutable_member(), minimum.member);
  spec.set_ingress_rate(minimum.rates[0].bits_per_second);
  spec.set_egress_rate(minimum.rates[1].bits_per_second);
  return spec;
}

std::optional<Refusal> set_minimums(const MinimumSpecs& specs, std::span<const Prefix> cover, Group& group) {
  std::vector<Minimum>& all = group.minimums;
  absl::flat_hash_set<Address> named;
  for (const wire::MinimumSpec& spec : specs) {
    std::string_view packed = spec.member();
    const std::optional<Prefix> member = take_member(packed);
    if (!member || !packed.empty()) return malformed();
    if (member->host_bits() > 0) return refuse(*member, "is a prefix; a minimum is for a single address");
    if (overlapping(cover, *member).empty()) return refuse(*member, "is not among the group's members");
    if (!named.insert(member->base).second) return refuse(*member, "is named twice");
    auto place = std::ranges::lower_bound(all, *member, {}, &Minimum::member);
    if (place == all.end() || place->member != *member)
      place = all.insert(place, Minimum{Prefix::single(member->base)});
    if (auto refusal = read_rates(spec, *place)) return refusal;
    if (all.size() > kMaxGroupMinimums) {
      return Refusal{absl::StatusCode::kResourceExhausted, "minimums",
                     fmt::format("a group has at most {}", kMaxGroupMinimums)};
    }
  }
  return std::nullopt;
}

std::optional<Refusal> remove_minimums(std::string_view packed, Group& group) {
  auto members = unpack_members(packed);
  if (!members) return malformed();
  for (const Prefix& member : *members) {
    if (find_minimum(group, member) == nullptr) return refuse(member, "has no minimum");
  }
  std::ranges::sort(*members);
  std::erase_if(group.minimums,
                [&](const Minimum& minimum) { return std::ranges::binary_search(*members, minimum.member); });
  return std::nullopt;
}

void prune_minimums(std::span<const Prefix> cover, std::vector<Minimum>& minimums) {
  std::erase_if(minimums, [&](const Minimum& minimum) { return overlapping(cover, minimum.member).empty(); });
}

const Minimum* find_minimum(const Group& group, const Prefix& member) {
  const auto found = std::ranges::lower_bound(group.minimums, member, {}, &Minimum::member);
  return found != group.minimums.end() && found->member == member ? &*found : nullptr;
}

std::vector<Prefix> minimums_lacking(const Group& from, const Group& in, bool with_rates) {
  std::vector<Prefix> members;
  for (const Minimum& minimum : from.minimums) {
    const Minimum* const twin = find_minimum(in, minimum.member);
    if (twin == nullptr || (with_rates && *twin != minimum)) members.push_back(minimum.member);
  }
  return members;
}

std::optional<Refusal> check_minimums(const Group& group) {
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    Rate sum;
    for (const Minimum& minimum : group.minimums)
      sum.bits_per_second += minimum.rates[static_cast<std::size_t>(direction)].bits_per_second;
    const Rate cap = group.plan.caps()[static_cast<std::size_t>(direction)];
    if (sum <= cap || cap == kBlocked) continue;
    return Refusal{.field = "minimums",
                   .message = fmt::format("they add up to {}, which is more than the {} of {}",
                                          to_string(sum), cap_field(direction), to_string(cap)),
                   .group = group.name};
  }
  return std::nullopt;
}

}  // namespace tidegate
