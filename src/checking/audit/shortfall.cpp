#include <cmath>

#include "audit/checks.h"

namespace tidegate::audit {
namespace {

constexpr std::array<double, 3> kLoadEdges = {kBusyLoad, 0.9, 1.1};
constexpr std::array<double, 3> kThicknessEdges = {10, 100, 1000};
constexpr std::array<Duration, 3> kAgeEdges = {50ms, 250ms, 1s};
constexpr std::int64_t kMostTraceSteps = 300;

template <typename Value, std::size_t kCount>
std::size_t class_of(Value value, const std::array<Value, kCount>& edges) {
  return std::ranges::upper_bound(edges, value) - edges.begin();
}

struct Tally {
  double ideal = 0;
  double passed = 0;

  void add(const Sample& sample) {
    if (sample.ideal) ideal += sample.packet.bytes;
    if (sample.packet.received()) passed += sample.packet.bytes;
  }
  [[nodiscard]] double missing() const { return std::max(0.0, ideal - passed); }
};

// Shares a bin's shortfall among classes by what each lacks. Whole bytes keep sums independent of their
// order.
template <std::size_t kCount>
void share_out(double short_bytes, const std::array<Tally, kCount>& tallies,
               std::array<Loss, kCount>& losses) {
  double missing = 0;
  for (const Tally& tally : tallies) missing += tally.missing();
  for (std::size_t i = 0; i < kCount; ++i) {
    losses[i] +=
        {tallies[i].ideal, missing > 0 ? std::round(short_bytes * tallies[i].missing() / missing) : 0};
  }
}

// The packets sent in one second.
struct Bin {
  std::size_t second = 0;
  Tally all;
  std::array<Tally, kAgeClasses.size()> by_age;
  std::array<Tally, kPacingClasses.size()> by_pacing;
  const Segment* busiest = nullptr;
};

void close(const Account& account, const Bin& bin, GroupLoss& group, double& worst_bin,
           Shortfall& breakdown) {
  if (bin.busiest == nullptr) return;
  const Loss loss{bin.all.ideal, bin.all.missing()};
  const Duration start = std::chrono::seconds{bin.second};
  group.loss += loss;
  if (loss.short_bytes > worst_bin) std::tie(worst_bin, group.place.at) = std::pair{loss.short_bytes, start};
  breakdown.total += loss;
  breakdown.by_load[class_of(bin.busiest->load(), kLoadEdges)] += loss;
  breakdown.by_thickness[class_of(bin.busiest->packet_rate / std::max(1U, bin.busiest->servers),
                                  kThicknessEdges)] += loss;
  breakdown.by_mode[static_cast<std::size_t>(account.mode_at(start))] += loss;
  if (breakdown.by_second.size() <= bin.second) breakdown.by_second.resize(bin.second + 1);
  breakdown.by_second[bin.second] += loss;
  share_out(loss.short_bytes, bin.by_age, breakdown.by_age);
  share_out(loss.short_bytes, bin.by_pacing, breakdown.by_pacing);
}

}  // namespace

void measure_shortfall(const Run& run, const Account& account, Findings& findings, Shortfall& breakdown) {
  GroupLoss& group = findings.loss;
  group = {.place = account.place(run, {}), .cap = account.settings.front().limits.cap(account.direction)};
  for (const Segment& segment : account.segments) {
    group.peak_load = std::max(group.peak_load, segment.load());
    group.most_servers = std::max(group.most_servers, segment.servers);
  }
  auto segment = account.segments.begin();
  double worst_bin = 0;
  Bin bin;
  for (const Sample& sample : account.samples) {
    if (!sample.reachable) continue;
    if (const auto second = static_cast<std::size_t>(sample.sent() / 1s); second != bin.second) {
      close(account, bin, group, worst_bin, breakdown);
      bin = {.second = second};
    }
    while (segment->span.until <= sample.sent() && segment + 1 != account.segments.end()) ++segment;
    if (bin.busiest == nullptr || segment->demand * bin.busiest->cap > bin.busiest->demand * segment->cap)
      bin.busiest = &*segment;
    // A packet that is changing group is never owed, but may take the place of one that is.
    bin.all.add(sample);
    bin.by_age[class_of(sample.sent() - segment->span.from, kAgeEdges)].add(sample);
    bin.by_pacing[static_cast<std::size_t>(run.scenario.rows[sample.packet.row].pacing)].add(sample);
  }
  close(account, bin, group, worst_bin, breakdown);
}

Trace trace(const Run& run, const Account& account) {
  const Duration step = 100ms * (1 + (run.scenario.duration - 1ns) / (100ms * kMostTraceSteps));
  const auto steps = static_cast<std::size_t>(run.scenario.duration / step);
  const Place place = account.place(run, {});
  Trace result{place.group, place.direction,           account.mode_at({}),
               step,        std::vector<float>(steps), std::vector<float>(steps)};
  const auto add = [&](std::vector<float>& rates, Duration at, std::uint32_t bytes) {
    if (const auto i = static_cast<std::size_t>(at / step); i < steps)
      rates[i] += static_cast<float>(8.0 * bytes / to_seconds(step));
  };
  for (const Sample& sample : account.samples) {
    if (sample.uncertain && !sample.joined) continue;
    add(result.offered, sample.sent(), sample.packet.bytes);
    if (sample.packet.received()) add(result.forwarded, sample.received(), sample.packet.bytes);
  }
  for (std::size_t i = 0; i < steps; ++i) {
    const double cap = account.cap_at(step * static_cast<std::int64_t>(i) + step / 2);
    result.cap.push_back(cap < bytes_per_second(kUnlimited) ? static_cast<float>(8 * cap)
                                                            : std::numeric_limits<float>::infinity());
  }
  return result;
}

}  // namespace tidegate::audit
