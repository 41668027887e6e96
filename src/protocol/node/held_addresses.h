#pragma once

#include <optional>
#include <vector>

#include "node/classifier.h"
#include "packet/header.h"
#include "packet/verdict.h"

namespace tidegate {

// The addresses of the packets that the policer holds. It keeps a flow in order only within its groups, so
// once an address has changed group, the packets that still wait in the old one must not leave.
class HeldAddresses {
 public:
  void add(Ticket ticket, const PacketHeader& packet, const Charge& charge) {
    if (ticket >= held_.size()) held_.resize(ticket + 1);
    held_[ticket] = {packet, charge};
  }
  void remove(Ticket ticket) { held_[ticket].reset(); }

  // The packets that would now be charged to other groups.
  [[nodiscard]] std::vector<Ticket> regrouped(const Classifier& classifier) const;

 private:
  struct Held {
    PacketHeader packet;
    Charge charge;
  };

  std::vector<std::optional<Held>> held_;  // By ticket.
};

}  // namespace tidegate
