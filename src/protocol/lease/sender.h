#pragma once

#include "wire/outbox.h"

namespace tidegate::lease {

// Sends one kind of message again and again from the same memory.
class Sender {
 public:
  explicit Sender(Outbox& outbox) : outbox_(outbox) {}

  // Keeps its fields from the last use.
  [[nodiscard]] wire::LeaseMessage& message() { return *envelope_.mutable_lease(); }
  void send(NodeId to) { outbox_.send(to, envelope_); }

 private:
  Outbox& outbox_;
  wire::Envelope envelope_;
};

}  // namespace tidegate::lease
