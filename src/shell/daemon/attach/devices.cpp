#include "daemon/attach/devices.h"

#include <bpf/bpf.h>
#include <fmt/ranges.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/status.h"
#include "daemon/attach/own_addresses.h"
#include "daemon/attach/pins.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// The kernel does not say when somebody removes a program, or puts another in front of it. So the attached
// devices are looked at this often, or less if there are many, with one of the others each time. All are
// looked at once in kExitCheckGap.
constexpr Duration kCheckGap = 4ms;
constexpr Duration kGapForEachDevice = 200us;
constexpr Duration kExitCheckGap = 1s;

constexpr std::array kSides = {Hook::Side::kIncoming, Hook::Side::kOutgoing};

// Nothing if there is no such device.
std::optional<ifreq> ask_about(const std::string& name, unsigned long question) {
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return any && ioctl(any.get(), question, &request) == 0 ? std::optional(request) : std::nullopt;
}

bool has_link(const std::string& name) {
  return (static_cast<unsigned>(ask_about(name, SIOCGIFFLAGS).value_or(ifreq{}).ifr_flags) & IFF_RUNNING) !=
         0;
}

struct Found {
  int index = 0;
  std::string main_name;
};

absl::StatusOr<Found> find_device(const std::string& name) {
  const std::optional<ifreq> address = ask_about(name, SIOCGIFHWADDR);
  if (!address) return errno_status("cannot attach to " + name);
  if (address->ifr_hwaddr.sa_family != ARPHRD_ETHER)
    return absl::InvalidArgumentError("cannot attach to " + name + ": it is not an Ethernet device");
  const unsigned index = if_nametoindex(name.c_str());
  std::array<char, IFNAMSIZ> main_name{};
  if (if_indextoname(index, main_name.data()) == nullptr) return errno_status("cannot attach to " + name);
  return Found{static_cast<int>(index), main_name.data()};
}

bool is_tap(const Device& device) { return device.kind == "tun" && device.name.starts_with("tg-s"); }

std::vector<OwnProgram> own_programs_of(const Device& device) {
  std::vector<OwnProgram> programs;
  std::ranges::transform(kSides, std::back_inserter(programs),
                         [&](Hook::Side side) { return Hook{device.index, side}.own_program(); });
  if (device.has_xdp) programs.push_back(own_xdp_program(device.index));
  std::erase_if(programs, std::logical_not());
  return programs;
}

// A program that goes with its device into a container keeps all of its memory for as long as that runs.
// Such a device is moved before it is first up, so until then it is left to the barrier.
bool may_yet_be_moved(const Device& device) {
  const Hook hook{device.index, Hook::Side::kOutgoing};
  return device.master == 0 && !device.is_up && hook.is_tcx() && !hook.own_program();
}

}  // namespace

absl::Status resolve_devices(DeviceNames& names) {
  for (std::string& name : names) {
    if (if_nametoindex(name.c_str()) == 0 && was_attached(name)) continue;
    TIDEGATE_ASSIGN(const Found device, find_device(name));
    name = device.main_name;
  }
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  return check_attachable(devices, names);
}

bool is_any_up_without_programs(const DeviceNames& names) {
  return std::ranges::any_of(names, [](const std::string& name) {
    const int device = static_cast<int>(if_nametoindex(name.c_str()));
    return has_link(name) && !Hook{device, Hook::Side::kIncoming}.own_program();
  });
}

absl::Status check_no_server_runs() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  const auto tap = std::ranges::find_if(devices, is_tap);
  if (tap == devices.end()) return absl::OkStatus();
  const std::string rest = tap->name.substr(std::strlen("tg-"));
  return absl::FailedPreconditionError(rest.substr(0, rest.find_first_of("-_")) +
                                       " is running on this machine: stop it first");
}

absl::StatusOr<bool> detach_from_all_devices() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result;
  bool were_any = false;
  EarlierMemory earlier;
  for (const Device& device : devices) {
    if (own_programs_of(device).empty()) continue;
    were_any = true;
    absl::Status status = detach_xdp(device.index);
    for (const Hook::Side side : kSides) status.Update(Hook{device.index, side}.detach());
    if (!status.ok()) result.Update(in_context(device.name, status));
  }
  TIDEGATE_TRY(result);
  earlier.retire();
  return were_any;
}

void unpin_unused() {
  const absl::StatusOr<std::vector<Device>> devices = list_devices();
  if (!devices.ok()) return;
  std::vector<Fd> used;
  for (const Device& device : *devices) {
    if (is_tap(device)) continue;  // It goes with its daemon.
    for (OwnProgram& program : own_programs_of(device)) {
      if (program.code) used.push_back(std::move(program.code));
    }
  }
  unpin_all_but(used);
}

Attachment::Attachment(const Program& program, DeviceNames names, DeviceNames xdp_names)
    : program_(program), names_(std::move(names)), xdp_(program, std::move(xdp_names), names_) {
  for (const std::string& name : names_) wanted_.attached[name] = 0;
}

absl::Status Attachment::prepare() {
  TIDEGATE_ASSIGN(changes_,
                  netlink::subscribe(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR,
                                     "the devices"));
  if (!Hook{static_cast<int>(if_nametoindex("lo"))}.is_tcx()) {
    TIDEGATE_ASSIGN(filter_changes_, netlink::subscribe(NETLINK_ROUTE, RTMGRP_TC, "the filters"));
  }
  TIDEGATE_ASSIGN(firewall_changes_,
                  netlink::subscribe(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1U), "nftables"));
  TIDEGATE_TRY(publish_own_addresses());
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  find_roles(devices);
  TIDEGATE_TRY(program_.pin());
  for (const std::string& name : names_) {
    if (if_nametoindex(name.c_str()) == 0) continue;
    TIDEGATE_ASSIGN(const Found device, find_device(name));
    for (const Hook::Side side : kSides) {
      if (const absl::Status status = Hook{device.index, side}.try_out(); !status.ok())
        return in_context(name, status);
    }
  }
  TIDEGATE_TRY(xdp_.try_out());
  return check_barrier(names_);
}

absl::Status Attachment::try_out_exits() const {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  for (const Device& device : devices) {
    const Hook hook{device.index, Hook::Side::kOutgoing};
    if (!device.is_up || exit_program(program_, device) == nullptr || hook.is_tcx()) continue;
    const absl::Status status = hook.try_out();
    if (!status.ok() && if_nametoindex(device.name.c_str()) != 0) return in_context(device.name, status);
  }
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
  TIDEGATE_ASSIGN(const Found device, find_device(name));
  if (device.main_name != name)
    return absl::FailedPreconditionError(name + " has been renamed to " + device.main_name);
  TIDEGATE_TRY(keep_first({device.index, Hook::Side::kIncoming}, program_.port_in, name));
  TIDEGATE_TRY(keep_first({device.index, Hook::Side::kOutgoing}, program_.port_out, name));
  wanted_.attached[name] = device.index;
  return absl::OkStatus();
}

absl::Status Attachment::watch_incoming(const Device& device) {
  const Hook incoming{device.index, Hook::Side::kIncoming};
  if (incoming.first_id() == id_of(program_.side_in)) return absl::OkStatus();
  // Detaching takes tens of milliseconds, where replacing an earlier daemon's program does not.
  if (id_of(incoming.own_program().code) == id_of(program_.side_in)) TIDEGATE_TRY(incoming.detach());
  const absl::Status status = incoming.attach(program_.side_in, Fd());
  return status.ok() ? absl::OkStatus() : in_context(device.name, status);
}

// An earlier daemon's programs would not know this one's notes on the machine's own packets.
absl::Status Attachment::keep_closed(const Device& device) {
  const Hook incoming{device.index, Hook::Side::kIncoming};
  if (has_begun_ || std::ranges::count(names_, device.name) > 0) return absl::OkStatus();
  TIDEGATE_TRY(keep_first(incoming, program_.incoming_stand_in, device.name));
  return keep_first({device.index, Hook::Side::kOutgoing}, program_.outgoing_stand_in, device.name);
}

void Attachment::find_roles(const std::vector<Device>& devices) {
  for (const Device& device : devices) {
    const auto master = std::ranges::find(devices, device.master, &Device::index);
    const bool is_bridged = master != devices.end() && master->kind == "bridge";
    constexpr std::array kInners = {"bridge", "vlan", "bond", "team", "macvlan", "ipvlan", "vrf", "ifb"};
    DeviceFacts facts{is_bridged ? master->link_address : device.link_address};
    if (device.type != ARPHRD_ETHER) facts.traits |= kBare;
    if (!device.leads_elsewhere && (std::ranges::count(kInners, device.kind) > 0 || is_tunnel(device) || device.peer != 0))
      facts.traits |= kInner;
    if (is_tunnel(device)) facts.traits |= kWraps;
    if (device.kind == "ifb") facts.traits |= kReturns;
    if (is_bridged) facts.traits |= kBridged;
    program_.describe(device.index, facts).IgnoreError();
  }
}

// It tries all devices, and returns the first failure.
absl::Status Attachment::attach_to_exits() {
  TIDEGATE_ASSIGN(std::vector<Device> devices, list_devices());
  absl::Status result = check_attachable(devices, names_);
  find_roles(devices);
  std::erase_if(devices, [this](const Device& device) {
    return exit_program(program_, device) != nullptr && std::ranges::count(names_, device.name) == 0 &&
           may_yet_be_moved(device);
  });
  // An earlier daemon's exit programs drop this one's packets, so all of those are replaced first.
  std::vector<std::pair<const Device&, absl::Status>> tried;
  for (const Device& device : devices) {
    const Fd* const code = exit_program(program_, device);
    // A device with any other program on its incoming side is attached, or was once, or is one of the TAPs.
    const OwnProgram incoming = Hook{device.index, Hook::Side::kIncoming}.own_program();
    if (incoming && incoming.name != kSideInName) {
      if (!is_tap(device)) result.Update(keep_closed(device));
      continue;
    }
    if (code == nullptr || is_tap(device)) continue;  // A successor's TAP may have no program yet.
    tried.emplace_back(device, keep_first({device.index, Hook::Side::kOutgoing}, *code, device.name));
  }
  std::set<int> exits;
  for (auto& [device, status] : tried) {
    if (status.ok()) status = watch_incoming(device);
    if (status.ok()) exits.insert(device.index);
    // A device that is down, or has just been deleted, needs no program.
    if (status.ok() || !device.is_up || if_nametoindex(device.name.c_str()) == 0) continue;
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
  wanted_.has_vrf = std::ranges::count(devices, "vrf", &Device::kind) > 0;
  wanted_.own_addresses.clear();
  if (std::ranges::count(devices, "bridge", &Device::kind) == 0) return result;
  wanted_.own_addresses = own_addresses_;
  return result;
}

// It does all that it can, and returns the first failure.
absl::Status Attachment::attach_all() {
  netlink::discard_notices(changes_);
  if (filter_changes_) netlink::discard_notices(filter_changes_);
  const bool has_firewall_changed = netlink::discard_notices(firewall_changes_);
  absl::Status status = publish_own_addresses();
  for (const std::string& name : names_) status.Update(attach_to(name));
  status.Update(attach_to_exits());
  status.Update(xdp_.update());
  if (!has_begun_) status.Update(xdp_.detach_others());
  status.Update(barrier_.keep(wanted_, has_firewall_changed));
  return status;
}

// The firewall takes a bridge for the device of frames between its ports too, which its programs never see.
absl::Status Attachment::shut() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  for (const auto& [name, index] : wanted_.attached) wanted_.shut.insert(index);
  for (const Device& device : devices) {
    if (device.kind == "bridge") wanted_.shut.erase(device.index);
  }
  return barrier_.keep(wanted_, /*has_firewall_changed=*/true);
}

absl::Status Attachment::publish_own_addresses() {
  TIDEGATE_ASSIGN(device_addresses_, list_device_addresses());
  TIDEGATE_ASSIGN(const std::set<Prefix> present, list_own_addresses(device_addresses_));
  const int map = program_.own_address_map.get();
  std::erase_if(own_addresses_, [&](const Prefix& address) {
    const TrieKey key(address);
    return !present.contains(address) && bpf_map_delete_elem(map, &key) == 0;
  });
  for (const Prefix& address : present) {
    if (own_addresses_.contains(address)) continue;
    const TrieKey key(address);
    const char nothing = 0;
    if (bpf_map_update_elem(map, &key, &nothing, BPF_ANY) != 0)
      return errno_status("cannot tell the kernel this machine's addresses");
    program_.shared->own_filter.add(address);
    own_addresses_.insert(address);
  }
  return absl::OkStatus();
}

bool Attachment::is_first_on_attached_devices() const {
  return std::ranges::all_of(wanted_.attached, [this](const auto& device) {
    return Hook{device.second, Hook::Side::kIncoming}.first_id() == id_of(program_.port_in) &&
           Hook{device.second, Hook::Side::kOutgoing}.first_id() == id_of(program_.port_out);
  });
}

bool Attachment::is_first_on_next_exit() {
  if (wanted_.exits.empty()) return true;
  const auto next = wanted_.exits.upper_bound(checked_exit_);
  checked_exit_ = next == wanted_.exits.end() ? *wanted_.exits.begin() : *next;
  return static_cast<bool>(find_own_program(Hook{checked_exit_, Hook::Side::kOutgoing}.first_id()));
}

void Attachment::wait_for_change(const std::stop_token& stop) {
  // A try that fails changes filters itself, and must not bring on the next at once.
  std::array inputs = {pollfd{.fd = changes_.get(), .events = POLLIN},
                       pollfd{.fd = is_whole_ ? filter_changes_.get() : -1, .events = POLLIN},
                       pollfd{.fd = firewall_changes_.get(), .events = POLLIN}};
  const timespec gap = to_timespec(kCheckGap + std::ssize(names_) * kGapForEachDevice);
  for (const Instant end = local_now() + kExitCheckGap; !stop.stop_requested() && local_now() < end;) {
    if (ppoll(inputs.data(), inputs.size(), &gap, nullptr) != 0) return;
    if (is_whole_ && !(is_first_on_attached_devices() && is_first_on_next_exit())) return;
  }
}

void Attachment::follow_changes(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "devices");
  for (std::optional<absl::Status> last; !stop.stop_requested(); wait_for_change(stop)) {
    absl::Status status = attach_all();
    is_whole_ = status.ok();
    if (std::ranges::none_of(names_, has_link))
      status.Update(absl::UnavailableError("no attached device has a link"));
    earlier_.retire();
    if (!has_begun_) unpin_unused();
    can_forward_ = status.ok();
    has_begun_ = true;
    if (std::exchange(last, status) == status) continue;
    status.ok() ? spdlog::info("attached to {}", fmt::join(names_, ", "))
                : spdlog::error("{}", message_of(status));
  }
}

}  // namespace tidegate::attach
