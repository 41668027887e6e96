#include "policy/fairness.h"

#include <absl/container/inlined_vector.h>

#include <cmath>

#include "policy/census.h"

namespace tidegate {
namespace {

struct Member {
  MemberKey key = 0;
  double rate = 0;
  double weight = 1;
};
using Members = absl::InlinedVector<Member, 8>;

// The busiest addresses, and then all others as one, which counts for as many again.
[[nodiscard]] Members busiest_of(std::span<const Demand> demands, double total) {
  Members members;
  for (const Demand& demand : demands) {
    for (const MemberPart& member : demand.members) {
      if (member.part > 0) members.push_back({member.key, member.part * demand.rate});
    }
  }
  std::ranges::stable_sort(members, {}, &Member::key);
  Members sums;
  for (const Member& member : members) {
    if (sums.empty() || sums.back().key != member.key) sums.push_back({member.key});
    sums.back().rate += member.rate;
  }
  std::ranges::stable_sort(sums, std::greater{}, &Member::rate);
  sums.resize(std::min(sums.size(), tuning::kTopMembers));
  for (const Member& member : sums) total -= member.rate;
  sums.push_back({0, std::max(0.0, total), tuning::kTopMembers});
  return sums;
}

// Demand that the census does not know yet is taken to be like the rest.
[[nodiscard]] Fairness share_by_census(std::span<const Demand> demands, double total, double capacity) {
  RateMix all;
  for (const Demand& demand : demands) {
    if (demand.mix != nullptr) all.add(*demand.mix, demand.rate / demand.mix->rate());
  }
  const double part = std::max(1.0, capacity) / total;
  const bool is_known = all.rate() > 0;
  const double fair_rate = is_known && part < 1 ? all.fair_rate_for(part) : capacity;
  Fairness fairness{.others = static_cast<float>(std::min(1.0, tuning::kFairPart * part)),
                    .fair_rate = static_cast<float>(std::max(1.0, fair_rate)),
                    .mean_passing = static_cast<float>(std::min(1.0, part))};
  // Addresses without a rate count as one, if that is better for them. So a few newcomers are light at once.
  if (is_known)
    fairness.others = std::max(fairness.others, fairness.chance_at(all.unrated() + total - all.rate()));
  return fairness;
}

}  // namespace

double Fairness::passing(const Demand& demand) const {
  if (is_crowded())
    return demand.rate * (demand.mix != nullptr ? demand.mix->part_within(fair_rate) : mean_passing);
  double sum = 0;
  double unlisted = 1;
  for (const MemberPart& member : demand.members) {
    sum += member.part * passing(member.key);
    unlisted -= member.part;
  }
  return demand.rate * (sum + std::max(0.0, unlisted) * passing(MemberKey{0}));
}

bool Fairness::differs_from(const Fairness& told) const {
  const auto differs = [&](const MemberPart& member) {
    const double ratio = chance(member.key) / told.chance(member.key);
    return std::abs(std::log(ratio)) > tuning::kFairnessChange;
  };
  if (std::abs(fair_rate - told.fair_rate) > tuning::kFairnessChange * told.fair_rate) return true;
  return full != told.full || huge_trains != told.huge_trains || differs({}) ||
         std::ranges::any_of(chances, differs) || std::ranges::any_of(told.chances, differs) ||
         (*this == Fairness{} && told != Fairness{});
}

Fairness share_fairly(std::span<const Demand> demands, double capacity) {
  double total = 0;
  for (const Demand& demand : demands) total += demand.rate;
  double left = std::max(1.0, capacity);
  if (total <= capacity * tuning::kFullLoad) return {};

  Members members = busiest_of(demands, total);
  std::ranges::stable_sort(members, {}, [](const Member& member) { return member.rate / member.weight; });
  // TCP swings about its mean, and would get much less than a flood beside it if it were held to the same.
  // Only the first members gain weight, so the order stands.
  const double busiest = members.back().rate / members.back().weight;
  double weights = 0;
  for (Member& member : members) {
    if (member.rate / member.weight * tuning::kDwarfed < busiest) member.weight *= tuning::kSwing;
    weights += member.weight;
  }
  Fairness fairness;
  std::size_t listed = 0;
  double unnamed = 0;
  double fair_rate = 0;
  for (const Member& member : members) {
    // What a light address leaves goes to the heavy ones, so each one's chance says what it will pass.
    const double part = left * member.weight / weights;
    left = std::max(1.0, left - std::min(member.rate, part));
    weights -= member.weight;
    fair_rate = part / member.weight;
    const double fair = tuning::kFairPart * part;
    const auto chance = static_cast<float>(fair < member.rate ? fair / member.rate : 1);
    if (member.key == 0) {
      fairness.others = chance;
      unnamed = member.rate;
    } else {
      fairness.chances.at(listed++) = {member.key, chance};
    }
  }
  // Demand that names no address, as that of far servers, is no sign of a crowd.
  for (const Demand& demand : demands) {
    if (demand.mix == nullptr && demand.members == MemberParts{}) unnamed -= demand.rate;
  }
  // If all unnamed traffic together is within the fair rate, so is each address in it, and the names suffice.
  const bool was_crowded =
      std::ranges::any_of(demands, [](const Demand& demand) { return demand.mix != nullptr; });
  const bool is_crowded = unnamed > fair_rate * (was_crowded ? tuning::kStillDense : 1);
  return is_crowded ? share_by_census(demands, total, capacity) : fairness;
}

}  // namespace tidegate
