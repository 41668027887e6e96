#include "config/state/fleet.h"

#include <absl/container/btree_map.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/excerpt.h"
#include "base/units.h"
#include "config/state/region_limits.h"
#include "wire/features.h"

namespace tidegate {
namespace {

using NodeSpecs = google::protobuf::RepeatedPtrField<wire::NodeSpec>;

constexpr std::size_t kMaxAddressBytes = 255;
constexpr std::size_t kMaxReplicas = 9;

// The largest fleet that is known to work. Four times as many overload the allocators with no traffic at all.
constexpr std::size_t kMaxRoster = 1024;

// An index out of range stays out of range, for check_region() to refuse.
NodeId node_id(Role role, std::uint32_t index) {
  return {role, static_cast<std::uint16_t>(std::min<std::uint32_t>(index, kMaxNodeIndex))};
}

template <typename Entry>
wire::NodeSpec& add_node(const Entry& entry, NodeSpecs& specs) {
  wire::NodeSpec& spec = *specs.Add();
  spec.set_index(entry.id.index);
  spec.set_address(entry.address);
  return spec;
}

std::vector<ReplicaEntry> to_replicas(const NodeSpecs& specs) {
  std::vector<ReplicaEntry> replicas;
  for (const auto& spec : specs)
    replicas.push_back({node_id(Role::kAllocator, spec.index()), spec.address()});
  return replicas;
}

const RosterEntry* find_server(const Region& region, NodeId id) {
  const auto found = std::ranges::lower_bound(region.servers, id, {}, &RosterEntry::id);
  return found != region.servers.end() && found->id == id ? &*found : nullptr;
}

void note_zones(const NodeSpecs& replicas, Region& region) {
  for (const wire::NodeSpec& node : replicas) {
    if (!node.zone().empty()) region.replica_zones[node_id(Role::kAllocator, node.index())] = node.zone();
  }
}

bool has_replica(const Region& region, NodeId id) {
  return std::ranges::count(region.replicas, id, &ReplicaEntry::id) > 0 ||
         std::ranges::count(region.next_replicas, id, &ReplicaEntry::id) > 0;
}

void write_limits(const RegionLimits& limits, wire::RegionSpec& spec) {
  spec.set_min_cap(limits.min_cap.bits_per_second);
  spec.set_max_servers(limits.max_servers);
  spec.set_tolerated_dead(limits.tolerated_dead);
  spec.mutable_zones()->Assign(limits.zones.begin(), limits.zones.end());
}

RegionLimits to_limits(const wire::RegionSpec& spec) {
  return {{spec.min_cap()},
          spec.max_servers(),
          spec.tolerated_dead(),
          {spec.zones().begin(), spec.zones().end()}};
}

bool counts_zones(const Region& region) {
  return !region.zones.empty() || !region.coming_limits().zones.empty();
}

std::string names_of(const std::vector<ReplicaEntry>& replicas) {
  return absl::StrJoin(replicas, " ",
                       [](std::string* out, const auto& entry) { *out += to_string(entry.id); });
}

// Checks one list of nodes, and that no address in it belongs to another node of `owners`.
template <typename Entry>
std::optional<Refusal> check_nodes(const std::vector<Entry>& nodes,
                                   absl::btree_map<std::string, NodeId>& owners) {
  std::vector<NodeId> ids;
  for (const Entry& node : nodes) {
    if (node.id.index >= kMaxNodeIndex) {
      return Refusal{.field = "id",
                     .message = fmt::format("a node's number must be below {}", kMaxNodeIndex)};
    }
    if (node.address.empty() || node.address.size() > kMaxAddressBytes) {
      return Refusal{.field = "address", .message = to_string(node.id) + " needs an address, as HOST:PORT"};
    }
    if (const NodeId owner = owners.try_emplace(node.address, node.id).first->second; owner != node.id) {
      return Refusal{absl::StatusCode::kAlreadyExists, "address",
                     fmt::format("{} and {} cannot both be at {}", to_string(owner), to_string(node.id),
                                 excerpt(node.address))};
    }
    ids.push_back(node.id);
  }
  std::ranges::sort(ids);
  if (const auto twice = std::ranges::adjacent_find(ids); twice != ids.end()) {
    return Refusal{absl::StatusCode::kAlreadyExists, "id", to_string(*twice) + " is already in the region"};
  }
  return std::nullopt;
}

template <typename Change>
std::optional<Refusal> check_version(const Change& change, ConfigVersion version) {
  if (!change.has_if_region_version() || change.if_region_version() == version) return std::nullopt;
  return Refusal{absl::StatusCode::kFailedPrecondition, "version",
                 fmt::format("the fleet is at version {}, not {}", version, change.if_region_version())};
}

// It goes by the date, so that it also passes the serials of a region that was made anew with the same key.
void revoke_key(NodeId server, std::int64_t unix_ms, Region& region) {
  if (!has(region.level, kSealedTraffic)) return;
  KeySerial& serial = region.key_serials[server];
  serial = std::max<KeySerial>(serial + 1, std::clamp<std::int64_t>(unix_ms / 1000, 0, 4'000'000'000));
}

std::optional<Refusal> take_step(const wire::ServerChange& change, std::int64_t unix_ms, Region& region) {
  const NodeId id = node_id(Role::kServer, change.index());
  const auto server = std::ranges::lower_bound(region.servers, id, {}, &RosterEntry::id);
  const auto refuse = [&](absl::StatusCode code, const char* cause) {
    return Refusal{.code = code, .message = fmt::format("{} {}", to_string(id), cause)};
  };
  if (change.step() == wire::ServerChange::ADD) {
    if (change.zone().empty() && counts_zones(region))
      return Refusal{.field = "zone", .message = "a server needs one while tolerated_dead is `zone`"};
    region.servers.insert(
        server,
        {.id = id, .address = change.address(), .state = ServerState::kJoining, .zone = change.zone()});
    ++region.roster_version;
    return std::nullopt;
  }
  // A key may have been issued for a server that was never added.
  if (change.step() == wire::ServerChange::REVOKE) {
    revoke_key(id, unix_ms, region);
    return std::nullopt;
  }
  if (server == region.servers.end() || server->id != id) {
    return refuse(absl::StatusCode::kNotFound, "is not in the roster");
  }
  switch (change.step()) {
    case wire::ServerChange::ADMIT:
      if (server->state == ServerState::kLeaving) return refuse(absl::StatusCode::kAborted, "is leaving");
      server->state = ServerState::kActive;
      return std::nullopt;
    case wire::ServerChange::MARK_STOPPED:
      server->stopped = true;
      [[fallthrough]];
    case wire::ServerChange::DRAIN:
      server->state = ServerState::kLeaving;
      return std::nullopt;
    case wire::ServerChange::CORDON:
    case wire::ServerChange::UNCORDON:
      server->cordoned = change.step() == wire::ServerChange::CORDON;
      return std::nullopt;
    case wire::ServerChange::REMOVE:
      if (!server->stopped) return refuse(absl::StatusCode::kAborted, "may still be forwarding");
      region.servers.erase(server);
      if (change.revokes_key()) revoke_key(id, unix_ms, region);
      // It may come back in another zone. A replica that missed this must not count it in the old one.
      if (counts_zones(region)) ++region.limits_version;
      ++region.roster_version;
      return std::nullopt;
    default:
      return Refusal{.field = "step", .message = "this version does not know the step"};
  }
}

// A server that has begun to leave cannot come back, and stays in the roster until check_region() lets it go.
// It goes by the coming limits, as a change to lower ones may have to wait for the removal of dead servers.
std::optional<Refusal> check_enough_stay(const wire::ServerChange& change, const Region& before,
                                         const Region& after) {
  const auto is_staying = [&](const Region& region) {
    return std::ranges::any_of(region.servers, [&](const RosterEntry& server) {
      return server.id.index == change.index() && server.state != ServerState::kLeaving;
    });
  };
  const RegionLimits& limits = after.coming_limits();
  if (!is_staying(before) || is_staying(after) || do_enough_stay(after, limits)) return std::nullopt;
  return Refusal{.code = absl::StatusCode::kAborted,
                 .message = fmt::format(
                     "{} at least one server more than the {} that may be dead; add another first",
                     limits.zones.empty() ? "a region keeps" : "most zones keep", limits.tolerated_dead)};
}

const char* step_name(wire::ServerChange::Step step) {
  constexpr std::array kNames = {"added",   "admitted", "draining",   "stopped",
                                 "removed", "cordoned", "uncordoned", "has its key revoked"};
  return kNames.at(step);
}

std::optional<Refusal> adopt(Region next, std::string summary, Fleet& fleet, Effects& effects) {
  if (auto refusal = check_region(next)) return refusal;
  if (next == fleet.region) return std::nullopt;
  *effects.delta.mutable_region() = region_delta(fleet.region, next);
  fleet = {std::move(next), effects.version};
  effects.update.region_changed = true;
  effects.notes.push_back({"", std::move(summary)});
  return std::nullopt;
}

}  // namespace

wire::RegionSpec to_spec(const Region& region) {
  wire::RegionSpec spec;
  write_limits(region, spec);
  if (region.next_limits) write_limits(*region.next_limits, *spec.mutable_next_limits());
  spec.set_limits_version(region.limits_version);
  spec.set_roster_version(region.roster_version);
  spec.set_level(level_to_wire(region.level));
  spec.set_outage_policy(static_cast<std::uint32_t>(region.outage_policy));
  for (const RosterEntry& server : region.servers) {
    wire::NodeSpec& node = add_node(server, *spec.mutable_servers());
    node.set_state(static_cast<std::uint32_t>(server.state));
    node.set_stopped(server.stopped);
    node.set_cordoned(server.cordoned);
    node.set_zone(server.zone);
  }
  for (const auto& [server, serial] : region.key_serials) {
    spec.add_rekeyed_servers(server.index);
    spec.add_key_serials(serial);
  }
  const auto add_replica = [&region](const ReplicaEntry& replica, NodeSpecs& specs) {
    wire::NodeSpec& node = add_node(replica, specs);
    if (region.replica_zones.contains(replica.id)) node.set_zone(region.replica_zones.at(replica.id));
  };
  for (const ReplicaEntry& replica : region.replicas) add_replica(replica, *spec.mutable_replicas());
  for (const ReplicaEntry& replica : region.next_replicas)
    add_replica(replica, *spec.mutable_next_replicas());
  return spec;
}

Region to_region(const wire::RegionSpec& spec) {
  Region region{.limits_version = spec.limits_version(),
                .roster_version = spec.roster_version(),
                .replicas = to_replicas(spec.replicas()),
                .next_replicas = to_replicas(spec.next_replicas()),
                .level = level_from_wire(spec.level()),
                .outage_policy = outage_policy_from_wire(spec.outage_policy())};
  static_cast<RegionLimits&>(region) = to_limits(spec);
  if (spec.has_next_limits()) region.next_limits = to_limits(spec.next_limits());
  note_zones(spec.replicas(), region);
  note_zones(spec.next_replicas(), region);
  for (const wire::NodeSpec& node : spec.servers()) {
    const std::uint32_t state = std::min(node.state(), static_cast<std::uint32_t>(ServerState::kLeaving));
    region.servers.push_back({node_id(Role::kServer, node.index()), node.address(),
                              static_cast<ServerState>(state), node.stopped(), node.cordoned(), node.zone()});
  }
  std::ranges::sort(region.servers, {}, &RosterEntry::id);
  for (int i = 0; i < std::min(spec.rekeyed_servers_size(), spec.key_serials_size()); ++i)
    region.key_serials[node_id(Role::kServer, spec.rekeyed_servers(i))] = spec.key_serials(i);
  return region;
}

wire::RegionSpec region_delta(const Region& before, const Region& after) {
  Region changed = after;
  std::erase_if(changed.servers, [&](const RosterEntry& server) {
    const RosterEntry* const earlier = find_server(before, server.id);
    return earlier != nullptr && *earlier == server;
  });
  for (const RosterEntry& server : before.servers) {
    if (find_server(after, server.id) == nullptr) changed.servers.push_back({.id = server.id});
  }
  std::erase_if(changed.key_serials, [&](const auto& each) {
    return least_serial(before.key_serials, each.first) == each.second;
  });
  return to_spec(changed);
}

Region apply_region_delta(const Region& before, const wire::RegionSpec& delta) {
  Region after = to_region(delta);
  const std::vector<RosterEntry> changed = std::exchange(after.servers, {});
  std::ranges::set_union(changed, before.servers, std::back_inserter(after.servers), {}, &RosterEntry::id,
                         &RosterEntry::id);
  std::erase_if(after.servers, [](const RosterEntry& server) { return server.address.empty(); });
  after.key_serials.insert(before.key_serials.begin(), before.key_serials.end());
  return after;
}

std::optional<Refusal> check_region(const Region& region) {
  absl::btree_map<std::string, NodeId> owners;
  if (auto refusal = check_nodes(region.replicas, owners)) return refusal;
  if (auto refusal = check_nodes(region.next_replicas, owners)) return refusal;
  if (auto refusal = check_nodes(region.servers, owners)) return refusal;
  for (const RegionLimits& limits : region.obeyed_limits()) {
    if (auto refusal = check_limits(region, limits)) return refusal;
  }
  for (const RosterEntry& server : region.servers) {
    if (auto refusal = check_zone_name(server.zone)) return refusal;
  }
  for (const auto& [replica, zone] : region.replica_zones) {
    if (auto refusal = check_zone_name(zone)) return refusal;
  }
  if (region.replicas.empty() ||
      std::max(region.replicas.size(), region.next_replicas.size()) > kMaxReplicas) {
    return Refusal{.field = "replicas",
                   .message = fmt::format("a region has 1 to {} allocators", kMaxReplicas)};
  }
  return std::nullopt;
}

std::optional<Refusal> check_new_region(const Region& region) {
  if (region.servers.size() <= kMaxRoster) return check_region(region);
  return Refusal{absl::StatusCode::kResourceExhausted, "servers",
                 fmt::format("a region has at most {} servers, as more overload its allocators", kMaxRoster)};
}

std::optional<Refusal> Fleet::create(const wire::RegionSpec& spec, Effects& effects) {
  if (version != 0) return Refusal{.code = absl::StatusCode::kAlreadyExists, .message = "the region exists"};
  return adopt(to_region(spec),
               fmt::format("region created with {} servers and {} allocators", spec.servers_size(),
                           spec.replicas_size()),
               *this, effects);
}

std::optional<Refusal> Fleet::change(const wire::ServerChange& change, Effects& effects) {
  if (auto refusal = check_version(change, version)) return refusal;
  Region next = region;
  if (auto refusal = take_step(change, effects.unix_ms, next)) return refusal;
  if (effects.rules != wire::FIRST_RULES) {
    if (auto refusal = check_enough_stay(change, region, next)) return refusal;
    if (auto refusal = change.step() == wire::ServerChange::ADD ? check_new_region(next) : std::nullopt)
      return refusal;
  }
  return adopt(std::move(next), fmt::format("server s{} {}", change.index(), step_name(change.step())), *this,
               effects);
}

std::optional<Refusal> Fleet::change(const wire::ReplicaChange& change, Effects& effects) {
  if (auto refusal = check_version(change, version)) return refusal;
  Region next = region;
  next.replicas = to_replicas(change.replicas());
  next.next_replicas = to_replicas(change.next_replicas());
  // A proposal made from a stale read must not undo a change that has finished since.
  const bool finishes = next.next_replicas.empty() && next.replicas == region.next_replicas;
  if (!finishes && next.replicas != region.replicas) {
    return Refusal{absl::StatusCode::kAborted, "replicas", "the allocators have changed in the meantime"};
  }
  note_zones(change.next_replicas(), next);
  std::erase_if(next.replica_zones, [&](const auto& zone) { return !has_replica(next, zone.first); });
  std::string summary = "allocators " + names_of(next.replicas);
  if (!next.next_replicas.empty()) summary += " changing to " + names_of(next.next_replicas);
  return adopt(std::move(next), std::move(summary), *this, effects);
}

std::optional<Refusal> Fleet::change(const wire::ZoneChange& change, Effects& effects) {
  if (change.zone().empty()) return Refusal{.field = "zone", .message = "it needs a name"};
  const auto not_found = [](NodeId id) {
    return Refusal{absl::StatusCode::kNotFound, "nodes", to_string(id) + " is not in the region"};
  };
  Region next = region;
  for (const std::uint32_t index : change.servers()) {
    const NodeId id = node_id(Role::kServer, index);
    const auto server = std::ranges::lower_bound(next.servers, id, {}, &RosterEntry::id);
    if (server == next.servers.end() || server->id != id) return not_found(id);
    // Nodes that disagreed on it would count quorums that need not meet.
    if (std::exchange(server->zone, change.zone()) != change.zone() && counts_zones(region)) {
      return Refusal{
          absl::StatusCode::kAborted, "nodes",
          to_string(id) +
              " cannot change its zone while tolerated_dead is `zone`; remove it and add it again"};
    }
  }
  for (const std::uint32_t index : change.replicas()) {
    const NodeId id = node_id(Role::kAllocator, index);
    if (!has_replica(next, id)) return not_found(id);
    next.replica_zones[id] = change.zone();
  }
  return adopt(std::move(next),
               fmt::format("{} servers and {} allocators placed in zone {}", change.servers_size(),
                           change.replicas_size(), change.zone()),
               *this, effects);
}

std::optional<Refusal> Fleet::change(const wire::LimitsChange& change, const Catalog& groups,
                                     Effects& effects) {
  if (auto refusal = check_version(change, version)) return refusal;
  Region next = region;
  if (auto refusal = change_limits(change, groups, next)) return refusal;
  const RegionLimits& limits = next.coming_limits();
  std::string summary = fmt::format("limits {}: min_cap {}, max_servers {}, tolerated_dead {}",
                                    next.next_limits ? "changing to" : "in force", to_string(limits.min_cap),
                                    limits.max_servers, tolerance_of(limits));
  return adopt(std::move(next), std::move(summary), *this, effects);
}

// Each step of these numbers takes a version, so the version is past all that were given up.
void Fleet::leap_numbers(Effects& effects) {
  if (region.level < kSecondLevel) return;
  region.roster_version = region.limits_version = version = effects.version;
  effects.update.region_changed = true;
}

std::optional<Refusal> Fleet::raise_level(Level level, Effects& effects) {
  Region next = region;
  next.level = std::max(region.level, level);
  return adopt(std::move(next), fmt::format("level {} -> {}", region.level, level), *this, effects);
}

std::optional<Refusal> Fleet::set_outage_policy(OutagePolicy policy, Effects& effects) {
  Region next = region;
  next.outage_policy = policy;
  return adopt(std::move(next),
               fmt::format("outage policy {} -> {}", to_string(region.outage_policy), to_string(policy)),
               *this, effects);
}

}  // namespace tidegate
