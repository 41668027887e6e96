#include "node/held_addresses.h"

namespace tidegate {

std::vector<Ticket> HeldAddresses::regrouped(const Classifier& classifier) const {
  std::vector<Ticket> tickets;
  for (Ticket ticket = 0; ticket < held_.size(); ++ticket) {
    const std::optional<Held>& held = held_[ticket];
    if (!held) continue;
    const Charge charge = classifier.charge_of(held->packet);
    if (charge.source != held->charge.source || charge.destination != held->charge.destination)
      tickets.push_back(ticket);
  }
  return tickets;
}

}  // namespace tidegate
