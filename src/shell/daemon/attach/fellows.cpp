#include "daemon/attach/fellows.h"

#include <algorithm>

#include "wire/envelope.pb.h"

namespace tidegate::attach {
namespace {

constexpr Duration kRoundGap = 10s;      // For all servers...
constexpr Duration kRenewalGap = 200ms;  // ...and for those on the machine's links.
constexpr Duration kSureFor = 1s;
constexpr Duration kMemory = 10min;  // Of a fellow that has fallen silent.

constexpr int kMostInOneDatagram = 16;

bool is_link_local(const Address& address) { return address.high >> 54U == 0xfe80U >> 6U; }

// A bridge may have other ports than attached ones, so it counts only by its own name.
std::set<Gateway> gateways_among(const std::vector<Device>& devices, const std::vector<std::string>& attached,
                                 const std::vector<DeviceAddress>& addresses) {
  std::map<int, const Device*> by_index;
  for (const Device& device : devices) by_index[device.index] = &device;
  std::set<Gateway> gateways;
  for (const DeviceAddress& own : addresses) {
    const Device* device = by_index[own.device];
    while (device != nullptr && std::ranges::count(attached, device->name) == 0)
      device = device->kind == "vlan" || device->kind == "macvlan" ? by_index[device->lower] : nullptr;
    if (device != nullptr) gateways.insert({own.address, by_index[own.device]->link_address});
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
  heard_at_[from] = now;
  if (message.gateways().wants_answer()) due_.try_emplace(from, false);
  const std::scoped_lock lock(mutex_);
  if (message.gateways().withdraws() &&
      std::erase_if(heard_, [from](const auto& entry) { return entry.second.by == from; }) > 0)
    has_news_ = true;
  for (const wire::Gateways::Gateway& gateway : message.gateways().gateways()) {
    const absl::StatusOr<Address> address = parse_address(gateway.address());
    if (address.ok() && is_in(subnets_, *address) &&
        !std::exchange(heard_[{*address, gateway.link_address()}], {from, now, true}).is_sure &&
        !is_link_local(*address))
      has_news_ = true;
  }
}

// A round takes one server in each turn.
void Fellows::announce(Instant now, NodeId self, const Region& region, Outbox& outbox) {
  if (region.level < kSecondLevel || has_withdrawn_) return;
  if (const bool has_changed = has_new_own_.exchange(false); has_changed || now >= next_round_) {
    next_round_ = now + kRoundGap;
    for (const RosterEntry& server : region.servers) round_[server.id] |= has_changed;
    round_.erase(self);
  }
  if (now >= next_renewal_) renew(now);
  if (!round_.empty()) {
    const auto next = round_.extract(round_.begin());
    due_[next.key()] |= next.mapped();
  }
  for (const auto& [to, wants_answer] : std::exchange(due_, {})) send(to, wants_answer, outbox);
}

// A gateway is forgotten once its fellow has answered for a while without naming it.
void Fellows::renew(Instant now) {
  next_renewal_ = now + kRenewalGap;
  const std::scoped_lock lock(mutex_);
  for (auto entry = heard_.begin(); entry != heard_.end();) {
    auto& [gateway, naming] = *entry;
    const bool was_sure = std::exchange(naming.is_sure, now < naming.at + kSureFor);
    if (!is_link_local(gateway.address)) {
      due_[naming.by] = true;
      if (was_sure != naming.is_sure) has_news_ = true;
    }
    const bool is_gone =
        now > naming.at + kMemory || (!naming.is_sure && heard_at_[naming.by] > naming.at + kSureFor / 2);
    entry = is_gone ? heard_.erase(entry) : std::next(entry);
  }
}

void Fellows::withdraw(Outbox& outbox) {
  if (std::exchange(has_withdrawn_, true)) return;
  wire::Envelope message;
  message.mutable_gateways()->set_withdraws(true);
  for (const auto& [fellow, at] : heard_at_) outbox.send(fellow, message);
}

void Fellows::send(NodeId to, bool wants_answer, Outbox& outbox) {
  wire::Envelope message;
  wire::Gateways& list = *message.mutable_gateways();
  const std::scoped_lock lock(mutex_);
  for (const Gateway& own : own_) {
    if (list.gateways_size() == kMostInOneDatagram) {
      outbox.send(to, message);
      list.Clear();
    }
    wire::Gateways::Gateway& gateway = *list.add_gateways();
    gateway.set_address(to_string(own.address));
    gateway.set_link_address(own.link_address);
  }
  list.set_wants_answer(wants_answer);
  outbox.send(to, message);
}

std::map<Gateway, bool> Fellows::exchange(const std::vector<Device>& devices,
                                          const std::vector<std::string>& attached,
                                          const std::vector<DeviceAddress>& addresses) {
  std::set<Gateway> own = gateways_among(devices, attached, addresses);
  std::set<Prefix> subnets = subnets_of(addresses);
  std::map<Gateway, bool> near;
  {
    const std::scoped_lock lock(mutex_);
    if (!std::ranges::includes(own_, own) || !std::ranges::includes(subnets_, subnets)) has_new_own_ = true;
    own_.swap(own);
    subnets_.swap(subnets);
    for (const auto& [gateway, naming] : heard_) near[gateway] = naming.is_sure;
    has_news_ = false;
  }
  // Fellows may share an address. And every link has the same subnet of link-local ones.
  for (const DeviceAddress& mine : addresses)
    near.erase(near.lower_bound({mine.address}), near.upper_bound({mine.address, UINT64_MAX}));
  std::map<std::uint64_t, std::set<int>> links;  // The devices at which each link address is.
  std::map<Gateway, bool> placed;
  for (const DeviceAddress& mine : addresses) {
    if (is_link_local(mine.address)) continue;
    for (auto next = near.lower_bound({mine.subnet.base});
         next != near.end() && mine.subnet.contains(next->first.address); ++next) {
      links[next->first.link_address].insert(mine.device);
      placed[{next->first.address, next->first.link_address, mine.device}] = next->second;
    }
  }
  for (const auto& [gateway, is_sure] : near) {
    if (!is_link_local(gateway.address)) continue;
    for (const int device : links[gateway.link_address])
      placed[{gateway.address, gateway.link_address, device}] = is_sure;
  }
  return placed;
}

}  // namespace tidegate::attach
