#include "net/frame.h"

#include <array>

namespace tidegate {
namespace {

constexpr std::size_t kLongHeaderBytes = kLongFrameOverhead - Keyring::kTagBytes;
constexpr std::size_t kShortHeaderBytes = kShortFrameOverhead - Keyring::kShortTagBytes;

// A node travels as its index, plus one of these for an allocator.
constexpr unsigned kLongAllocatorBit = 0x8000;
constexpr unsigned kShortAllocatorBit = 0x1000;
static_assert(kMaxNodeIndex <= kShortAllocatorBit);

constexpr unsigned kShortVersionShift = 13;
constexpr unsigned kShortVersion = static_cast<unsigned>(FrameForm::kShort);

// An Envelope with `reads_short_frames` alone. Protocol Buffers merge when they are joined.
constexpr std::array<char, 2> kReadsShortFrames = {wire::Envelope::kReadsShortFramesFieldNumber << 3, 1};

void put_word(char* place, unsigned word) {
  place[0] = static_cast<char>(word >> 8U);
  place[1] = static_cast<char>(word);
}

unsigned get_word(const char* place) {
  return static_cast<std::uint8_t>(place[0]) * 256U + static_cast<std::uint8_t>(place[1]);
}

unsigned number_of(NodeId node, unsigned allocator_bit) {
  return node.index | (node.role == Role::kAllocator ? allocator_bit : 0U);
}

NodeId node_of(unsigned number, unsigned allocator_bit) {
  return {(number & allocator_bit) != 0 ? Role::kAllocator : Role::kServer,
          static_cast<std::uint16_t>(number & (allocator_bit - 1))};
}

void put_long_header(char* place, FrameForm form, NodeId sender, NodeId receiver) {
  place[0] = static_cast<char>(form);
  put_word(&place[1], number_of(sender, kLongAllocatorBit));
  put_word(&place[3], number_of(receiver, kLongAllocatorBit));
}

std::optional<Frame> open_long(const Keyring& keys, NodeId receiver, std::string_view bytes) {
  if (bytes.size() < kLongFrameOverhead) return std::nullopt;
  const NodeId sender = node_of(get_word(&bytes[1]), kLongAllocatorBit);
  if (sender.index >= kMaxNodeIndex || node_of(get_word(&bytes[3]), kLongAllocatorBit) != receiver)
    return std::nullopt;
  const std::string_view covered = bytes.substr(0, bytes.size() - Keyring::kTagBytes);
  if (!keys.verifies(covered, bytes.substr(covered.size()))) return std::nullopt;
  return Frame{sender, FrameForm::kLong, covered.substr(kLongHeaderBytes)};
}

std::optional<Frame> open_short(const Keyring& keys, NodeId receiver, std::string_view bytes) {
  const std::string_view payload = bytes.substr(kShortHeaderBytes, bytes.size() - kShortFrameOverhead);
  if (payload.size() > kLongestDatagramPayload) return std::nullopt;
  const NodeId sender = node_of(get_word(bytes.data()), kShortAllocatorBit);
  std::array<char, kLongHeaderBytes + kLongestDatagramPayload> covered;
  put_long_header(covered.data(), FrameForm::kShort, sender, receiver);
  payload.copy(&covered[kLongHeaderBytes], payload.size());
  if (!keys.verifies({covered.data(), kLongHeaderBytes + payload.size()},
                     bytes.substr(kShortHeaderBytes + payload.size()))) {
    return std::nullopt;
  }
  return Frame{sender, FrameForm::kShort, payload};
}

}  // namespace

bool Frame::is_slice_message() const {
  // An Envelope starts with the number and wire type of its body.
  return !payload.empty() && payload.front() >> 3 == wire::Envelope::kSliceFieldNumber;
}

std::string seal_frame(const Keyring& keys, NodeId sender, NodeId receiver, const wire::Envelope& message,
                       FrameForm form) {
  const std::size_t size = message.ByteSizeLong();
  if (size > kLongestDatagramPayload) form = FrameForm::kLong;
  std::string frame;
  frame.reserve(kLongFrameOverhead + size + kReadsShortFrames.size());
  frame.resize(kLongHeaderBytes + size);
  put_long_header(frame.data(), form, sender, receiver);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(&frame[kLongHeaderBytes]));
  // A connection's greeting must stay empty.
  if (form == FrameForm::kLong && size > 0) frame.append(kReadsShortFrames.data(), kReadsShortFrames.size());

  const Keyring::Tag tag = keys.sign(frame);
  const auto* const tag_bytes = reinterpret_cast<const char*>(tag.data());
  if (form == FrameForm::kLong) {
    frame.append(tag_bytes, Keyring::kTagBytes);
  } else {
    frame.erase(0, kLongHeaderBytes - kShortHeaderBytes).append(tag_bytes, Keyring::kShortTagBytes);
    put_word(frame.data(), kShortVersion << kShortVersionShift | number_of(sender, kShortAllocatorBit));
  }
  return frame;
}

std::optional<Frame> open_frame(const Keyring& keys, NodeId receiver, std::string_view bytes) {
  if (bytes.size() < kShortFrameOverhead) return std::nullopt;
  if (bytes[0] == static_cast<char>(FrameForm::kLong)) return open_long(keys, receiver, bytes);
  if (get_word(bytes.data()) >> kShortVersionShift == kShortVersion) return open_short(keys, receiver, bytes);
  return std::nullopt;
}

}  // namespace tidegate
