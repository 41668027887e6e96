#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/node_id.h"
#include "net/keyring.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// A frame is: format version (1 byte), sender (2), receiver (2), an Envelope, and a tag over all of those
// (16). The tag stops forgery and redirection. It does not stop a repeat, which Outbox allows anyway.
inline constexpr std::uint8_t kFrameVersion = 1;
inline constexpr std::size_t kFrameHeaderBytes = 5;
inline constexpr std::size_t kFrameOverhead = kFrameHeaderBytes + Keyring::kTagBytes;

struct Frame {
  NodeId sender;
  std::string_view payload;  // An authentic but unparsed Envelope.

  [[nodiscard]] bool is_lease_message() const;
};

[[nodiscard]] std::string seal_frame(const Keyring& keys, NodeId sender, NodeId receiver,
                                     const wire::Envelope& message);

// Nothing unless `bytes` is a whole, authentic frame of this version for `receiver`.
[[nodiscard]] std::optional<Frame> open_frame(const Keyring& keys, NodeId receiver, std::string_view bytes);

}  // namespace tidegate
