#include "daemon/attach/devices.h"

#include <net/if.h>

#include <array>
#include <cstring>
#include <set>

#include "base/status.h"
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

absl::StatusOr<bool> detach_from_all_devices() {
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  absl::Status result;
  bool were_any = false;
  EarlierMemory earlier;
  for (const Device& device : devices) {
    if (own_programs_of(device).empty()) continue;
    were_any = true;
    absl::Status status = detach_xdp(device.index);
    for (const Hook::Side side : Hook::kSides) status.Update(Hook{device.index, side}.detach());
    if (!status.ok()) result.Update(in_context(device.name, status));
  }
  TIDEGATE_TRY(result);
  earlier.retire();
  return were_any;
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
