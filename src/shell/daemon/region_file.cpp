#include "daemon/region_file.h"

#include <fmt/core.h>
#include <net/if.h>
#include <sched.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>

#include "base/spread.h"
#include "base/status.h"
#include "base/units.h"
#include "config/state/fleet.h"
#include "config/state/region_limits.h"
#include "lease/clock_stop/peer_watch.h"
#include "net/endpoint.h"
#include "net/fd.h"
#include "wire/levels.h"

namespace tidegate {
namespace {

using nlohmann::json;

// Reads one JSON object, and throws at the first thing that is wrong with it.
class Fields {
 public:
  Fields(const json& object, std::string place, std::initializer_list<std::string_view> known)
      : object_(object), place_(std::move(place)) {
    if (!object.is_object()) throw std::invalid_argument(place_ + "an object is needed here");
    for (const auto& field : object.items()) {
      if (std::ranges::find(known, field.key()) == known.end())
        refuse(field.key(), "there is no such setting");
    }
  }

  [[noreturn]] void refuse(std::string_view name, std::string_view cause) const {
    throw std::invalid_argument(fmt::format("{}{}: {}", place_, name, cause));
  }

  const json& get(const char* name, json::value_t type, std::string_view kind) const {
    if (!object_.contains(name)) refuse(name, "it is missing");
    if (object_[name].type() != type) refuse(name, fmt::format("it must be {}", kind));
    return object_[name];
  }

  Fields part(const char* name, std::initializer_list<std::string_view> known) const {
    return {get(name, json::value_t::object, "an object"), place_ + name + ": ", known};
  }

  std::string text(const char* name) const { return get(name, json::value_t::string, "a string"); }
  std::string text(const char* name, const std::string& fallback) const {
    return object_.contains(name) ? text(name) : fallback;
  }

  bool flag(const char* name) const {
    return object_.contains(name) && get(name, json::value_t::boolean, "true or false").get<bool>();
  }

  std::uint32_t number(const char* name, std::size_t fallback, std::size_t lowest,
                       std::size_t highest) const {
    if (!object_.contains(name)) return fallback;
    const auto value = get(name, json::value_t::number_unsigned, "a whole number").get<std::uint64_t>();
    if (value < lowest || value > highest) refuse(name, fmt::format("it must be {} to {}", lowest, highest));
    return value;
  }

  std::string zone() const {
    std::string name = text("zone", "");
    if (const std::optional<Refusal> refusal = check_zone_name(name))
      refuse("zone", "it " + refusal->message);
    return name;
  }

  std::string control() const {
    if (!has_two_controls()) return get("control", json::value_t::string, "an address, or a list of two");
    const json& list = object_["control"];
    if (list.empty() || list.size() > 2 || !list.front().is_string() || !list.back().is_string())
      refuse("control", "it must be an address, or a list of two");
    return list.front();
  }

  // The resolver may be behind the network that has failed, so this one is no name.
  std::optional<Endpoint> second_control() const {
    const std::string first = control();
    if (!has_two_controls() || object_["control"].size() == 1) return std::nullopt;
    const absl::StatusOr<Endpoint> second = Endpoint::parse(object_["control"].back().get<std::string>());
    if (!second.ok())
      refuse("control", "the second must be IP:PORT, with no name: " + message_of(second.status()));
    const absl::StatusOr<Endpoint> other = Endpoint::parse(first);
    if (second->is_wildcard() || second->port() == 0 || (other.ok() && other->is_wildcard()))
      refuse("control", "each of two addresses must be one that other nodes can send to");
    if (other.ok() && *other == *second) refuse("control", first + " is listed twice");
    return *second;
  }

  bool has_text(const char* name) const { return object_.contains(name) && object_[name].is_string(); }

  NodeId id(Role role, std::set<NodeId>& taken) const {
    const std::optional<NodeId> id = parse_node_id(text("id"));
    if (!id || id->role != role) refuse("id", "it must be a name such as " + to_string(NodeId{role, 0}));
    if (!taken.insert(*id).second) refuse("id", to_string(*id) + " is listed twice");
    return *id;
  }

 private:
  bool has_two_controls() const { return object_.contains("control") && object_["control"].is_array(); }

  const json& object_;
  std::string place_;
};

std::vector<std::string> read_devices(const Fields& node, const char* field, bool takes_patterns) {
  std::vector<std::string> names;
  for (const json& device : node.get(field, json::value_t::array, "a list of devices")) {
    const std::string name = device.is_string() ? device.get<std::string>() : "";
    const std::size_t length = name.size() - (takes_patterns && PortList::is_pattern(name) ? 1 : 0);
    // Linux takes no slash, colon or space in a name, and nftables can match no quote or backslash.
    if (length == 0 || length >= IFNAMSIZ || name.find_first_of("*/: \t\n\"\\") < length) {
      node.refuse(field, device.dump() + " is not the name of a device" +
                             (takes_patterns ? ", nor the start of one and then `*`" : ""));
    }
    if (std::ranges::count(names, name) > 0) node.refuse(field, name + " is listed twice");
    names.push_back(name);
  }
  return names;
}

RegionFile::Server read_attached_server(const json& entry, const Fields& node, NodeId id) {
  RegionFile::Server server{.id = id, .control = node.control(), .health = node.text("health")};
  server.second_control = node.second_control();
  PortList& ports = server.ports;
  ports.are_uplinks = entry.contains("uplinks");
  if (ports.are_uplinks && entry.contains("attach"))
    node.refuse("uplinks", "this server has `attach` too, so packets would pay twice: keep one of the two");
  for (const char* const name : {"data", "next_hop", "ingress_next_hop", "inner_mtu"}) {
    if (entry.contains(name))
      node.refuse(name, fmt::format("it is for relays, and this server has `{}`", ports.setting()));
  }
  server.threads = node.number("threads", 0, 1, RegionFile::kMostAttachedThreads);
  server.has_standby = !entry.contains("standby") || node.flag("standby");
  ports.entries = read_devices(node, ports.setting(), /*takes_patterns=*/true);
  server.zone = node.zone();
  if (ports.entries.empty()) node.refuse(ports.setting(), "at least one device is needed");
  if (!entry.contains("xdp")) return server;
  server.xdp = read_devices(node, "xdp", /*takes_patterns=*/false);
  const auto is_port = [&](const std::string& name) { return ports.matches(name); };
  if (std::ranges::none_of(server.xdp, is_port) || std::ranges::all_of(server.xdp, is_port)) {
    node.refuse("xdp", fmt::format("name the devices on both sides: at least one of `{}`, and one other",
                                   ports.setting()));
  }
  return server;
}

RegionFile::Server read_wire_server(const json& entry, const Fields& node, NodeId id) {
  for (const char* const name :
       {"data", "next_hop", "ingress_next_hop", "inner_mtu", "attach", "uplinks", "xdp", "standby"}) {
    if (entry.contains(name)) node.refuse(name, "it is not for a server that has `wire`");
  }
  const Fields wire = node.part("wire", {"outside", "members", "cores"});
  RegionFile::Server server{.id = id, .control = node.control(), .health = node.text("health")};
  server.zone = node.zone();
  server.second_control = node.second_control();
  server.wire = {wire.text("outside"), wire.text("members")};
  for (const char* const name : {"outside", "members"}) {
    if (wire.text(name).empty()) wire.refuse(name, "it must be a PCI address or a virtual device");
  }
  const auto name_of = [](const std::string& port) { return port.substr(0, port.find(',')); };
  if (name_of(server.wire.outside) == name_of(server.wire.members))
    wire.refuse("members", "it has the same name as `outside`");

  std::vector<unsigned>& cores = server.wire.cores;
  if (entry["wire"].contains("cores")) {
    for (const json& core : wire.get("cores", json::value_t::array, "a list of numbers")) {
      if (!core.is_number_unsigned() || core >= CPU_SETSIZE)
        wire.refuse("cores", core.dump() + " is no core");
      if (std::ranges::count(cores, core.get<unsigned>()) > 0)
        wire.refuse("cores", core.dump() + " is listed twice");
      cores.push_back(core);
    }
  }
  if (cores.size() > kMaxThreads) wire.refuse("cores", fmt::format("there may be {} at most", kMaxThreads));
  server.threads = node.number("threads", std::max<std::size_t>(cores.size(), 1), 1, kMaxThreads);
  if (!cores.empty() && cores.size() != server.threads)
    wire.refuse("cores", "name one for each of `threads`");
  return server;
}

void read_nodes(const Fields& top, RegionFile& file) {
  std::set<NodeId> taken;
  for (const json& entry : top.get("allocators", json::value_t::array, "a list")) {
    const Fields node(entry, fmt::format("allocators[{}]: ", file.allocators.size()),
                      {"id", "control", "admin", "zone"});
    file.allocators.push_back({node.id(Role::kAllocator, taken), node.control(), node.text("admin"),
                               node.zone(), node.second_control()});
  }
  if (file.allocators.empty()) top.refuse("allocators", "at least one is needed");

  const std::uint32_t common_threads = top.number("threads", 1, 1, kMaxThreads);
  const std::uint32_t common_mtu = top.number("inner_mtu", kSafeInnerMtu, kLeastInnerMtu, UINT16_MAX);
  const std::string common_hop = top.text("next_hop", "");
  for (const json& entry : top.get("servers", json::value_t::array, "a list")) {
    const Fields node(entry, fmt::format("servers[{}]: ", file.servers.size()),
                      {"id", "control", "data", "health", "next_hop", "ingress_next_hop", "threads",
                       "inner_mtu", "attach", "uplinks", "xdp", "standby", "wire", "zone"});
    if (entry.contains("wire")) {
      file.servers.push_back(read_wire_server(entry, node, node.id(Role::kServer, taken)));
      continue;
    }
    if (entry.contains("attach") || entry.contains("uplinks")) {
      file.servers.push_back(read_attached_server(entry, node, node.id(Role::kServer, taken)));
      continue;
    }
    for (const char* const name : {"xdp", "standby"}) {
      if (entry.contains(name)) node.refuse(name, "it is for a server that has `attach` or `uplinks`");
    }
    file.servers.push_back({node.id(Role::kServer, taken), node.control(), node.text("data"),
                            node.text("health"),
                            common_hop.empty() ? node.text("next_hop") : node.text("next_hop", common_hop),
                            node.text("ingress_next_hop", top.text("ingress_next_hop", "")),
                            node.number("threads", common_threads, 1, kMaxThreads),
                            node.number("inner_mtu", common_mtu, kLeastInnerMtu, UINT16_MAX)});
    file.servers.back().zone = node.zone();
    file.servers.back().second_control = node.second_control();
  }
  if (file.servers.empty()) top.refuse("servers", "at least one is needed");
  const bool has_attach = std::ranges::any_of(file.servers, [](const RegionFile::Server& server) {
    return !server.ports.entries.empty() && !server.ports.are_uplinks;
  });
  for (RegionFile::Server& server : file.servers)
    server.ports.is_beside_attach = has_attach && server.ports.are_uplinks;
}

void read_limits(const Fields& top, RegionFile& file) {
  const absl::StatusOr<Rate> min_cap = parse_rate(top.text("min_cap"));
  if (!min_cap.ok()) top.refuse("min_cap", std::string(min_cap.status().message()));
  if (*min_cap < kLowestCap || *min_cap > kHighestCap) {
    top.refuse("min_cap", fmt::format("it must be {} to {}", to_string(kLowestCap), to_string(kHighestCap)));
  }
  file.min_cap = *min_cap;
  const std::size_t servers = file.servers.size();
  // The region may have outgrown these, and the file of a node that joins need not list every server. Only a
  // founder's are checked against its roster.
  file.max_servers =
      top.number("max_servers", std::max<std::size_t>(Region{}.max_servers, servers), 1, kMaxNodeIndex);
  file.tolerates_zone = top.has_text("tolerated_dead");
  if (file.tolerates_zone && top.text("tolerated_dead") != "zone")
    top.refuse("tolerated_dead", R"(it must be a whole number, or "zone")");
  if (file.tolerates_zone) return;
  file.tolerated_dead = top.number("tolerated_dead", default_tolerated_dead(servers), 0, kMaxNodeIndex - 1);
}

std::map<std::string, std::string> limits_as_text(const auto& region, std::string tolerance) {
  return {{"min_cap", to_string(region.min_cap)},
          {"max_servers", std::to_string(region.max_servers)},
          {"tolerated_dead", std::move(tolerance)}};
}

RegionFile read_file(const json& document, const std::filesystem::path& folder) {
  const Fields top(document, "",
                   {"data_dir", "key_file", "token_file", "tls_certificate_file", "tls_key_file",
                    "allow_plain_http", "trial", "min_cap", "max_servers", "tolerated_dead", "next_hop",
                    "ingress_next_hop", "threads", "inner_mtu", "allocators", "servers"});
  RegionFile file;
  file.data_dir = folder / top.text("data_dir", "/var/lib/tidegate");
  file.key_file = folder / top.text("key_file", "cluster.key");
  file.token_file = folder / top.text("token_file", "tokens");
  if (document.contains("tls_certificate_file") || document.contains("tls_key_file")) {
    file.tls_certificate_file = folder / top.text("tls_certificate_file");
    file.tls_key_file = folder / top.text("tls_key_file");
  }
  file.allow_plain_http = top.flag("allow_plain_http");
  file.trial = top.flag("trial");
  read_nodes(top, file);
  read_limits(top, file);
  file.stated_limits =
      limits_as_text(file, file.tolerates_zone ? "zone" : std::to_string(file.tolerated_dead));
  std::erase_if(file.stated_limits, [&](const auto& limit) { return !document.contains(limit.first); });
  return file;
}

template <typename Node>
absl::StatusOr<Node> find_node(const std::vector<Node>& nodes, NodeId id, std::string_view list) {
  const auto found = std::ranges::find(nodes, id, &Node::id);
  if (found != nodes.end()) return *found;
  return absl::InvalidArgumentError(
      fmt::format("{} is not among the configuration file's {}", to_string(id), list));
}

// A name is left to the server, on whose machine it may mean something else.
absl::Status check_next_hops(const RegionFile::Server& server) {
  for (const std::string& hop : {server.next_hop, server.ingress_next_hop}) {
    if (!Endpoint::parse(hop).ok()) continue;
    if (const absl::Status status = Endpoint::resolve_destination(hop).status(); !status.ok())
      return in_context(to_string(server.id) + ": the next hop", status);
  }
  return absl::OkStatus();
}

template <typename Entry, typename Node>
absl::Status add_resolved(const std::vector<Node>& nodes, std::vector<Entry>& entries) {
  for (const Node& node : nodes) {
    const absl::StatusOr<Endpoint> address = Endpoint::resolve_destination(node.control);
    if (!address.ok()) return in_context(to_string(node.id) + ": control", address.status());
    entries.push_back({node.id, address->to_string()});
  }
  std::ranges::sort(entries, {}, &Entry::id);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<RegionFile::Allocator> RegionFile::allocator(NodeId id) const {
  return find_node(allocators, id, "allocators");
}

absl::StatusOr<RegionFile::Server> RegionFile::server(NodeId id) const {
  return find_node(servers, id, "servers");
}

std::vector<NodeId> RegionFile::allocator_ids() const {
  std::vector<NodeId> ids;
  std::ranges::transform(allocators, std::back_inserter(ids), &Allocator::id);
  return ids;
}

// Each server begins with other peers, and no long run of them shares a zone or a rack.
std::vector<NodeId> RegionFile::seeds_of(NodeId node) const {
  std::vector<NodeId> seeds = allocator_ids();
  if (node.role != Role::kServer) return seeds;
  std::vector<Placed> peers;
  for (std::size_t i = 0; i < servers.size(); ++i) {
    const Server& peer = servers[(node.index + i) % servers.size()];
    if (peer.id != node) peers.push_back({peer.id, peer.zone});
  }
  while (!peers.empty()) {
    const std::vector<NodeId> picked = pick_spread(peers, lease::PeerWatch::kSeedsReminded);
    seeds.insert(seeds.end(), picked.begin(), picked.end());
    std::erase_if(peers, [&](const Placed& peer) { return std::ranges::binary_search(picked, peer.id); });
  }
  return seeds;
}

absl::StatusOr<RegionFile> parse_region_file(std::string_view text, const std::filesystem::path& folder) {
  try {
    return read_file(json::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true), folder);
  } catch (const std::exception& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

absl::StatusOr<RegionFile> load_region_file(const std::filesystem::path& path) {
  TIDEGATE_ASSIGN(const std::string text, read_small_file(path));
  absl::StatusOr<RegionFile> file = parse_region_file(text, path.parent_path());
  if (!file.ok()) return in_context(path.string(), file.status());
  file->path = path;
  return file;
}

std::vector<std::string> ignored_limits(const std::map<std::string, std::string>& stated,
                                        const Region& region) {
  const auto in_force = limits_as_text(region, tolerance_of(region));
  std::vector<std::string> warnings;
  for (const auto& [name, value] : stated) {
    if (value == in_force.at(name)) continue;
    warnings.push_back(fmt::format(
        "ignoring {} {} in the configuration file: the region has {}, which `tidegate fleet limits` changes",
        name, value, in_force.at(name)));
  }
  return warnings;
}

absl::StatusOr<Region> founding_region(const RegionFile& file) {
  Region region{{file.min_cap, file.max_servers, file.tolerated_dead}};
  region.level = newest_level();
  TIDEGATE_TRY(add_resolved(file.servers, region.servers));
  TIDEGATE_TRY(add_resolved(file.allocators, region.replicas));
  for (const RegionFile::Server& server : file.servers) TIDEGATE_TRY(check_next_hops(server));
  for (const RegionFile::Server& server : file.servers)
    std::ranges::lower_bound(region.servers, server.id, {}, &RosterEntry::id)->zone = server.zone;
  for (const RegionFile::Allocator& allocator : file.allocators) {
    if (!allocator.zone.empty()) region.replica_zones[allocator.id] = allocator.zone;
  }
  std::optional<Refusal> refusal = file.tolerates_zone ? tolerate_a_zone(region, region) : std::nullopt;
  if (!refusal) refusal = check_new_region(region);
  if (refusal) return absl::InvalidArgumentError(refusal->field + ": " + refusal->message);
  return region;
}

}  // namespace tidegate
