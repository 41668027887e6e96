#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// Fields in network byte order, and the Internet checksum (RFC 1071).
namespace tidegate::octets {

using Bytes = std::span<const std::byte>;
using Writable = std::span<std::byte>;

inline constexpr std::size_t kIpv4HeaderBytes = 20;
inline constexpr std::size_t kIpv6HeaderBytes = 40;
inline constexpr std::size_t kIpv4ChecksumOffset = 10;
inline constexpr unsigned kTcp = 6;
inline constexpr unsigned kUdp = 17;
inline constexpr unsigned kGre = 47;
inline constexpr std::size_t kUdpHeaderBytes = 8;

[[nodiscard]] inline unsigned read8(Bytes bytes, std::size_t offset) {
  return std::to_integer<unsigned>(bytes[offset]);
}

[[nodiscard]] inline unsigned read16(Bytes bytes, std::size_t offset) {
  return read8(bytes, offset) << 8U | read8(bytes, offset + 1);
}

[[nodiscard]] inline std::uint32_t read32(Bytes bytes, std::size_t offset) {
  return read16(bytes, offset) << 16U | read16(bytes, offset + 2);
}

// These keep the low bits of `value`.
inline void write16(Writable bytes, std::size_t offset, std::size_t value) {
  bytes[offset] = static_cast<std::byte>(value >> 8U);
  bytes[offset + 1] = static_cast<std::byte>(value);
}

inline void write32(Writable bytes, std::size_t offset, std::size_t value) {
  write16(bytes, offset, value >> 16U);
  write16(bytes, offset + 2, value);
}

// The one's complement sum of `start` and the 16-bit words of `bytes`. A checksum is its complement.
[[nodiscard]] unsigned ones_sum(Bytes bytes, std::size_t start = 0);

[[nodiscard]] inline std::size_t ipv4_header_bytes(Bytes ip) { return std::size_t{read8(ip, 0) & 0xfU} * 4; }

[[nodiscard]] inline bool may_be_cut(Bytes ipv4) { return (read8(ipv4, 6) & 0x40U) == 0; }

// QUIC backs off as TCP does. Only its usual port shows it, as nearly all else is encrypted. It is never cut
// into fragments (RFC 9000, section 14).
[[nodiscard]] inline bool is_quic(Bytes udp) { return read16(udp, 0) == 443 || read16(udp, 2) == 443; }

void set_ipv4_checksum(Writable ip);

}  // namespace tidegate::octets
