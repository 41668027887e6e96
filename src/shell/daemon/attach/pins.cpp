#include "daemon/attach/pins.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <mutex>
#include <set>

#include "absl/strings/numbers.h"

namespace tidegate::attach {
namespace {

constexpr const char* kFolder = "/run/tidegate/bpf";
constexpr const char* kNameFolder = "/run/tidegate/programs";

bool has_folder() {
  struct statfs system{};
  return statfs(kFolder, &system) == 0 && static_cast<std::uint32_t>(system.f_type) == BPF_FS_MAGIC;
}

std::string program_path(std::uint32_t id) { return fmt::format("{}/program-{}", kFolder, id); }
std::string map_path(std::uint32_t id) { return fmt::format("{}/map-{}", kFolder, id); }
std::string name_path(std::uint32_t id) { return fmt::format("{}/{}", kNameFolder, id); }

struct OwnPins {
  std::mutex mutex;
  std::set<std::string> paths;
};

OwnPins& own_pins() {
  static OwnPins pins;
  return pins;
}

template <typename Info>
Info info_of(const Fd& object, Info info = {}) {
  std::uint32_t bytes = sizeof info;
  bpf_obj_get_info_by_fd(object.get(), &info, &bytes);
  return info;
}

absl::Status pin(const Fd& object, const std::string& path) {
  if (!has_folder()) return absl::OkStatus();
  const std::scoped_lock lock(own_pins().mutex);
  if (bpf_obj_pin(object.get(), path.c_str()) != 0) return errno_status("cannot make " + path);
  own_pins().paths.insert(path);
  // Only root may give it away. The service's user can then open what sudo has left.
  if (struct stat folder{}; stat(kFolder, &folder) == 0)
    std::ignore = chown(path.c_str(), folder.st_uid, folder.st_gid);
  return absl::OkStatus();
}

std::string program_name(const Fd& program) { return info_of<bpf_prog_info>(program).name; }

// For all to read, whatever the umask. A process that may not write there has pins.
void write_name(const Fd& program) {
  constexpr mode_t kReadable = 0755;
  for (const char* const folder : {"/run/tidegate", kNameFolder}) {
    if (mkdir(folder, kReadable) == 0) chmod(folder, kReadable);
  }
  const Fd file(open(name_path(id_of(program)).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0));
  if (file && fchmod(file.get(), DEFFILEMODE & kReadable) == 0)
    std::ignore = write_all(file.get(), program_name(program));
}

void remove_names_of_gone_programs() {
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(kNameFolder, ignored)) {
    std::uint32_t id = 0;
    if (absl::SimpleAtoi(file.path().filename().string(), &id) && !Fd(bpf_prog_get_fd_by_id(id)) &&
        errno == ENOENT)
      std::filesystem::remove(file.path(), ignored);
  }
}

void remove_pins_but(const std::set<std::string>& kept) {
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(kFolder, ignored)) {
    const std::string name = file.path().filename();
    if ((name.starts_with("program-") || name.starts_with("map-")) && !kept.contains(file.path()))
      std::filesystem::remove(file.path(), ignored);
  }
}

}  // namespace

std::uint32_t id_of(const Fd& program) { return info_of<bpf_prog_info>(program).id; }
std::uint32_t map_id_of(const Fd& map) { return info_of<bpf_map_info>(map).id; }

absl::Status check_can_open_programs() {
  // No program has the number 0, but the kernel looks at the privilege first.
  if (has_folder() || bpf_prog_get_fd_by_id(0) != -EPERM) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format(
      "attaching takes root, or a BPF file system at {}, as tidegate-attached@.service has", kFolder));
}

absl::Status pin_program(const Fd& program) {
  write_name(program);
  return pin(program, program_path(id_of(program)));
}

absl::Status pin_map(const Fd& map) { return pin(map, map_path(map_id_of(map))); }

void unpin_own() {
  const std::scoped_lock lock(own_pins().mutex);
  for (const std::string& path : std::exchange(own_pins().paths, {})) unlink(path.c_str());
}

void unpin_all_but(const std::vector<Fd>& programs) {
  std::set<std::string> kept;
  for (const Fd& program : programs) {
    if (!kept.insert(program_path(id_of(program))).second) continue;
    for (const Fd& map : open_maps_of(program)) {
      kept.insert(map_path(map_id_of(map)));
      for (const std::uint32_t id : inner_maps_of(map)) kept.insert(map_path(id));
    }
  }
  const std::scoped_lock lock(own_pins().mutex);
  kept.insert(own_pins().paths.begin(), own_pins().paths.end());
  remove_pins_but(kept);
  remove_names_of_gone_programs();
}

OwnProgram find_own_program(std::uint32_t id) {
  Fd code(bpf_obj_get(program_path(id).c_str()));
  if (!code) code = Fd(bpf_prog_get_fd_by_id(id));
  std::string name = code ? program_name(code) : read_small_file(name_path(id)).value_or("");
  if (!name.starts_with("tidegate_")) return {};
  return {std::move(name), std::move(code)};
}

Fd open_map(std::uint32_t id) {
  Fd map(bpf_obj_get(map_path(id).c_str()));
  return map ? std::move(map) : Fd(bpf_map_get_fd_by_id(id));
}

std::vector<std::uint32_t> inner_maps_of(const Fd& map) {
  std::vector<std::uint32_t> ids;
  if (info_of<bpf_map_info>(map).type != BPF_MAP_TYPE_ARRAY_OF_MAPS) return ids;
  for (std::uint32_t index = 0, id = 0; bpf_map_lookup_elem(map.get(), &index, &id) == 0; ++index)
    ids.push_back(id);
  return ids;
}

std::vector<Fd> open_maps_of(const Fd& program) {
  std::array<std::uint32_t, 8> ids{};
  bpf_prog_info question{};
  question.nr_map_ids = ids.size();
  question.map_ids = reinterpret_cast<std::uintptr_t>(ids.data());
  info_of(program, question);
  std::vector<Fd> maps;
  for (const std::uint32_t id : ids) {
    if (Fd map = open_map(id)) maps.push_back(std::move(map));
  }
  return maps;
}

}  // namespace tidegate::attach
