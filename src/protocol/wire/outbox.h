#pragma once

#include "base/node_id.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// Where protocol code puts the messages that it wants sent. A message of any size may be lost, delayed,
// reordered or repeated, but arrives whole, from the node that it names, or not at all. send() never blocks
// and never calls back into its caller.
class Outbox {
 public:
  virtual ~Outbox() = default;
  virtual void send(NodeId to, const wire::Envelope& message) = 0;
};

}  // namespace tidegate
