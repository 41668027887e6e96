#pragma once

#include <linux/if_packet.h>

#include "daemon/attach/bpf/kernel.h"

namespace tidegate::attach {

// When a packet went into its device's queue. For the WaitGauge, it has that in `tc_index`. A probe has
// its index there instead, and the time is its Probe's serial.
class EntryTime {
 public:
  static void put_on(Packet& packet) {
    wrapped_at(shared().exits, packet.ifindex).has_timed_one.update(true);
    if (packet.tc_index == 0) packet.tc_index = kForm + now() / kStep % kSteps * kUnit;
  }

  // In about microseconds.
  [[nodiscard]] static std::uint32_t now() {
    return call<BPF_FUNC_ktime_get_boot_ns, std::uint64_t>() / (ExitState::kWaitStep.count() / kStep);
  }

  // Returns how many of the packet's bytes a socket is to keep.
  static int note_wait(const Packet& packet) {
    if (packet.pkt_type != PACKET_OUTGOING) return 0;
    ExitState& exit = wrapped_at(shared().exits, packet.ifindex);
    const std::uint32_t index = packet.tc_index;
    const bool is_probe = index != 0 && index < kProbes && exit.probed_device.get() == packet.ifindex &&
                          !exit.probes_by_print.get();
    if (!is_probe && (index < kForm || index % kUnit != 0)) return 0;
    const std::uint32_t entered =
        is_probe ? wrapped_at(shared().probes, index).serial.get() / kStep : index / kUnit;
    const std::uint32_t steps = (now() / kStep - entered) % kSteps + 1;
    if (std::uint32_t seen = exit.shortest_wait.load(); seen == 0 || steps < seen)
      exit.shortest_wait.compare_exchange_strong(seen, steps);
    if (std::uint32_t seen = exit.longest_wait.load(); steps > seen)
      exit.longest_wait.compare_exchange_strong(seen, steps);
    return 0;
  }

 private:
  static constexpr std::uint32_t kForm = 0xe000;  // Above the probes and the short stamps.
  static constexpr std::uint32_t kUnit = 16;      // `gred` chooses a queue by the bits below.
  static constexpr std::uint32_t kSteps = (0x1'0000 - kForm) / kUnit;
  static constexpr std::uint32_t kStep = ExitState::kWaitStep.count() >> 10U;  // By now().
  static_assert(2 * kStampedAddresses <= kForm);
};

}  // namespace tidegate::attach
