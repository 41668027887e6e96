#include "telemetry/events/held_events.h"

#include <algorithm>
#include <span>

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

std::map<ConditionId, std::vector<Episode>> episodes_after(EventPosition position, const EventLog& log) {
  std::map<ConditionId, std::vector<Episode>> all;
  for (const EventLog::Entry* entry : log.after(position, EventLog::kMostEvents)) {
    const wire::Event event = entry->event();
    if (!event.has_condition()) continue;
    std::vector<Episode>& episodes = all[id_of(event.condition())];
    if (!event.condition().ended()) {
      episodes.push_back({.from = event.unix_ms()});
    } else {
      (episodes.empty() ? episodes.emplace_back() : episodes.back()).until = event.unix_ms();
    }
  }
  return all;
}

wire::EventLogImage HeldEvents::image() const {
  wire::EventLogImage image;
  for (const auto& [id, turns] : held_) {
    for (const wire::Event& event : turns) image.add_entries()->set_event(event.SerializeAsString());
    image.mutable_forgotten()->set_version(base_.version);
    image.mutable_forgotten()->set_step(base_.step);
  }
  return image;
}

HeldEvents::HeldEvents(const wire::EventLogImage& image, const EventLog& log, const Region& region)
    : base_{image.forgotten().version(), image.forgotten().step()}, draft_(log.share()) {
  for (const wire::EventLogImage::Entry& entry : image.entries()) {
    wire::Observations report;
    report.set_after(draft_.observed());
    if (report.add_events()->ParseFromString(entry.event())) hold(report, region);
  }
}

bool HeldEvents::has_room() const { return count_ < EventLog::kMostEvents / 10; }

void HeldEvents::hold(const wire::Observations& report, const Region& region) {
  draft_.add_observations(report, base_.version, region);
  for (const wire::Event& event : report.events()) held_[id_of(event.condition())].push_back(event);
  count_ += report.events_size();
}

bool HeldEvents::was_cut_off(NodeId self, const EventLog& log) const {
  return log.is_open(condition_id(self)) || episodes_after(base_, log).contains(condition_id(self));
}

HeldEvents::Unsaved HeldEvents::unsaved_in(const EventLog& log, const Region& region) const {
  Unsaved unsaved;
  if (base_ < log.forgotten() || base_ > log.newest()) return unsaved;
  auto saved = episodes_after(base_, log);
  for (const auto& [id, turns] : held_) {
    if (!node_of(id) || (!is_listed(*node_of(id), region) && !log.is_open(id))) continue;
    const std::vector<Episode>& logged = saved[id];
    for (auto turn = turns.begin(); turn != turns.end();) {
      const wire::Event* beginning = turn->condition().ended() ? nullptr : &*turn++;
      const wire::Event* end = turn == turns.end() ? nullptr : &*turn++;
      const Episode own{beginning != nullptr ? beginning->unix_ms() : 0,
                        end != nullptr ? end->unix_ms() : Episode::kOpen};
      const auto is_told = [&](const Episode& other) {
        return other.until != Episode::kOpen && other.overlaps(own);
      };
      const auto contains_it = [&](const Episode& span) {
        return beginning != nullptr && end != nullptr && span.from <= own.from && own.until <= span.until;
      };
      if (is_doubted_ && std::ranges::none_of(saved[kNodesUnknown], contains_it)) continue;
      const wire::Event* next = log.is_open(id) ? end : beginning;
      if (next == nullptr || std::ranges::any_of(logged, is_told)) continue;
      if (next == end && !logged.empty() && logged.back().from > own.until) {
        unsaved.has_waiting = true;
      } else {
        unsaved.due.push_back(next);
      }
      break;
    }
  }
  return unsaved;
}

bool HeldEvents::has_waiting(const EventLog& log, const Region& region) const {
  return unsaved_in(log, region).has_waiting;
}

std::optional<wire::Observations> HeldEvents::next_report(const EventLog& log, const Region& region,
                                                          std::size_t most_events) const {
  std::vector<const wire::Event*> due = unsaved_in(log, region).due;
  if (due.empty()) return std::nullopt;
  std::ranges::stable_sort(due, {}, &wire::Event::unix_ms);
  wire::Observations report;
  report.set_after(log.observed());
  for (const wire::Event* event : std::span(due).first(std::min(due.size(), most_events)))
    *report.add_events() = *event;
  return report;
}

HeldEventStore::HeldEventStore(Database& database) : database_(database) {
  database_.define("CREATE TABLE IF NOT EXISTS held_events (id INTEGER PRIMARY KEY, events BLOB)");
  if (Rows rows = database_.query("SELECT events FROM held_events"); rows.next())
    stored_ = unseal<wire::EventLogImage>(rows.bytes(0)).value_or(stored_);
}

void HeldEventStore::store(const wire::EventLogImage& events) {
  const std::string bytes = events.SerializeAsString();
  if (bytes == stored_.SerializeAsString()) return;
  stored_ = events;
  database_.run("INSERT OR REPLACE INTO held_events VALUES (0, ?)", Blob{seal(bytes)});
}

}  // namespace tidegate::telemetry
