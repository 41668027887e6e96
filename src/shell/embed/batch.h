#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "embed/handles.h"

// Between C's packets and decisions and the node's.
namespace tidegate::embed {

static_assert(TIDEGATE_MAX_TICKETS == kMaxHeldPackets);
static_assert(TIDEGATE_FORWARD == static_cast<int>(Verdict::kForward) &&
              TIDEGATE_DROP == static_cast<int>(Verdict::kDrop) &&
              TIDEGATE_HOLD == static_cast<int>(Verdict::kHold) &&
              TIDEGATE_MARK == static_cast<int>(Verdict::kMark));

inline constexpr std::size_t kRun = TIDEGATE_MAX_BURST;

// An IP header. A packet that costs nothing could not be accounted for.
inline constexpr std::uint32_t kShortestPacket = 20;

// Far more would overflow the meters' arithmetic on a small cap.
inline constexpr std::uint32_t kLongestPacket = 1U << 17U;

// A data plane may have left any byte in a flag, and a `bool` may be read only if it is 0 or 1.
[[nodiscard]] inline bool is_set(const bool& flag) {
  return reinterpret_cast<const unsigned char&>(flag) != 0;
}

[[nodiscard]] inline PacketHeader header_of(const tidegate_packet& packet, Scope network, bool may_mark) {
  const Family family = is_set(packet.is_ipv6) ? Family::kIpv6 : Family::kIpv4;
  return {load_address(family, packet.source).in(network),
          load_address(family, packet.destination).in(network), packet.length,
          may_mark && is_set(packet.ecn_capable)};
}

// The library cannot see what the data plane does with a packet, so it counts those that pass as forwarded.
inline void hand_over(std::span<const Decision> decisions, tidegate_decision* out, tidegate_worker& worker) {
  std::uint64_t passed = 0;
  for (const Decision& decision : decisions) {
    *out++ = {static_cast<tidegate_verdict>(decision.verdict), decision.ticket};
    passed += passes(decision.verdict) ? 1 : 0;
  }
  worker.counters.forwarded.add(passed);
  if (!decisions.empty()) worker.duties->owe(Duties::kEndBatch);
  if (passed > 0) worker.duties->owe(Duties::kAskDeadline);
  if (worker.worker.held() > 0) worker.duties->owe(Duties::kRelease);
}

// Calls `admit(first, headers, decisions)` for each run of packets whose lengths make sense.
inline void admit_runs(std::span<const tidegate_packet> packets, bool may_mark, tidegate_decision* out,
                       tidegate_worker& worker, const auto& admit) {
  std::array<PacketHeader, kRun> headers;
  std::array<Decision, kRun> decisions;
  for (std::size_t first = 0; first < packets.size();) {
    std::size_t count = 0;
    for (const tidegate_packet& packet : packets.subspan(first, std::min(kRun, packets.size() - first))) {
      if (packet.length < kShortestPacket || packet.length > kLongestPacket) break;
      headers[count++] = header_of(packet, worker.network, may_mark);
    }
    if (count == 0) {
      out[first++] = {TIDEGATE_DROP, 0};
      worker.counters.malformed.add(1);
      continue;
    }
    admit(first, std::span<const PacketHeader>(headers).first(count), std::span(decisions).first(count));
    hand_over(std::span(decisions).first(count), out + first, worker);
    first += count;
  }
  worker.counters.received.add(packets.size());
}

// For a format of frames.
[[nodiscard]] inline Payers payers_of(tidegate_format format) {
  return format == TIDEGATE_FRAMES_FROM_MEMBERS ? Payers::kSource : Payers::kDestination;
}

// Takes every step of a batch. With a `node`, this is also its control thread.
void run_batch(tidegate_worker& worker, ServerNode* node, std::span<const tidegate_buffer> buffers,
               const tidegate_data_plane& plane);

}  // namespace tidegate::embed
