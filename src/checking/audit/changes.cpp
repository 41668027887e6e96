// What the packets show of changes. A change leaves a trace only if traffic presses on what it changed.

#include <fmt/format.h>

#include <map>

#include "audit/checks.h"

namespace tidegate::audit {
namespace {

constexpr double kPressingLoad = 1.1;
constexpr double kStrayDrops = 0.01;

std::vector<const TimedChange*> joins(const Run& run, const Account& account) {
  std::vector<const TimedChange*> result;
  for (const std::uint32_t row : account.rows) {
    for (const Tenure& tenure : run.contract.tenures(row, account.direction)) {
      if (tenure.group == account.group && tenure.made_by != nullptr) result.push_back(tenure.made_by);
    }
  }
  std::ranges::sort(result);
  result.erase(std::ranges::unique(result).begin(), result.end());
  return result;
}

const Segment* segment_from(const Account& account, Duration time) {
  const auto found =
      std::ranges::find(account.segments, time, [](const Segment& segment) { return segment.span.from; });
  return found == account.segments.end() ? nullptr : &*found;
}

// A stricter limit binds once no later second passes it.
void time_tightening(const Account& account, const Series& forwarded, const TimedChange& change,
                     Findings& findings) {
  const Segment* const segment = segment_from(account, change.acknowledged);
  if (segment == nullptr || segment->prompt_demand < kPressingLoad * segment->cap) return;
  const Span starts{change.acknowledged, segment->span.until - kWindow};
  if (starts.empty() || account.mode_at(change.acknowledged) != Mode::kStrict) return;
  Duration bound = change.acknowledged;
  forwarded.slide(starts, kWindow, [&](Span some, std::uint64_t bytes) {
    if (static_cast<double>(bytes) > kTolerated * segment->cap) bound = some.until;
  });
  findings.change_delays.emplace_back(&change, bound - change.acknowledged);
}

// A higher cap binds once the group has recovered under it.
void time_raise(const TimedChange& change, double old_cap, const Account& account, Findings& findings) {
  const Segment* const segment = segment_from(account, change.acknowledged);
  if (segment == nullptr || kFloorShare * std::min(segment->demand, segment->cap) < kPressingLoad * old_cap)
    return;
  for (const Recovery& recovery : findings.recoveries) {
    if (recovery.place.at == change.acknowledged && !recovery.interrupted)
      findings.change_delays.emplace_back(&change, recovery.took);
  }
}

bool fits(const Breach& breach, double bytes, double cap, Mode mode) {
  if (breach.promise == Promise::kFloor) return bytes >= kFloorShare * cap && bytes <= kTolerated * cap;
  return bytes <= kTolerated * cap || (breach.promise == Promise::kStrictCap && mode == Mode::kLoose);
}

// The latest change without which the breach would have been none.
const TimedChange* undone_by(const Run& run, const Account& account, const Breach& breach) {
  const Duration from = breach.place.at + (breach.promise == Promise::kLooseExcess ? kLongestExcess / 2 : 0s);
  const Span window{from, from + kWindow};
  const auto bytes = static_cast<double>(
      account.arrivals([](const Sample& sample) { return !sample.uncertain; }).bytes(window));
  for (std::size_t i = account.settings.size() - 1; i > 0; --i) {
    const Setting& earlier = account.settings[i - 1];
    const TimedChange* const change = account.settings[i].made_by;
    if (change->acknowledged <= from && fits(breach, bytes, account.cap(earlier), earlier.limits.mode))
      return change;
  }
  const auto old_members = static_cast<double>(
      account.arrivals([](const Sample& sample) { return !sample.joined; }).bytes(window));
  if (breach.promise == Promise::kFloor || old_members > kTolerated * account.cap_at(from)) return nullptr;
  const TimedChange* latest = nullptr;
  for (const TimedChange* change : joins(run, account)) {
    if (change->acknowledged <= from) latest = change;
  }
  return latest;
}

void report_lost(const TimedChange& change, Place place, std::string_view evidence, Proof proof,
                 Findings& findings) {
  findings.lost_changes.push_back(&change);
  findings.breaches.push_back({Promise::kChanges, std::move(place), 1, 0,
                               fmt::format("{} as if the change acknowledged at {:.3f} s had not been made",
                                           evidence, to_seconds(change.acknowledged)),
                               false, proof});
}

// Demand over the cap is owed the floor. Demand under it must at least be free of an earlier, lower cap.
// `samples` are those that the change frees, until the next one that concerns them.
void check_freed(const Run& run, const Account& account, const TimedChange& change, double old_cap,
                 std::span<const Sample> samples, Findings& findings) {
  Series offered;
  Series forwarded;
  Span sent{kForever, -kForever};
  for (const Sample& sample : samples) {
    if (sample.prompt && !sample.uncertain && !sample.shared) offered.add(sample.sent(), sample.packet.bytes);
    if (sample.packet.received()) forwarded.add(sample.received(), sample.packet.bytes);
    sent = {std::min(sent.from, sample.sent()), std::max(sent.until, sample.sent())};
  }
  offered.seal();
  forwarded.seal();
  for (const Segment& segment : account.segments) {
    const bool roomy = segment.cap > old_cap && !exceeds(segment.demand, segment.cap);
    const Span owed = sent.within({segment.settled + kTimeToBind, segment.span.until - kWindow + 1ns});
    if (!roomy || owed.empty() || segment.span.from < change.acknowledged ||
        !run.fleet.floor_owed.contains(segment.settled))
      continue;
    std::optional<Duration> held_back;
    offered.slide(owed, kWindow, [&](Span starts, std::uint64_t bytes) {
      if (held_back || kFloorShare * static_cast<double>(bytes) < kPressingLoad * old_cap) return;
      const Span window{starts.from, starts.from + kWindow};
      if (!account.huge.overlaps(window) &&
          static_cast<double>(forwarded.bytes(window)) <= kTolerated * old_cap)
        held_back = starts.from;
    });
    if (!held_back) continue;
    report_lost(change, account.place(run, *held_back), "servers dropped", Proof::kShortfall, findings);
    return;
  }
}

void check_raises(const Run& run, const Account& account, Findings& findings) {
  Duration until = kForever;  // When the cap is next set to another.
  for (std::size_t i = account.settings.size() - 1; i > 0; --i) {
    const TimedChange& change = *account.settings[i].made_by;
    const double old_cap = account.cap(account.settings[i - 1]);
    const double cap = account.cap(account.settings[i]);
    if (cap > old_cap)
      check_freed(run, account, change, old_cap, account.sent_in({change.sent, until}), findings);
    if (cap != old_cap) until = change.sent;
  }
}

void check_moves_in(const Run& run, const Account& account, Findings& findings) {
  std::map<std::pair<const TimedChange*, std::uint32_t>, std::vector<Sample>> moved;  // By former group too.
  for (const Sample& sample : account.samples) {
    const Tenures& tenures = run.contract.tenures(sample.packet.row, account.direction);
    const std::size_t i = latest_sent(tenures, sample.sent());
    if (i > 0 && tenures[i].group == account.group && tenures[i - 1].group != kNone)
      moved[{tenures[i].made_by, tenures[i - 1].group}].push_back(sample);
  }
  std::map<std::uint32_t, Account> formers;
  for (const auto& [move, samples] : moved) {
    const auto& [change, group] = move;
    if (!formers.contains(group))
      formers[group] = {group, account.direction, {}, run.contract.settings(group)};
    check_freed(run, account, *change, formers[group].cap_at(change->sent), samples, findings);
  }
}

// The packets of addresses that one change left in no group.
struct Released {
  Direction direction = Direction::kIngress;
  bool was_limited = false;
  Duration last_early_drop{};
  double owed = 0;
  double dropped = 0;
};

bool calm(const Run& run, Duration time) {
  const auto next = std::ranges::upper_bound(run.fleet.disturbances, time + kLease, {}, &Disturbance::begun);
  return next == run.fleet.disturbances.begin() || std::prev(next)->settled + kTimeToBind <= time;
}

void follow_released(const Run& run, const PacketCount& packet, const Tenure& tenure, Duration until,
                     Released& released) {
  const Duration sent = micros(packet.sent_us);
  const TimedChange& change = *tenure.made_by;
  if (sent < change.sent - kWindow || sent >= until - kLease || !calm(run, sent) ||
      !run.fleet.floor_owed.contains(sent) || !run.fleet.servers[packet.server].prompt.contains(sent)) {
    return;
  }
  if (sent >= change.must_know[packet.server]) {
    released.owed += packet.packets;
    released.dropped += packet.received() ? 0 : packet.packets;
  } else if (!packet.received()) {
    released.was_limited |= sent < change.sent;
    released.last_early_drop = sent;
  }
}

}  // namespace

void check_changes(const Run& run, const Account& account, Findings& findings) {
  std::vector<const TimedChange*> tightenings = joins(run, account);
  if (tightenings.empty() && account.settings.size() == 1) return;
  for (std::size_t i = 1; i < account.settings.size(); ++i) {
    const Setting& old = account.settings[i - 1];
    const Setting& now = account.settings[i];
    if (account.cap(now) > account.cap(old)) time_raise(*now.made_by, account.cap(old), account, findings);
    if (account.cap(now) < account.cap(old)) tightenings.push_back(now.made_by);
  }
  const Series forwarded = account.arrivals(
      [](const Sample& sample) { return sample.prompt && (!sample.uncertain || sample.joined); });
  for (const TimedChange* change : tightenings) time_tightening(account, forwarded, *change, findings);

  for (const Breach& breach : std::vector(findings.breaches)) {
    if (breach.promise == Promise::kSafeShare || breach.headless) continue;
    if (const TimedChange* change = undone_by(run, account, breach))
      report_lost(*change, breach.place, "servers forwarded", breach.proof, findings);
  }
  check_raises(run, account, findings);
  check_moves_in(run, account, findings);
}

void check_removals(const Run& run, std::span<const std::uint32_t> rows, std::span<const PacketCount> packets,
                    Findings& findings) {
  const auto changes_group = [&](std::uint32_t row) {
    return run.contract.tenures(row, Direction::kIngress).size() +
               run.contract.tenures(row, Direction::kEgress).size() >
           2;
  };
  if (std::ranges::none_of(rows, changes_group)) return;
  std::map<const TimedChange*, Released> by_change;
  for (const PacketCount& packet : packets) {
    for (const Direction direction : kDirections) {
      const Tenures& tenures = run.contract.tenures(packet.row, direction);
      const Tenures& far_end = run.contract.tenures(packet.row, opposite(direction));
      if (far_end.size() > 1 || far_end.front().group != kNone) continue;
      const Duration sent = micros(packet.sent_us);
      const std::size_t last = latest_sent(tenures, sent + kWindow);
      for (std::size_t i = std::max<std::size_t>(1, latest_sent(tenures, sent)); i <= last; ++i) {
        if (tenures[i].group != kNone) continue;
        Released& released = by_change[tenures[i].made_by];
        released.direction = direction;
        follow_released(run, packet, tenures[i],
                        i + 1 < tenures.size() ? tenures[i + 1].made_by->sent : kForever, released);
      }
    }
  }
  for (const auto& [change, released] : by_change) {
    if (released.was_limited && change->acknowledged < kForever) {
      findings.change_delays.emplace_back(
          change, std::max(Duration{}, released.last_early_drop - change->acknowledged));
    }
    if (released.dropped > 1 + kStrayDrops * released.owed) {
      const Place place{run.scenario.groups[change->change->group].name, released.direction,
                        change->acknowledged + kTimeToBind};
      report_lost(*change, place,
                  fmt::format("servers dropped {} of {} packets", released.dropped, released.owed),
                  Proof::kLoss, findings);
    }
  }
}

}  // namespace tidegate::audit
