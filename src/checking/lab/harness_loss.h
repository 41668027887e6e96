#pragma once

#include <span>

#include "lab/evidence.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

// Marks the packets that full sockets lost, at a sink or at a running server that the host kept waiting for a
// core. Any other full socket is the server's own loss, or part of a fault. The kernel says only how many it
// dropped, so this picks the longest unbroken runs of that server's missing packets at that time. It never
// marks one that arrived.
void mark_overflows(const scenario::Scenario& scenario, const Evidence& evidence,
                    std::span<audit::PacketRecord> packets);

}  // namespace tidegate::lab
