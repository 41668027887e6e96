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

// By cap, the bytes that all cores have ever billed.
std::vector<std::uint64_t> read_pages(const Fd& page_map) {
  std::vector<std::uint64_t> billed;
  for (const std::uint32_t id : inner_maps_of(page_map)) {
    const Mapping<CapPage> pages = map_array<CapPage>(open_map(id));
    if (pages.items.empty()) break;
    billed.resize(billed.size() + CapPage::kCaps);
    for (CapPage& page : pages.items) {
      for (CapId cap = billed.size() - CapPage::kCaps; cap < billed.size(); ++cap)
        billed[cap] += page.credit(cap).forwarded.get();
    }
  }
  return billed;
}

std::vector<Usage> uncollected(const UsageNotes& notes, const std::vector<std::uint64_t>& billed) {
  std::vector<std::uint64_t> bytes(kKernelCaps);
  for (CapId cap = 0; cap < billed.size(); ++cap) {
    const UsageNotes::Cap& note = notes.caps[cap];
    const CapId payer = note.parent == kNoGroup ? cap : cap_id(note.parent, direction_of(cap));
    if (note.serial != 0 && payer < kKernelCaps) bytes[payer] += billed[cap] - note.collected;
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
  Mapping<SharedMemory> mapping;
  Fd page_map;
  for (Fd& map : open_maps_of(program)) {
    if (mapping.items.empty()) mapping = map_array<SharedMemory>(map);
    if (info_of(map).type == BPF_MAP_TYPE_ARRAY_OF_MAPS) page_map = std::move(map);
  }
  if (mapping.items.empty() || !page_map) return std::nullopt;
  SharedMemory& shared = mapping.items.front();
  if (shared.usage.layout != UsageNotes::kLayout) return std::nullopt;
  shared.usage.layout = 0;
  // Under an override or a trial the kernel has forwarded on, and nobody knows in which intervals.
  if (shared.bulletin.open_until.load() > shared.turned_at.load()) return std::nullopt;
  return LeftoverUsage{shared.usage.collected_at, uncollected(shared.usage, read_pages(page_map))};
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
