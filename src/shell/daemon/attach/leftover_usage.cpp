#include "daemon/attach/leftover_usage.h"

#include <bpf/bpf.h>
#include <net/if.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/links.h"
#include "daemon/attach/pins.h"
#include "daemon/process.h"
#include "daemon/server_host.h"

namespace tidegate::attach {
namespace {

constexpr Duration kBookingPatience = 10s;

// The items of a BPF array, for as long as this lives.
template <typename Item>
struct Mapping {
  std::shared_ptr<void> memory;
  std::span<Item> items;
};

bpf_map_info info_of(const Fd& map) {
  bpf_map_info info{};
  std::uint32_t bytes = sizeof info;
  bpf_obj_get_info_by_fd(map.get(), &info, &bytes);
  return info;
}

// It has no items unless the map's have that size.
template <typename Item>
Mapping<Item> map_array(const Fd& map) {
  const bpf_map_info info = info_of(map);
  if (info.value_size != sizeof(Item)) return {};
  const std::size_t bytes = info.max_entries * sizeof(Item);
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, map.get(), 0);
  if (memory == MAP_FAILED) return {};
  return {{memory, [bytes](void* start) { munmap(start, bytes); }},
          {static_cast<Item*>(memory), info.max_entries}};
}

std::vector<Usage> uncollected(const Fd& page_map, std::size_t caps) {
  std::vector<std::uint64_t> bytes(caps);
  std::vector<std::uint64_t> serials(caps);
  CapId cap = 0;
  for (const std::uint32_t id : inner_maps_of(page_map)) {
    const Mapping<CapPage> mapping = map_array<CapPage>(open_map(id));
    if (mapping.items.empty() || cap == caps) break;
    for (const Pages pages{.items = mapping.items}; const CapUsage& note : pages.usage()) {
      std::uint64_t billed = 0;
      for (CapPage& page : pages.items.subspan(kFirstCorePage)) billed += page.credit(cap).forwarded.get();
      const CapId payer = note.parent == kNoGroup ? cap : cap_id(note.parent, direction_of(cap));
      if (note.serial != 0 && payer < caps) bytes[payer] += billed - note.collected;
      serials[cap++] = note.serial;
    }
  }
  std::vector<Usage> usage;
  for (cap = 0; cap < caps; ++cap) {
    if (bytes[cap] > 0)
      usage.push_back({.cap = cap, .limits = {.serial = serials[cap]}, .forwarded_bytes = bytes[cap]});
  }
  return usage;
}

std::optional<LeftoverUsage> take_from(const Fd& shared_map, const Fd& page_map) {
  const Mapping<SharedMemory> mapping = map_array<SharedMemory>(shared_map);
  if (mapping.items.empty() || !page_map) return std::nullopt;
  SharedMemory& shared = mapping.items.front();
  if (shared.usage.layout != UsageNotes::kLayout) return std::nullopt;
  shared.usage.layout = 0;
  // Under an override or a trial the kernel has forwarded on, and nobody knows in which intervals.
  if (shared.bulletin.open_until.load() > shared.turned_at.load()) return std::nullopt;
  timespec boot_time{};
  clock_gettime(CLOCK_BOOTTIME, &boot_time);
  return LeftoverUsage{local_now() - to_duration(boot_time) + shared.usage.collected_at,
                       !shared.usage.has_collected, uncollected(page_map, shared.paged_caps)};
}

absl::Status book(const RegionFile& file, NodeId self, const LeftoverUsage& leftover) {
  std::optional<Process> outliving;  // The host's threads use its log.
  ServerHost host(self, {});
  const Process& process = outliving.emplace(host.loop(), self, nullptr);
  TIDEGATE_TRY(host.start(file, nullptr));
  host.node().set_can_send(false);
  host.monitor().bill_predecessor(leftover.since, leftover.is_whole_run, leftover.usage);
  bool was_leased = false;  // By then it knows the region and its time.
  for (const Instant end = local_now() + kBookingPatience; !host.has_left(); host.flush()) {
    host.serve(kNever);
    was_leased |= host.gauges().leased;
    if (was_leased || process.stop_requested() || local_now() >= end) host.leave();
  }
  return was_leased ? absl::OkStatus() : absl::UnavailableError("the allocators gave it no lease");
}

}  // namespace

EarlierMemory::EarlierMemory() {
  std::set<std::uint32_t> programs;
  for (const Device& device : list_devices().value_or(std::vector<Device>{})) {
    const OwnProgram program = Hook{device.index, Hook::Side::kOutgoing}.own_program();
    if (!program.code || !programs.insert(id_of(program.code)).second) continue;
    Maps maps;
    for (Fd& map : open_maps_of(program.code)) {
      const bpf_map_info info = info_of(map);
      if (info.type == BPF_MAP_TYPE_ARRAY_OF_MAPS) {
        maps.pages = std::move(map);
      } else if (info.value_size == sizeof(SharedMemory)) {
        maps.shared = std::move(map);
      } else if (info.value_size == sizeof(CoreMemory)) {
        maps.cores = std::move(map);
      }
    }
    const Mapping<CoreMemory> cores = map_array<CoreMemory>(maps.cores);
    const std::uint32_t id = info_of(maps.shared).id;
    if (maps.pages && !cores.items.empty() && cores.items.front().layout == UsageNotes::kLayout)
      daemons_[id] = std::move(maps);
  }
}

std::optional<LeftoverUsage> EarlierMemory::take_usage() const {
  for (const auto& [id, maps] : daemons_) {
    if (std::optional<LeftoverUsage> found = take_from(maps.shared, maps.pages)) return found;
  }
  return std::nullopt;
}

void EarlierMemory::retire() {
  for (const auto& [id, maps] : std::exchange(daemons_, {})) {
    const Mapping<SharedMemory> shared = map_array<SharedMemory>(maps.shared);
    if (!shared.items.empty()) shared.items.front().is_retired.set(true);
  }
}

absl::Status close_usage(const RegionFile& file, NodeId self, const std::optional<LeftoverUsage>& leftover) {
  // As the directory's owner, or the service could not read the files that this writes there.
  const uid_t user = geteuid();
  struct stat directory{};
  if (stat(file.directory_of(self).c_str(), &directory) != 0 || seteuid(directory.st_uid) != 0)
    return errno_status("cannot use " + file.directory_of(self).string());
  const absl::Cleanup restore = [user] { std::ignore = seteuid(user); };

  absl::Status status = leftover && !leftover->usage.empty() ? book(file, self, *leftover) : absl::OkStatus();
  status.Update(mark_path_open(file.directory_of(self)));
  return status;
}

}  // namespace tidegate::attach
