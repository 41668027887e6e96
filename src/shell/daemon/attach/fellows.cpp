#include "daemon/attach/fellows.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "daemon/attach/traits.h"
#include "wire/envelope.pb.h"

namespace tidegate::attach {
namespace {

constexpr Duration kRoundGap = 10s;
constexpr Duration kMemory = 1min;
constexpr int kMostInOneDatagram = 16;

bool is_link_local(const Address& address) { return address.high >> 54U == 0xfe80U >> 6U; }

// A bridge may have other ports than attached ones, so it counts only by its own name.
std::set<Gateway> gateways_among(const std::vector<Device>& devices, const std::vector<std::string>& attached,
                                 const std::vector<DeviceAddress>& addresses) {
  std::map<int, const Device*> by_index;
  for (const Device& device : devices) by_index[device.index] = &device;
  std::set<Gateway> gateways;
  for (const DeviceAddress& own : addresses) {
    const Device* const holder = by_index[own.device];
    const Device* device = holder;
    while (device != nullptr && std::ranges::count(attached, device->name) == 0)
      device = device->kind == "vlan" || device->kind == "macvlan" ? by_index[device->lower] : nullptr;
    if (!is_link_local(own.address))
      gateways.insert({own.address, holder == nullptr ? 0 : holder->link_address, device != nullptr});
  }
  return gateways;
}

// Without those that lie in others.
std::set<Prefix> subnets_of(const std::vector<DeviceAddress>& addresses) {
  std::set<Prefix> all;
  for (const DeviceAddress& address : addresses) all.insert(address.subnet);
  std::set<Prefix> widest;
  for (const Prefix& subnet : all) {
    if (widest.empty() || !widest.rbegin()->contains(subnet)) widest.insert(subnet);
  }
  return widest;
}

bool is_in(const std::set<Prefix>& subnets, const Address& address) {
  const auto next = subnets.upper_bound(Prefix::single(address));
  return next != subnets.begin() && std::prev(next)->contains(address);
}

}  // namespace

void Fellows::receive(Instant now, NodeId from, const wire::Envelope& message) {
  if (message.gateways().wants_answer()) due_.try_emplace(from, false);
  const std::scoped_lock lock(mutex_);
  for (const wire::Gateways::Gateway& gateway : message.gateways().gateways()) {
    const absl::StatusOr<Address> address = parse_address(gateway.address());
    if (!address.ok()) continue;
    const bool is_wanted = gateway.is_attached()
                               ? is_in(subnets_, *address)
                               : neighbours_.contains(from) || is_in(attached_subnets_, *address);
    if (!is_wanted) continue;
    neighbours_.insert(from);
    if (heard_.insert_or_assign({*address, gateway.link_address(), gateway.is_attached()}, now).second)
      has_news_ = true;
  }
}

// One fellow in each turn.
void Fellows::announce(Instant now, NodeId self, const Region& region, Outbox& outbox) {
  if (region.level < kSecondLevel) return;
  if (const bool has_changed = has_new_own_.exchange(false); has_changed || now >= next_round_) {
    next_round_ = now + kRoundGap;
    for (const RosterEntry& server : region.servers) due_[server.id] |= has_changed;
    due_.erase(self);
    const std::scoped_lock lock(mutex_);
    std::erase_if(heard_, [now](const auto& entry) { return now > entry.second + kMemory; });
  }
  if (due_.empty()) return;
  const auto next = due_.extract(due_.begin());
  send(next.key(), next.mapped(), outbox);
}

void Fellows::send(NodeId to, bool wants_answer, Outbox& outbox) {
  wire::Envelope message;
  wire::Gateways& list = *message.mutable_gateways();
  const std::scoped_lock lock(mutex_);
  std::vector<Gateway> all(own_.begin(), own_.end());
  std::ranges::sort(all, std::greater(),
                    &Gateway::is_attached);  // The first mostly show it to be a neighbour.
  for (const Gateway& own : all) {
    if (list.gateways_size() == kMostInOneDatagram) {
      outbox.send(to, message);
      list.Clear();
    }
    wire::Gateways::Gateway& gateway = *list.add_gateways();
    gateway.set_address(to_string(own.address));
    gateway.set_link_address(own.link_address);
    gateway.set_is_attached(own.is_attached);
  }
  list.set_wants_answer(wants_answer);
  outbox.send(to, message);
}

std::set<std::pair<int, std::uint64_t>> Fellows::exchange(const std::vector<Device>& devices,
                                                          const std::vector<std::string>& attached,
                                                          const std::vector<DeviceAddress>& addresses) {
  std::set<Gateway> own = gateways_among(devices, attached, addresses);
  std::set<Prefix> subnets = subnets_of(addresses);
  std::vector<DeviceAddress> attached_addresses;
  std::ranges::copy_if(addresses, std::back_inserter(attached_addresses), [&](const DeviceAddress& mine) {
    return std::any_of(own.lower_bound({mine.address}), own.upper_bound({mine.address, UINT64_MAX}),
                       std::mem_fn(&Gateway::is_attached));
  });
  std::set<Prefix> attached_subnets = subnets_of(attached_addresses);
  std::map<Gateway, Instant> heard;
  {
    const std::scoped_lock lock(mutex_);
    if (!std::ranges::includes(own_, own) || !std::ranges::includes(subnets_, subnets)) has_new_own_ = true;
    own_.swap(own);
    subnets_.swap(subnets);
    attached_subnets_.swap(attached_subnets);
    heard = heard_;
    has_news_ = false;
  }
  std::set<std::pair<int, std::uint64_t>> their_addresses;
  for (const auto& [gateway, at] : heard) their_addresses.emplace(0, Role::as_link_address(gateway.address));
  // Fellows may share an address.
  for (const DeviceAddress& mine : addresses)
    heard.erase(heard.lower_bound({mine.address}), heard.upper_bound({mine.address, UINT64_MAX}));
  std::set<std::pair<int, std::uint64_t>> links;
  for (const DeviceAddress& mine : addresses) {
    for (auto next = heard.lower_bound({mine.subnet.base});
         next != heard.end() && mine.subnet.contains(next->first.address); ++next) {
      const Gateway& theirs = next->first;
      if (theirs.link_address == 0) continue;
      links.emplace(mine.device, Role::as_sender(theirs.link_address));
      if (theirs.is_attached) links.emplace(mine.device, theirs.link_address);
    }
  }
  if (!links.empty()) links.merge(their_addresses);
  return links;
}

}  // namespace tidegate::attach
