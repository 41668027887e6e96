#include "daemon/attach/xdp_ports.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/status.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/links.h"

namespace tidegate::attach {
namespace {

// The kernel's emulation of XDP is slower than tcx, and sees offloaded packets.
constexpr unsigned kInDriver = XDP_FLAGS_DRV_MODE;

struct Present {
  std::uint32_t id = 0;  // 0 if the device has no program.
  OwnProgram own;
};

absl::StatusOr<Present> find_present(int device) {
  std::uint32_t id = 0;
  if (bpf_xdp_query_id(device, kInDriver, &id) != 0) return errno_status("cannot ask for its XDP program");
  return id == 0 ? Present{} : Present{id, find_own_program(id)};
}

// Fails if somebody has changed the device's program since `present` was found, as far as that can be told.
int replace(int device, const Present& present, int code) {
  const bpf_xdp_attach_opts options{.sz = sizeof options,
                                    .old_prog_fd = present.own.code ? present.own.code.get() : 0};
  return bpf_xdp_attach(device, code, kInDriver | (present.id != 0 ? 0 : XDP_FLAGS_UPDATE_IF_NOEXIST),
                        &options);
}

absl::Status attach_xdp(int device, const Fd& code) {
  TIDEGATE_ASSIGN(const Present present, find_present(device));
  if (present.id == id_of(code)) return absl::OkStatus();
  if (present.id != 0 && !present.own) return absl::FailedPreconditionError("it has another XDP program");
  return replace(device, present, code.get()) == 0 ? absl::OkStatus()
                                                   : errno_status("its driver refuses the XDP program");
}

// Only a trial tells. Meanwhile the program passes every packet up, as it knows of no port.
absl::Status try_xdp(int device, const Fd& code) {
  TIDEGATE_ASSIGN(const Present present, find_present(device));
  if (present.own) return absl::OkStatus();
  TIDEGATE_TRY(attach_xdp(device, code));
  return detach_xdp(device);
}

}  // namespace

OwnProgram own_xdp_program(int device) { return find_present(device).value_or(Present{}).own; }

absl::Status detach_xdp(int device) {
  TIDEGATE_ASSIGN(const Present present, find_present(device));
  if (!present.own || replace(device, present, -1) == 0) return absl::OkStatus();
  return errno_status("cannot remove the XDP program");
}

absl::Status XdpPorts::try_out(const std::vector<std::string>& awaited) const {
  for (const std::string& name : names_) {
    if (std::ranges::count(awaited, name) > 0) continue;
    const int device = static_cast<int>(if_nametoindex(name.c_str()));
    if (device == 0) return errno_status("cannot attach to " + name);
    const absl::Status status = try_xdp(device, program_.early);
    if (!status.ok()) return in_context(name, status);
  }
  return absl::OkStatus();
}

absl::StatusOr<int> XdpPorts::open_port(const std::string& name) {
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  const int device = static_cast<int>(if_nametoindex(name.c_str()));
  if (!any || device == 0 || ioctl(any.get(), SIOCGIFHWADDR, &request) != 0)
    return errno_status("cannot use XDP");
  if (request.ifr_hwaddr.sa_family != ARPHRD_ETHER)
    return absl::InvalidArgumentError("XDP needs an Ethernet device");
  TIDEGATE_TRY(attach_xdp(device, program_.early));

  // Of two devices that share a place, one is left to the kernel's own path. So is one that is closed.
  XdpPort& port = wrapped_at(program_.shared->xdp_ports, device);
  if (port.device != 0 && std::cmp_not_equal(port.device.load(), device)) return device;
  const std::uint32_t first = Hook{device, Hook::Side::kIncoming}.first_id();
  if (first != id_of(program_.port_in) && first != id_of(program_.side_in)) {
    port.device = 0;
    return device;
  }
  std::uint64_t address = 0;
  std::memcpy(&address, request.ifr_hwaddr.sa_data, ETH_ALEN);
  port.address.update(address);
  if (ioctl(any.get(), SIOCGIFMTU, &request) != 0) return errno_status("cannot use XDP");
  port.mtu.update(request.ifr_mtu);
  port.faces_members.update(std::ranges::count(facing_members_, name) > 0);
  port.device = device;
  return device;
}

absl::Status XdpPorts::update() {
  absl::Status result;
  std::set<int> devices;
  for (const std::string& name : names_) {
    const absl::StatusOr<int> device = open_port(name);
    device.ok() ? void(devices.insert(*device)) : result.Update(in_context(name, device.status()));
  }
  for (const int device : std::exchange(devices_, devices)) {
    auto listed = static_cast<std::uint32_t>(device);
    if (!devices.contains(device))
      wrapped_at(program_.shared->xdp_ports, device).device.compare_exchange_strong(listed, 0);
  }
  return result;
}

absl::Status XdpPorts::detach_others() const {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result;
  for (const Device& device : devices) {
    if (!device.has_xdp || devices_.contains(device.index)) continue;
    if (const absl::Status status = detach_xdp(device.index); !status.ok())
      result.Update(in_context(device.name, status));
  }
  return result;
}

}  // namespace tidegate::attach
