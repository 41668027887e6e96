#include "packet/ip.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "input.h"
#include "packet/octets.h"

void tidegate::fuzz(std::string_view input) {
  std::vector<std::byte> ip(input.size());
  std::ranges::copy(std::as_bytes(std::span(input)), ip.begin());
  PacketHeader header;
  if (parse_ip(ip, header) != PacketFault::kNone) return;
  constexpr std::size_t kMostPadding = 30;
  check(header.length <= ip.size() && ip.size() <= header.length + kMostPadding,
        "a packet is charged as what it holds, but for Ethernet's padding");
  if (!header.markable) return;

  const auto sum = [&] { return octets::ones_sum(std::span(ip).first(octets::kIpv4HeaderBytes)) % 0xffff; };
  const unsigned before = sum();
  mark_ip_congestion(ip);
  PacketHeader marked;
  check(parse_ip(ip, marked) == PacketFault::kNone && marked == header, "a mark changes nothing else");
  check(header.source.family == Family::kIpv6 || sum() == before, "a mark keeps the checksum");
}
