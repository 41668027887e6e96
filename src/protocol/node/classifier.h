#pragma once

#include <span>

#include "datapath/bulletin.h"
#include "datapath/lanes.h"
#include "packet/address_table.h"
#include "packet/neighbour_limiter.h"

namespace tidegate {

// Finds the slots that packets are charged to. Any reader of the address table may use it.
class Classifier {
 public:
  Classifier(const AddressTable& addresses, const Lanes& lanes, const Bulletin& bulletin)
      : addresses_(addresses), lanes_(lanes), bulletin_(bulletin) {}

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) const {
    addresses_.classify(packets, charges);
    if (has_exemptions()) exempt(charges.first(packets.size()));
    keep_payers(packets, charges);
  }

  [[nodiscard]] Charge charge_of(const PacketHeader& packet) const {
    Charge charge;
    classify({&packet, 1}, {&charge, 1});
    return charge;
  }

  // As classify(), but a customer's address keeps its slot though the other end is exempt.
  void find_customers(std::span<const PacketHeader> packets, std::span<Charge> charges) const;

  [[nodiscard]] Party party_of(const PacketHeader& packet) const;

  [[nodiscard]] bool has_exemptions() const { return bulletin_.exempt_slots.get() != 0; }
  [[nodiscard]] bool is_blocked(const Charge& charge) const;

  // The group of a slot that classify() gave, which may be a ceiling's.
  [[nodiscard]] GroupId customer_of(GroupId slot) const {
    const GroupId parent = lanes_.terms(cap_id(slot, Direction::kIngress)).parent.get();
    return parent == kNoGroup ? slot : parent;
  }

 private:
  static void keep_payers(std::span<const PacketHeader> packets, std::span<Charge> charges) {
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (packets[i].payers == Payers::kSource) charges[i].destination = kNoGroup;
      if (packets[i].payers == Payers::kDestination) charges[i].source = kNoGroup;
    }
  }

  void exempt(std::span<Charge> charges) const;

  const AddressTable& addresses_;
  const Lanes& lanes_;
  const Bulletin& bulletin_;
};

}  // namespace tidegate
