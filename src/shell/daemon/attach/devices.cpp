#include "daemon/attach/devices.h"

#include <net/if.h>

#include <array>
#include <cstring>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "daemon/attach/barrier.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/leftover_usage.h"
#include "daemon/attach/links.h"
#include "daemon/attach/xdp_ports.h"

namespace tidegate::attach {
namespace {

std::vector<OwnProgram> own_programs_of(const Device& device) {
  std::vector<OwnProgram> programs;
  std::ranges::transform(Hook::kSides, std::back_inserter(programs),
                         [&](Hook::Side side) { return Hook{device.index, side}.own_program(); });
  if (device.has_xdp) programs.push_back(own_xdp_program(device.index));
  std::erase_if(programs, std::logical_not());
  return programs;
}

}  // namespace

void resolve_names(std::vector<std::string>& names) {
  for (std::string& name : names) {
    std::array<char, IFNAMSIZ> main_name{};
    if (!PortList::is_pattern(name) &&
        if_indextoname(if_nametoindex(name.c_str()), main_name.data()) != nullptr)
      name = main_name.data();
  }
}

bool is_any_up_without_programs(const PortList& ports) {
  const absl::StatusOr<std::vector<Device>> devices = list_devices();
  return !devices.ok() || std::ranges::any_of(*devices, [&](const Device& device) {
    return device.has_link && ports.matches(device.name) &&
           !Hook{device.index, Hook::Side::kIncoming}.own_program();
  });
}

absl::Status check_no_server_runs() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  const auto tap = std::ranges::find_if(devices, is_own_tap);
  if (tap == devices.end()) return absl::OkStatus();
  const std::string rest = tap->name.substr(std::strlen("tg-"));
  return absl::FailedPreconditionError(rest.substr(0, rest.find_first_of("-_")) +
                                       " is running on this machine: stop it first");
}

// Removing a program waits for tens of milliseconds, and replacing one does not. So packets flow again first.
absl::StatusOr<bool> detach_from_all_devices() {
  TIDEGATE_ASSIGN(std::vector<Device> devices, list_devices());
  std::erase_if(devices, [](const Device& device) { return own_programs_of(device).empty(); });
  if (devices.empty() && !has_barrier_tables()) return false;
  EarlierMemory earlier;
  TIDEGATE_ASSIGN(const Fd idle, load_idle_program(kIdleName));
  TIDEGATE_TRY(pin_program(idle));
  const absl::Cleanup unpin = unpin_own;
  absl::Status result;
  for (const Device& device : devices) {
    if (device.has_xdp) result.Update(in_context(device.name, detach_xdp(device.index)));
    for (const Hook::Side side : Hook::kSides) {
      if (const Hook hook{device.index, side}; hook.own_program()) hook.attach(idle, idle).IgnoreError();
    }
  }
  earlier.retire();
  result.Update(remove_barrier());
  for (const Device& device : devices) {
    for (const Hook::Side side : Hook::kSides) {
      const absl::Status status = Hook{device.index, side}.detach();
      if (!status.ok() && if_nametoindex(device.name.c_str()) != 0)
        result.Update(in_context(device.name, status));
    }
  }
  TIDEGATE_TRY(result);
  return true;
}

void unpin_unused() {
  const absl::StatusOr<std::vector<Device>> devices = list_devices();
  if (!devices.ok()) return;
  std::set<std::uint32_t> ids;  // There may be more devices than a process may have descriptors.
  std::vector<Fd> used;
  for (const Device& device : *devices) {
    if (is_own_tap(device)) continue;  // It goes with its daemon.
    for (OwnProgram& program : own_programs_of(device)) {
      if (program.code && ids.insert(id_of(program.code)).second) used.push_back(std::move(program.code));
    }
  }
  unpin_all_but(used);
}

}  // namespace tidegate::attach
