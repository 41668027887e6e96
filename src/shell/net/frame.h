#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/node_id.h"
#include "net/fd.h"
#include "net/keyring.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// Below level 3, a frame is an Envelope in the clear, with its sender's name, and a tag that stops forgery
// and redirection but not a repeat. From level 3 it is sealed instead: see net/sessions.h.
//
//   version (3 bits), sender (13 bits), Envelope, tag (8 bytes)
//
// A long Envelope of the feed may be compressed, as one zstd frame.
//
// The tag covers the receiver's name too. Nodes refuse any other version, so it stays as it is: formats
// change by levels (docs/developers/levels.md).
inline constexpr unsigned kControlVersion = 5;

inline constexpr unsigned kSealedVersion = 6;

inline constexpr std::size_t kHeaderBytes = 2;
inline constexpr std::size_t kFrameOverhead = kHeaderBytes + Keyring::kShortTagBytes;

struct FrameHeader {
  unsigned version = 0;
  NodeId sender;

  [[nodiscard]] static FrameHeader read(std::string_view bytes);  // Of at least kHeaderBytes.
  [[nodiscard]] std::string bytes() const;
};

// The byte after a sealed frame's header. The kernel steers by the same bytes as in the clear.
enum class SealedKind : std::uint8_t {
  kMessage = 1,
  kHello = 2,
  kWelcome = 3,
  kRevocation = 4,
  kReminder = wire::Envelope::kLeaseFieldNumber << 3U | 2U,
  kSlice = wire::Envelope::kSliceFieldNumber << 3U | 2U,
};

// A sealed reminder goes on with these.
inline constexpr std::string_view kReminderMark{"\0\x7a", 2};

// Envelope's `region`, `led` and `level`.
inline constexpr std::size_t kLongestStamp = 9;

// Stamped and in a frame, with UDP and IPv6, it fits 1,500 bytes.
inline constexpr std::size_t kLongestDatagramPayload = 1400;

struct Frame {
  NodeId sender;
  std::string_view payload;  // An authentic but unparsed Envelope.

  [[nodiscard]] bool is_slice_message() const;
  [[nodiscard]] bool is_feed_message() const;
  [[nodiscard]] bool is_reminder() const;
  [[nodiscard]] bool is_level_notice() const;  // It has nothing else.
  [[nodiscard]] bool parse(wire::Envelope& message) const;
};

// The receiver reads `message` and `stamp` as one Envelope, which spares a copy of the message.
[[nodiscard]] std::string payload_of(const wire::Envelope& message, const wire::Envelope& stamp);

[[nodiscard]] std::string seal_frame(const Keyring& keys, NodeId sender, NodeId receiver,
                                     const wire::Envelope& message);

// The same for a payload, which may be compressed.
[[nodiscard]] std::string seal_packed(const Keyring& keys, NodeId sender, NodeId receiver,
                                      std::string payload);

// Nothing unless `bytes` is a whole, authentic frame for `receiver`, and there is memory to check that.
[[nodiscard]] std::optional<Frame> open_frame(const Keyring& keys, NodeId receiver, std::string_view bytes);

// Has the kernel give reminders to the second of two sockets that share a port, and all else to the first.
[[nodiscard]] bool set_reminders_apart(const Fd& socket);

// The same for what replicas send, apart from the slice messages that they relay for servers. If it
// `has_branches`, all slice messages go to the third socket.
[[nodiscard]] bool set_replicas_apart(const Fd& socket, bool has_branches = false);

}  // namespace tidegate
