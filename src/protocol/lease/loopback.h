#pragma once

#include <deque>

#include "wire/outbox.h"

namespace tidegate::lease {

// An outbox that keeps what a node says to itself, so that a node counts in its own majorities through the
// same code as its peers, without the network.
class Loopback final : public Outbox {
 public:
  Loopback(NodeId self, Outbox& network) : self_(self), network_(network) {}

  void send(NodeId to, const wire::Envelope& message) override {
    if (to == self_) {
      kept_.push_back(message.lease());
    } else {
      network_.send(to, message);
    }
  }

  // Also delivers whatever `receive` sends to this node.
  template <typename Receive>
  void deliver(Receive receive) {
    for (; !kept_.empty(); kept_.pop_front()) receive(kept_.front());
  }

 private:
  NodeId self_;
  Outbox& network_;
  std::deque<wire::LeaseMessage> kept_;
};

}  // namespace tidegate::lease
