#include "config/state/region_limits.h"

#include <absl/container/btree_map.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxZoneBytes = 63;
constexpr std::size_t kFewestZones = 3;

bool is_staying(const RosterEntry& server) { return server.state != ServerState::kLeaving; }

std::optional<Refusal> check_caps_fit(const Catalog& groups, Rate min_cap) {
  for (GroupId slot = 1; slot < groups.extent(); ++slot) {
    const GroupLimits limits = groups.outline(slot).limits;
    std::array caps = {limits.caps[0], limits.caps[1], kUnlimited};
    if (const GroupPtr& group = groups.find(slot); group && groups.has_passing_states(slot)) {
      const GroupPlan& plan = group->plan;
      caps = {plan.ingress_cap, plan.egress_cap, plan.has_quota() ? plan.over_quota : kUnlimited};
    }
    std::ranges::replace(caps, kBlocked, kUnlimited);
    const Rate lowest = std::ranges::min(caps);
    if (!groups.is_taken(slot) || lowest >= min_cap) continue;
    const bool is_ceiling = limits.parent != kNoGroup;
    return Refusal{absl::StatusCode::kAborted, "min_cap",
                   fmt::format("{} has a {} of {}; raise that first",
                               groups.find(is_ceiling ? limits.parent : slot)->name,
                               is_ceiling              ? "ceiling"
                               : lowest == caps.back() ? "cap over quota"
                                                       : "cap",
                               to_string(lowest))};
  }
  return std::nullopt;
}

std::optional<Refusal> edit(const wire::LimitsChange& change, const Region& region, RegionLimits& limits) {
  if (change.has_min_cap()) limits.min_cap = {change.min_cap()};
  if (change.has_max_servers()) limits.max_servers = change.max_servers();
  if (change.has_tolerated_dead()) {
    limits.tolerated_dead = change.tolerated_dead();
    limits.zones.clear();
  }
  return change.tolerates_zone() ? tolerate_a_zone(region, limits) : std::nullopt;
}

}  // namespace

std::optional<Refusal> check_zone_name(std::string_view zone) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; };
  if (zone.size() <= kMaxZoneBytes && std::ranges::all_of(zone, is_allowed)) return std::nullopt;
  return Refusal{.field = "zone",
                 .message = fmt::format("must be at most {} letters, digits, dots, dashes and underscores",
                                        kMaxZoneBytes)};
}

std::optional<Refusal> check_limits(const Region& region, const RegionLimits& limits) {
  if (limits.min_cap < kLowestCap || limits.min_cap > kHighestCap) {
    return Refusal{
        .field = "min_cap",
        .message = fmt::format("must be from {} to {}", to_string(kLowestCap), to_string(kHighestCap))};
  }
  if (limits.max_servers == 0 || limits.max_servers > kMaxNodeIndex) {
    return Refusal{.field = "max_servers", .message = fmt::format("must be from 1 to {}", kMaxNodeIndex)};
  }
  if (region.servers.size() > limits.max_servers) {
    return Refusal{absl::StatusCode::kResourceExhausted, "servers",
                   fmt::format("max_servers allows at most {} servers", limits.max_servers)};
  }
  if (limits.tolerated_dead > 0 && region.servers.size() <= limits.tolerated_dead) {
    return Refusal{
        absl::StatusCode::kAborted, "servers",
        fmt::format("the roster must keep more servers than the {} that may be dead", limits.tolerated_dead)};
  }
  return std::nullopt;
}

bool do_enough_stay(const Region& region, const RegionLimits& limits, std::ptrdiff_t dead_zones) {
  const auto has_enough = [&](const std::string& zone) {
    const auto stays_there = [&](const RosterEntry& server) {
      return is_staying(server) && (zone.empty() || server.zone == zone);
    };
    return std::ranges::count_if(region.servers, stays_there) > std::ptrdiff_t{limits.tolerated_dead};
  };
  if (limits.zones.empty()) return has_enough("");
  return 2 * (std::ranges::count_if(limits.zones, has_enough) - dead_zones) > std::ssize(limits.zones);
}

// The zones and K are fixed here. If they followed the roster, two rosters' quorums would not have to meet.
std::optional<Refusal> tolerate_a_zone(const Region& region, RegionLimits& limits) {
  const auto refuse = [](std::string message) {
    return Refusal{absl::StatusCode::kAborted, "tolerated_dead", std::move(message)};
  };
  absl::btree_map<std::string, std::size_t> sizes;
  for (const RosterEntry& server : region.servers) {
    if (!is_staying(server)) continue;
    if (server.zone.empty())
      return refuse(
          fmt::format("`zone` needs a zone for every server, and {} has none", to_string(server.id)));
    ++sizes[server.zone];
  }
  if (sizes.size() < kFewestZones) {
    return refuse(fmt::format("`zone` needs servers in {} zones or more, and they are in {}", kFewestZones,
                              sizes.size()));
  }
  limits.zones.clear();
  std::size_t smallest = region.servers.size();
  for (const auto& [zone, size] : sizes) {
    limits.zones.push_back(zone);
    smallest = std::min(smallest, size);
  }
  limits.tolerated_dead = default_tolerated_dead(smallest);
  return std::nullopt;
}

std::optional<Refusal> change_limits(const wire::LimitsChange& change, const Catalog& groups,
                                     Region& region) {
  RegionLimits& present = region;
  RegionLimits wanted = region.next_limits.value_or(present);
  if (auto refusal = edit(change, region, wanted)) return refusal;
  if (auto refusal = check_limits(region, wanted)) return refusal;
  if (!change.finish() && !do_enough_stay(region, wanted)) {
    return Refusal{absl::StatusCode::kAborted, "tolerated_dead",
                   "more servers than that must stay in the region; add some first"};
  }
  if (wanted.min_cap > region.lowest_allowed_cap()) {
    if (auto refusal = check_caps_fit(groups, wanted.min_cap)) return refusal;
  }
  if (change.finish()) present = wanted;
  const std::optional<RegionLimits> next = wanted == present ? std::nullopt : std::optional(wanted);
  if (std::exchange(region.next_limits, next) == next) return std::nullopt;
  ++region.limits_version;
  ++region.roster_version;
  return std::nullopt;
}

std::string tolerance_of(const RegionLimits& limits) {
  return limits.zones.empty() ? std::to_string(limits.tolerated_dead) : "zone";
}

}  // namespace tidegate
