// How soon, and how fully, demand is served after a disturbance.

#include <fmt/format.h>

#include "audit/checks.h"

namespace tidegate::audit {
namespace {

constexpr double kWindowPackets = 400;
constexpr double kWindowPacketsPerServer = 20;
constexpr Duration kLookAhead = 1s;
constexpr Duration kRecoveryStep = 1ms;

bool owes_floor(const Run& run, const Segment& segment) {
  return exceeds(segment.prompt_demand, segment.cap) && run.fleet.floor_owed.contains(segment.settled);
}

Span floor_starts(const Segment& segment) {
  return {segment.settled + kTimeToFloor - kWindow, segment.span.until - kWindow + 1ns};
}

// The starts of the seconds in which the packets really sent were over the cap.
Spans starts_over_cap(const Series& demand, const Segment& segment) {
  Spans over_cap;
  demand.slide(floor_starts(segment), kWindow, [&](Span starts, std::uint64_t bytes) {
    if (static_cast<double>(bytes) > segment.cap) over_cap.add(starts);
  });
  return over_cap;
}

// The starts of the seconds that overlap these spans.
Spans starts_touching(const Spans& spans) {
  Spans starts;
  for (const Span span : spans) starts.add({span.from - kWindow + 1ns, span.until});
  return starts;
}

std::optional<Finding> emptiest_second(const Run& run, const Account& account, const Series& forwarded,
                                       const Spans& scored) {
  if (scored.empty()) return std::nullopt;
  double lowest = std::numeric_limits<double>::infinity();
  Duration lowest_at{};
  for (const Span span : scored) {
    for (const Phase& phase : account.phases) {
      if (span.within(phase.starts).empty()) continue;
      forwarded.slide(span.within(phase.starts), kWindow, [&](Span starts, std::uint64_t bytes) {
        const double share = static_cast<double>(bytes) / phase.lowest_cap;
        if (share < lowest) std::tie(lowest, lowest_at) = std::pair{share, starts.from};
      });
    }
  }
  return Finding{lowest, account.place(run, lowest_at)};
}

Duration short_window(const Account& account, const Segment& segment) {
  double ideal_packets = 0;
  for (const Sample& sample : account.sent_in(segment.span))
    ideal_packets += sample.ideal ? sample.packet.packets : 0;
  const double packet_rate = ideal_packets / to_seconds(segment.span.length());
  const double packets = std::max(kWindowPackets, kWindowPacketsPerServer * segment.servers);
  return std::min(segment.span.length(), std::max(kShortestWindow, from_seconds(packets / packet_rate)));
}

// None if the next disturbance comes first. Only windows that end before it are looked at.
std::optional<Duration> time_to_recover(const Account& account, const Segment& segment, const Series& ideal,
                                        const Series& forwarded) {
  if (segment.span.length() < kShortestWindow) return std::nullopt;
  const Duration width = short_window(account, segment);
  const Duration from = segment.span.from;
  Series::Cursor ideal_start(ideal, from);
  Series::Cursor ideal_end(ideal, from + width);
  Series::Cursor passed_start(forwarded, from);
  Series::Cursor passed_end(forwarded, from + width);
  Duration recovered = from;
  Duration start = from;
  for (; start + width <= segment.span.until && start <= recovered + kLookAhead; start += kRecoveryStep) {
    const auto owed = static_cast<double>(ideal_end.before(start + width) - ideal_start.before(start));
    const auto passed = static_cast<double>(passed_end.before(start + width) - passed_start.before(start));
    if (passed < kFloorShare * owed) recovered = start + kRecoveryStep;
  }
  if (recovered == start) return std::nullopt;
  return recovered - from;
}

}  // namespace

void check_floor(const Run& run, const Account& account, Findings& findings) {
  const auto scored = [&](const Segment& segment) {
    return !floor_starts(segment).empty() && owes_floor(run, segment);
  };
  if (std::ranges::none_of(account.segments, scored)) return;
  const Series demand =
      account.departures([](const Sample& sample) { return sample.prompt && !sample.uncertain; });
  const Series own_demand = account.departures([&](const Sample& sample) {
    return !account.hampered.empty() && sample.prompt && !sample.uncertain && !sample.shared;
  });
  const Spans hampered_starts = starts_touching(account.hampered);
  Spans starts;
  for (const Segment& segment : account.segments) {
    if (!scored(segment)) continue;
    starts.add(starts_over_cap(demand, segment).within(hampered_starts.gaps(segment.span)));
    starts.add(starts_over_cap(own_demand, segment));
  }
  for (const Span span : starts) findings.floor_scored.add({span.from, span.until - 1ns + kWindow});

  // Packets that are changing group use up the cap too, so they count here although they are not demand.
  const Series forwarded = account.arrivals([](const Sample&) { return true; });
  const Spans huge_starts = starts_touching(account.huge);
  for (const bool huge : {false, true}) {
    const std::optional<Finding> emptiest = emptiest_second(
        run, account, forwarded, starts.within(huge ? huge_starts : huge_starts.gaps({-kForever, kForever})));
    if (!emptiest) continue;
    if (!findings.floor || emptiest->value < findings.floor->value) findings.floor = emptiest;
    if (emptiest->value >= kFloorShare) continue;
    findings.breaches.push_back({Promise::kFloor, emptiest->place, emptiest->value, kFloorShare,
                                 fmt::format("steady demand over the cap{} got {:.1f}% of it in one second",
                                             huge ? ", in huge trains," : "", 100 * emptiest->value),
                                 huge, Proof::kShortfall});
  }
}

void measure_recoveries(const Run& run, const Account& account, Findings& findings) {
  if (std::ranges::none_of(account.segments, &Segment::even_split_fails)) return;
  const Series ideal = account.departures([](const Sample& sample) { return sample.ideal; });
  const Series forwarded = account.arrivals([](const Sample& sample) { return sample.reachable; });
  Segment before;
  for (const Segment& segment : account.segments) {
    const bool awaits_answer = segment.cause == Cause::kChange && segment.settled >= segment.span.until;
    if (awaits_answer) continue;
    if ((before.even_split_fails || segment.even_split_fails) && ideal.count(segment.span) > 0) {
      const std::optional<Duration> took = time_to_recover(account, segment, ideal, forwarded);
      findings.recoveries.push_back({account.place(run, segment.span.from), segment.cause,
                                     took.value_or(segment.span.length()), !took, before.servers,
                                     segment.servers, segment.load()});
    }
    // Traffic that moves as its servers fail makes several disturbances at almost the same moment.
    if (segment.span.length() >= kShortestWindow) before = segment;
    before.even_split_fails |= segment.even_split_fails;
  }
}

}  // namespace tidegate::audit
