#pragma once

#include <linux/bpf.h>

#include "daemon/attach/shared_memory.h"

// The program's maps and the kernel's helpers. libbpf's own header for these is not valid C++.

// The daemon makes the maps, and puts them in place of these. libbpf wants a type for each all the
// same.
extern "C" {
alignas(64) char shared_bytes[sizeof(tidegate::attach::SharedMemory)];
[[gnu::section(".maps")]] struct CoreMap {
  int (*type)[BPF_MAP_TYPE_ARRAY];
} cores;
[[gnu::section(".maps")]] struct PageMap {
  int (*type)[BPF_MAP_TYPE_ARRAY_OF_MAPS];
} cap_pages;
[[gnu::section(".maps")]] struct OwnMap {
  int (*type)[BPF_MAP_TYPE_LPM_TRIE];
} own_addresses;
[[gnu::section(".maps")]] struct RouteMap {
  int (*type)[BPF_MAP_TYPE_LPM_TRIE];
} routes;
[[gnu::section(".maps")]] struct DeviceMap {
  int (*type)[BPF_MAP_TYPE_HASH];
} devices;
}

namespace tidegate::attach {

using Packet = __sk_buff;

// What a program returns. They mean the same to tcx and to clsact.
inline constexpr int kGoOn = -1;  // To the next program, and then into the kernel's own path.
inline constexpr int kDrop = 2;

template <bpf_func_id kHelper, typename Result = long, typename... Arguments>
Result call(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(kHelper)(arguments...);
}

[[nodiscard]] inline SharedMemory& shared() { return *reinterpret_cast<SharedMemory*>(shared_bytes); }

[[nodiscard]] inline CoreMemory* core_at(std::uint32_t index) {
  // It fills a word of the stack, as older verifiers forget a loop's counter that shares one with it.
  alignas(8) const std::array<std::uint32_t, 2> number{index};
  return call<BPF_FUNC_map_lookup_elem, CoreMemory*>(&cores, &number);
}

[[nodiscard]] inline CoreMemory* this_core() {
  return core_at(call<BPF_FUNC_get_smp_processor_id, std::uint32_t>());
}

[[nodiscard]] inline DeviceFacts facts_of(std::uint32_t device) {
  alignas(8) const Place key{static_cast<int>(device)};
  const auto* const facts = call<BPF_FUNC_map_lookup_elem, const DeviceFacts*>(&devices, &key);
  return facts == nullptr ? DeviceFacts{} : *facts;
}

extern "C" [[gnu::noinline]] unsigned traits_of(unsigned device) { return facts_of(device).traits; }

// Whether it has any of those Traits.
[[nodiscard]] inline bool has_trait(std::uint32_t device, unsigned traits) {
  return (wrapped_at(shared().possible_traits, device).get() & traits) != 0 &&
         (traits_of(device) & traits) != 0;
}

[[nodiscard]] inline bool has_pages(GroupId slot) { return slot < shared().paged_caps.load() / 2; }

// These four are null only for a cap without pages.
template <typename Page>
[[nodiscard]] Page* find_page(CapId cap, const std::uint32_t& item) {
  const std::uint32_t index = cap / kPageCaps;
  void* const items = call<BPF_FUNC_map_lookup_elem, void*>(&cap_pages, &index);
  return items == nullptr ? nullptr : call<BPF_FUNC_map_lookup_elem, Page*>(items, &item);
}
[[nodiscard]] inline CapPage* page_of(CoreMemory& core, CapId cap) {
  return find_page<CapPage>(cap, core.page_item);
}
[[nodiscard]] inline LanePage* lanes_of(CapId cap) { return find_page<LanePage>(cap, kLanePage); }
[[nodiscard]] inline CapState* state_of(CapId cap) {
  if (cap == 0) return &shared().unknown_cap;
  LanePage* const lanes = lanes_of(cap);
  return lanes == nullptr ? nullptr : &wrapped_at(lanes->states, cap);
}

// A ceiling's group may have no pages yet. It then counts as blocked, which leaves the packet to the daemon.
inline constexpr auto kTermsOf = [](CapId cap) -> const LaneTerms& {
  LanePage* const lanes = has_pages(group_of(cap)) ? lanes_of(cap) : nullptr;
  return lanes == nullptr ? shared().blocked_terms : wrapped_at(lanes->terms, cap);
};

// The group's cap if this is a ceiling, or 0.
[[nodiscard]] inline CapId parent_of(CapId cap) {
  const GroupId parent = kTermsOf(cap).parent.get();
  return parent == kNoGroup ? 0 : cap_id(parent, direction_of(cap));
}

[[nodiscard]] inline std::uint64_t tick() { return call<BPF_FUNC_jiffies64, std::uint64_t>(); }

// In ticks of the kernel's timer. Between readings that are kLateTicks apart lies a whole one.
inline constexpr std::uint32_t kLateTicks = 2;
inline constexpr std::uint32_t kTicksOfSeconds = 1024;  // From one to ten, by the kernel's build.

[[nodiscard]] inline std::uint32_t ticks_since(std::uint32_t then) {
  return static_cast<std::uint32_t>(tick()) - then;
}

// The daemon's clock, as far as the kernel can tell it. BPF has only clocks that a time daemon may slew by a
// tenth, so the error grows from the daemon's last turn on.
struct Clock {
  [[nodiscard]] static Clock read() {
    const Instant turned_at = shared().turned_at.load();
    const Instant origin = shared().boot_origin.load();
    const Instant now = origin + Duration{call<BPF_FUNC_ktime_get_boot_ns>()};
    return {now, now - turned_at};
  }

  // For deadlines. A reading from before that turn shows that the daemon is in another time namespace.
  [[nodiscard]] Instant latest() const {
    return since_turn < -1ms ? kNever : now + Duration{since_turn.count() >> 3U};
  }

  Instant now;
  Duration since_turn;
};

// From then on, what the programs know of the machine may be out of date.
[[nodiscard]] inline bool has_daemon_gone() { return Clock::read().since_turn > 1s; }

}  // namespace tidegate::attach
