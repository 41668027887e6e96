#include "consensus/witness.h"

#include <algorithm>

#include "consensus/link.h"

namespace tidegate::consensus {

Witness::Witness(std::uint64_t seed, Outbox& outbox) : outbox_(outbox), incarnation_(seed == 0 ? 1 : seed) {}

void Witness::receive(NodeId from, const wire::ConsensusMessage& message) {
  if (from.role != Role::kAllocator || !(message.has_claim() || message.has_gate_ask())) return;
  wire::Envelope envelope;
  wire::Testimony& testimony = *envelope.mutable_consensus()->mutable_testimony();
  if (message.has_claim()) {
    note(message.claim());
  } else {
    term_ = std::max(term_, message.gate_ask().fence());
    *testimony.mutable_ask() = message.gate_ask();
    testimony.mutable_witnesses()->set_data(set_);
  }
  testimony.set_term(term_);
  set_position(testimony.mutable_position(), position_);
  set_position(testimony.mutable_witnesses()->mutable_position(), set_position_);
  if (!informed_) testimony.set_uninformed(incarnation_);
  outbox_.send(from, envelope);
}

void Witness::note(const wire::WitnessClaim& claim) {
  if (claim.term() < term_) return;
  term_ = claim.term();
  informed_ |= claim.informs() == incarnation_;
  const Position committed = position_of(claim.committed());
  if (committed < position_) return;
  position_ = committed;
  if (claim.has_witnesses()) {
    set_position_ = position_of(claim.witnesses().position());
    set_ = claim.witnesses().data();
  }
}

}  // namespace tidegate::consensus
