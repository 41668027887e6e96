#include "bump/linux_device.h"

#include <fmt/core.h>
#include <linux/ethtool.h>
#include <linux/if_ether.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace tidegate::bump {
namespace {

constexpr unsigned kLinkHeaderBytes = ETH_HLEN + 8;  // With two VLAN tags.

// NOLINTBEGIN(cppcoreguidelines-pro-type-union-access): the kernel's interface.
class Device {
 public:
  explicit Device(unsigned index) : exists_(if_indextoname(index, request.ifr_name) != nullptr) {}

  [[nodiscard]] bool call(unsigned long command) {
    return exists_ && ioctl(socket_.get(), command, &request) == 0;
  }

  [[nodiscard]] bool ethtool(auto& command) {
    request.ifr_data = reinterpret_cast<char*>(&command);
    return call(SIOCETHTOOL);
  }

  ifreq request{};

 private:
  bool exists_;
  Fd socket_{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
};

}  // namespace

// An abstract socket's name belongs to the network namespace, as the device does, and ends with its process.
absl::StatusOr<Fd> reserve_linux_device(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  ("tidegate-wire/" + name).copy(&address.sun_path[1], sizeof address.sun_path - 1);
  Fd mark(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(mark.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) return mark;
  if (errno == EADDRINUSE) return absl::FailedPreconditionError("another wire server has " + name);
  return errno_status("cannot reserve " + name);
}

absl::Status check_linux_queues(unsigned index, unsigned queues) {
  Device device(index);
  const std::string name = device.request.ifr_name;
  if (ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS}; device.ethtool(channels)) {
    if (const unsigned own = channels.combined_count + channels.rx_count; own > queues) {
      return absl::InvalidArgumentError(
          fmt::format("{0} has {1} receive queues, and each needs a thread: set `threads` to {1}, or lower "
                      "their number with `ethtool -L {0}`",
                      name, own));
    }
  }
  return absl::OkStatus();
}

absl::Status prepare_linux_device(unsigned index, unsigned longest_frame) {
  Device device(index);
  const std::string name = device.request.ifr_name;
  if (!device.call(SIOCGIFMTU)) return errno_status("cannot read the MTU of " + name);
  if (device.request.ifr_mtu + kLinkHeaderBytes > longest_frame) {
    return absl::InvalidArgumentError(fmt::format("{} has an MTU of {}, and such a port takes {} at most",
                                                  name, device.request.ifr_mtu,
                                                  longest_frame - kLinkHeaderBytes));
  }

  // Otherwise the card takes VLAN tags out, and joins segments.
  constexpr std::uint32_t kOffloads = ETH_FLAG_RXVLAN | ETH_FLAG_LRO;
  if (ethtool_value flags{.cmd = ETHTOOL_GFLAGS}; device.ethtool(flags) && (flags.data & kOffloads) != 0) {
    flags = {.cmd = ETHTOOL_SFLAGS, .data = flags.data & ~kOffloads};
    if (!device.ethtool(flags)) return errno_status("cannot turn off rxvlan and lro on " + name);
  }
  if (!device.call(SIOCGIFFLAGS)) return errno_status("cannot read the state of " + name);
  device.request.ifr_flags |= IFF_UP;
  return device.call(SIOCSIFFLAGS) ? absl::OkStatus() : errno_status("cannot bring up " + name);
}

std::optional<LinuxLink> link_of_linux_device(unsigned index) {
  Device device(index);
  if (!device.call(SIOCGIFMTU)) return std::nullopt;
  const unsigned longest_frame = device.request.ifr_mtu + ETH_HLEN + 4;  // Linux allows for one tag.
  return LinuxLink{device.call(SIOCGIFFLAGS) && (device.request.ifr_flags & IFF_RUNNING) != 0, longest_frame};
}
// NOLINTEND(cppcoreguidelines-pro-type-union-access)

}  // namespace tidegate::bump
