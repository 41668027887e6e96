#include "watch/collected_traffic.h"

#include <cmath>
#include <utility>

namespace tidegate::monitor {
namespace {

using telemetry::Line;

Line empty_line(const GroupLimits& group, Direction direction) {
  return {
      .key = telemetry::key_of(group.serial, direction), .cap = group.cap(direction), .shadow = group.shadow};
}

Line line_of(const Usage& usage) {
  Line line = empty_line(usage.limits, direction_of(usage.cap));
  line.offered = usage.offered_bytes;
  line.forwarded = usage.forwarded_bytes;
  line.dropped = usage.dropped_bytes;
  if (line.cap == kBlocked) line.blocked = line.dropped[static_cast<std::size_t>(DropCause::kOverCap)];
  line.too_big = usage.too_big_bytes;
  line.unsent = usage.unsent_bytes;
  line.refused_elsewhere = usage.refused_elsewhere_bytes;
  line.other_group = usage.other_group;
  line.slice_ppm = static_cast<std::uint32_t>(std::lround(usage.slice * 1e6));
  line.marked = usage.marked_bytes;
  line.waited_byte_millis = std::llround(usage.waited_byte_seconds * 1e3);
  line.longest_wait_micros = usage.longest_wait / 1us;
  line.profile = usage.profile;
  return line;
}

// A packet that a ceiling drops is the only one of its packets that the group has not counted.
Line losses_of_ceiling(const Usage& usage, const GroupLimits& group) {
  Line line = empty_line(group, direction_of(usage.cap));
  line.shadow = usage.limits.shadow;  // As they were counted. The group's may have changed since.
  line.dropped = usage.dropped_bytes;
  line.over_ceiling = std::exchange(line.dropped[static_cast<std::size_t>(DropCause::kOverCap)], 0);
  line.offered = usage.limits.shadow ? 0 : line.all_dropped();
  return line;
}

// With just what shows how much room it had.
Line line_of_ceiling(const Usage& usage, telemetry::Key key) {
  return {.key = key,
          .offered = usage.offered_bytes,
          .forwarded = usage.forwarded_bytes,
          .dropped = usage.dropped_bytes,
          .cap = usage.limits.cap(direction_of(usage.cap)),
          .shadow = usage.limits.shadow,
          .ceiling = usage.limits.serial,
          .profile = usage.profile};
}

void add_ceilings(const CollectedTraffic& collected, telemetry::Sample& sample) {
  absl::flat_hash_map<telemetry::Key, Line> losses;
  for (const Usage& usage : collected.usage) {
    if (usage.limits.parent == kNoGroup) continue;
    const Line lost = losses_of_ceiling(usage, collected.groups.at(usage.limits.parent));
    if (telemetry::serial_of(lost.key) == 0) continue;
    if (usage.limits.cap(direction_of(usage.cap)) != kUnlimited)
      sample.ceilings.push_back(line_of_ceiling(usage, lost.key));
    if (lost.all_dropped() == 0) continue;
    if (const auto [sum, fresh] = losses.try_emplace(lost.key, lost); !fresh) sum->second.merge(lost);
    sample.talkers.push_back({.key = lost.key, .ceiling = usage.limits.serial, .dropped = lost.over_ceiling});
  }
  for (Line& line : sample.lines) {
    if (const auto lost = losses.extract(line.key)) line.merge(lost.mapped());
  }
  for (const auto& [key, lost] : losses) sample.lines.push_back(lost);
}

}  // namespace

telemetry::Sample sample_of(const CollectedTraffic& collected) {
  telemetry::Sample sample;
  sample.lines.reserve(collected.usage.size());
  for (const Usage& usage : collected.usage) {
    if (usage.cap == kBetweenGroups) {
      sample.between_groups = line_of(usage);
    } else if (usage.limits.parent == kNoGroup) {
      sample.lines.push_back(line_of(usage));
    }
  }
  add_ceilings(collected, sample);
  for (const Talk& talk : collected.talks) {
    const telemetry::Serial serial = collected.groups.at(group_of(talk.cap)).serial;
    if (serial == 0) continue;  // It has just been deleted.
    telemetry::Talker talker{
        .key = telemetry::key_of(serial, direction_of(talk.cap)), .address = talk.address, .samples = 1};
    (talk.passed ? talker.forwarded : talker.dropped) = std::llround(talk.bytes);
    sample.talkers.push_back(talker);
  }
  return sample;
}

}  // namespace tidegate::monitor
