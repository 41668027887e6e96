#include "daemon/attach/collectors.h"

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <sys/socket.h>

#include <array>
#include <map>

#include "absl/strings/match.h"
#include "base/status.h"
#include "base/time.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

using netlink::find_attribute, netlink::text_of;

constexpr Duration kListingPatience = 10ms;

// A `dup` takes its address and its device from the expressions just before it.
void read_rule(const nfgenmsg& header, std::string_view rule, Collectors& found) {
  const auto add = [&](std::string_view bytes) {
    const auto address = netlink::value_of<std::array<std::byte, 16>>(bytes);
    if (!bytes.empty())
      found.neighbours.insert(
          load_address(header.nfgen_family == NFPROTO_IPV4 ? Family::kIpv4 : Family::kIpv6, address.data()));
  };
  std::map<std::string_view, std::string_view> registers;
  std::string_view rest = find_attribute(rule, NFTA_RULE_EXPRESSIONS);
  for (std::string_view step; !(step = find_attribute(rest, NFTA_LIST_ELEM)).empty();
       rest = std::string_view(step.end(), rest.end())) {
    const std::string_view name = text_of(find_attribute(step, NFTA_EXPR_NAME));
    const std::string_view data = find_attribute(step, NFTA_EXPR_DATA);
    if (name == "immediate") {
      registers[find_attribute(data, NFTA_IMMEDIATE_DREG)] =
          find_attribute(find_attribute(data, NFTA_IMMEDIATE_DATA), NFTA_DATA_VALUE);
      continue;
    }
    if (name == "dup") add(registers[find_attribute(data, NFTA_DUP_SREG_ADDR)]);
    if (name == "dup" && header.nfgen_family == NFPROTO_NETDEV)
      found.devices.insert(netlink::value_of<int>(registers[find_attribute(data, NFTA_DUP_SREG_DEV)]));
    if (name == "target" && text_of(find_attribute(data, NFTA_TARGET_NAME)) == "TEE")
      add(find_attribute(data, NFTA_TARGET_INFO));
    registers.clear();
  }
}

absl::StatusOr<Collectors> list_collectors() {
  Collectors found;
  const auto take = [&](std::string_view entry) {
    if (entry.size() > sizeof(nfgenmsg))
      read_rule(netlink::value_of<nfgenmsg>(entry), entry.substr(sizeof(nfgenmsg)), found);
  };
  TIDEGATE_TRY(netlink::dump(NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETRULE, netlink::bytes_of(nfgenmsg{}),
                             take, NETLINK_NETFILTER));
  return found;
}

}  // namespace

// The notice of a rule has the names of its expressions.
bool CollectorWatch::may_have_changed() {
  if (!changes_) {
    changes_ =
        netlink::subscribe(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1U), "nftables").value_or(Fd());
    return true;
  }
  std::array<char, 16'384> buffer{};
  for (bool has_changed = false;;) {
    const ssize_t size = recv(changes_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) return has_changed;
    const absl::string_view notices(buffer.data(), std::max<ssize_t>(size, 0));
    has_changed |= size < 0 || absl::StrContains(notices, "dup") || absl::StrContains(notices, "TEE");
  }
}

const Collectors& CollectorWatch::find() {
  const bool begins = !listing_.valid() && may_have_changed();
  if (begins) listing_ = std::async(std::launch::async, list_collectors);
  if (listing_.valid() &&
      listing_.wait_for(begins ? kListingPatience : Duration()) == std::future_status::ready) {
    const absl::StatusOr<Collectors> listed = listing_.get();
    found_ = listed.value_or(found_);
    if (!listed.ok()) changes_ = Fd();
  }
  return found_;
}

}  // namespace tidegate::attach
