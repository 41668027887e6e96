#pragma once

#include <span>

#include "lab/evidence.h"

namespace tidegate::lab {

// Marks the packets that the sinks' full sockets lost. A server's full socket is that server's own loss. The
// kernel says only how many it dropped, so this picks the longest unbroken runs of that server's missing
// packets at that time. It never marks one that arrived.
void mark_overflows(const Evidence& evidence, std::span<audit::PacketRecord> packets);

}  // namespace tidegate::lab
