#include "daemon/attach/shortcuts.h"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

constexpr std::uint16_t kNamePrefix = 2;  // NFTA_DEVICE_PREFIX, which older headers lack.

// A flowtable goes down through VLANs and bridges. This follows it as far as one tag.
void add_undersides(const Device& device, int vlan, const std::vector<Device>& others,
                    std::vector<Underside>& found) {
  const bool adds_tag = device.kind == "vlan" && vlan == 0 && device.vlan != 0;
  if (!adds_tag && device.kind != "bridge") return;
  for (const Device& lower : others) {
    if (adds_tag ? lower.index != device.lower : lower.master != device.index) continue;
    found.push_back({lower.index, adds_tag ? device.vlan : vlan});
    add_undersides(lower, found.back().vlan, others, found);
  }
}

}  // namespace

Shortcuts find_shortcuts(const std::set<int>& in_flowtables, const std::vector<Device>& devices,
                         const std::vector<std::string>& attached) {
  if (in_flowtables.empty()) return {};
  std::vector<Device> uppers;
  std::vector<Device> others;
  for (const Device& device : devices)
    (std::ranges::count(attached, device.name) > 0 ? uppers : others).push_back(device);
  Shortcuts shortcuts{.starts = in_flowtables};
  for (const Device& upper : uppers) {
    std::vector<Underside> undersides;
    add_undersides(upper, 0, others, undersides);
    for (const Underside& underside : undersides) {
      shortcuts.uppers[underside] = upper.index;
      shortcuts.are_open |= in_flowtables.contains(underside.device);
    }
  }
  // A VLAN device on a port takes its frames before the bridge does.
  for (const Device& vlan : others) {
    if (vlan.kind == "vlan" && shortcuts.uppers.contains({vlan.lower, 0}))
      shortcuts.uppers.try_emplace({vlan.lower, vlan.vlan}, 0);
  }
  return shortcuts.uppers.empty() ? Shortcuts{} : shortcuts;
}

absl::StatusOr<std::set<int>> list_flowtable_devices(const std::vector<Device>& devices) {
  using netlink::find_attribute;
  std::set<int> found;
  const auto take = [&](std::string_view entry) {
    const std::string_view hook =
        find_attribute(entry.substr(std::min(entry.size(), sizeof(nfgenmsg))), NFTA_FLOWTABLE_HOOK);
    for (const std::uint16_t type : {std::uint16_t{NFTA_DEVICE_NAME}, kNamePrefix}) {
      std::string_view rest = find_attribute(hook, NFTA_FLOWTABLE_HOOK_DEVS);
      for (std::string_view value; !(value = find_attribute(rest, type)).empty();) {
        const std::string_view name = netlink::text_of(value);
        for (const Device& device : devices) {
          if (type == kNamePrefix ? device.name.starts_with(name) : device.name == name)
            found.insert(device.index);
        }
        rest.remove_prefix(std::min<std::size_t>(rest.size(), NLA_ALIGN(value.end() - rest.begin())));
      }
    }
  };
  TIDEGATE_TRY(netlink::dump(NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETFLOWTABLE, netlink::bytes_of(nfgenmsg{}),
                             take, NETLINK_NETFILTER));
  return found;
}

}  // namespace tidegate::attach
