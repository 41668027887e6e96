#pragma once

#include "daemon/attach/bpf/entry_time.h"
#include "daemon/attach/bpf/frame.h"

// Follows one packet of each cap through a device's queue. See ClassProbes.
namespace tidegate::attach {

// A hash of bytes that tell packets apart, and that the kernel leaves alone in a packet's first segment.
extern "C" [[gnu::noinline]] unsigned long print_of(__sk_buff* packet) {
  std::uint64_t print = 0;
  const auto add = [&](unsigned offset, unsigned bytes) {
    std::uint64_t word = 0;
    call<BPF_FUNC_skb_load_bytes_relative>(packet, offset, &word, bytes, unsigned{BPF_HDR_START_NET});
    print = scramble(print + word);
    return std::bit_cast<std::array<std::uint8_t, 8>>(word)[0];
  };
  const unsigned first = add(0, 1);
  const bool is_ipv4 = first >> 4U == 4;
  const unsigned protocol = add(is_ipv4 ? 9 : 6, 1);
  add(is_ipv4 ? 4 : 2, 2);  // Its number, or its flow label.
  add(is_ipv4 ? 12 : 16, 8);
  add(is_ipv4 ? 12 : 32, 8);
  if ((!is_ipv4 || first == 0x45) && (protocol == octets::kTcp || protocol == octets::kUdp)) {
    const unsigned ports = is_ipv4 ? octets::kIpv4HeaderBytes : octets::kIpv6HeaderBytes;
    add(ports, 4);
    protocol == octets::kTcp ? add(ports + 4, 4) : add(ports + 8, 8);
  }
  return print / kProbes * kProbes;
}

namespace {

// Makes the packet the Probe of its caps, unless they have one.
void try_probe(Packet& packet, Payers payers) {
  const std::uint32_t index = (payers.source + payers.destination) % (kProbes - 1) + 1;
  Probe& probe = wrapped_at(shared().probes, index);
  const bool by_print = wrapped_at(shared().exits, packet.ifindex).probes_by_print.get();
  if (!by_print) packet.tc_index = 0;
  std::uint32_t none = 0;
  if (probe.device.load() != 0 || !probe.device.compare_exchange_strong(none, packet.ifindex)) return;
  probe.serial.set(EntryTime::now());
  probe.caps[0].set(payers.source);
  probe.caps[1].set(parent_of(payers.source));
  probe.caps[2].set(payers.destination);
  probe.caps[3].set(parent_of(payers.destination));
  if (!by_print) {
    packet.tc_index = index;
    return;
  }
  const std::uint64_t entry = print_of(&packet) + index;
  probe.print.set(entry);
  if (std::uint64_t free = 0;
      !wrapped_at(shared().printed_probes, entry >> 32U).compare_exchange_strong(free, entry))
    probe.device.store(0);
}

// The packet is no longer in the queue. Returns how many of its bytes a socket is to keep.
int end_probe(Packet& packet, bool has_left = true) {
  std::uint32_t device = packet.ifindex;
  std::uint32_t index = packet.tc_index;
  if (ExitState& exit = wrapped_at(shared().exits, device); exit.probes_by_print.get()) {
    const std::uint64_t print = print_of(&packet);
    std::atomic<std::uint64_t>& place = wrapped_at(shared().printed_probes, print >> 32U);
    std::uint64_t entry = place.load();
    if (entry - print >= kProbes || !place.compare_exchange_strong(entry, 0)) return 0;
    index = entry - print;
    if (has_left) exit.has_shown_print.update(true);
  }
  if (index != 0 && index < kProbes)
    wrapped_at(shared().probes, index).device.compare_exchange_strong(device, 0);
  return 0;
}

}  // namespace
}  // namespace tidegate::attach
