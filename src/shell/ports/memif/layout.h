#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>

// Version 2.0 of the memif protocol, as VPP and DPDK speak it. The *client* owns the shared memory. It names
// the regions and rings over a socket, and the *server* answers each message.
namespace tidegate::ports::memif {

inline constexpr std::uint16_t kVersion = 0x0200;
inline constexpr unsigned kMostRingBits = 14;
inline constexpr unsigned kMostRegions = 256;
inline constexpr unsigned kMostRings = 256;

// ---- The socket

enum class Kind : std::uint16_t {
  kAck = 1,
  kHello,
  kInit,
  kRegion,
  kRing,
  kConnect,
  kConnected,
  kDisconnect
};

struct [[gnu::packed]] Hello {
  std::array<char, 32> program;
  std::uint16_t oldest_version;
  std::uint16_t newest_version;
  std::uint16_t last_region;
  std::uint16_t last_ring_to_client;
  std::uint16_t last_ring_to_server;
  std::uint8_t most_ring_bits;
};

struct [[gnu::packed]] Init {
  std::uint16_t version;
  std::uint32_t id;
  std::uint8_t mode;  // 0 is Ethernet.
  std::array<char, 24> secret;
  std::array<char, 32> program;
};

// With the region's descriptor.
struct [[gnu::packed]] RegionOffer {
  std::uint16_t index;
  std::uint64_t size;
};

// With an eventfd, by which the ring's writer wakes its reader.
struct [[gnu::packed]] RingOffer {
  std::uint16_t goes_to_server;  // Its lowest bit.
  std::uint16_t index;
  std::uint16_t region;
  std::uint32_t offset;
  std::uint8_t bits;  // It has 2 to this power of slots.
  std::uint16_t private_bytes;
};

struct [[gnu::packed]] Disconnect {
  std::uint32_t code;
  std::array<char, 96> reason;
};

struct Message {
  template <typename Body>
  [[nodiscard]] static Message of(Kind kind, const Body& body) {
    Message message{kind};
    std::memcpy(message.body.data(), &body, sizeof body);
    return message;
  }

  template <typename Body>
  [[nodiscard]] Body as() const {
    Body copy{};
    std::memcpy(&copy, body.data(), sizeof copy);
    return copy;
  }

  Kind kind{};
  std::array<std::byte, 126> body{};
};
static_assert(sizeof(Message) == 128);

// ---- The shared memory

struct Slot {
  static constexpr std::uint16_t kContinues = 1;  // The frame goes on in the next slot.

  std::uint16_t flags;
  std::uint16_t region;
  std::uint32_t length;  // Of the frame's part or, while the slot is empty, of its buffer.
  std::uint32_t offset;
  std::uint32_t unused;
};

// Its slots follow it. The client hands slots over by advancing `head`, and the server hands them back by
// advancing `tail`, whichever way the frames go.
struct RingHeader {
  static constexpr std::uint32_t kCookie = 0x3e31f20;
  static constexpr std::uint16_t kReaderPolls = 1;

  std::uint32_t cookie;
  std::atomic<std::uint16_t> flags;
  std::atomic<std::uint16_t> head;
  alignas(64) std::atomic<std::uint16_t> tail;
};
static_assert(sizeof(Slot) == 16 && sizeof(RingHeader) == 128);

[[nodiscard]] constexpr std::size_t ring_bytes(unsigned bits) {
  return sizeof(RingHeader) + (sizeof(Slot) << bits);
}

}  // namespace tidegate::ports::memif
