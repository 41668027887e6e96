#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/node_id.h"
#include "net/keyring.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// A frame is an Envelope with its sender's name, and a tag that stops forgery and redirection. The tag does
// not stop a repeat, which Outbox allows anyway.
//
//   long    version 1 (1 byte), sender (2), receiver (2), Envelope, tag (16)
//   short   version 2 (3 bits), sender (13 bits), Envelope, tag (8)
//
// Both tags cover the long layout. Release 0.1.0 reads only long frames, so the Envelope of a long one also
// says that its sender reads short ones.
enum class FrameForm : std::uint8_t { kLong = 1, kShort = 2 };

inline constexpr std::size_t kLongFrameOverhead = 5 + Keyring::kTagBytes;
inline constexpr std::size_t kShortFrameOverhead = 2 + Keyring::kShortTagBytes;

// With a long frame, UDP and IPv6, it fits 1,500 bytes. No short frame carries more.
inline constexpr std::size_t kLongestDatagramPayload = 1400;

struct Frame {
  NodeId sender;
  FrameForm form = FrameForm::kLong;
  std::string_view payload;  // An authentic but unparsed Envelope.

  [[nodiscard]] bool is_slice_message() const;
};

// A message that is too long for a short frame gets a long one.
[[nodiscard]] std::string seal_frame(const Keyring& keys, NodeId sender, NodeId receiver,
                                     const wire::Envelope& message, FrameForm form = FrameForm::kLong);

// Nothing unless `bytes` is a whole, authentic frame for `receiver`.
[[nodiscard]] std::optional<Frame> open_frame(const Keyring& keys, NodeId receiver, std::string_view bytes);

}  // namespace tidegate
