#include "packet/octets.h"

#include <endian.h>

#include <cstring>

namespace tidegate::octets {
namespace {

std::uint16_t fold(std::uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffffU) + (sum >> 16U);
  return static_cast<std::uint16_t>(sum);
}

}  // namespace

unsigned ones_sum(Bytes bytes, std::size_t start) {
  // The sum of words in this machine's byte order is the wanted sum in that order.
  std::uint64_t native = 0;
  std::size_t offset = 0;
  for (std::uint32_t word = 0; offset + sizeof word <= bytes.size(); offset += sizeof word) {
    std::memcpy(&word, &bytes[offset], sizeof word);
    native += word;
  }
  std::uint64_t sum = start + be16toh(fold(native));
  for (; offset < bytes.size(); ++offset) sum += read8(bytes, offset) << (offset % 2 == 0 ? 8U : 0U);
  return fold(sum);
}

void set_ipv4_checksum(Writable ip) {
  write16(ip, kIpv4ChecksumOffset, 0);
  write16(ip, kIpv4ChecksumOffset, ~ones_sum(ip.first(ipv4_header_bytes(ip))));
}

}  // namespace tidegate::octets
