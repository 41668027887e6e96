#include "daemon/attach/exits.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include "base/status.h"
#include "daemon/attach/hook.h"

namespace tidegate::attach {
namespace {

constexpr unsigned kIpv6Gre = 823;  // ARPHRD_IP6GRE, which the C library lacks.

// Null for loopback, and for links whose headers the program cannot read.
const Fd* exit_program(const Program& program, const Device& device) {
  switch (device.type) {
    case ARPHRD_ETHER:
      return &program.ethernet_exit;
    case ARPHRD_NONE:
    case ARPHRD_PPP:
    case ARPHRD_RAWIP:
    case ARPHRD_TUNNEL:
    case ARPHRD_TUNNEL6:
    case ARPHRD_SIT:
    case ARPHRD_IPGRE:
    case kIpv6Gre:
      return &program.ip_exit;
    default:
      return nullptr;
  }
}

// An IFB device queues incoming packets, so those for the machine itself go out of it too.
bool is_ifb(const Device& device) {
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  device.name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&info);
  return ioctl(any.get(), SIOCETHTOOL, &request) == 0 && std::string_view(info.driver) == "ifb";
}

absl::Status watch_exit(const Device& device, const Fd& code) {
  const Hook incoming{device.index, Hook::Side::kIncoming};
  const Hook outgoing{device.index, Hook::Side::kOutgoing};
  if (outgoing.attached_id().value_or(0) == id_of(code) || incoming.attached_id().value_or(0) != 0 ||
      is_ifb(device))
    return absl::OkStatus();
  TIDEGATE_TRY(outgoing.attach(code));
  // The older kind of queue takes filters for both sides, and puts them all on the incoming one.
  if (incoming.attached_id().value_or(0) != id_of(code)) return absl::OkStatus();
  TIDEGATE_TRY(incoming.detach());
  return absl::FailedPreconditionError("replace its `ingress` qdisc by `clsact`");
}

}  // namespace

absl::StatusOr<std::vector<Device>> list_devices() {
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  struct if_nameindex* const first = any ? if_nameindex() : nullptr;
  if (first == nullptr) return errno_status("cannot list this machine's devices");
  std::vector<Device> devices;
  for (const auto* entry = first; entry->if_index != 0; ++entry) {
    ifreq request{};
    std::string_view(entry->if_name).copy(request.ifr_name, IFNAMSIZ - 1);
    if (ioctl(any.get(), SIOCGIFHWADDR, &request) == 0)
      devices.push_back({entry->if_name, static_cast<int>(entry->if_index), request.ifr_hwaddr.sa_family});
  }
  if_freenameindex(first);
  return devices;
}

absl::Status watch_exits(const Program& program) {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result;
  for (const Device& device : devices) {
    const Fd* const code = exit_program(program, device);
    if (code == nullptr) continue;
    const absl::Status status = watch_exit(device, *code);
    // A device that has just been deleted needs no program.
    if (!status.ok() && if_nametoindex(device.name.c_str()) != 0)
      result.Update(in_context(device.name, status));
  }
  return result;
}

}  // namespace tidegate::attach
