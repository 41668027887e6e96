#include "node/classifier.h"

#include "datapath/exemptions.h"

namespace tidegate {
namespace {

auto terms_in(const Lanes& lanes) {
  return [&lanes](CapId cap) -> const LaneTerms& { return lanes.terms(cap); };
}

}  // namespace

void Classifier::find_customers(std::span<const PacketHeader> packets, std::span<Charge> charges) const {
  addresses_.classify(packets, charges);
  keep_payers(packets, charges);
  const std::uint64_t exempt_slots = bulletin_.exempt_slots.get();
  if (exempt_slots == 0) return;
  for (Charge& charge : charges.first(packets.size())) {
    for (GroupId* const slot : {&charge.source, &charge.destination}) {
      if (is_exempt(terms_in(lanes_), exempt_slots, *slot)) *slot = kNoGroup;
    }
  }
}

Party Classifier::party_of(const PacketHeader& packet) const {
  Charge ends;
  find_customers({&packet, 1}, {&ends, 1});
  return {customer_of(ends.source), customer_of(ends.destination)};
}

bool Classifier::is_blocked(const Charge& charge) const {
  return tidegate::is_blocked(terms_in(lanes_), cap_id(charge.source, Direction::kEgress)) ||
         tidegate::is_blocked(terms_in(lanes_), cap_id(charge.destination, Direction::kIngress));
}

void Classifier::exempt(std::span<Charge> charges) const {
  const std::uint64_t exempt_slots = bulletin_.exempt_slots.get();
  const auto terms_of = terms_in(lanes_);
  for (Charge& charge : charges) {
    if (((exempt_bit(charge.source) | exempt_bit(charge.destination)) & exempt_slots) == 0) continue;
    charge = {
        charged_slot(terms_of, exempt_slots, cap_id(charge.source, Direction::kEgress), charge.destination),
        charged_slot(terms_of, exempt_slots, cap_id(charge.destination, Direction::kIngress), charge.source),
        charge.length};
  }
}

}  // namespace tidegate
