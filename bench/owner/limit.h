#pragma once

#include "recording.h"

// The least that any owner could spend on a recording's asks.
namespace tidegate::bench {

// Checks each batch's tag, charges one 16-byte token bucket for each ask, and seals the answers. There are no
// receipts, queues, fairness or slices.
[[nodiscard]] Duration time_flat_buckets(const Recording& recording);

// What the kernel takes for one datagram on loopback, at 64 to a system call.
struct DatagramCost {
  Duration in{};
  Duration out{};
};
[[nodiscard]] DatagramCost time_datagrams();

}  // namespace tidegate::bench
