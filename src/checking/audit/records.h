#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "audit/tolerance.h"
#include "base/address.h"
#include "base/group.h"
#include "base/node_id.h"
#include "base/time.h"
#include "scenario/fault.h"

// The evidence of a run. Every time counts from the start of traffic, on one true clock.
namespace tidegate::audit {

struct PacketRecord {
  static constexpr std::uint32_t kNotReceived = 0xffff'ffff;
  static constexpr std::uint32_t kLostByHarness = 0xffff'fffe;  // Never sent, or lost in a full socket.

  std::uint32_t sent_us = 0;
  std::uint32_t received_us = kNotReceived;
  std::uint32_t row = 0;  // Indexes Scenario::rows.
  std::uint16_t server = 0;
  std::uint16_t bytes = 0;  // The IP packet's length. 0 marks an unused record.

  [[nodiscard]] static std::uint32_t time_of(Duration at) {
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(to_micros(at), 0, kLostByHarness - 1));
  }

  bool operator==(const PacketRecord&) const = default;
  [[nodiscard]] bool received() const { return received_us < kLostByHarness; }
};

// Packets of one row that met the same fate at one server, and are all taken to have the same two times. The
// audit works on these, so that it can judge traffic too fast to record packet by packet. A count must be of
// less than the ideal policer's depth.
struct PacketCount {
  std::uint32_t sent_us = 0;
  std::uint32_t received_us = PacketRecord::kNotReceived;
  std::uint32_t row = 0;
  std::uint16_t server = 0;
  std::uint16_t packets = 0;
  std::uint32_t bytes = 0;  // Of them all. 0 marks an unused count.

  [[nodiscard]] static PacketCount of(const PacketRecord& packet) {
    return {packet.sent_us, packet.received_us, packet.row, packet.server, 1, packet.bytes};
  }
  [[nodiscard]] static PacketCount of(const PacketCount& count) { return count; }

  bool operator==(const PacketCount&) const = default;
  [[nodiscard]] bool received() const { return received_us < PacketRecord::kLostByHarness; }

  // Some of its packets, at their mean length.
  [[nodiscard]] PacketCount first(std::uint16_t some) const {
    return {sent_us, received_us, row,
            server,  some,        static_cast<std::uint32_t>(std::uint64_t{bytes} * some / packets)};
  }
  [[nodiscard]] PacketCount after(std::uint16_t some) const {
    return {sent_us,
            received_us,
            row,
            server,
            static_cast<std::uint16_t>(packets - some),
            bytes - first(some).bytes};
  }
};

// A fault or repair took effect at some moment from `begun` to `in_force`.
struct FaultRecord {
  Duration begun{};
  Duration in_force{};
  scenario::ResolvedFault fault;
};

// A node that had been started said that it was ready.
struct ReadyRecord {
  Duration at{};
  NodeId node;
};

// A change that was sent and not refused.
struct ChangeRecord {
  std::uint32_t event = 0;  // Indexes Scenario::events.
  Duration sent{};
  std::optional<Duration> acknowledged;
};

// A successful read of a group through the admin API.
struct ReadRecord {
  Duration asked{};
  Duration answered{};
  std::uint32_t group = 0;            // Indexes Scenario::groups.
  std::optional<GroupLimits> limits;  // None if the answer was that there is no such group.
  std::vector<Prefix> members;
};

// A spell in which a node may or may not be working, for a reason that no scenario action describes: a
// replica stuck on its disk, a server joining or leaving. Nothing that depends on its being either is scored.
struct DoubtRecord {
  NodeId node;
  Duration from{};
  Duration until{};
};

// A spell in which a server may go by a roster smaller than Scenario::servers.
struct RosterRecord {
  Duration from{};
  Duration until{};
  std::uint32_t servers = 0;
};

// All that happened besides packets. Each list is in the order of its first time.
struct History {
  // Every one that the region has had. Only what they all promise is owed.
  std::vector<Tolerance> tolerances{{}};
  std::vector<FaultRecord> faults;
  std::vector<ReadyRecord> readies;
  std::vector<ChangeRecord> changes;
  std::vector<ReadRecord> reads;
  std::vector<DoubtRecord> doubts;
  std::vector<RosterRecord> rosters;

  // How much longer one packet may take from a server to the sink than another. Zero on one machine.
  Duration path_jitter{};

  [[nodiscard]] bool can_vouch(const std::vector<bool>& servers) const {
    return std::ranges::all_of(tolerances, [&](Tolerance each) { return each.can_vouch(servers); });
  }
  [[nodiscard]] bool can_pledge(const std::vector<bool>& servers) const {
    return std::ranges::all_of(tolerances, [&](Tolerance each) { return each.can_pledge(servers); });
  }

  // How far apart two packets' times may be that are really the same, if several hosts took them. No verdict
  // allows for it.
  Duration clock_error{};

  // The longest that the host may have kept a server from running. A packet may wait that much longer.
  Duration longest_stall{};
};

}  // namespace tidegate::audit
