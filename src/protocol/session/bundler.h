#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "wire/outbox.h"

namespace tidegate {

// A message with its frame and its batch. They lie together, so that reaching one waits for memory only once.
struct BatchMessage {
  BatchMessage();
  BatchMessage(const BatchMessage&) = delete;
  BatchMessage& operator=(const BatchMessage&) = delete;
  ~BatchMessage();

  wire::SliceMessage whole;
  wire::SliceFrame frame;
  wire::SliceBatch batch;
};

// Packs messages for one node into as few datagrams as hold them, and copies none.
class Bundler {
 public:
  // With the bundle's own fields and the Envelope, this much fits a datagram of 1,400 bytes.
  static constexpr std::size_t kMessageBytes = 1350;

  // How many of those bytes the message takes.
  [[nodiscard]] static std::size_t room_for(const wire::SliceMessage& message);

  explicit Bundler(Outbox& outbox) : outbox_(outbox) {}

  // The message must stay as it is until send().
  void add(wire::SliceMessage& message) { added_.push_back(&message); }

  // Adds a message whose frame has no batch. Its other fields are those of an earlier use.
  wire::SliceMessage& add_bare();

  [[nodiscard]] std::size_t bytes_added() const;

  // Sends all that has been added. `label` fills in the rest of each datagram, and of each copy of it.
  void send(NodeId to, std::uint32_t copies, absl::FunctionRef<void(wire::SliceBundle&)> label);

  // As send(), but gives the messages to `take`, and sends nothing.
  void hand_over(absl::FunctionRef<void(std::span<wire::SliceMessage* const>)> take);

  // Messages for batches are used again, so that they allocate nothing and are in the processor's cache.
  [[nodiscard]] std::unique_ptr<BatchMessage> borrow();
  void give_back(std::unique_ptr<BatchMessage> message);

 private:
  Outbox& outbox_;
  std::vector<wire::SliceMessage*> added_;
  std::deque<wire::SliceMessage> bare_;
  std::size_t bare_added_ = 0;
  std::vector<std::unique_ptr<BatchMessage>> spare_;
  wire::Envelope envelope_;
};

}  // namespace tidegate
