#include "session/bundler.h"

namespace tidegate {
namespace {

constexpr std::size_t kTagAndLengthBytes = 3;
constexpr std::size_t kMostSpareMessages = 1024;

}  // namespace

BatchMessage::BatchMessage() {
  whole.unsafe_arena_set_allocated_frame(&frame);
  frame.unsafe_arena_set_allocated_batch(&batch);
}

// Otherwise each would delete its part.
BatchMessage::~BatchMessage() {
  whole.unsafe_arena_release_frame();
  frame.unsafe_arena_release_batch();
}

std::size_t Bundler::room_for(const wire::SliceMessage& message) {
  return kTagAndLengthBytes + message.ByteSizeLong();
}

wire::SliceMessage& Bundler::add_bare() {
  if (bare_added_ == bare_.size()) bare_.emplace_back();
  add(bare_[bare_added_++]);
  return *added_.back();
}

std::size_t Bundler::bytes_added() const {
  std::size_t bytes = 0;
  for (const wire::SliceMessage* const message : added_) bytes += room_for(*message);
  return bytes;
}

void Bundler::send(NodeId to, std::uint32_t copies, absl::FunctionRef<void(wire::SliceBundle&)> label) {
  wire::SliceBundle& bundle = *envelope_.mutable_slice();
  bundle.Clear();
  auto& messages = *bundle.mutable_messages();
  const auto send_datagram = [&] {
    for (std::uint32_t i = 0; i < copies; ++i) {
      label(bundle);
      outbox_.send(to, envelope_);
    }
    messages.UnsafeArenaExtractSubrange(0, messages.size(), nullptr);  // They were only lent.
  };
  std::size_t bytes = 0;
  for (wire::SliceMessage* const message : added_) {
    const std::size_t size = added_.size() == 1 ? 0 : room_for(*message);
    if (!messages.empty() && bytes + size > kMessageBytes) {
      send_datagram();
      bytes = 0;
    }
    messages.UnsafeArenaAddAllocated(message);
    bytes += size;
  }
  if (!messages.empty()) send_datagram();
  added_.clear();
  bare_added_ = 0;
}

void Bundler::hand_over(absl::FunctionRef<void(std::span<wire::SliceMessage* const>)> take) {
  take(added_);
  added_.clear();
  bare_added_ = 0;
}

std::unique_ptr<BatchMessage> Bundler::borrow() {
  if (spare_.empty()) return std::make_unique<BatchMessage>();
  std::unique_ptr<BatchMessage> message = std::move(spare_.back());
  spare_.pop_back();
  return message;
}

void Bundler::give_back(std::unique_ptr<BatchMessage> message) {
  if (spare_.size() == kMostSpareMessages) return;
  message->batch.Clear();
  message->frame.clear_repeated();
  spare_.push_back(std::move(message));
}

}  // namespace tidegate
