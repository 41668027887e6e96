#include "daemon/attach/devices.h"

#include <bpf/bpf.h>
#include <ifaddrs.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include "base/status.h"
#include "daemon/attach/exits.h"
#include "daemon/attach/hook.h"

namespace tidegate::attach {
namespace {

// The kernel does not say when somebody removes the program.
constexpr int kCheckGapMs = 1000;

constexpr std::array kSides = {Hook::Side::kIncoming, Hook::Side::kOutgoing};

absl::StatusOr<int> find_device(const std::string& name) {
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (!any || ioctl(any.get(), SIOCGIFHWADDR, &request) != 0) return errno_status("cannot attach to " + name);
  if (request.ifr_hwaddr.sa_family != ARPHRD_ETHER)
    return absl::InvalidArgumentError("cannot attach to " + name + ": it is not an Ethernet device");
  if (ioctl(any.get(), SIOCGIFINDEX, &request) != 0) return errno_status("cannot attach to " + name);
  return request.ifr_ifindex;
}

void add_address(const sockaddr* address, std::set<OwnAddress>& addresses) {
  if (address == nullptr) return;
  if (address->sa_family == AF_INET)
    addresses.emplace(load_address(Family::kIpv4, &reinterpret_cast<const sockaddr_in*>(address)->sin_addr));
  if (address->sa_family == AF_INET6)
    addresses.emplace(
        load_address(Family::kIpv6, &reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr));
}

// Subnets' broadcast addresses are left out, as getifaddrs(3) does not tell them from the addresses of peers.
absl::StatusOr<std::set<OwnAddress>> list_own_addresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return errno_status("cannot list this machine's addresses");
  std::set<OwnAddress> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next)
    add_address(entry->ifa_addr, addresses);
  freeifaddrs(first);
  return addresses;
}

// A socket that is readable after each of the kernel's notices to those netlink groups.
absl::StatusOr<Fd> subscribe(int protocol, std::uint32_t groups, std::string_view subject) {
  Fd notices(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, protocol));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = groups};
  if (!notices || bind(notices.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return errno_status("cannot watch " + std::string(subject));
  return notices;
}

// Returns whether there were any. ENOBUFS stands for some that the kernel had no room for.
bool discard_notices(const Fd& notices) {
  bool any = false;
  while (recv(notices.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) any = true;
  return any;
}

// The hooks of all devices that have no program of tidegate's.
absl::StatusOr<std::vector<Hook>> list_bare_hooks() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  std::vector<Hook> hooks;
  for (const Device& device : devices) {
    for (const Hook::Side side : kSides) {
      const Hook hook{device.index, side};
      if (const auto id = hook.attached_id(); id.ok() && *id == 0) hooks.push_back(hook);
    }
  }
  return hooks;
}

}  // namespace

absl::Status check_devices(const DeviceNames& names) {
  for (const std::string& name : names) TIDEGATE_TRY(find_device(name).status());
  return absl::OkStatus();
}

absl::Status detach_from_all_devices() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result;
  for (const Device& device : devices) {
    for (const Hook::Side side : kSides) {
      if (const absl::Status status = Hook{device.index, side}.detach(); !status.ok())
        result.Update(in_context(device.name, status));
    }
  }
  return result;
}

Attachment::Attachment(const Program& program, DeviceNames names)
    : program_(program),
      names_(std::move(names)),
      stopped_(required(eventfd(0, EFD_CLOEXEC), "cannot watch the devices")) {}

Attachment::~Attachment() {
  thread_.request_stop();
  eventfd_write(stopped_.get(), 1);
}

absl::Status Attachment::start() {
  TIDEGATE_ASSIGN(changes_, subscribe(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR,
                                      "the devices"));
  TIDEGATE_ASSIGN(firewall_changes_, subscribe(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1U), "nftables"));
  TIDEGATE_TRY(publish_own_addresses());
  TIDEGATE_TRY(attach_all_or_none());
  is_whole_ = true;
  thread_ = std::jthread(std::bind_front(&Attachment::follow_changes, this));
  return absl::OkStatus();
}

absl::Status Attachment::attach_to(const std::string& name) {
  TIDEGATE_ASSIGN(const int device, find_device(name));
  for (const Hook::Side side : kSides) {
    const Hook hook{device, side};
    const Fd& code = side == Hook::Side::kIncoming ? program_.incoming : program_.outgoing;
    if (hook.attached_id().value_or(0) == id_of(code)) continue;
    if (const absl::Status status = hook.attach(code); !status.ok()) return in_context(name, status);
  }
  // The older kind of queue takes filters for both sides, and puts them all on the incoming one.
  if (Hook{device, Hook::Side::kIncoming}.attached_id().value_or(0) != id_of(program_.incoming))
    return absl::FailedPreconditionError(name + ": replace its `ingress` qdisc by `clsact`");
  policed_[name] = device;
  return absl::OkStatus();
}

absl::Status Attachment::update_barrier() {
  if (in_barrier_ == policed_) return absl::OkStatus();
  TIDEGATE_TRY(set_barrier(policed_));
  in_barrier_ = policed_;
  return absl::OkStatus();
}

absl::Status Attachment::attach_all() {
  for (const std::string& name : names_) TIDEGATE_TRY(attach_to(name));
  TIDEGATE_TRY(watch_exits(program_));
  return update_barrier();
}

// A device that an earlier run has policed keeps a program, or its traffic would pass without a cap.
absl::Status Attachment::attach_all_or_none() {
  TIDEGATE_ASSIGN(const std::vector<Hook> bare, list_bare_hooks());
  absl::Status status = attach_all();
  if (!status.ok()) {
    for (const Hook& hook : bare) hook.detach().IgnoreError();
  }
  return status;
}

absl::Status Attachment::publish_own_addresses() {
  TIDEGATE_ASSIGN(const std::set<OwnAddress> present, list_own_addresses());
  const int map = program_.own_address_map.get();
  std::erase_if(own_addresses_, [&](const OwnAddress& address) {
    return !present.contains(address) && bpf_map_delete_elem(map, &address) == 0;
  });
  for (const OwnAddress& address : present) {
    if (own_addresses_.contains(address)) continue;
    const char nothing = 0;
    if (bpf_map_update_elem(map, &address, &nothing, BPF_ANY) != 0)
      return errno_status("cannot tell the kernel this machine's addresses");
    wrapped_at(program_.shared->may_be_own, address.hash()).set(true);
    own_addresses_.insert(address);
  }
  return absl::OkStatus();
}

void Attachment::follow_changes(const std::stop_token& stop) {
  std::array inputs = {pollfd{.fd = changes_.get(), .events = POLLIN},
                       pollfd{.fd = firewall_changes_.get(), .events = POLLIN},
                       pollfd{.fd = stopped_.get(), .events = POLLIN}};
  for (; !stop.stop_requested(); poll(inputs.data(), inputs.size(), kCheckGapMs)) {
    discard_notices(changes_);
    if (discard_notices(firewall_changes_) && !has_barrier()) in_barrier_.clear();
    absl::Status status = publish_own_addresses();
    for (const std::string& name : names_) status.Update(attach_to(name));
    status.Update(watch_exits(program_));
    status.Update(update_barrier());
    if (is_whole_.exchange(status.ok()) == status.ok()) continue;
    status.ok() ? spdlog::info("attached to every device again") : spdlog::error("{}", message_of(status));
  }
}

}  // namespace tidegate::attach
