#include "net/frame.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <new>
#include <span>

#include "absl/container/fixed_array.h"
#include "wire/compression.h"

namespace tidegate {
namespace {

constexpr unsigned kVersionShift = 13;

// What the tag covers begins with the version (1 byte), the sender (2) and the receiver (2).
constexpr std::size_t kCoveredHeaderBytes = 5;

// A node is written as its index, plus one of these for an allocator.
constexpr unsigned kAllocatorBit = 0x1000;
constexpr unsigned kCoveredAllocatorBit = 0x8000;
static_assert(kMaxNodeIndex <= kAllocatorBit);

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

void put_covered_header(char* place, NodeId sender, NodeId receiver) {
  place[0] = static_cast<char>(kControlVersion);
  put_word(&place[1], number_of(sender, kCoveredAllocatorBit));
  put_word(&place[3], number_of(receiver, kCoveredAllocatorBit));
}

// The first byte of a field that holds a message.
constexpr unsigned tag(unsigned field) { return field << 3U | 2U; }

// An Envelope starts with the number and wire type of its body.
int body_of(std::string_view payload) { return payload.empty() ? 0 : payload.front() >> 3; }

// The program returns the number of the socket, among those that share the port, that gets a datagram.
bool choose_sockets_by(const Fd& socket, std::span<sock_filter> steps) {
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

static_assert(kReminderMark[1] == tag(wire::LeaseMessage::kReminderFieldNumber));

}  // namespace

// No Envelope starts as a zstd frame does: its field 5 is not a number.
bool Frame::parse(wire::Envelope& message) const try {
  constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";
  if (!payload.starts_with(kZstdMagic))
    return message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  const std::optional<std::string> plain = decompress(payload);
  return plain && message.ParseFromString(*plain);
} catch (const std::bad_alloc&) {
  return false;
}

bool Frame::is_slice_message() const { return body_of(payload) == wire::Envelope::kSliceFieldNumber; }

bool Frame::is_feed_message() const { return body_of(payload) == wire::Envelope::kFeedFieldNumber; }

bool Frame::is_level_notice() const { return body_of(payload) == wire::Envelope::kLevelFieldNumber; }

// Its Envelope starts with the tag of a LeaseMessage, one byte of length, and the reminder's tag.
bool Frame::is_reminder() const {
  return payload.size() > 2 && payload[0] >> 3 == wire::Envelope::kLeaseFieldNumber &&
         static_cast<unsigned char>(payload[1]) < 0x80 &&
         payload[2] >> 3 == wire::LeaseMessage::kReminderFieldNumber;
}

FrameHeader FrameHeader::read(std::string_view bytes) {
  return {get_word(bytes.data()) >> kVersionShift, node_of(get_word(bytes.data()), kAllocatorBit)};
}

std::string FrameHeader::bytes() const {
  std::string header(kHeaderBytes, '\0');
  put_word(header.data(), version << kVersionShift | number_of(sender, kAllocatorBit));
  return header;
}

// It has room for what sealing adds.
std::string payload_of(const wire::Envelope& message, const wire::Envelope& stamp) {
  constexpr std::size_t kRoom = 32;
  const std::size_t size = message.ByteSizeLong() + stamp.ByteSizeLong();
  std::string payload;
  payload.reserve(size + kRoom);
  payload.resize(size);
  stamp.SerializeWithCachedSizesToArray(
      message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(payload.data())));
  return payload;
}

std::string seal_frame(const Keyring& keys, NodeId sender, NodeId receiver, const wire::Envelope& message) {
  return seal_packed(keys, sender, receiver, message.SerializeAsString());
}

std::string seal_packed(const Keyring& keys, NodeId sender, NodeId receiver, std::string payload) {
  std::string frame = std::move(payload.insert(0, kCoveredHeaderBytes, '\0'));
  put_covered_header(frame.data(), sender, receiver);
  const Keyring::Tag tag = keys.sign(frame);
  frame.replace(0, kCoveredHeaderBytes, FrameHeader{kControlVersion, sender}.bytes());
  return std::move(frame.append(reinterpret_cast<const char*>(tag.data()), Keyring::kShortTagBytes));
}

std::optional<Frame> open_frame(const Keyring& keys, NodeId receiver, std::string_view bytes) try {
  if (bytes.size() < kFrameOverhead) return std::nullopt;
  const auto [version, sender] = FrameHeader::read(bytes);
  if (version != kControlVersion) return std::nullopt;
  const std::string_view payload = bytes.substr(kHeaderBytes, bytes.size() - kFrameOverhead);

  absl::FixedArray<char, kCoveredHeaderBytes + kLongestDatagramPayload + kLongestStamp> covered(
      kCoveredHeaderBytes + payload.size());
  put_covered_header(covered.data(), sender, receiver);
  payload.copy(covered.data() + kCoveredHeaderBytes, payload.size());
  if (!keys.verifies({covered.data(), covered.size()}, bytes.substr(kHeaderBytes + payload.size())))
    return std::nullopt;
  return Frame{sender, payload};
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

// The filter does what Frame::is_reminder() does.
bool set_reminders_apart(const Fd& socket) {
  auto steps = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kHeaderBytes),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, tag(wire::Envelope::kLeaseFieldNumber), 0, 3),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kHeaderBytes + 2),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, tag(wire::LeaseMessage::kReminderFieldNumber), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  return choose_sockets_by(socket, steps);
}

bool set_replicas_apart(const Fd& socket, bool has_branches) {
  auto steps = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kHeaderBytes),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, tag(wire::Envelope::kSliceFieldNumber), 4, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kAllocatorBit, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, has_branches ? 2U : 0U),
  });
  return choose_sockets_by(socket, steps);
}

}  // namespace tidegate
