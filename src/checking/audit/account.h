#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "audit/contract.h"
#include "audit/fleet.h"
#include "audit/records.h"
#include "audit/report.h"
#include "audit/series.h"

namespace tidegate::audit {

// What every part of an audit shares, and none changes.
struct Run {
  const scenario::Scenario& scenario;
  const History& history;
  const Fleet& fleet;
  const Contract& contract;
};

// A packet or a count of them, as one group and direction sees it.
struct Sample {
  PacketCount packet;
  bool reachable : 1 = false;
  bool prompt : 1 = false;
  bool ideal : 1 = false;      // The ideal policer passes it.
  bool shared : 1 = false;     // Its other address is in a group too, or may be; or it has a ceiling.
  bool uncertain : 1 = false;  // Its address is changing group, so it is not scored.
  bool joined : 1 = false;  // A change brought its address into this group, and is the last that may apply.

  [[nodiscard]] Duration sent() const { return micros(packet.sent_us); }
  [[nodiscard]] Duration received() const { return micros(packet.received_us); }
};

// The time from one disturbance of a group and direction to the next, with what the rows say of it.
struct Segment {
  Span span;
  Duration settled{};  // When every disturbance so far had surely taken hold.
  Cause cause = Cause::kTraffic;
  double cap = 0;     // Bytes a second, as are the next four.
  double demand = 0;  // At reachable servers, and for a group as far as its ceilings let through.
  double prompt_demand = 0;
  double offered = 0;                    // At any server.
  std::vector<double> prompt_by_server;  // Empty unless their sum is over the cap.
  double packet_rate = 0;
  std::uint32_t servers = 0;
  bool even_split_fails = false;
  std::map<std::uint32_t, double> shared;  // The demand that has its other address in a group, by that group.

  [[nodiscard]] double load() const { return demand / cap; }
};

// A run of window starts that are held to the same settings.
struct Phase {
  Span starts;
  double highest_cap = 0;  // Bytes a second.
  double lowest_cap = 0;
  bool loose = false;
  bool settled = true;  // Only one setting applies.
};

// The evidence on one group in one direction.
struct Account {
  std::uint32_t group = 0;  // Or a ceiling, as the Contract numbers them.
  Direction direction = Direction::kIngress;
  std::vector<std::uint32_t> rows;  // Those whose address is ever in the group.
  std::vector<Setting> settings;
  std::vector<Sample> samples;  // In order of sending. None was lost by the harness.
  std::vector<Segment> segments;
  std::vector<Phase> phases;
  Spans
      hampered;  // When another group's cap may be what holds back the packets that it shares with this one.
  Spans lumpy;
  Spans huge;             // When it has huge trains.
  Spans full;             // When its rows offer reachable servers the whole cap.
  bool under_90 = false;  // It was offered under 90% in every second.

  [[nodiscard]] double cap(const Setting& setting) const {
    return bytes_per_second(setting.limits.cap(direction));
  }

  [[nodiscard]] Mode mode_at(Duration time) const;  // The latest acknowledged.

  // The ideal policer's cap: the latest, or while a change awaits its answer, the lower of two.
  [[nodiscard]] double cap_at(Duration time) const;

  [[nodiscard]] Place place(const Run& run, Duration at) const {
    return {run.contract.name_of(group), direction, at};
  }

  [[nodiscard]] std::span<const Sample> sent_in(Span span) const {
    const auto from = [&](Duration at) { return std::ranges::lower_bound(samples, at, {}, &Sample::sent); };
    return {from(span.from), from(span.until)};
  }

  // The received samples that `wanted` picks, at the time of their arrival.
  template <typename Wanted>
  [[nodiscard]] Series arrivals(Wanted wanted) const {
    Series series;
    for (const Sample& sample : samples) {
      if (sample.packet.received() && wanted(sample)) series.add(sample.received(), sample.packet.bytes);
    }
    series.seal();
    return series;
  }

  // The samples that `wanted` picks, at the time of their sending.
  template <typename Wanted>
  [[nodiscard]] Series departures(Wanted wanted) const {
    Series series;
    for (const Sample& sample : samples) {
      if (wanted(sample)) series.add(sample.sent(), sample.packet.bytes);
    }
    series.seal();
    return series;
  }
};

[[nodiscard]] std::vector<Segment> find_segments(const Run& run, const Account& account);
[[nodiscard]] std::vector<Phase> find_phases(const Account& account);
[[nodiscard]] bool stays_under_90(const Account& account);

// When one of the account's rows sends packets or trains larger than this, and for a while afterwards.
[[nodiscard]] Spans find_lumps(const Run& run, const Account& account, double seconds_of_cap);

// A tangle's accounts are in the order of their caps' ids. It must have this one.
[[nodiscard]] const Account& account_of(std::span<const Account> tangle, std::uint32_t group,
                                        Direction direction);

// When, during `segment`, the cap of `other` has no room for all that the segment's own cap would pass of
// their shared demand, or has not had time to recover from a disturbance.
[[nodiscard]] Spans find_hampered(const Segment& segment, const Account& other, double shared);

}  // namespace tidegate::audit
