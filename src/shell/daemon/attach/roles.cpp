#include "daemon/attach/roles.h"

#include <bpf/bpf.h>
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <algorithm>

#include "base/status.h"
#include "daemon/attach/shortcuts.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

constexpr std::array kEncryptedKinds = {"ovpn", "ovpn-dco", "vti", "vti6", "wireguard", "xfrm"};

// The name after `indev` in a filter. Empty if it has none.
std::string incoming_device_of(std::string_view filter) {
  using netlink::find_attribute, netlink::text_of;
  static const std::map<std::string_view, std::uint16_t> options = {
      {"flower", TCA_FLOWER_INDEV}, {"fw", TCA_FW_INDEV}, {"u32", TCA_U32_INDEV}};
  const auto option = options.find(text_of(find_attribute(filter, TCA_KIND)));
  if (option == options.end()) return {};
  return std::string(text_of(find_attribute(find_attribute(filter, TCA_OPTIONS), option->second)));
}

absl::StatusOr<std::set<int>> list_asked_for() {
  std::vector<tcmsg> parents;
  TIDEGATE_TRY(netlink::list(RTM_GETQDISC, tcmsg{}, [&](const tcmsg& qdisc, std::string_view) {
    const std::uint32_t parent =
        qdisc.tcm_parent == TC_H_CLSACT ? TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS) : qdisc.tcm_handle;
    if (parent != 0) parents.push_back({.tcm_ifindex = qdisc.tcm_ifindex, .tcm_parent = parent});
  }));
  std::set<int> devices;
  for (const tcmsg& parent : parents) {
    TIDEGATE_TRY(netlink::list(RTM_GETTFILTER, parent, [&](const tcmsg&, std::string_view filter) {
      if (const std::string name = incoming_device_of(filter); !name.empty())
        devices.insert(static_cast<int>(if_nametoindex(name.c_str())));
    }));
  }
  return devices;
}

// A tunnel that is moved goes on sending and receiving in the namespace where it was made. The veth's other
// end shows by which number that is known.
bool leads_to_own_tunnel(const Device& veth, std::map<int, std::vector<Device>>& by_namespace) {
  if (veth.kind != "veth" || !veth.leads_elsewhere) return false;
  std::vector<Device>& far = by_namespace[veth.far_namespace];
  if (far.empty()) far = list_devices_in(veth.far_namespace).value_or(far);
  const auto peer = std::ranges::find(far, veth.far_device, &Device::index);
  return peer != far.end() && std::ranges::any_of(far, [&](const Device& device) {
           return is_tunnel(device) && device.leads_elsewhere && device.far_namespace == peer->far_namespace;
         });
}

// The device itself if it is a bridge, or the bridge below a macvlan. Otherwise 0.
int bridge_under(const Device& device, const std::vector<Device>& devices) {
  if (device.kind == "bridge") return device.index;
  if (device.kind != "macvlan") return 0;
  auto lower = std::ranges::find(devices, device.lower, &Device::index);
  while (lower != devices.end() && lower->kind == "vlan")
    lower = std::ranges::find(devices, lower->lower, &Device::index);
  return lower != devices.end() && lower->kind == "bridge" ? lower->index : 0;
}

// See Role::stack.
class Stacks {
 public:
  explicit Stacks(const std::vector<Device>& devices) {
    for (const Device& device : devices) {
      for (const int other : {device.lower, device.master, device.peer}) {
        const int first = of(device.index);
        if (const int second = of(other); other != 0 && first != second)
          joined_to_[std::max(first, second)] = std::min(first, second);
      }
    }
  }

  [[nodiscard]] int of(int device) const {
    while (joined_to_.contains(device)) device = joined_to_.at(device);
    return device;
  }

 private:
  std::map<int, int> joined_to_;
};

}  // namespace

// There may be very many filters, so they are read only after a change.
void Roles::find(const std::vector<Device>& devices, const std::vector<std::string>& attached) {
  if (!filter_changes_ || netlink::discard_notices(filter_changes_)) {
    if (!filter_changes_)
      filter_changes_ = netlink::subscribe(NETLINK_ROUTE, RTMGRP_TC, "the filters").value_or(Fd());
    const absl::StatusOr<std::set<int>> asked_for = list_asked_for();
    asked_for_ = asked_for.value_or(asked_for_);
    if (!asked_for.ok()) filter_changes_ = Fd();
  }
  std::set<int> attached_bridges;
  for (const Device& device : devices) {
    if (std::ranges::count(attached, device.name) > 0) attached_bridges.insert(bridge_under(device, devices));
  }
  const Stacks stacks(devices);
  std::map<int, std::vector<Device>> by_namespace;
  found_.clear();
  for (const Device& device : devices) {
    const int bridge = device.kind == "bridge" ? device.index : device.master;
    const Role role = found_[device.index] = {
        .link_address = device.link_address,
        .attached_bridge = attached_bridges.contains(bridge) ? static_cast<std::uint32_t>(bridge) : 0,
        .stack = static_cast<std::uint32_t>(stacks.of(device.index)),
        .is_attached = std::ranges::count(attached, device.name) > 0,
        .brings_unwrapped = leads_to_own_tunnel(device, by_namespace),
        .is_asked_for =
            device.type == ARPHRD_ETHER && device.kind != "ifb" && asked_for_.contains(device.index),
        .encrypts = std::ranges::count(kEncryptedKinds, device.kind) > 0};
    if (device.link_address == 0 || device.kind == "macvtap") continue;  // That is its guest's.
    Role& by_address = found_.try_emplace(Role::kByAddress + device.link_address, role).first->second;
    by_address.is_attached |= role.is_attached;
    if (by_address.stack != role.stack) by_address.stack = 0;
  }
  add_shortcuts(devices, attached);
}

void Roles::add_shortcuts(const std::vector<Device>& devices, const std::vector<std::string>& attached) {
  in_flowtables_ = list_flowtable_devices(devices).value_or(in_flowtables_);
  const Shortcuts shortcuts = find_shortcuts(in_flowtables_, devices, attached);
  found_open_ = shortcuts.are_open;
  for (const int device : shortcuts.starts) found_[device].starts_shortcuts = true;
  for (const auto& [underside, upper] : shortcuts.uppers)
    found_[Role::key_of_underside(underside.device, underside.vlan)].upper = upper;
  for (const Device& bridge : devices) {
    found_[bridge.index].hides_vlans =
        bridge.filters_vlans && std::ranges::any_of(devices, [&](const Device& other) {
          return other.kind == "vlan" && other.lower == bridge.index;
        });
  }
}

void Roles::add_fellow(int device, std::uint64_t link_address) {
  found_[Role::key_of_fellow(found_[device].stack, link_address)] = {};
  program_.shared->has_fellows.update(true);
  program_.shared->may_be_fellow(link_address).update(true);
}

bool Roles::needs_incoming_program(int device) {
  return found_[device].attached_bridge != 0 || found_[device].is_asked_for ||
         found_[device].starts_shortcuts;
}

absl::Status Roles::publish() {
  const int map = program_.role_map.get();
  std::erase_if(published_, [&](const auto& entry) {
    return !found_.contains(entry.first) && bpf_map_delete_elem(map, &entry.first) == 0;
  });
  bool has_shortcuts = false;
  for (const auto& [key, role] : found_) {
    if (role.brings_unwrapped) program_.shared->has_tunnels_without_notes.update(true);
    has_shortcuts |= role.starts_shortcuts;
    if (published_.contains(key) && published_[key] == role) continue;
    if (bpf_map_update_elem(map, &key, &role, BPF_ANY) != 0)
      return errno_status("cannot tell the kernel of this machine's devices");
    published_[key] = role;
  }
  program_.shared->has_shortcuts.update(has_shortcuts);
  published_open_ = found_open_;
  return absl::OkStatus();
}

}  // namespace tidegate::attach
