#include "daemon/attach/pins.h"

#include <bpf/bpf.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <array>
#include <filesystem>
#include <set>

namespace tidegate::attach {
namespace {

constexpr const char* kFolder = "/run/tidegate/bpf";

bool has_folder() {
  struct statfs system{};
  return statfs(kFolder, &system) == 0 && static_cast<std::uint32_t>(system.f_type) == BPF_FS_MAGIC;
}

std::string program_path(std::uint32_t id) { return fmt::format("{}/program-{}", kFolder, id); }
std::string map_path(std::uint32_t id) { return fmt::format("{}/map-{}", kFolder, id); }

std::set<std::string>& own_pins() {
  static std::set<std::string> paths;
  return paths;
}

template <typename Info>
Info info_of(const Fd& object, Info info = {}) {
  std::uint32_t bytes = sizeof info;
  bpf_obj_get_info_by_fd(object.get(), &info, &bytes);
  return info;
}

absl::Status pin(const Fd& object, const std::string& path) {
  if (!has_folder()) return absl::OkStatus();
  if (bpf_obj_pin(object.get(), path.c_str()) != 0) return errno_status("cannot make " + path);
  own_pins().insert(path);
  return absl::OkStatus();
}

}  // namespace

std::uint32_t id_of(const Fd& program) { return info_of<bpf_prog_info>(program).id; }

absl::Status check_can_open_programs() {
  // No program has the number 0, but the kernel looks at the privilege first.
  if (has_folder() || bpf_prog_get_fd_by_id(0) != -EPERM) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format(
      "attaching takes root, or a BPF file system at {}, as tidegate-attached@.service has", kFolder));
}

absl::Status pin_program(const Fd& program) { return pin(program, program_path(id_of(program))); }
absl::Status pin_map(const Fd& map) { return pin(map, map_path(info_of<bpf_map_info>(map).id)); }

void unpin_all_but_own() {
  if (!has_folder()) return;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(kFolder, ignored)) {
    const std::string name = file.path().filename();
    if ((name.starts_with("program-") || name.starts_with("map-")) && !own_pins().contains(file.path()))
      std::filesystem::remove(file.path(), ignored);
  }
}

Fd open_own_program(std::uint32_t id) {
  Fd program(bpf_obj_get(program_path(id).c_str()));
  if (!program) program = Fd(bpf_prog_get_fd_by_id(id));
  if (program && std::string_view(info_of<bpf_prog_info>(program).name).starts_with("tidegate_"))
    return program;
  return {};
}

std::vector<Fd> open_maps_of(const Fd& program) {
  std::array<std::uint32_t, 8> ids{};
  bpf_prog_info question{};
  question.nr_map_ids = ids.size();
  question.map_ids = reinterpret_cast<std::uintptr_t>(ids.data());
  info_of(program, question);
  std::vector<Fd> maps;
  for (const std::uint32_t id : ids) {
    Fd map(bpf_obj_get(map_path(id).c_str()));
    if (!map) map = Fd(bpf_map_get_fd_by_id(id));
    if (map) maps.push_back(std::move(map));
  }
  return maps;
}

}  // namespace tidegate::attach
