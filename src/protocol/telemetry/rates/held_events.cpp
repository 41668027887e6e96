#include "telemetry/rates/held_events.h"

#include <algorithm>
#include <span>

#include "telemetry/rates/condition_watch.h"
#include "telemetry/rates/episodes.h"
#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

wire::EventLogImage HeldEvents::about_nodes() const {
  wire::EventLogImage image;
  for (const auto& [id, turns] : held_) {
    if (!node_of(id)) continue;
    for (const wire::Event& event : turns) image.add_entries()->set_event(event.SerializeAsString());
    image.mutable_forgotten()->set_version(base_.version);
    image.mutable_forgotten()->set_step(base_.step);
  }
  return image;
}

HeldEvents::HeldEvents(const wire::EventLogImage& about_nodes, const EventLog& log, const Region& region)
    : base_{about_nodes.forgotten().version(), about_nodes.forgotten().step()}, draft_(log.share()) {
  for (const wire::EventLogImage::Entry& entry : about_nodes.entries()) {
    wire::Observations report;
    report.set_after(draft_.observed());
    if (report.add_events()->ParseFromString(entry.event())) hold(report, region);
  }
}

bool HeldEvents::has_room() const { return static_cast<double>(count_) < kObservationBurst; }

void HeldEvents::hold(const wire::Observations& report, const Region& region) {
  draft_.add_observations(report, base_.version, region);
  for (const wire::Event& event : report.events()) held_[id_of(event)].push_back(event);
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
    if (const std::optional<NodeId> node = node_of(id); node && !is_listed(*node, region) && !log.is_open(id))
      continue;
    const std::vector<Episode>& logged = saved[id];
    for (auto turn = turns.begin(); turn != turns.end();) {
      const wire::Event* beginning = turn->condition().ended() ? nullptr : &*turn++;
      const wire::Event* end = turn == turns.end() ? nullptr : &*turn++;
      const Episode own{beginning != nullptr ? beginning->unix_ms() : 0,
                        end != nullptr ? end->unix_ms() : Episode::kOpen};
      const auto is_told = [&](const Episode& other) {
        return other.until != Episode::kOpen && other.overlaps(own);
      };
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

std::optional<wire::Observations> HeldEvents::next_report(const EventLog& log, const Region& region) const {
  std::vector<const wire::Event*> due = unsaved_in(log, region).due;
  if (due.empty()) return std::nullopt;
  std::ranges::stable_sort(due, {}, &wire::Event::unix_ms);
  wire::Observations report;
  report.set_after(log.observed());
  for (const wire::Event* event : std::span(due).first(std::min(due.size(), kMostObservationsPerReport)))
    *report.add_events() = *event;
  return report;
}

HeldEventStore::HeldEventStore(Database& database) : database_(database) {
  database_.define("CREATE TABLE IF NOT EXISTS held_events (id INTEGER PRIMARY KEY, events BLOB)");
  if (Rows rows = database_.query("SELECT events FROM held_events"); rows.next())
    stored_ = unseal<wire::EventLogImage>(rows.bytes(0)).value_or(stored_);
  database_.define("CREATE TABLE IF NOT EXISTS watched (id INTEGER PRIMARY KEY, until INTEGER)");
  watched_until_ = database_.integer("SELECT until FROM watched");
}

void HeldEventStore::note_watched(Second second) {
  if (second / 60 == watched_until_ / 60) return;
  watched_until_ = second;
  database_.run("INSERT OR REPLACE INTO watched VALUES (0, ?)", second);
}

void HeldEventStore::store(const wire::EventLogImage& events) {
  const std::string bytes = events.SerializeAsString();
  if (bytes == stored_.SerializeAsString()) return;
  stored_ = events;
  database_.run("INSERT OR REPLACE INTO held_events VALUES (0, ?)", Blob{seal(bytes)});
}

}  // namespace tidegate::telemetry
