#include "audit/account.h"

#include <limits>

namespace tidegate::audit {
namespace {

void add_change(const TimedChange* change, std::vector<Disturbance>& disturbances) {
  if (change == nullptr) return;
  disturbances.push_back({change->sent, change->acknowledged, Cause::kChange});
  disturbances.push_back({change->acknowledged, change->acknowledged, Cause::kChange});
}

// One for each moment, from the start of traffic to its end.
std::vector<Disturbance> find_disturbances(const Run& run, const Account& account) {
  std::vector<Disturbance> all = run.fleet.disturbances;
  all.push_back({.cause = Cause::kTraffic});
  for (const Setting& setting : account.settings) add_change(setting.made_by, all);
  for (const std::uint32_t index : account.rows) {
    const scenario::Row& row = run.scenario.rows[index];
    all.push_back({row.start, row.start, Cause::kTraffic});
    all.push_back({row.end, row.end, Cause::kTraffic});
    for (const Tenure& tenure : run.contract.tenures(index, account.direction))
      add_change(tenure.made_by, all);
  }
  std::ranges::sort(all, {}, &Disturbance::begun);
  std::vector<Disturbance> merged;
  for (Disturbance next : all) {
    next.begun = std::max(next.begun, Duration{});
    if (next.begun >= run.scenario.duration) break;
    if (merged.empty() || merged.back().begun != next.begun) merged.push_back(next);
    merged.back().settled = std::max(merged.back().settled, next.settled);
    merged.back().cause = std::max(merged.back().cause, next.cause);
  }
  return merged;
}

Tenure acknowledged(const Tenures& tenures, Duration time) {
  Tenure latest;
  for (const Tenure& tenure : tenures) {
    if (tenure.made_by == nullptr || tenure.made_by->acknowledged <= time) latest = tenure;
  }
  return latest;
}

// Adds up what the rows offer to each server in a segment.
class DemandMeter {
 public:
  DemandMeter(const Run& run, const Account& account)
      : run_(run), account_(account), by_server_(run.scenario.servers), prompt_(run.scenario.servers) {}

  // Segments must come in order, and the account's rows in order of starting.
  void measure(Segment& segment) {
    const auto& rows = run_.scenario.rows;
    for (; next_ < account_.rows.size() && rows[account_.rows[next_]].start <= segment.span.from; ++next_) {
      active_.push_back(account_.rows[next_]);
    }
    std::erase_if(active_, [&](std::uint32_t row) { return rows[row].end <= segment.span.from; });
    const std::map<std::uint32_t, double> rooms = room_in_ceilings(segment);
    for (const std::uint32_t row : active_) {
      const Tenure tenure = tenure_of(row, account_.direction, segment);
      if (!tenure.pays(account_.group)) continue;
      const double before = segment.demand;
      const auto room = rooms.find(tenure.ceiling);
      add(rows[row], room == rooms.end() ? std::numeric_limits<double>::infinity() : room->second, segment);
      // Behind a ceiling, the other group's demand is already cut, so none of it is known to be ours.
      const Tenure other = tenure_of(row, opposite(account_.direction), segment);
      if (other.ceiling != kNone) segment.shared.try_emplace(other.group);
      if (other.group != kNone) segment.shared[other.holders().back()] += segment.demand - before;
    }
    if (exceeds(segment.prompt_demand, segment.cap)) segment.prompt_by_server = prompt_;
    double even_split = 0;
    for (const std::uint16_t server : carrying_) {
      prompt_[server] = 0;
      even_split += std::min(std::exchange(by_server_[server], 0), segment.cap / run_.scenario.servers);
    }
    segment.servers = static_cast<std::uint32_t>(carrying_.size());
    segment.even_split_fails = even_split < kFloorShare * std::min(segment.demand, segment.cap);
    carrying_.clear();
  }

 private:
  [[nodiscard]] Tenure tenure_of(std::uint32_t row, Direction direction, const Segment& segment) const {
    return acknowledged(run_.contract.tenures(row, direction), segment.span.from);
  }

  // Each of a group's ceilings, over what the rows offer it.
  [[nodiscard]] std::map<std::uint32_t, double> room_in_ceilings(const Segment& segment) const {
    std::map<std::uint32_t, double> room;
    const Duration at = std::min(segment.settled, segment.span.until - 1ns);
    for (const std::uint32_t index : active_) {
      const Tenure tenure = tenure_of(index, account_.direction, segment);
      if (tenure.group != account_.group || tenure.ceiling == kNone) continue;
      const scenario::Row& row = run_.scenario.rows[index];
      const auto reachable = std::ranges::count_if(row.servers, [&](std::uint16_t server) {
        return run_.fleet.servers[server].reachable.contains(at);
      });
      room[tenure.ceiling] += bytes_per_second(row.rate) * static_cast<double>(reachable) /
                              static_cast<double>(row.servers.size());
    }
    for (auto& [ceiling, offered] : room)
      offered = bytes_per_second(
                    run_.contract.ceiling(ceiling).caps[static_cast<std::size_t>(account_.direction)]) /
                offered;
    return room;
  }

  // A ceiling may let all of its cap through, but need only let the floor's share.
  void add(const scenario::Row& row, double room, Segment& segment) {
    const Duration at = std::min(segment.settled, segment.span.until - 1ns);
    const double offered = bytes_per_second(row.rate) / static_cast<double>(row.servers.size());
    const double each = offered * std::min(1.0, room);
    for (const std::uint16_t server : row.servers) {
      segment.offered += each;
      if (each == 0 || !run_.fleet.servers[server].reachable.contains(at)) continue;
      if (by_server_[server] == 0) carrying_.push_back(server);
      by_server_[server] += each;
      segment.demand += each;
      segment.packet_rate += each / row.mean_bytes();
      if (!run_.fleet.servers[server].prompt.contains(at)) continue;
      const double owed = offered * std::min(1.0, kFloorShare * room);
      segment.prompt_demand += owed;
      prompt_[server] += owed;
    }
  }

  const Run& run_;
  const Account& account_;
  std::size_t next_ = 0;
  std::vector<std::uint32_t> active_;
  std::vector<double> by_server_;
  std::vector<double> prompt_;
  std::vector<std::uint16_t> carrying_;
};

}  // namespace

Mode Account::mode_at(Duration time) const {
  return std::ranges::find_if(settings, [&](const Setting& setting) { return setting.latest.contains(time); })
      ->limits.mode;
}

double Account::cap_at(Duration time) const {
  const auto segment =
      std::ranges::upper_bound(segments, time, {}, [](const Segment& s) { return s.span.until; });
  if (segment != segments.end() && segment->span.contains(time)) return segment->cap;
  double lowest = std::numeric_limits<double>::infinity();
  for (const Setting& setting : settings) {
    if (setting.latest.contains(time)) lowest = std::min(lowest, cap(setting));
  }
  return lowest;
}

std::vector<Segment> find_segments(const Run& run, const Account& account) {
  const std::vector<Disturbance> disturbances = find_disturbances(run, account);
  std::vector<Segment> segments;
  DemandMeter meter(run, account);
  Duration settled{};
  for (std::size_t i = 0; i < disturbances.size(); ++i) {
    const Duration from = disturbances[i].begun;
    const Duration until = i + 1 < disturbances.size() ? disturbances[i + 1].begun : run.scenario.duration;
    settled = std::max(settled, disturbances[i].settled);
    segments.push_back({{from, until}, settled, disturbances[i].cause, account.cap_at(from)});
    meter.measure(segments.back());
  }
  return segments;
}

Spans find_hampered(const Segment& segment, const Account& other, double shared) {
  Spans hampered;
  for (const Segment& theirs : other.segments) {
    if (theirs.span.within(segment.span).empty()) continue;
    const bool room = !exceeds(theirs.demand - shared + std::min(shared, segment.cap), theirs.cap);
    hampered.add({theirs.span.from, (room ? theirs.settled : std::max(theirs.settled, theirs.span.until)) +
                                        kTimeToFloor - kWindow});
  }
  return hampered;
}

std::vector<Phase> find_phases(const Account& account) {
  std::vector<Duration> edges = {-kWindow, kForever - kWindow};
  for (const Setting& setting : account.settings) {
    for (const Span span : setting.tolerated) {
      if (span.from > Duration{}) edges.push_back(span.from - kWindow + 1ns);
      if (span.until > -kWindow && span.until < kForever - kWindow) edges.push_back(span.until);
    }
  }
  std::ranges::sort(edges);
  std::vector<Phase> phases;
  for (std::size_t i = 1; i < edges.size(); ++i) {
    Phase phase{.starts = {edges[i - 1], edges[i]}, .lowest_cap = std::numeric_limits<double>::infinity()};
    for (const Setting& setting : account.settings) {
      if (!setting.tolerated.overlaps({edges[i - 1], edges[i - 1] + kWindow})) continue;
      phase.settled = phase.highest_cap == 0;
      phase.highest_cap = std::max(phase.highest_cap, account.cap(setting));
      phase.lowest_cap = std::min(phase.lowest_cap, account.cap(setting));
      phase.loose |= setting.limits.mode == Mode::kLoose;
    }
    if (!phase.starts.empty()) phases.push_back(phase);
  }
  return phases;
}

bool stays_under_90(const Account& account) {
  const Series offered = account.departures([](const Sample&) { return true; });
  bool under = true;
  for (const Phase& phase : account.phases) {
    offered.slide(phase.starts, kWindow, [&](Span /*starts*/, std::uint64_t bytes) {
      under &= static_cast<double>(bytes) < kRoomyLoad * phase.lowest_cap;
    });
  }
  return under;
}

const Account& account_of(std::span<const Account> tangle, std::uint32_t group, Direction direction) {
  return *std::ranges::lower_bound(tangle, cap_id(group, direction), {}, [](const Account& account) {
    return cap_id(account.group, account.direction);
  });
}

}  // namespace tidegate::audit
