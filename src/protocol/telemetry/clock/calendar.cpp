#include "telemetry/clock/calendar.h"

#include <algorithm>
#include <ranges>

#include "telemetry/billing/coverage.h"
#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kEndOfTime = Second{1} << 48U;
constexpr Second kSlack = 2;  // For what wall clocks differ by when they are right.

// After this, wall clocks that contradict a cold start are taken to be the wrong ones.
constexpr Second kTimeToRevise = 2 * 86400;

// The other replicas follow a revision in one round of the clock, and the servers in the next.
constexpr Second kTimeToFollow = 12;
constexpr Second kLongestRevision = kInterval + kTimeToFollow + 1;  // With its leap.

bool is_unmeasured(const wire::Stop& stop) { return stop.from() == stop.until(); }

bool is_settled(const wire::Stop& stop, Second now) {
  return now > std::max(stop.until(), stop.revised()) + kTimeToRevise;
}

bool is_sound(const wire::Stop& stop) {
  return 0 < stop.from() && stop.from() <= stop.until() &&
         std::max(stop.until(), stop.revised()) < kEndOfTime && stop.excess() % kInterval == 0 &&
         -kEndOfTime < stop.excess() && stop.excess() < kEndOfTime;
}

// Replicas that start together each note the stop, with slightly different ends.
bool is_same(const wire::Stop& one, const wire::Stop& other) {
  return one.from() <= other.until() && other.from() <= one.until();
}

auto rank_of(const wire::Stop& stop) {
  return std::tuple(stop.revised(), stop.excess(), stop.until(), stop.from());
}

void erase_stops(Calendar::Stops& stops, const auto& is_unwanted) {
  stops.erase(std::ranges::remove_if(stops, is_unwanted).begin(), stops.end());
}

// The earlier stop that was revised as this unmeasured one ended. Either may be the one that was misjudged.
wire::Stop* rival_of(const wire::Stop& unmeasured, Calendar::Stops& stops) {
  const Span start{unmeasured.until(), unmeasured.until() + kLongestRevision};
  const auto rival = std::ranges::find_if(stops, [&](const wire::Stop& stop) {
    return !is_unmeasured(stop) && stop.excess() > 0 && start.contains(stop.revised());
  });
  return is_unmeasured(unmeasured) && rival != stops.end() ? &*rival : nullptr;
}

}  // namespace

void Calendar::load(Database& database) {
  database.define("CREATE TABLE IF NOT EXISTS stops (until INTEGER PRIMARY KEY, stop BLOB)");
  // A damaged row comes back from the other nodes.
  for (Rows rows = database.query("SELECT stop FROM stops"); rows.next();)
    learn(unseal<wire::Stop>(rows.bytes(0)).value_or(wire::Stop{}));
  is_saved_ = true;
}

void Calendar::save(Database& database) {
  if (is_saved_) return;
  auto transaction = database.begin();
  database.run("DELETE FROM stops");
  for (const wire::Stop& stop : stops_)
    database.run("INSERT INTO stops VALUES (?, ?)", stop.until(), Blob{seal(stop.SerializeAsString())});
  transaction.commit();
  database.flush();
  is_saved_ = true;
}

// Records can reach a little way into a stop from either side, so eras meet in its middle.
void Calendar::arrange() {
  std::ranges::sort(stops_, {}, &wire::Stop::until);
  eras_ = {{.intervals = {-kEndOfTime, kEndOfTime}, .real = {-kEndOfTime, kEndOfTime}}};
  for (const wire::Stop& stop : stops_) {
    if (stop.excess() == 0 && !(is_unmeasured(stop) && stop.revised() != 0)) continue;
    const Second turn = interval_of((stop.from() + stop.until() + kInterval) / 2);
    const Span unreal = is_unmeasured(stop)
                            ? Span{turn, turn}
                            : Span{std::max(stop.from(), stop.until() - stop.excess()), stop.until()};
    Era& before = eras_.back();
    before.intervals.until = turn;
    before.real.until = unreal.from;
    const Second shift = before.shift + stop.excess();
    const Second unsure_from = std::min(std::min(stop.from(), turn) - before.shift, stop.until() - shift);
    eras_.push_back({.intervals = {turn, kEndOfTime},
                     .real = {unreal.until, kEndOfTime},
                     .shift = shift,
                     .unsure = {unsure_from, stop.revised() - shift}});
  }
}

Second Calendar::date_of(Second second) const {
  Second shift = 0;
  for (const Era& era : eras_) {
    if (second >= era.intervals.from) shift = era.shift;
  }
  return second - shift;
}

Second Calendar::second_of(Second date) const {
  Second shift = 0;
  for (const Era& era : eras_) {
    if (date >= era.real.from - era.shift) shift = era.shift;
  }
  return date >= kEndOfTime ? date : date + shift;
}

Span Calendar::seconds_of(Span dates) const {
  const auto [least, most] = std::ranges::minmax(eras_ | std::views::transform(&Era::shift));
  return {dates.from + least, dates.until + most};
}

Second Calendar::first_date_from(Second second) const {
  Second date = date_of(second);
  for (const Era& era : eras_) {
    if (second <= era.real.from) date = std::min(date, era.unsure.from);
  }
  return date;
}

Second Calendar::revised_until() const {
  Second until = 0;
  for (const wire::Stop& stop : stops_) until = std::max(until, stop.revised());
  return until;
}

// An earlier start that left no record is forgotten.
void Calendar::note_cold_start(Second reached, Second resumed) {
  erase_stops(stops_, [&](const wire::Stop& stop) {
    return stop.revised() == 0 && (stop.until() >= reached || is_settled(stop, reached));
  });
  wire::Stop stop;
  stop.set_from(reached);
  stop.set_until(resumed);
  if (resumed - reached < kLeastRevision) return;
  // Any part of this stop may belong to an unmeasured one, so the dates between them stay unsure.
  for (wire::Stop& earlier : stops_) {
    if (is_unmeasured(earlier) && earlier.revised() == 0 && rival_of(earlier, stops_) == nullptr)
      earlier.set_revised(resumed);
  }
  learn(stop);
}

void Calendar::note_unmeasured_stop(Second resumed) {
  wire::Stop stop;
  stop.set_from(resumed);
  stop.set_until(resumed);
  learn(stop);
}

std::optional<Duration> Calendar::revise(Second now, Duration lead) {
  const Second error = lead / 1s;
  if (std::abs(error) < kLeastRevision) return std::nullopt;
  using Intervals = std::chrono::duration<Second, std::ratio<kInterval>>;
  const std::chrono::seconds whole = std::chrono::ceil<Intervals>(lead - kSlack * 1s);
  const Duration leap = std::max<Duration>(whole - lead, {});
  const auto set_excess = [&](wire::Stop& stop, Second excess) {
    stop.set_excess(excess);
    stop.set_revised(std::max(now + leap / 1s + kTimeToFollow, stop.revised() + 1));
  };
  for (wire::Stop& stop : stops_ | std::views::reverse) {
    const Second excess = stop.excess() + error;
    const bool leaves_a_leap = stop.excess() != 0 && kSlack < excess && excess < kInterval - kSlack;
    const bool fits = leaves_a_leap || (excess <= stop.until() - stop.from() + kSlack &&
                                        (is_unmeasured(stop) || excess >= -kSlack));
    if (!fits || now < stop.until() || is_settled(stop, now)) continue;
    Second total = stop.excess() + whole.count();
    if (wire::Stop* rival = rival_of(stop, stops_); rival != nullptr && rival->excess() + error < kInterval) {
      total += rival->excess();
      set_excess(*rival, 0);
    }
    // The revision is undone, but the clock keeps both leaps. They count as a stop, from the first on.
    wire::Stop leaps;
    leaps.set_from(std::max(stop.revised() - kTimeToFollow - excess - kSlack, stop.until() + 1));
    leaps.set_until(now + leap / 1s);
    set_excess(leaps, total);
    set_excess(stop, leaves_a_leap ? 0 : total);
    if (leaves_a_leap) learn(leaps);
    is_saved_ = false;
    arrange();
    return leap;
  }
  return std::nullopt;
}

void Calendar::learn(const wire::Stop& stop) {
  const auto outranks = [&](const wire::Stop& held) {
    return is_same(held, stop) && rank_of(held) >= rank_of(stop);
  };
  if (!is_sound(stop) || std::ranges::any_of(stops_, outranks)) return;
  erase_stops(stops_, [&](const wire::Stop& held) { return is_same(held, stop); });
  *stops_.Add() = stop;
  is_saved_ = false;
  arrange();
}

void Calendar::replace(const Calendar& other) {
  if (std::ranges::equal(stops_, other.stops_, {}, rank_of, rank_of)) return;
  *this = other;
  is_saved_ = false;
}

}  // namespace tidegate::telemetry
