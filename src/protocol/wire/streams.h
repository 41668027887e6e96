#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <cstdint>
#include <string>

#include "wire/consensus.pb.h"

namespace tidegate {

// Whether a message goes by stream however small it is, so that it overtakes no large one of its kind. A
// detour goes as the message in it would.
[[nodiscard]] inline bool keeps_its_order(const wire::ConsensusMessage& message) {
  using Message = wire::ConsensusMessage;
  std::uint32_t body = message.body_case();
  if (message.has_detour()) {
    // A message has one field, whose number is in its first tag.
    const std::string& inner = message.detour().message();
    google::protobuf::io::CodedInputStream bytes(reinterpret_cast<const std::uint8_t*>(inner.data()),
                                                 static_cast<int>(inner.size()));
    body = bytes.ReadTag() >> 3;
  }
  return body == Message::kAppend || body == Message::kSnapshotChunk || body == Message::kForward;
}

}  // namespace tidegate
