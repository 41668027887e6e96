#include "net/frame.h"

#include <cstring>

namespace tidegate {
namespace {

constexpr unsigned kAllocatorBit = 0x8000;

void put_node(char* place, NodeId id) {
  const unsigned number = id.index | (id.role == Role::kAllocator ? kAllocatorBit : 0U);
  place[0] = static_cast<char>(number >> 8U);
  place[1] = static_cast<char>(number);
}

NodeId get_node(const char* place) {
  const unsigned number = static_cast<std::uint8_t>(place[0]) * 256U + static_cast<std::uint8_t>(place[1]);
  return {(number & kAllocatorBit) != 0 ? Role::kAllocator : Role::kServer,
          static_cast<std::uint16_t>(number & ~kAllocatorBit)};
}

}  // namespace

bool Frame::is_lease_message() const {
  // An Envelope has one field, so its first byte is that field's number and wire type.
  return !payload.empty() && payload.front() >> 3 == wire::Envelope::kLeaseFieldNumber;
}

std::string seal_frame(const Keyring& keys, NodeId sender, NodeId receiver, const wire::Envelope& message) {
  std::string frame(kFrameOverhead + message.ByteSizeLong(), '\0');
  frame[0] = kFrameVersion;
  put_node(&frame[1], sender);
  put_node(&frame[3], receiver);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(&frame[kFrameHeaderBytes]));
  const std::size_t covered = frame.size() - Keyring::kTagBytes;
  const Keyring::Tag tag = keys.sign(std::string_view(frame).substr(0, covered));
  std::memcpy(&frame[covered], tag.data(), tag.size());
  return frame;
}

std::optional<Frame> open_frame(const Keyring& keys, NodeId receiver, std::string_view bytes) {
  if (bytes.size() < kFrameOverhead || bytes[0] != kFrameVersion) return std::nullopt;
  const NodeId sender = get_node(&bytes[1]);
  if (sender.index >= kMaxNodeIndex || get_node(&bytes[3]) != receiver) return std::nullopt;
  const std::string_view covered = bytes.substr(0, bytes.size() - Keyring::kTagBytes);
  if (!keys.verifies(covered, bytes.substr(covered.size()))) return std::nullopt;
  return Frame{sender, covered.substr(kFrameHeaderBytes)};
}

}  // namespace tidegate
