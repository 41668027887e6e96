// How soon demand is served after a disturbance.

#include "audit/checks.h"

namespace tidegate::audit {
namespace {

constexpr double kWindowPackets = 400;
constexpr double kWindowPacketsPerServer = 20;
constexpr Duration kLookAhead = 1s;
constexpr Duration kRecoveryStep = 1ms;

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
