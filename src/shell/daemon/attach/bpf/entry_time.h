#pragma once

#include <linux/if_packet.h>

#include "daemon/attach/bpf/kernel.h"

namespace tidegate::attach {

// When a packet went into its device's queue. For the WaitGauge, it has that in `tc_index`.
class EntryTime {
 public:
  static void put_on(Packet& packet) {
    if (packet.tc_index == 0) packet.tc_index = kForm + step() % kSteps * kUnit;
  }

  // Returns how many of the packet's bytes a socket is to keep.
  static int note_wait(const Packet& packet) {
    if (packet.pkt_type != PACKET_OUTGOING || packet.tc_index < kForm || packet.tc_index % kUnit != 0)
      return 0;
    std::atomic<std::uint32_t>& longest = wrapped_at(shared().exits, packet.ifindex).longest_wait;
    const std::uint32_t steps = (step() - packet.tc_index / kUnit) % kSteps + 1;
    if (std::uint32_t seen = longest.load(); steps > seen) longest.compare_exchange_strong(seen, steps);
    return 0;
  }

 private:
  static constexpr std::uint32_t kForm = 0xe000;  // Above the probes and the short notes.
  static constexpr std::uint32_t kUnit = 16;      // `gred` chooses a queue by the bits below.
  static constexpr std::uint32_t kSteps = (0x1'0000 - kForm) / kUnit;
  static_assert(2 * kUnpaidSources <= kForm);

  [[nodiscard]] static std::uint32_t step() {
    return call<BPF_FUNC_ktime_get_boot_ns, std::uint64_t>() / ExitState::kWaitStep.count();
  }
};

}  // namespace tidegate::attach
