#include "daemon/attach/devices.h"

#include <bpf/bpf.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "base/status.h"
#include "daemon/attach/own_addresses.h"
#include "daemon/attach/pins.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// The kernel does not say when somebody removes a program, or puts another in front of it. So the attached
// devices are looked at this often, or less if there are many, and all the others once in kExitCheckGap.
constexpr Duration kCheckGap = 4ms;
constexpr Duration kGapForEachDevice = 200us;
constexpr Duration kExitCheckGap = 1s;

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

// The hooks of all devices that have no program of tidegate's.
absl::StatusOr<std::vector<Hook>> list_bare_hooks() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  std::vector<Hook> hooks;
  for (const Device& device : devices) {
    for (const Hook::Side side : kSides) {
      const Hook hook{device.index, side};
      if (const auto program = hook.own_program(); program.ok() && !*program) hooks.push_back(hook);
    }
  }
  return hooks;
}

}  // namespace

absl::Status check_devices(const DeviceNames& names) {
  for (const std::string& name : names) TIDEGATE_TRY(find_device(name).status());
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  return check_no_bond_ports(devices, names);
}

absl::Status detach_from_all_devices() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result;
  for (const Device& device : devices) {
    if (const absl::Status status = detach_xdp(device.index); !status.ok())
      result.Update(in_context(device.name, status));
    for (const Hook::Side side : kSides) {
      if (const absl::Status status = Hook{device.index, side}.detach(); !status.ok())
        result.Update(in_context(device.name, status));
    }
  }
  return result;
}

void unpin_unused() {
  const absl::StatusOr<std::vector<Device>> devices = list_devices();
  if (!devices.ok()) return;
  std::vector<Fd> used;
  for (const Device& device : *devices) {
    if (device.name.starts_with("tg-")) continue;  // A TAP goes with its daemon.
    for (const Hook::Side side : kSides) {
      if (Fd program = Hook{device.index, side}.own_program().value_or(Fd()))
        used.push_back(std::move(program));
    }
  }
  unpin_all_but(used);
}

Attachment::Attachment(const Program& program, DeviceNames names, DeviceNames xdp_names)
    : program_(program), names_(std::move(names)), xdp_(program, std::move(xdp_names), names_) {}

absl::Status Attachment::start() {
  TIDEGATE_ASSIGN(changes_,
                  netlink::subscribe(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR,
                                     "the devices"));
  TIDEGATE_ASSIGN(firewall_changes_,
                  netlink::subscribe(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1U), "nftables"));
  TIDEGATE_TRY(publish_own_addresses());
  TIDEGATE_TRY(program_.pin());
  TIDEGATE_TRY(attach_all_or_none());
  unpin_unused();
  is_whole_ = true;
  thread_ = std::jthread(std::bind_front(&Attachment::follow_changes, this));
  return absl::OkStatus();
}

absl::Status Attachment::keep_first(const Hook& hook, const Fd& code, const std::string& name) {
  if (hook.first_id() == id_of(code)) return absl::OkStatus();
  const bool is_incoming = hook.side == Hook::Side::kIncoming;
  const absl::Status status =
      hook.attach(code, is_incoming ? program_.incoming_stand_in : program_.outgoing_stand_in);
  const auto policed = wanted_.attached.find(name);
  if (status.ok() && (wanted_.exits.contains(hook.device) ||
                      (policed != wanted_.attached.end() && policed->second == hook.device))) {
    spdlog::warn("{}: the program had been removed, or another put in front: it is first again", name);
    ++program_.shared->billing_doubts;
  }
  return status.ok() ? status : in_context(name, status);
}

absl::Status Attachment::attach_to(const std::string& name) {
  TIDEGATE_ASSIGN(const int device, find_device(name));
  const Hook incoming{device, Hook::Side::kIncoming};
  TIDEGATE_TRY(keep_first(incoming, program_.incoming, name));
  TIDEGATE_TRY(keep_first({device, Hook::Side::kOutgoing}, program_.outgoing, name));
  // The older kind of queue takes filters for both sides, and puts them all on the incoming one.
  if (incoming.first_id() == id_of(program_.outgoing))
    return absl::FailedPreconditionError(name + ": replace its `ingress` qdisc by `clsact`");
  wanted_.attached[name] = device;
  return absl::OkStatus();
}

absl::Status Attachment::attach_to_exit(const Device& device, const Fd& code) {
  const Hook incoming{device.index, Hook::Side::kIncoming};
  TIDEGATE_TRY(keep_first({device.index, Hook::Side::kOutgoing}, code, device.name));
  if (incoming.first_id() != id_of(code)) {
    if (!unwraps(device) || incoming.first_id() == id_of(program_.unwrapping)) return absl::OkStatus();
    TIDEGATE_TRY(incoming.detach());
    const absl::Status status = incoming.attach(program_.unwrapping, Fd());
    return status.ok() ? status : in_context(device.name, status);
  }
  TIDEGATE_TRY(incoming.detach());
  return absl::FailedPreconditionError(device.name + ": replace its `ingress` qdisc by `clsact`");
}

// It tries all devices, and returns the first failure.
absl::Status Attachment::attach_to_exits() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result = check_no_bond_ports(devices, names_);
  std::set<int> exits;
  for (const Device& device : devices) {
    const Fd* const code = exit_program(program_, device);
    // A device with any other program on its incoming side is attached, or was once, or is one of the TAPs.
    const Fd incoming = Hook{device.index, Hook::Side::kIncoming}.own_program().value_or(Fd());
    if (code == nullptr || (incoming && program_name(incoming) != kUnwrappingName)) continue;
    const absl::Status status = attach_to_exit(device, *code);
    if (status.ok()) exits.insert(device.index);
    // A device that has just been deleted needs no program.
    if (status.ok() || if_nametoindex(device.name.c_str()) == 0) continue;
    result.Update(status);
    if (device.master != 0) ++program_.shared->billing_doubts;  // A bridge leaves the bill to its ports.
  }
  // Any new device may be stacked on an attached one that has no program yet.
  const auto is_bare = [this](const Device& device) {
    return std::ranges::count(names_, device.name) > 0 && wanted_.attached[device.name] != device.index;
  };
  if (std::ranges::any_of(devices, is_bare)) return result;
  wanted_.exits = std::move(exits);
  wanted_.seen.clear();
  for (const Device& device : devices) wanted_.seen.insert(device.index);
  wanted_.own_addresses.clear();
  if (std::ranges::count(devices, "bridge", &Device::kind) == 0) return result;
  for (const OwnAddress& own : own_addresses_)
    wanted_.own_addresses.insert(
        {.family = static_cast<Family>(own.family), .high = own.high, .low = own.low});
  return result;
}

absl::Status Attachment::update_barrier() {
  if (in_force_ == wanted_) return absl::OkStatus();
  TIDEGATE_TRY(set_barrier(wanted_));
  in_force_ = wanted_;
  return absl::OkStatus();
}

absl::Status Attachment::attach_all() {
  for (const std::string& name : names_) TIDEGATE_TRY(attach_to(name));
  TIDEGATE_TRY(attach_to_exits());
  TIDEGATE_TRY(xdp_.update());
  TIDEGATE_TRY(xdp_.detach_others());
  return update_barrier();
}

// A device that an earlier run has policed keeps a program, or its traffic would pass without a cap.
absl::Status Attachment::attach_all_or_none() {
  TIDEGATE_ASSIGN(const std::vector<Hook> bare, list_bare_hooks());
  absl::Status status = attach_all();
  if (!status.ok()) {
    xdp_.detach_all();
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

bool Attachment::is_first_on_attached_devices() const {
  return std::ranges::all_of(wanted_.attached, [this](const auto& device) {
    return Hook{device.second, Hook::Side::kIncoming}.first_id() == id_of(program_.incoming) &&
           Hook{device.second, Hook::Side::kOutgoing}.first_id() == id_of(program_.outgoing);
  });
}

void Attachment::wait_for_change(const std::stop_token& stop) {
  std::array inputs = {pollfd{.fd = changes_.get(), .events = POLLIN},
                       pollfd{.fd = firewall_changes_.get(), .events = POLLIN}};
  const timespec gap = to_timespec(kCheckGap + std::ssize(names_) * kGapForEachDevice);
  for (const Instant end = local_now() + kExitCheckGap; !stop.stop_requested() && local_now() < end;) {
    if (ppoll(inputs.data(), inputs.size(), &gap, nullptr) != 0) return;
    if (is_whole_ && !is_first_on_attached_devices()) return;
  }
}

void Attachment::follow_changes(const std::stop_token& stop) {
  for (; !stop.stop_requested(); wait_for_change(stop)) {
    netlink::discard_notices(changes_);
    if (netlink::discard_notices(firewall_changes_) && !has_barrier()) in_force_ = {};
    absl::Status status = publish_own_addresses();
    for (const std::string& name : names_) status.Update(attach_to(name));
    status.Update(attach_to_exits());
    status.Update(xdp_.update());
    status.Update(update_barrier());
    if (is_whole_.exchange(status.ok()) == status.ok()) continue;
    status.ok() ? spdlog::info("attached to every device again") : spdlog::error("{}", message_of(status));
  }
}

}  // namespace tidegate::attach
