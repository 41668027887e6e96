#include "daemon/attach/xdp_features.h"

#include <linux/genetlink.h>
#include <net/if.h>

#include <set>

#include "base/status.h"
#include "net/netlink.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

using netlink::find_attribute, netlink::text_of, netlink::value_of;

// From linux/netdev.h, which is newer than Debian 12's headers.
constexpr std::uint8_t kGetDevice = 1;
constexpr std::uint16_t kIndex = 1;
constexpr std::uint16_t kFeatures = 3;
constexpr std::uint64_t kTakesFrames = 4;

absl::Status list(std::uint16_t family, std::uint8_t command,
                  absl::FunctionRef<void(std::string_view)> take) {
  const auto take_attributes = [&](std::string_view entry) {
    take(entry.substr(std::min(entry.size(), sizeof(genlmsghdr))));
  };
  return netlink::dump(family, netlink::bytes_of(genlmsghdr{.cmd = command, .version = 1}), take_attributes,
                       NETLINK_GENERIC);
}

}  // namespace

XdpFeatures::XdpFeatures() {
  const auto take = [this](std::string_view family) {
    if (text_of(find_attribute(family, CTRL_ATTR_FAMILY_NAME)) != "netdev") return;
    family_ = value_of<std::uint16_t>(find_attribute(family, CTRL_ATTR_FAMILY_ID));
    const std::string_view first_group = find_attribute(find_attribute(family, CTRL_ATTR_MCAST_GROUPS), 1);
    group_ = value_of<int>(find_attribute(first_group, CTRL_ATTR_MCAST_GRP_ID));
  };
  list(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, take).IgnoreError();
}

Fd XdpFeatures::subscribe() const {
  Fd notices = netlink::subscribe(NETLINK_GENERIC, 0, "the drivers").value_or(Fd());
  return notices && set_option(notices, SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, group_) ? std::move(notices)
                                                                                     : Fd();
}

absl::Status XdpFeatures::check_take_frames(const std::vector<std::string>& devices) const {
  if (family_ == 0) return absl::OkStatus();
  std::set<unsigned> refusing;
  TIDEGATE_TRY(list(family_, kGetDevice, [&](std::string_view device) {
    if ((value_of<std::uint64_t>(find_attribute(device, kFeatures)) & kTakesFrames) == 0)
      refusing.insert(value_of<unsigned>(find_attribute(device, kIndex)));
  }));
  for (const std::string& name : devices) {
    if (refusing.contains(if_nametoindex(name.c_str())))
      return absl::FailedPreconditionError(name + ": its driver takes no frames from XDP");
  }
  return absl::OkStatus();
}

}  // namespace tidegate::attach
