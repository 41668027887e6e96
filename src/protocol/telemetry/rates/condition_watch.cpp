#include "telemetry/rates/condition_watch.h"

#include <algorithm>

#include "telemetry/rates/episodes.h"

namespace tidegate::telemetry {
namespace {

wire::Event& add_event(wire::Observations& report, ConditionId id, Second second, bool ended) {
  wire::Event& event = *report.add_events();
  event.set_unix_ms(second * 1000);
  event.mutable_condition()->set_kind(kind_of(id));
  event.mutable_condition()->set_subject(subject_of(id));
  event.mutable_condition()->set_ended(ended);
  return event;
}

void add_figures(const CapRate& rate, wire::Condition& condition) {
  condition.set_cap(rate.cap.bits_per_second);
  condition.set_offered(rate.offered * 8);
  condition.set_forwarded(rate.forwarded * 8);
  condition.set_dropped(rate.dropped * 8);
  condition.set_dropped_below_cap(rate.dropped_below_cap * 8);
  condition.set_shadow(rate.shadow);
  if (condition.kind() == wire::Condition::PROVIDER_DROPS && rate.cause_below_cap)
    condition.set_cause(std::string(to_string(*rate.cause_below_cap)));
}

void for_each_condition(const Rates& rates, const auto& visit) {
  for (const CapRate& cap : rates.caps) {
    if (cap.full) visit(condition_id(wire::Condition::CAP_FULL, cap.key), rates.second, cap);
    if (static_cast<double>(cap.dropped_below_cap) > kNotableLoss * static_cast<double>(cap.offered))
      visit(condition_id(wire::Condition::PROVIDER_DROPS, cap.key), rates.second, cap);
  }
}

// The first stretch that no episode covers, if it is too long for a mere difference in dating them.
std::optional<Span> untold_part(Span found, std::vector<Episode> told) {
  told.push_back({.from = found.until * 1000});
  std::ranges::sort(told, {}, &Episode::from);
  for (const Episode& episode : told) {
    const Span part{found.from, episode.from / 1000};
    if (part.length() > kEasesAfter) return part;
    found.from = std::max(found.from, episode.until / 1000);
  }
  return std::nullopt;
}

}  // namespace

void ConditionWatch::see_caps(const Rates& rates, const std::set<NodeId>& running) {
  seen_before_ = std::exchange(seen_, rates.second);
  note_if_hidden(rates);
  if (rates.is_early) early_.insert(seen_);
  if (early_.size() > kMostSecondsRevisited) early_.erase(early_.begin());
  std::vector<NodeId> unheard;
  std::ranges::set_intersection(rates.missing, running, std::back_inserter(unheard));
  if (!unheard.empty()) last_incomplete_ = seen_;
  if (!std::ranges::includes(unheard_, unheard)) unheard_since_ = seen_;
  unheard_ = std::move(unheard);
  if (!rates.missing.empty()) missing_[seen_] = rates.missing;
  while (missing_.size() > kMostSecondsRevisited) missing_.erase(missing_.begin());
  for_each_condition(rates, std::bind_front(&ConditionWatch::see, this));
}

std::optional<Second> ConditionWatch::second_to_revisit() const {
  const bool is_ripe = !early_.empty() && *early_.begin() + kSecondsAround <= seen_;
  return is_ripe ? *early_.begin() : unseen_second();
}

std::optional<Second> ConditionWatch::unseen_second() const {
  if (unwatched_.from < unwatched_.until) return unwatched_.from;
  const auto newest = missing_.find(seen_);
  for (const auto& [second, servers] : missing_) {
    if (newest == missing_.end() || !std::ranges::includes(newest->second, servers)) return second;
  }
  return std::nullopt;
}

void ConditionWatch::revisit(const Rates& rates) {
  // Those that are still away may yet answer for it.
  std::vector<NodeId> awaited;
  if (const auto newest = missing_.find(seen_); newest != missing_.end())
    std::ranges::set_intersection(rates.missing, newest->second, std::back_inserter(awaited));
  note_if_hidden(rates);
  missing_.erase(rates.second);
  early_.erase(rates.second);
  if (!awaited.empty()) missing_[rates.second] = std::move(awaited);
  for_each_condition(rates, std::bind_front(&ConditionWatch::see_late, this));
  if (rates.second != unwatched_.from) return;
  ++unwatched_.from;
  if (unwatched_.from == unwatched_.until) settle_inherited();
}

void ConditionWatch::note_unwatched(Span seconds, const EventLog& log, Second led_until) {
  led_until_ = led_until;
  before_watch_ = log.newest();
  const Second forgotten = forgotten_until(log) / 1000 - kEasesAfter;
  const Second watched = std::max(caps_last_watched(log) / 1000 - 2 * kEasesAfter, forgotten);
  seconds.from = std::max(seconds.from, std::min(watched, seconds.until - kEasesAfter));
  unwatched_ = seconds;
  if (log.open_conditions().empty()) return;
  auto logged = episodes_after(log.forgotten(), log);
  for (const ConditionId id : log.open_conditions()) {
    const Second began = logged[id].empty() ? forgotten : logged[id].back().from / 1000;
    // A beginning can lie in the future, if it was dated by wrong wall clocks.
    const Second last = std::clamp(began, seconds.from, seconds.until + kEasesAfter);
    if (!node_of(id)) sightings_.try_emplace(id, Sighting{.last = last, .logged = true});
  }
}

void ConditionWatch::note_if_hidden(const Rates& rates) {
  hidden_.erase(rates.second);
  if (rates.hides_traffic && rates.second < unwatched_.until + kEasesAfter) hidden_.insert(rates.second);
}

// Hidden seconds end nothing, unless the condition showed without them until too late for a leader to end it,
// and does not show after them.
void ConditionWatch::prolong(Sighting& inherited, std::deque<Sighting>& later) const {
  std::ranges::sort(later, {}, &Sighting::since);
  while (true) {
    for (; !later.empty() && later.front().since <= inherited.last + kEasesAfter; later.pop_front()) {
      inherited.shown = std::max(inherited.shown, later.front().last);
      inherited.last = std::max(inherited.last, inherited.shown);
    }
    Second reach = inherited.last;
    for (auto next = hidden_.upper_bound(reach); next != hidden_.end() && *next <= reach + kEasesAfter;
         ++next)
      reach = *next;
    const bool may_have_ended =
        inherited.shown == inherited.last && inherited.last + 1 + kEasesAfter + kSecondsAround >= led_until_;
    const bool goes_on = !later.empty() && later.front().since <= reach + kEasesAfter;
    if (reach == inherited.last || (may_have_ended && !goes_on)) return;
    inherited.last = reach;
  }
}

// What has been seen since either continues such a condition, or must wait for its end.
void ConditionWatch::settle_inherited() {
  for (auto& [id, inherited] : sightings_) {
    if (inherited.first != 0) continue;
    std::deque<Sighting>& queue = late_[id];
    prolong(inherited, queue);
    inherited.found = 0;
    inherited.is_over = !queue.empty() || has_eased(inherited);
  }
}

void ConditionWatch::see(ConditionId id, Second second, const CapRate& cap) {
  // It may have begun in seconds that are yet to be revisited.
  if (unwatched_.length() > 0 && !sightings_.contains(id) &&
      (second <= unwatched_.until || late_.contains(id)))
    return see_late(id, second, cap);
  Sighting& sighting = sightings_.try_emplace(id, Sighting{.first = second}).first->second;
  // It was open only because it might go on unheard, and nothing has shown that it did.
  const Second eased = std::max(sighting.last, sighting.found) + kEasesAfter;
  if (sighting.logged && eased <= seen_before_ && sighting.last < last_incomplete_ && !unseen_second())
    sighting.is_over = true;
  if (sighting.is_over || awaits_revisits(sighting)) return see_late(id, second, cap);
  // The end of a logged condition may already be on its way to the log, so keep this second as a new
  // beginning.
  if (sighting.since == 0 || sighting.logged) {
    sighting.since = second;
    sighting.rate = cap;
  }
  sighting.last = second;
}

void ConditionWatch::see_late(ConditionId id, Second second, const CapRate& cap) {
  const auto takes_it_in = [&](Sighting& sighting) {
    if (second < sighting.first || second > sighting.last + kEasesAfter) return false;
    if (second > sighting.last) sighting.found = seen_;
    sighting.last = std::max(sighting.last, second);
    sighting.shown = std::max(sighting.shown, second);
    return true;
  };
  if (sightings_.contains(id) && takes_it_in(sightings_.at(id))) return;
  if (!std::ranges::any_of(late_[id], takes_it_in))
    late_[id].push_back({.since = second, .last = second, .rate = cap, .first = second});
}

// One episode of each condition becomes a sighting, as far as the log lacks it.
void ConditionWatch::admit_late(const EventLog& log) {
  if (unseen_second()) return;
  std::optional<std::map<ConditionId, std::vector<Episode>>> logged;
  for (auto& [id, queue] : late_) {
    if (queue.empty() || sightings_.contains(id)) continue;
    if (!logged) logged = episodes_after(before_late_, log);
    std::ranges::sort(queue, {}, &Sighting::since);
    Sighting next = queue.front();
    for (queue.pop_front();
         !queue.empty() && Span{next.since, next.last + kEasesAfter}.contains(queue.front().since);
         queue.pop_front())
      next.last = std::max(next.last, queue.front().last);
    next.is_over = seen_ - next.last >= kEasesAfter;
    const Episode around{(next.since - kEasesAfter) * 1000, (next.last + kEasesAfter) * 1000};
    if (std::ranges::none_of((*logged)[id], std::bind_front(&Episode::overlaps, around))) {
      sightings_[id] = next;
    } else if (const std::optional<Span> part = untold_part({next.since, next.last + 1}, (*logged)[id])) {
      if (part->until <= next.last) {
        queue.push_front({.since = part->until, .last = next.last, .rate = next.rate, .first = part->until});
        next.is_over = true;
      }
      next.since = next.first = part->from;
      next.last = part->until - 1;
      sightings_[id] = next;
    }
  }
  std::erase_if(late_, [](const auto& entry) { return entry.second.empty(); });
  if (late_.empty() && missing_.empty()) before_late_ = log.newest();
}

void ConditionWatch::see_nodes(Second second, std::map<NodeId, bool> down) {
  nodes_seen_ = second;
  down_ = std::move(down);
}

// The survivor of an outage may be telling of the same episodes, and be ahead with that.
void ConditionWatch::follow(const EventLog& log) {
  if (seen_ == 0) return;
  std::optional<std::map<ConditionId, std::vector<Episode>>> logged;
  const auto episodes_of = [&](ConditionId id) -> const std::vector<Episode>& {
    if (!logged) logged = episodes_after(before_watch_, log);
    return (*logged)[id];
  };
  absl::erase_if(sightings_, [&](auto& entry) {
    auto& [id, sighting] = entry;
    const bool is_open = log.is_open(id);
    if (std::exchange(sighting.logged, false) && has_eased(sighting) && !is_open) return true;
    if (sighting.last >= unwatched_.until + kEasesAfter || !has_eased(sighting)) return false;
    const Episode last_second{sighting.last * 1000, (sighting.last + 1) * 1000};
    return std::ranges::any_of(episodes_of(id), [&](const Episode& told) {
      return told.until == Episode::kOpen ? told.from >= last_second.until : told.overlaps(last_second);
    });
  });
  for (const ConditionId id : log.open_conditions()) {
    if (node_of(id)) continue;
    const auto [entry, is_new] = sightings_.try_emplace(id, Sighting{.last = seen_, .found = seen_});
    Sighting& sighting = entry->second;
    sighting.logged = true;
    if (!is_new || unwatched_.until == 0 || episodes_of(id).empty()) continue;
    sighting.last = std::min(episodes_of(id).back().from / 1000, seen_);
    prolong(sighting, late_[id]);
    sighting.is_over = !late_[id].empty() && !awaits_revisits(sighting);
  }
}

std::optional<wire::Observations> ConditionWatch::report(Instant now, const EventLog& log,
                                                         const std::function<std::string(Serial)>& name_of) {
  follow(log);
  admit_late(log);
  const Duration waited = now - std::exchange(reported_at_, now).value_or(now);
  allowance_ = std::min(kObservationBurst, allowance_ + kObservationsPerSecond * to_seconds(waited));
  const int room = static_cast<int>(std::min<double>(allowance_, kMostObservationsPerReport));

  wire::Observations report;
  report.set_after(log.observed());
  for (const auto& [node, down] : down_) {
    if (down != log.is_open(condition_id(node)) && report.events_size() < room)
      add_event(report, condition_id(node), nodes_seen_, !down);
  }
  std::vector<std::pair<Second, ConditionId>> due;
  for (const auto& [id, sighting] : sightings_) {
    if (sighting.logged ? has_eased(sighting) : sighting.since != 0)
      due.emplace_back(sighting.logged ? sighting.last + kEasesAfter : sighting.since, id);
  }
  const auto taken = due.begin() + std::min<std::ptrdiff_t>(std::ssize(due), room - report.events_size());
  std::ranges::partial_sort(due, taken);
  for (const auto& [due_at, id] : std::span(due.begin(), taken)) {
    const Sighting& sighting = sightings_.at(id);
    wire::Event& event =
        add_event(report, id, sighting.logged ? sighting.last + 1 : sighting.since, sighting.logged);
    event.set_serial(serial_of(subject_of(id)));
    event.set_group(name_of(event.serial()));
    if (!sighting.logged) add_figures(sighting.rate, *event.mutable_condition());
  }
  allowance_ -= report.events_size();
  if (report.events().empty()) return std::nullopt;
  return report;
}

}  // namespace tidegate::telemetry
