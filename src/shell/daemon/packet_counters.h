#pragma once

#include <cstdint>

#include "base/counters.h"
#include "base/published.h"

namespace tidegate {

// One packet thread's part of NodeCounters.
struct alignas(64) PacketCounters {
  Published<std::uint64_t> received;
  Published<std::uint64_t> forwarded;
  Published<std::uint64_t> malformed;
  Published<std::uint64_t> overflowed;
  Published<std::uint64_t> cancelled;
  Published<std::uint64_t> too_big;
  Published<std::uint64_t> no_route;
  Published<std::uint64_t> finished;
  Published<std::uint64_t> unfinishable;
  Published<std::uint64_t> arp_passed;
  Published<std::uint64_t> arp_limited;

  void add_to(NodeCounters& totals) const {
    totals.packets_received += received.get();
    totals.packets_forwarded += forwarded.get();
    totals.packets_malformed += malformed.get();
    totals.packets_overflowed += overflowed.get();
    totals.packets_cancelled += cancelled.get();
    totals.packets_too_big += too_big.get();
    totals.packets_no_route += no_route.get();
    totals.packets_finished += finished.get();
    totals.packets_unfinishable += unfinishable.get();
    totals.arp_passed += arp_passed.get();
    totals.arp_limited += arp_limited.get();
  }
};

}  // namespace tidegate
