#include "daemon/control_port.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "daemon/key_files.h"

namespace tidegate {
namespace {

using Addresses = std::pair<std::string, std::optional<Endpoint>>;

absl::StatusOr<Addresses> control_addresses(const RegionFile& file, NodeId node) {
  if (node.role == Role::kServer) {
    TIDEGATE_ASSIGN(const RegionFile::Server server, file.server(node));
    return Addresses{server.control, server.second_control};
  }
  TIDEGATE_ASSIGN(const RegionFile::Allocator allocator, file.allocator(node));
  return Addresses{allocator.control, allocator.second_control};
}

template <typename Entry>
void set_addresses(Transport& transport, Moves& moves, const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    if (const absl::StatusOr<Endpoint> address = Endpoint::parse(entry.address); address.ok()) {
      transport.set_address(entry.id, *address);
      if (const auto last = moves.follow(entry.id, *address)) transport.recall_address(entry.id, *last);
    } else {
      spdlog::error("{} cannot be reached: {}", to_string(entry.id), message_of(address.status()));
    }
  }
}

}  // namespace

absl::StatusOr<ControlPort::KeyFile> ControlPort::open_keys(const RegionFile& file, NodeId self) {
  const std::filesystem::path own = self.role == Role::kServer ? own_key_file(file, self) : "";
  KeyFile key_file(std::bind_front(load_keys, file.key_file, own, self), file.key_file, own);
  TIDEGATE_TRY(key_file.status());
  return key_file;
}

absl::StatusOr<ControlPort> ControlPort::open(EventLoop& loop, const RegionFile& file, NodeId self,
                                              const Faults* faults, Transport::Receiver receiver,
                                              std::optional<KeyFile> key_file, Transport::Sockets sockets) {
  if (!key_file) {
    TIDEGATE_ASSIGN(key_file, open_keys(file, self));
  }
  TIDEGATE_ASSIGN(const Addresses own, control_addresses(file, self));
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(own.first));
  TIDEGATE_ASSIGN(
      std::unique_ptr<Transport> transport,
      Transport::open(loop, {self, listen, key_file->contents(), port_use(faults), faults, own.second},
                      std::move(receiver), std::move(sockets)));

  ControlPort port(loop, std::move(transport), *std::move(key_file),
                   Moves(file.directory_of(self) / "moves"));
  keep_through_power_cut(file.path);
  port.stated_limits_ = file.stated_limits;
  for (const auto& [node, move] : port.moves_.recalled()) port.transport_->recall_address(node, move.to);
  port.look_up_nodes(file);
  return port;
}

void ControlPort::look_up_nodes(const RegionFile& file) {
  std::vector<std::string> names;
  const auto add = [&](const auto& node) {
    looked_up_.emplace_back(node.id, node.second_control);
    names.push_back(node.control);
  };
  std::ranges::for_each(file.allocators, add);
  std::ranges::for_each(file.servers, add);
  lookups_.emplace(names, /*urgent=*/file.allocators.size());
  take_lookups();
}

void ControlPort::take_lookups() {
  for (const auto& [index, address] : lookups_->take()) {
    const auto& [node, second] = looked_up_[index];
    if (address.ok()) {
      transport_->suggest_address(node, *address);
      if (second) transport_->pair_addresses(node, *address, *second);
    } else {
      spdlog::warn("still looking for {}: {}", to_string(node), message_of(address.status()));
    }
  }
}

void ControlPort::follow_moves(const Region& region) {
  for (const auto& [node, address] : transport_->take_moves()) {
    spdlog::warn("{} is at {}, as the configuration file says, and not at its address in the roster",
                 to_string(node), address.to_string());
    moves_.note(node, address);
  }
  if (region.replicas.empty() && moves_.recalled().empty()) return;  // It has no roster yet.
  moves_.save();
  std::vector<NodeId> allocators(region.replicas.size());
  std::ranges::transform(region.replicas, allocators.begin(), &ReplicaEntry::id);
  transport_->check_addresses(allocators);
}

NodeCounters ControlPort::with_own_counters(NodeCounters others, TransportCounters branches) const {
  TransportCounters own = transport_->counters();
  own += branches;
  others.control_messages_sent = own.messages_sent;
  others.control_bytes_sent = own.bytes_sent;
  others.control_messages_received = own.messages_received;
  others.control_messages_refused = own.messages_refused;
  others.control_messages_shed = own.messages_shed;
  others.failing_paths = failing_paths_;
  others.long_turns = turns_.long_turns();
  return others;
}

void ControlPort::learn_addresses(const Region& region) {
  transport_->sessions().set_serials(region.key_serials);
  set_addresses(*transport_, moves_, region.servers);
  learn_addresses(region.replicas);
  learn_addresses(region.next_replicas);
}

void ControlPort::learn_addresses(const std::vector<ReplicaEntry>& replicas) {
  set_addresses(*transport_, moves_, replicas);
}

void ControlPort::log_ignored_limits(const Region& region) {
  if (region.replicas.empty()) return;
  for (const std::string& warning : ignored_limits(std::exchange(stated_limits_, {}), region))
    spdlog::warn("{}", warning);
}

void ControlPort::log_problems(std::vector<std::string> problems) {
  if (problems == problems_) return;
  for (const std::string& problem : problems) spdlog::warn("{}", problem);
  problems_ = std::move(problems);
}

void ControlPort::count_failing_paths(Instant now) {
  transport_->probe_idle_ports(now);
  for (std::size_t network = 0; network < kNetworks; ++network)
    failing_paths_.at(network) = transport_->failing_paths(now, network).size();
}

void ControlPort::look_at_keys(Instant now) {
  next_key_check_ = now + kKeyCheckInterval;
  key_file_.look(0s);
}

void ControlPort::take_keys() {
  if (!key_file_.take_news()) return;
  if (!key_file_.status().ok()) {
    spdlog::error("keeping the present cluster keys: {}", message_of(key_file_.status()));
    return;
  }
  const Keyring& keys = key_file_.contents();
  if (keys.has_cluster_key()) {
    spdlog::info("loaded {} cluster key(s) from {}", keys.size(), key_file_.path().string());
  } else {
    spdlog::info("loaded {} key(s) of its own", keys.size());
  }
  transport_->set_keys(keys);
}

}  // namespace tidegate
