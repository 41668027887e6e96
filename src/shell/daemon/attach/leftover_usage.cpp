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

bpf_map_info info_of(const Fd& map) {
  bpf_map_info info{};
  std::uint32_t bytes = sizeof info;
  bpf_obj_get_info_by_fd(map.get(), &info, &bytes);
  return info;
}

// The first items of a BPF array. Null unless they have that size.
template <typename Item>
std::shared_ptr<Item> map_array(const Fd& map, std::size_t items = 1) {
  if (info_of(map).value_size != sizeof(Item)) return nullptr;
  const std::size_t bytes = items * sizeof(Item);
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, map.get(), 0);
  if (memory == MAP_FAILED) return nullptr;
  return {static_cast<Item*>(memory), [bytes](void* start) { munmap(start, bytes); }};
}

std::vector<Usage> usage_of(const std::vector<std::uint64_t>& bytes,
                            const std::vector<std::uint64_t>& serials) {
  std::vector<Usage> usage;
  for (CapId cap = 0; cap < bytes.size(); ++cap) {
    if (bytes[cap] > 0)
      usage.push_back({.cap = cap, .limits = {.serial = serials[cap]}, .forwarded_bytes = bytes[cap]});
  }
  return usage;
}

// Sets what was forwarded since the last collection, and in that one. Returns whether it has read all pages.
bool read_pages(std::span<const Fd> maps, const SharedMemory& shared, LeftoverUsage& leftover) {
  const std::size_t caps = shared.paged_caps;
  const std::uint32_t last = shared.usage.collections;
  std::vector<std::uint64_t> later(caps);
  std::vector<std::uint64_t> in_last(caps);
  std::vector<std::uint64_t> serials(caps);
  CapId cap = 0;
  for (const Fd& map : maps) {
    const std::size_t items = info_of(map).max_entries;
    const std::shared_ptr<CapPage> mapping = map_array<CapPage>(map, items);
    if (!mapping || cap == caps) break;
    for (const Pages pages{.items = {mapping.get(), items}}; const CapUsage& note : pages.usage()) {
      const CapId payer = note.parent == kNoGroup ? cap : cap_id(note.parent, direction_of(cap));
      if (note.serial != 0 && payer < caps) {
        for (CapPage& page : pages.items.subspan(kFirstCorePage))
          later[payer] += page.credit(cap).forwarded.get();
        later[payer] -= note.collected_by(last);
        if (note.changed_in == last) in_last[payer] += note.collected - note.before;
      }
      serials[cap++] = note.serial;
    }
  }
  leftover.usage = usage_of(later, serials);
  leftover.last_sample = usage_of(in_last, serials);
  return cap == caps;
}

absl::Status book(const RegionFile& file, NodeId self, const LeftoverUsage& leftover) {
  std::optional<Process> outliving;  // The host's threads use its log.
  ServerHost host(self, {});
  const Process& process = outliving.emplace(host.loop(), self, nullptr);
  TIDEGATE_TRY(host.start(file, nullptr));
  host.node().set_can_send(false);
  host.monitor().bill_predecessor(leftover);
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
    const std::shared_ptr<CoreMemory> core = map_array<CoreMemory>(maps.cores);
    const std::uint32_t id = info_of(maps.shared).id;
    if (maps.pages && core && core->layout == UsageNotes::kLayout) daemons_[id] = std::move(maps);
  }
}

SharedMemory* EarlierMemory::Maps::map_memory() {
  if (!memory) memory = map_array<SharedMemory>(shared);
  return memory.get();
}

void EarlierMemory::Maps::open_pages() {
  const std::vector<std::uint32_t> ids = inner_maps_of(pages);
  while (each_page.size() < ids.size()) each_page.push_back(open_map(ids[each_page.size()]));
}

bool EarlierMemory::single_out(std::uint32_t id) {
  if (!daemons_.contains(id) || daemons_.at(id).map_memory() == nullptr) return false;
  std::erase_if(daemons_, [id](const auto& daemon) { return daemon.first != id; });
  return true;
}

void EarlierMemory::fence() {
  Maps& maps = daemons_.begin()->second;
  maps.open_pages();
  maps.memory->has_closed_bills.set(true);
  // The program in a driver does not look at that, and now leaves every packet to the others.
  maps.memory->bulletin.serves_until.set(kLongAgo);
  maps.memory->bulletin.open_from = kNever;
  maps.memory->bulletin.standing_policy.set(OutagePolicy::kStop);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

const Bucket* EarlierMemory::bucket_of(CapId cap) {
  Maps& maps = daemons_.begin()->second;
  if (cap / kPageCaps >= maps.each_page.size()) maps.open_pages();
  if (cap / kPageCaps >= maps.each_page.size()) return nullptr;
  std::shared_ptr<CapPage>& page = maps.lanes[cap / kPageCaps];
  if (!page) page = map_array<CapPage>(maps.each_page[cap / kPageCaps]);
  return page ? &Pages{.items = {page.get(), 1}}.lanes().buckets[cap % kPageCaps] : nullptr;
}

std::optional<LeftoverUsage> EarlierMemory::take_usage(RecordMark recorded) {
  for (auto& [id, maps] : daemons_) {
    SharedMemory* const shared = maps.map_memory();
    if (shared == nullptr || std::exchange(shared->usage.layout, 0) != UsageNotes::kLayout) continue;
    // Under an override or a trial the kernel has forwarded on, and nobody knows in which intervals.
    if (recorded.until == 0 && shared->bulletin.open_until.load() > shared->turned_at.load()) continue;
    const UsageNotes& notes = shared->usage;
    timespec boot_time{};
    clock_gettime(CLOCK_BOOTTIME, &boot_time);
    LeftoverUsage leftover{local_now() - to_duration(boot_time) + notes.collected_at, notes.collections == 0};
    maps.open_pages();
    const bool is_whole = read_pages(maps.each_page, *shared, leftover) &&
                          notes.doubted_in <= recorded.samples && notes.doubts == shared->billing_doubts;
    const bool lacks_last =
        notes.collections == recorded.samples + 1 && notes.changed_in <= notes.collections;
    if (!lacks_last) leftover.last_sample.reset();
    if (is_whole && (lacks_last || notes.collections == recorded.samples))
      leftover.recorded_until = recorded.until;
    return leftover;
  }
  return std::nullopt;
}

void EarlierMemory::retire() {
  for (auto& [id, maps] : std::exchange(daemons_, {})) {
    if (SharedMemory* const shared = maps.map_memory()) shared->is_retired.set(true);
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
