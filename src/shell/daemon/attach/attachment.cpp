#include "daemon/attach/attachment.h"

#include <fmt/ranges.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "base/status.h"
#include "daemon/attach/devices.h"
#include "daemon/attach/port_table.h"
#include "daemon/attach/roles.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// The kernel does not say when somebody removes a program, or puts another in front of it. So the ports are
// looked at this often, or less if there are many, with one of the other devices each time. All are looked at
// once in kFullCheckGap.
constexpr Duration kCheckGap = 4ms;
constexpr Duration kGapForEachPort = 200us;
constexpr Duration kFullCheckGap = 1s;

// For this long after a member has last used a device that is no port, `status` names it.
constexpr Duration kStrayMemory = 1min;

bool exists(int device) {
  std::array<char, IFNAMSIZ> name{};
  return if_indextoname(device, name.data()) != nullptr;
}

bool takes_programs(const Device& device) {
  return (has_ethernet_headers(device) || carries_bare_ip(device)) && !is_own_tap(device);
}

// An ipvlan in a container shows by nothing but its module.
bool may_have_guests(const Layout& layout, const Device& port) {
  return layout.with_guests.contains(port.index) ||
         (port.master == 0 && port.kind != "tun" && access("/sys/module/ipvlan", F_OK) == 0);
}

// The barrier stands where the machine routes or bridges.
bool has_passed_barrier(const Layout& layout, const Device& port) {
  const auto is_switch = [&](int upper) { return layout[upper].kind == "openvswitch"; };
  return (port.sent != 0 || port.received != 0) &&
         (may_have_guests(layout, port) || std::ranges::any_of(layout.all_on({port.index}), is_switch));
}

std::vector<std::string> facing_members(const PortList& ports, std::vector<std::string> names) {
  std::erase_if(names, [&](const std::string& name) { return ports.matches(name) == ports.are_uplinks; });
  return names;
}

}  // namespace

Attachment::Attachment(const Program& program, const PortList& ports,
                       const std::vector<std::string>& xdp_names)
    : program_(program),
      list_(ports),
      xdp_(program, xdp_names, facing_members(ports, xdp_names)),
      awaited_(ports.entries) {
  std::erase_if(awaited_, PortList::is_pattern);
}

absl::Status Attachment::prepare(bool has_predecessor) {
  TIDEGATE_ASSIGN(changes_,
                  netlink::subscribe(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR,
                                     "the devices"));
  if (!Hook{static_cast<int>(if_nametoindex("lo"))}.is_tcx()) {
    TIDEGATE_ASSIGN(filter_changes_, netlink::subscribe(NETLINK_ROUTE, RTMGRP_TC, "the filters"));
  }
  TIDEGATE_ASSIGN(firewall_changes_,
                  netlink::subscribe(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1U), "nftables"));
  started_ = required(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd");
  TIDEGATE_TRY(watch_.start());
  TIDEGATE_TRY(read_layout());

  const EarlierBarrier earlier = read_barrier();
  TIDEGATE_TRY(check_names(earlier, has_predecessor));
  // A flaw that came while a server ran must not keep the whole machine closed after a crash.
  const bool is_restart = !has_predecessor && earlier.is_daemons &&
                          earlier.ports.are_uplinks == list_.are_uplinks &&
                          std::ranges::is_permutation(earlier.ports.entries, list_.entries);
  if (const std::vector<Flaw> flaws = find_flaws(layout_); !flaws.empty() && !is_restart)
    return absl::FailedPreconditionError(flaws.front().text);
  if (!list_.are_uplinks && !earlier.ports.are_uplinks) keep_former_ports_closed();

  TIDEGATE_TRY(publish_facts());
  TIDEGATE_TRY(program_.pin());
  if (filter_changes_) TIDEGATE_TRY(try_out_hooks(/*of_ports_only=*/!earlier.ports.entries.empty()));
  TIDEGATE_TRY(xdp_.try_out(awaited_));
  return check_barrier(list_);
}

absl::Status Attachment::read_layout() {
  TIDEGATE_ASSIGN(const std::vector<DeviceAddress> addresses, list_device_addresses());
  TIDEGATE_TRY(own_addresses_.publish(addresses));
  TIDEGATE_ASSIGN(layout_, watch_.read(addresses));
  std::erase_if(awaited_, [](const std::string& name) { return if_nametoindex(name.c_str()) != 0; });
  return absl::OkStatus();
}

// A name that no device has may be misspelt. That is worth a refusal unless it would stop other ports.
absl::Status Attachment::check_names(const EarlierBarrier& earlier, bool has_predecessor) const {
  for (const std::string& name : awaited_) {
    if (!earlier.ports.names(name) && (has_predecessor || awaited_.size() == list_.entries.size()))
      return absl::ErrnoToStatus(ENODEV, "cannot attach to " + name);
  }
  return absl::OkStatus();
}

// Only at clsact can anything be in the way. One guest's device must not keep all others closed.
absl::Status Attachment::try_out_hooks(bool of_ports_only) const {
  for (const auto& [index, device] : layout_.devices()) {
    const bool is_wanted =
        layout_.ports.contains(index) ? list_.names(device.name) : device.is_up && !of_ports_only;
    if (!is_wanted || !takes_programs(device)) continue;
    for (const Hook::Side side : Hook::kSides) {
      const absl::Status status = Hook{index, side}.try_out();
      if (!status.ok() && exists(index)) return in_context(device.name, status);
    }
  }
  return absl::OkStatus();
}

// Members may still be behind a device that was taken off the list, unless the list now has one that it lies
// on or beside.
void Attachment::keep_former_ports_closed() {
  const DeviceSet near_ports = layout_.stack_of(layout_.all_on(layout_.ports));
  for (const auto& [index, device] : layout_.devices()) {
    if (near_ports.contains(index) || is_own_tap(device)) continue;
    const OwnProgram program = Hook{index, Hook::Side::kIncoming}.own_program();
    if (program && program.name != kSideInName && program.name != kIdleName) former_ports_.insert(index);
  }
}

bool Attachment::has_been_open() const {
  const std::set<std::string> passed = ports_that_barrier_passes();
  const auto was_open = [&](const Device& port, Hook::Side side) {
    const Hook hook{port.index, side};
    // Without a daemon, the programs can take a guest's address for a new one of the machine's.
    if (!list_.are_uplinks && may_have_guests(layout_, port)) return true;
    if (hook.own_program()) return !find_own_program(hook.first_id());
    return passed.contains(port.name) || has_passed_barrier(layout_, port);
  };
  return !find_flaws(layout_).empty() || std::ranges::any_of(layout_.ports, [&](int port) {
    return std::ranges::any_of(Hook::kSides, std::bind_front(was_open, std::cref(layout_[port])));
  });
}

// For something that has got round a port since the last look. If this thread has been held up, that may be
// seconds ago. A past second cannot be marked, so as many later ones are, and the last interval if need be.
void Attachment::mark_gap() {
  ++program_.shared->billing_doubts;
  const Instant now = local_now();
  if (!has_begun_ || now < looked_at_ + 1s) return;
  marks_until_ = std::max(marks_until_, now + (now - looked_at_));
  unmarked_past_ = now - looked_at_;
}

// Returns the devices to close.
DeviceSet Attachment::find_ways_round(Faults& faults) {
  DeviceSet closed = former_ports_;
  leaks_ = false;
  const auto take = [&](Flaw flaw) {
    faults.push_back((flaw.closed.empty() ? "bills have gaps: " : "a device is closed: ") + flaw.text);
    closed.merge(flaw.closed);
  };
  for (const Flaw& flaw : find_flaws(layout_)) {
    take(flaw);
    leaks_ |= flaw.closed.empty();
    watch_.doubt_routes();
  }
  std::erase_if(strays_, [&](const auto& stray) {
    const auto& [index, last_used] = stray;
    const Flaw flaw = flaw_of_stray(layout_, index);
    const bool is_over = layout_[index].index == 0 || layout_.ports.contains(index) ||
                         (flaw.closed.empty() && local_now() > last_used + kStrayMemory);
    if (!is_over) take(flaw);
    return is_over;
  });
  if (leaks_) mark_gap();
  for (const std::string& name : awaited_)
    faults.push_back(fmt::format("`{}` names {}, which has not come yet", list_.setting(), name));
  return closed;
}

absl::Status Attachment::publish_facts() {
  program_.shared->has_several_ports.update(layout_.ports.size() > 1);
  const std::map<Place, DeviceFacts> facts = describe_devices(layout_);
  std::erase_if(published_, [&](const auto& known) {
    if (!facts.contains(known.first)) program_.forget(known.first);
    return !facts.contains(known.first);
  });
  for (const auto& [place, present] : facts) {
    const auto known = published_.find(place);
    if (known != published_.end() && known->second == present) continue;
    TIDEGATE_TRY(program_.describe(place, present));
    // Packets have passed for nothing since the change that this follows.
    const std::uint64_t before = known == published_.end() ? present.traits : known->second.traits;
    if ((before & ~present.traits & kOnlyOwnFrames) != 0 || (~before & present.traits & kUnderPort) != 0)
      mark_gap();
    published_[place] = present;
  }
  return absl::OkStatus();
}

Attachment::Duty Attachment::duty_of(int device, const DeviceSet& closed) const {
  if (closed.contains(device)) return Duty::kClosed;
  if (!layout_.ports.contains(device)) return Duty::kSide;
  const auto before = placed_.find(device);
  return !has_begun_ || (before != placed_.end() && before->second == Duty::kPort) ? Duty::kPort
                                                                                   : Duty::kNewPort;
}

const Fd& Attachment::code_for(Duty duty, Hook::Side side) const {
  const bool is_incoming = side == Hook::Side::kIncoming;
  if (duty == Duty::kPort) return is_incoming ? program_.port_in : program_.port_out;
  if (duty == Duty::kNewPort && !is_incoming) return program_.port_out;
  if (duty == Duty::kSide) return is_incoming ? program_.side_in : program_.side_out;
  return is_incoming ? program_.incoming_stand_in : program_.outgoing_stand_in;
}

absl::Status Attachment::keep_first(const Hook& hook, Duty duty) {
  const Fd& code = code_for(duty, hook.side);
  if (hook.first_id() == id_of(code)) return absl::OkStatus();
  const Device& device = layout_[hook.device];
  const auto before = placed_.find(hook.device);
  TIDEGATE_TRY(hook.attach(code, code_for(Duty::kClosed, hook.side)));
  if (before == placed_.end()) {
    if (duty == Duty::kNewPort && has_passed_barrier(layout_, device)) mark_gap();
    return absl::OkStatus();
  }
  if (before->second == duty)
    spdlog::warn("{}: the program had been removed, or another put in front: it is first again", device.name);
  if (before->second == duty || before->second == Duty::kSide) mark_gap();
  return absl::OkStatus();
}

// It tries all devices, and returns the first failure. A device that fails stays behind the barrier.
absl::Status Attachment::place_programs(const DeviceSet& closed, Faults& faults) {
  std::vector<std::pair<int, Duty>> duties;
  for (const auto& [index, device] : layout_.devices()) {
    if (!takes_programs(device) || (!layout_.ports.contains(index) && may_yet_be_moved(device))) continue;
    duties.emplace_back(index, duty_of(index, closed));
  }
  absl::Status result;
  is_whole_ = true;
  const auto place = [&](bool of_ports, Hook::Side side) {
    std::erase_if(duties, [&](const auto& entry) {
      if ((entry.second == Duty::kPort || entry.second == Duty::kNewPort) != of_ports) return false;
      const Device& device = layout_[entry.first];
      const absl::Status status = keep_first({device.index, side}, entry.second);
      // A device that is down, or has just been deleted, needs no program.
      if (status.ok() || !device.is_up || !exists(device.index)) return !status.ok();
      is_whole_ = false;
      if (of_ports && !list_.names(device.name)) {
        faults.push_back("a device is closed: " + message_of(in_context(device.name, status)));
      } else {
        result.Update(in_context(device.name, status));
      }
      return true;
    });
  };
  // The ports come first. The other devices cannot read the stamps of an earlier daemon's, and may have been
  // its ports.
  for (const bool of_ports : {true, false}) {
    for (const Hook::Side side : Hook::kSides) place(of_ports, side);
  }
  placed_ = {duties.begin(), duties.end()};
  return result;
}

absl::Status Attachment::open_barrier() {
  wanted_ = {{list_}};
  DeviceSet bare;
  for (const int port : layout_.ports) (placed_.contains(port) ? wanted_.policed : bare).insert(port);
  // A bridge has rules for each of its ports, but other devices hide those that they lie on.
  std::erase_if(bare, [this](int port) { return layout_[layout_[port].master].kind == "bridge"; });
  bool has_bridge = false;
  const DeviceSet on_bare = layout_.all_on(bare);
  for (const auto& [index, device] : layout_.devices()) {
    if (on_bare.contains(index)) continue;
    if (placed_.contains(index)) wanted_.with_programs.insert(index);
    if (placed_.contains(index) || (!takes_programs(device) && !layout_.ports.contains(index)))
      wanted_.seen.insert(index);
    wanted_.rules.has_vrf |= device.kind == "vrf";
    has_bridge |= device.kind == "bridge";
  }
  // The rules pass all link-local addresses, of which each new device brings one.
  const Prefix link_local = parse_prefix("fe80::/10").value();
  for (const Prefix& own : own_addresses_.published()) {
    if (has_bridge && !link_local.contains(own.base)) wanted_.rules.own_addresses.insert(own);
  }
  TIDEGATE_TRY(barrier_.keep(wanted_));
  for (auto& [index, duty] : placed_) {  // One that fails stays closed until the next look.
    if (duty == Duty::kNewPort &&
        Hook{index, Hook::Side::kIncoming}.attach(program_.port_in, program_.incoming_stand_in).ok())
      duty = Duty::kPort;
  }
  return absl::OkStatus();
}

absl::Status Attachment::catch_up() {
  netlink::discard_notices(changes_);
  if (filter_changes_) netlink::discard_notices(filter_changes_);
  netlink::discard_notices(firewall_changes_);
  absl::Status status = read_layout();
  status.Update(publish_facts());
  return status;
}

// It does all that it can, and returns the first failure that leaves the server unready.
absl::Status Attachment::attach_all(Faults& faults) {
  absl::Status status = catch_up();
  status.Update(place_programs(find_ways_round(faults), faults));
  status.Update(xdp_.update());
  if (!has_begun_) status.Update(xdp_.detach_others());
  status.Update(open_barrier());
  const auto has_link = [this](int port) { return layout_[port].has_link; };
  const bool awaits_guests = !list_.are_uplinks && std::ranges::any_of(list_.entries, PortList::is_pattern);
  if (!awaits_guests && std::ranges::none_of(layout_.ports, has_link))
    status.Update(absl::UnavailableError("no port has a link"));
  return status;
}

// The firewall takes a bridge for the device of frames between its ports too, which its programs never see.
absl::Status Attachment::shut() {
  TIDEGATE_TRY(read_layout());
  for (const auto& [index, device] : layout_.devices()) {
    if (device.kind != "bridge" &&
        (layout_.ports.contains(index) || is_plain_tunnel(device) || is_encrypted_tunnel(device)))
      wanted_.rules.shut.insert(index);
  }
  return barrier_.keep(wanted_);
}

bool Attachment::is_first_on(int device) const {
  const auto duty = placed_.find(device);
  return duty == placed_.end() || std::ranges::all_of(Hook::kSides, [&](Hook::Side side) {
           return Hook{device, side}.first_id() == id_of(code_for(duty->second, side));
         });
}

bool Attachment::is_still_first() {
  const auto next = placed_.upper_bound(checked_device_);
  checked_device_ = next == placed_.end() ? 0 : next->first;
  return is_first_on(checked_device_) &&
         std::ranges::all_of(layout_.ports, std::bind_front(&Attachment::is_first_on, this));
}

bool Attachment::has_new_stray() {
  const auto device = static_cast<int>(program_.shared->stray_device.exchange(0));
  if (device == 0) return false;
  mark_gap();
  return strays_.insert_or_assign(device, local_now()).second;
}

void Attachment::wait_for_change(const std::stop_token& stop) {
  // A try that fails changes filters itself, and must not bring on the next at once.
  std::array inputs = {pollfd{.fd = watch_.route_changes().get(), .events = POLLIN},
                       pollfd{.fd = changes_.get(), .events = POLLIN},
                       pollfd{.fd = is_whole_ ? filter_changes_.get() : -1, .events = POLLIN},
                       pollfd{.fd = firewall_changes_.get(), .events = POLLIN},
                       pollfd{.fd = started_.get(), .events = POLLIN}};
  const Duration gap = kCheckGap + std::ssize(layout_.ports) * kGapForEachPort;
  const timespec patience = to_timespec(kCheckGap);
  Instant check_due = local_now() + gap;
  for (const Instant end = local_now() + kFullCheckGap; !stop.stop_requested() && local_now() < end;) {
    if (leaks_ || local_now() < marks_until_) ++program_.shared->billing_doubts;
    const int ready = ppoll(inputs.data(), inputs.size(), &patience, nullptr);
    const bool has_route_changed = inputs.front().revents != 0;
    if (has_new_stray() || ready > (has_route_changed ? 1 : 0) || (has_route_changed && watch_.has_new_way()))
      return;
    const Instant now = local_now();
    if (now < check_due) continue;
    if (is_whole_ && !is_still_first()) return;
    looked_at_ = now;
    check_due = local_now() + gap;
  }
}

void Attachment::start() {
  eventfd_write(started_.get(), 1);
  if (!thread_.joinable()) stand_by();
}

// Reading the devices waits for a lock that a dying daemon soon takes, to remove its TAPs.
void Attachment::await_start(const std::stop_token& stop) {
  std::optional<DeviceSet> closed;
  Faults unheeded;
  for (eventfd_t count = 0; eventfd_read(started_.get(), &count) != 0; wait_for_change(stop)) {
    if (stop.stop_requested()) return;
    closed = catch_up().ok() ? std::optional(find_ways_round(unheeded)) : std::nullopt;
    unheeded.clear();
    program_.shared->billing_doubts = 0;  // Those are the running daemon's to have.
  }
  started_ = Fd();
  if (closed) place_programs(*closed, unheeded).IgnoreError();
}

void Attachment::follow_changes(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "devices");
  await_start(stop);
  for (; !stop.stop_requested(); wait_for_change(stop)) {
    Faults faults;
    const Instant start = local_now();
    const absl::Status status = attach_all(faults);
    if (!status.ok()) faults.insert(faults.begin(), message_of(status));
    looked_at_ = start;
    faults_.set(std::move(faults));
    earlier_.retire();
    if (!has_begun_) unpin_unused();
    if (!can_forward_.exchange(status.ok()) && status.ok())
      spdlog::info("attached to {}", fmt::join(list_.entries, ", "));
    has_begun_ = true;
  }
}

}  // namespace tidegate::attach
