#pragma once

#include "datapath/queues.h"

// Which packets a server asks a pool for, when their slice has no room. Asking for all of a flood would swamp
// the owner, and asking for too few would let stale advice waste bandwidth.
namespace tidegate {

// What the rules need to know of a packet besides its own fields.
struct AskCase {
  bool meets_full_cap = false;
  double excess = 0;       // Its rank among its address's packets, in fair parts. Above 1 it is excess.
  Duration answer_time{};  // Of the pool's owner.
  // This cap is full, and so is another of the packet's, in another shard.
  bool has_full_cap_elsewhere = false;
  bool slice_ends = false;  // Before it would have paid for the packet.
};

// Whether to ask the gate's pool for the packet, rather than drop it. It may spend the gate's `ask_credit`.
[[nodiscard]] bool decide_to_ask(Instant now, Gate& gate, const Packet& packet, const AskCase& ask);

// A pool that takes an excess packet has room that its advice does not know of. So the server asks for ever
// more, until it is refused.
void follow_answer(Gate& gate, const Packet& packet, Fit fit);

}  // namespace tidegate
