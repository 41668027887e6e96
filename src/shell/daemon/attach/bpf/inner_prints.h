#pragma once

#include "daemon/attach/bpf/stamps.h"

// Other filters may erase both copies of a ShortStamp. So a port also keeps it under a *print* of the packet
// inside the tunnel: a hash of its addresses, its ports, and its number or flow label.
namespace tidegate::attach {

// 0 if no IP header can be at that offset.
extern "C" [[gnu::noinline]] unsigned long print_at(__sk_buff* packet, unsigned offset) {
  std::array<std::uint64_t, 6> words{};
  const auto read = [&](unsigned count) {
    return call<BPF_FUNC_skb_load_bytes>(packet, offset, &words, count) == 0;
  };
  if (!read(octets::kIpv4HeaderBytes + 4)) return 0;
  const std::uint64_t start = be64toh(words[0]);
  if (start >> 60U == 4)
    return scramble(scramble((start & 0xffff'0000U) << 16U | static_cast<std::uint32_t>(be64toh(words[1]))) ^
                    words[2]);
  if (start >> 60U != 6 || !read(octets::kIpv6HeaderBytes + 4)) return 0;
  std::uint64_t print = start >> 32U & 0xf'ffffU;
#pragma unroll
  for (unsigned i = 1; i < words.size(); ++i) print = scramble(print ^ words[i]);
  return print;
}

// Of the print's four places, the one that has it, or else the oldest.
extern "C" [[gnu::noinline]] unsigned place_of_print(unsigned long print) {
  constexpr unsigned kChoices = 4;
  const std::uint32_t first = (print >> 32U) * kChoices;
  const std::uint16_t now = tick();
  std::uint32_t oldest = 0;
#pragma unroll
  for (unsigned i = 0; i < kChoices; ++i) {
    const InnerPrint kept = wrapped_at(shared().inner_prints, first + i).get();
    if (kept.print == static_cast<std::uint32_t>(print)) return first + i;
    oldest = std::max(oldest, static_cast<std::uint16_t>(now - kept.tick) * kChoices + i);
  }
  return first + oldest % kChoices;
}

// The verifier wants a result.
extern "C" [[gnu::noinline]] int keep_print(__sk_buff* packet, unsigned offset) {
  if (const std::uint64_t print = print_at(packet, offset); print != 0) {
    wrapped_at(shared().inner_prints, place_of_print(print))
        .update({static_cast<std::uint32_t>(print), static_cast<std::uint16_t>(packet->tc_index),
                 static_cast<std::uint16_t>(tick())});
  }
  return 0;
}

// For a packet with a ShortStamp. Tunnels have many formats, so it keeps whatever may be the inner header.
inline void keep_prints(Packet& packet, const Frame& frame) {
  const PrintNeed need = shared().print_need.get();
  if (need == PrintNeed::kNoTunnel || need == PrintNeed::kNoneErased) return;
  const std::uint32_t first = frame.ip_offset + frame.ip_header_bytes;
  for (unsigned skipped = 0; skipped <= kMostTunnelBytes; skipped += 2) keep_print(&packet, first + skipped);
}

// For a packet that has just come out of a tunnel. Puts its ShortStamp back, if a port has kept one. Returns
// false if that port may have a successor's program by now.
[[nodiscard]] inline bool restore_short_stamp(Packet& packet, const Frame& frame) {
  Published<PrintNeed>& need = shared().print_need;
  if (ShortStamp::is_on(packet)) {
    if (need.get() == PrintNeed::kUnknown) need.set(PrintNeed::kNoneErased);
    return true;
  }
  need.update(PrintNeed::kSomeMissing);
  const std::uint64_t print = print_at(&packet, frame.ip_offset);
  const InnerPrint kept = wrapped_at(shared().inner_prints, place_of_print(print)).get();
  Published<bool>& needs_prints = wrapped_at(shared().exits, packet.ifindex).needs_prints;
  if (print == 0 || kept.print != static_cast<std::uint32_t>(print) ||
      static_cast<std::uint16_t>(tick() - kept.tick) >= kTicksOfSeconds)
    return !needs_prints.get() || !shared().has_closed_bills.get();
  ShortStamp::set_index(packet, kept.short_stamp);
  needs_prints.update(true);
  return true;
}

}  // namespace tidegate::attach
