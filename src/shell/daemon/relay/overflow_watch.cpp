#include "daemon/relay/overflow_watch.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "net/clock.h"
#include "net/datagram_batch.h"

namespace tidegate {
namespace {

// How many datagrams all UDP sockets of this network namespace have lacked room or memory for. Nothing if
// /proc cannot be read.
std::optional<std::uint64_t> read_namespace_overflows() {
  std::optional<std::uint64_t> sum;
  std::string name;
  std::uint64_t value = 0;

  // IPv4 has a row of names, and below it a row of values. Both start with the protocol.
  std::ifstream ipv4("/proc/self/net/snmp");
  std::string row;
  while (std::getline(ipv4, row) && !row.starts_with("Udp:")) {
  }
  std::istringstream names(row);
  for (names >> name, ipv4 >> name; names >> name && ipv4 >> value;) {
    if (name == "RcvbufErrors" || name == "MemErrors") sum = sum.value_or(0) + value;
  }

  // IPv6 has a name and a value on each row, and no file if it is switched off.
  for (std::ifstream ipv6("/proc/self/net/snmp6"); sum && ipv6 >> name >> value;) {
    if (name == "Udp6RcvbufErrors" || name == "Udp6MemErrors") *sum += value;
  }
  return sum;
}

}  // namespace

std::uint32_t OverflowWatch::dropped_at_sockets() const {
  std::uint32_t sum = 0;
  for (const DataSocket& socket : sockets_) sum += datagrams_overflowed(socket.inlet);
  return sum;
}

void OverflowWatch::hand_in(PacketCounters& counters) {
  const Instant last = std::exchange(looked_at_, local_now());
  if (last != kNever && dropped_at_sockets() == dropped_) return;
  // The namespace's two readings enclose the sockets' two, so that an overflow in progress is in both counts.
  const std::optional<std::uint64_t> before = std::exchange(namespace_overflows_, read_namespace_overflows());
  const std::uint32_t dropped = dropped_at_sockets() - dropped_;
  const std::optional<std::uint64_t> after = read_namespace_overflows();

  const std::uint64_t overflowed =
      before && after ? std::min<std::uint64_t>(dropped, *after - *before) : dropped;
  dropped_ += dropped;
  counters.overflowed.add(overflowed);
  const bool was_filtered = std::ranges::any_of(
      sockets_, [&](const DataSocket& one) { return one.filtered_until->load() >= last; });
  (was_filtered ? counters.cancelled : counters.malformed).add(dropped - overflowed);
}

}  // namespace tidegate
