#pragma once

#include <absl/strings/escaping.h>

#include <span>
#include <string>

#include "base/address.h"

// Datagrams and checksums worked out from the RFCs, without the code under test.
namespace tidegate {

inline std::span<std::byte> bytes_of(std::string& text) { return std::as_writable_bytes(std::span(text)); }

inline std::string big_endian(std::uint64_t value, std::size_t bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> (8 * bytes));
  return text;
}

inline unsigned slow_sum(std::string_view bytes) {
  unsigned sum = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    sum += unsigned{static_cast<unsigned char>(bytes[i])} << (i % 2 == 0 ? 8U : 0U);
    if (sum > 0xffff) sum -= 0xffff;
  }
  return sum;
}

inline std::string arp_datagram(std::uint64_t mac, const Address& sender, const Address& target) {
  return absl::HexStringToBytes("0800000000000100ffffffffffff") + big_endian(mac, 6) +
         absl::HexStringToBytes("08060001080006040001") + big_endian(mac, 6) + big_endian(sender.low, 4) +
         big_endian(0, 6) + big_endian(target.low, 4);
}

// A neighbour advertisement from 2001:db8::HOST to 2001:db8:1::1, with the sender's link-layer address.
inline std::string advertisement_datagram(std::uint32_t host) {
  const std::string sender = absl::HexStringToBytes("20010db800000000") + big_endian(host, 8);
  return absl::HexStringToBytes("0800000000000100020000000002") + big_endian(host, 6) +
         absl::HexStringToBytes("86dd6000000000203aff") + sender +
         absl::HexStringToBytes("20010db8000100000000000000000001") +
         absl::HexStringToBytes("8800000060000000") + sender + absl::HexStringToBytes("0201") +
         big_endian(host, 6);
}

}  // namespace tidegate
