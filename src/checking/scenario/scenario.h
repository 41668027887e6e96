#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "base/time.h"
#include "csv/group_definition.h"
#include "packet/header.h"
#include "scenario/fault.h"

namespace tidegate::scenario {

inline constexpr std::uint16_t kSmallestPacket = 64;
inline constexpr std::uint16_t kSmallestTcpOverIpv6 = 76;  // With room for the lab's payload.
inline constexpr std::uint16_t kLargestPacket = 9000;
inline constexpr std::uint16_t kImix = 0;  // As a length: 64, 576 and 1500 bytes, 7:4:1.
inline constexpr std::array<std::uint16_t, 12> kImixLengths = {64, 64,  64,  64,  64,  64,
                                                               64, 576, 576, 576, 576, 1500};
inline constexpr double kImixMeanBytes = (7 * 64 + 4 * 576 + 1500) / 12.0;
inline constexpr std::uint16_t kMostServers = 4096;
inline constexpr Duration kLongestRun = 1h;  // Records keep microseconds in 32 bits.

using Group = GroupDefinition;

enum class Pacing : std::uint8_t { kEven, kPoisson, kBurst };

// A stream of packets, split equally over its servers. Times count from the start of traffic.
struct Row {
  Duration start{};
  Duration end{};
  Address source;
  Address destination;
  Rate rate;
  std::uint16_t bytes = kImix;
  Pacing pacing = Pacing::kEven;
  std::uint32_t burst = 1;             // Packets back to back; 1 unless the pacing is kBurst.
  std::vector<std::uint16_t> servers;  // Sorted, without repeats, and not empty.
  bool ecn = false;                    // Its packets may be marked. It ignores the marks.
  bool tcp = false;                    // Its packets are TCP's, though it never backs off.

  bool operator==(const Row&) const = default;
  [[nodiscard]] PacketHeader header(std::uint32_t length) const {
    return {source, destination, length, ecn, tcp ? kSomeTcpFlow : kNotTcp};
  }
  [[nodiscard]] double mean_bytes() const { return bytes == kImix ? kImixMeanBytes : bytes; }
  [[nodiscard]] std::uint16_t largest_bytes() const { return bytes == kImix ? 1500 : bytes; }
  [[nodiscard]] double packets_per_second() const {
    return static_cast<double>(rate.bits_per_second) / 8 / mean_bytes();
  }
};

enum class ChangeAction : std::uint8_t { kSetCap, kSetMode, kAddMember, kRemoveMember, kMoveMember };

// A call to the admin API.
struct Change {
  ChangeAction action = ChangeAction::kSetCap;
  std::uint32_t group = 0;                  // Indexes Scenario::groups.
  std::array<std::optional<Rate>, 2> caps;  // kSetCap: by Direction.
  Mode mode = Mode::kStrict;                // kSetMode.
  std::vector<Prefix> members;              // The other three.

  bool operator==(const Change&) const = default;
};

struct Event {
  Duration at{};
  std::variant<Fault, Change> what;

  bool operator==(const Event&) const = default;
};

// One run of a whole region: who is capped, what traffic arrives where, and what fails when.
struct Scenario {
  std::uint16_t servers = 0;
  std::uint16_t allocators = 0;
  Duration duration{};
  std::uint64_t seed = 0;
  std::vector<Group> groups;
  std::vector<Row> rows;             // Whatever lies past `duration` is not sent.
  std::vector<Event> events;         // Sorted by time.
  std::vector<std::string> watched;  // Groups whose figures a report gives one by one.
  std::uint16_t zones = 0;
  bool tolerates_zone = false;

  bool operator==(const Scenario&) const = default;
};

}  // namespace tidegate::scenario
