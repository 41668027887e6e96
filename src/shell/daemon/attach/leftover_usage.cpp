#include "daemon/attach/leftover_usage.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <memory>

#include "daemon/attach/exits.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/pins.h"

namespace tidegate::attach {
namespace {

// The items of a BPF array, for as long as this lives.
template <typename Item>
struct Mapping {
  std::shared_ptr<void> memory;
  std::span<Item> items;
};

// The program's map whose items have that size. It has no items if there is none.
template <typename Item>
Mapping<Item> map_array_of(const Fd& program) {
  for (const Fd& map : open_maps_of(program)) {
    bpf_map_info info{};
    std::uint32_t info_bytes = sizeof info;
    if (bpf_obj_get_info_by_fd(map.get(), &info, &info_bytes) != 0 || info.value_size != sizeof(Item))
      continue;
    const std::size_t bytes = info.max_entries * sizeof(Item);
    void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, map.get(), 0);
    if (memory == MAP_FAILED) continue;
    return {{memory, [bytes](void* start) { munmap(start, bytes); }},
            {static_cast<Item*>(memory), info.max_entries}};
  }
  return {};
}

std::vector<Usage> uncollected(const UsageNotes& notes, std::span<const CoreMemory> cores) {
  std::vector<std::uint64_t> bytes(kKernelCaps);
  for (CapId cap = 0; cap < kKernelCaps; ++cap) {
    const UsageNotes::Cap& note = notes.caps[cap];
    const CapId payer = note.parent == kNoGroup ? cap : cap_id(note.parent, direction_of(cap));
    if (note.serial == 0 || payer >= kKernelCaps) continue;
    bytes[payer] -= note.collected;
    for (const CoreMemory& core : cores) bytes[payer] += core.credits[cap].forwarded.get();
  }
  std::vector<Usage> usage;
  for (CapId cap = 0; cap < kKernelCaps; ++cap) {
    if (bytes[cap] > 0)
      usage.push_back(
          {.cap = cap, .limits = {.serial = notes.caps[cap].serial}, .forwarded_bytes = bytes[cap]});
  }
  return usage;
}

std::optional<LeftoverUsage> take_from(const Fd& program) {
  const Mapping<SharedMemory> mapping = map_array_of<SharedMemory>(program);
  const Mapping<CoreMemory> cores = map_array_of<CoreMemory>(program);
  if (mapping.items.empty() || cores.items.empty()) return std::nullopt;
  SharedMemory& shared = mapping.items.front();
  if (shared.usage.layout != UsageNotes::kLayout) return std::nullopt;
  shared.usage.layout = 0;
  // Under an override or a trial the kernel has forwarded on, and nobody knows in which intervals.
  if (shared.bulletin.open_until.load() > shared.turned_at.load()) return std::nullopt;
  return LeftoverUsage{shared.usage.collected_at, uncollected(shared.usage, cores.items)};
}

}  // namespace

std::optional<LeftoverUsage> take_leftover_usage() {
  for (const Device& device : list_devices().value_or(std::vector<Device>{})) {
    const absl::StatusOr<Fd> program = Hook{device.index, Hook::Side::kOutgoing}.own_program();
    if (!program.ok() || !*program) continue;
    if (std::optional<LeftoverUsage> found = take_from(*program)) return found;
  }
  return std::nullopt;
}

}  // namespace tidegate::attach
