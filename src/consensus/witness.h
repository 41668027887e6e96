#pragma once

#include <cstdint>
#include <string>

#include "base/node_id.h"
#include "consensus/disk.h"
#include "wire/outbox.h"

namespace tidegate::consensus {

// A server's memory of how far the allocators' log has come, by which a restarted replica can tell that its
// disk is old. It only answers, so it needs no timer. Give it every ConsensusMessage, from the server's
// start, with or without a lease.
class Witness {
 public:
  // `seed` must differ at every start.
  Witness(std::uint64_t seed, Outbox& outbox);

  void receive(NodeId from, const wire::ConsensusMessage& message);

 private:
  void note(const wire::WitnessClaim& claim);

  Outbox& outbox_;
  std::uint64_t incarnation_;

  // Once true, the fields below are at least what this server said before it last started.
  bool informed_ = false;
  Term term_ = 0;  // It witnesses nothing for a leader of a lower term.
  Position position_;
  Position set_position_;
  std::string set_;  // The newest list of witnesses that it was told of, as it came.
};

}  // namespace tidegate::consensus
