#include "daemon/attach/xdp_obstacles.h"

#include <fmt/core.h>
#include <linux/fib_rules.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <linux/xfrm.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/status.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/links.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

using netlink::find_attribute, netlink::number_of, netlink::text_of, netlink::value_of;

// Devices get these by default. They share a link, and limit nobody.
constexpr std::array<std::string_view, 7> kHarmlessQdiscs = {"noop",     "noqueue", "mq",    "pfifo_fast",
                                                             "fq_codel", "fq",      "clsact"};

int setting(std::string_view family, std::string_view device, std::string_view name) {
  int value = 0;
  std::ifstream(fmt::format("/proc/sys/net/{}/conf/{}/{}", family, device, name)) >> value;
  return value;
}

// 0 is off, 1 strict and 2 loose.
int rp_filter(const std::string& device) {
  return std::max(setting("ipv4", "all", "rp_filter"), setting("ipv4", device, "rp_filter"));
}

absl::Status check_device(Family family, const Device& device) {
  const bool is_ipv4 = family == Family::kIpv4;
  if (is_ipv4
          ? setting("ipv4", device.name, "forwarding") == 0
          : setting("ipv6", "all", "forwarding") == 0 || setting("ipv6", device.name, "disable_ipv6") != 0)
    return absl::FailedPreconditionError("forwarding is off");
  if (is_ipv4 && rp_filter(device.name) == 1) return absl::FailedPreconditionError("rp_filter is strict");
  if (!is_ipv4 && setting("ipv6", device.name, "mtu") < device.mtu)
    return absl::FailedPreconditionError("IPv6 has an MTU of its own");
  if (device.master != 0) return absl::FailedPreconditionError("it is a port of another device");
  for (const Hook::Side side : {Hook::Side::kIncoming, Hook::Side::kOutgoing}) {
    TIDEGATE_ASSIGN(const std::size_t filters, (Hook{device.index, side}.count_all()));
    const bool has_own =
        side == Hook::Side::kOutgoing || (filters > 0 && Hook{device.index, side}.own_program());
    if (filters > (has_own ? 1 : 0))
      return absl::FailedPreconditionError("it has other tc filters or programs");
  }
  return absl::OkStatus();
}

absl::Status check_qdiscs(const std::vector<Device>& devices) {
  absl::Status result;
  TIDEGATE_TRY(netlink::list(RTM_GETQDISC, tcmsg{}, [&](const tcmsg& qdisc, std::string_view attributes) {
    const auto device = std::ranges::find(devices, qdisc.tcm_ifindex, &Device::index);
    const std::string_view kind = text_of(find_attribute(attributes, TCA_KIND));
    if (device != devices.end() && std::ranges::count(kHarmlessQdiscs, kind) == 0)
      result = absl::FailedPreconditionError(fmt::format("{}: it has the qdisc {}", device->name, kind));
  }));
  return result;
}

// The kernel starts with a rule for each of its three tables, and marks those as its own.
absl::Status check_rules(Family family) {
  bool has_main = false;
  bool has_others = false;
  const auto take = [&](const fib_rule_hdr& rule, std::string_view attributes) {
    has_main |= rule.table == RT_TABLE_MAIN;
    has_others |= value_of<std::uint8_t>(find_attribute(attributes, FRA_PROTOCOL)) != RTPROT_KERNEL ||
                  rule.table < RT_TABLE_DEFAULT;
  };
  TIDEGATE_TRY(netlink::list(RTM_GETRULE, fib_rule_hdr{.family = number_of(family)}, take));
  return has_main && !has_others ? absl::OkStatus()
                                 : absl::FailedPreconditionError("the machine has routing rules of its own");
}

// Policies for incoming packets, and those of single sockets, are only about the machine's own traffic.
absl::Status check_ipsec(Family family) {
  bool applies = false;
  const auto take_policy = [&](std::string_view entry) {
    const auto policy = value_of<xfrm_userpolicy_info>(entry);
    applies |= policy.sel.family == number_of(family) &&
               (policy.dir == XFRM_POLICY_OUT || policy.dir == XFRM_POLICY_FWD);
  };
  const auto take_defaults = [&](std::string_view entry) {
    const auto defaults = value_of<xfrm_userpolicy_default>(entry);
    applies |= defaults.fwd == XFRM_USERPOLICY_BLOCK || defaults.out == XFRM_USERPOLICY_BLOCK;
  };
  const absl::Status status = netlink::dump(XFRM_MSG_GETPOLICY, {}, take_policy, NETLINK_XFRM);
  if (absl::IsUnimplemented(status)) return absl::OkStatus();  // The kernel has no IPsec.
  TIDEGATE_TRY(status);
  TIDEGATE_TRY(netlink::dump(XFRM_MSG_GETDEFAULT, netlink::bytes_of(xfrm_userpolicy_default{}), take_defaults,
                             NETLINK_XFRM));
  return applies ? absl::FailedPreconditionError("the machine has an IPsec policy") : absl::OkStatus();
}

// Whether it is a chain of the operator's own that a routed packet passes.
bool is_on_the_way(Family family, std::uint8_t its_family, std::string_view chain) {
  const std::string_view hook = find_attribute(chain, NFTA_CHAIN_HOOK);
  if (hook.empty() || text_of(find_attribute(chain, NFTA_CHAIN_TABLE)) == "tidegate") return false;
  const std::uint32_t number = be32toh(value_of<std::uint32_t>(find_attribute(hook, NFTA_HOOK_HOOKNUM)));
  return its_family == NFPROTO_NETDEV || ((its_family == NFPROTO_INET || its_family == number_of(family)) &&
                                          number != NF_INET_LOCAL_IN && number != NF_INET_LOCAL_OUT);
}

// A chain that has no rules and accepts all is common, and harmless. But one for NAT goes on translating the
// flows that it knows.
absl::Status check_chain(const nfgenmsg& header, std::string_view chain) {
  const std::string_view table = text_of(find_attribute(chain, NFTA_CHAIN_TABLE));
  const std::string_view name = text_of(find_attribute(chain, NFTA_CHAIN_NAME));
  const std::string its_rules = netlink::bytes_of(header) + netlink::text_attribute(NFTA_RULE_TABLE, table) +
                                netlink::text_attribute(NFTA_RULE_CHAIN, name);
  bool acts = be32toh(value_of<std::uint32_t>(find_attribute(chain, NFTA_CHAIN_POLICY))) != NF_ACCEPT ||
              text_of(find_attribute(chain, NFTA_CHAIN_TYPE)) == "nat";
  TIDEGATE_TRY(netlink::dump(
      NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETRULE, its_rules, [&](std::string_view) { acts = true; },
      NETLINK_NETFILTER));
  if (!acts) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the firewall has the chain `{}` in the table `{}`", name, table));
}

absl::Status check_nftables(Family family) {
  absl::Status result;
  const auto take = [&](std::string_view entry) {
    const auto header = value_of<nfgenmsg>(entry);
    entry.remove_prefix(std::min(sizeof header, entry.size()));
    if (result.ok() && is_on_the_way(family, header.nfgen_family, entry)) result = check_chain(header, entry);
  };
  TIDEGATE_TRY(netlink::dump(NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETCHAIN, netlink::bytes_of(nfgenmsg{}),
                             take, NETLINK_NETFILTER));
  return result;
}

// Only root may list those tables, and asking for one would make it. Others go by the loaded modules.
absl::Status check_legacy_iptables(Family family) {
  const char* const ip = family == Family::kIpv4 ? "ip" : "ip6";
  const auto is_loaded = [&](const char* table) {
    return access(fmt::format("/sys/module/{}table_{}", ip, table).c_str(), F_OK) == 0;
  };
  std::ifstream names(fmt::format("/proc/net/{}_tables_names", ip));
  if (names ? names.peek() == EOF
            : std::ranges::none_of(std::array{"filter", "nat", "mangle", "raw", "security"}, is_loaded))
    return absl::OkStatus();
  return absl::FailedPreconditionError("the machine has tables of iptables-legacy");
}

}  // namespace

absl::Status check_no_obstacle(Family family, const std::vector<std::string>& devices) {
  TIDEGATE_TRY(check_ipsec(family));
  TIDEGATE_TRY(check_nftables(family));
  TIDEGATE_TRY(check_legacy_iptables(family));
  TIDEGATE_TRY(check_rules(family));
  TIDEGATE_ASSIGN(std::vector<Device> named, list_devices());
  std::erase_if(named, [&](const Device& device) { return std::ranges::count(devices, device.name) == 0; });
  for (const std::string& name : devices) {
    if (std::ranges::count(named, name, &Device::name) == 0)
      return absl::FailedPreconditionError("no device has the main name " + name);
  }
  for (const Device& device : named) {
    if (const absl::Status status = check_device(family, device); !status.ok())
      return in_context(device.name, status);
  }
  return check_qdiscs(named);
}

std::vector<std::size_t> read_unannounced(const std::vector<std::string>& devices) {
  std::vector<std::size_t> numbers;
  for (const Family family : {Family::kIpv4, Family::kIpv6})
    numbers.push_back(check_legacy_iptables(family).ok() ? 0 : 1);
  for (const std::string& name : devices) {
    numbers.push_back(setting("ipv6", name, "mtu"));
    const auto index = static_cast<int>(if_nametoindex(name.c_str()));
    for (const Hook::Side side : {Hook::Side::kIncoming, Hook::Side::kOutgoing})
      numbers.push_back(Hook{index, side}.count_all().value_or(0));
  }
  return numbers;
}

bool checks_sources(const std::vector<std::string>& devices) {
  return std::ranges::any_of(devices, [](const std::string& device) { return rp_filter(device) != 0; });
}

}  // namespace tidegate::attach
