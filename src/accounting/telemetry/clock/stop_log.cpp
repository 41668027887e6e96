#include "telemetry/clock/stop_log.h"

#include <algorithm>

#include "telemetry/storage/seal.h"
#include "wire/features.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kEndOfTime = Second{1} << 48U;
constexpr Second kSlack = 2;  // For what wall clocks differ by when they are right.

// A smaller error is left to the clock's creep.
constexpr Second kLeastError = 290;

// Time daemons bear a cold start out if it was no further off. A battery's clock is seldom exact.
constexpr Second kMostConfirmedError = 30;

// After this, wall clocks that contradict a cold start are taken to be the wrong ones.
constexpr Second kTimeToContradict = 2 * 86400;

bool is_settled(const wire::Stop& stop, Second now) { return now > stop.until() + kTimeToContradict; }

bool is_sound(const wire::Stop& stop) {
  const auto [least, most] =
      std::minmax({stop.until(), stop.contradicted_since(), stop.wrong_until(), stop.revised()});
  return 0 < stop.from() && stop.from() <= stop.until() && 0 <= least && most < kEndOfTime;
}

// An earlier release may have withdrawn the doubt.
bool is_unconfirmed(const wire::Stop& stop) { return stop.unconfirmed() && stop.contradicted_since() != 0; }

// A stop cannot have been shorter than nothing, but it can have been any longer.
bool accounts_for(const wire::Stop& stop, Second lead) {
  return std::abs(lead) >= kLeastError && lead <= stop.until() - stop.from() + kSlack;
}

// Wall clocks that are ahead, and still are at the next start, make that stop seem at least as long as their
// lead. Only such clocks can contradict a brief stop.
bool may_hide_error(Span next, const wire::Stop& stop) {
  if (stop.unmeasured() || stop.unconfirmed()) return true;
  if (stop.wall_ahead() <= 0 && accounts_for(stop, kLeastError)) return true;
  const Second crept = (next.from - stop.contradicted_since()) / kCreepRatio;
  return next.length() + crept + kSlack >= std::max(kLeastError, stop.wall_ahead());
}

// Replicas that start together each note the stop, with slightly different ends.
bool is_same(const wire::Stop& one, const wire::Stop& other) {
  return one.from() <= other.until() && other.from() <= one.until();
}

auto rank_of(const wire::Stop& stop) {
  return std::tuple(stop.revised(), stop.wrong_until(), stop.contradicted_since(), stop.until(), stop.from());
}

void erase_stops(StopLog::Stops& stops, const auto& is_unwanted) {
  stops.erase(std::ranges::remove_if(stops, is_unwanted).begin(), stops.end());
}

}  // namespace

void StopLog::load(Database& database) {
  database.define("CREATE TABLE IF NOT EXISTS stops (until INTEGER PRIMARY KEY, stop BLOB)");
  // A damaged row comes back from the other nodes.
  for (Rows rows = database.query("SELECT stop FROM stops"); rows.next();)
    learn(unseal<wire::Stop>(rows.bytes(0)).value_or(wire::Stop{}));
  database.define("CREATE TABLE IF NOT EXISTS time_daemon (seen INTEGER PRIMARY KEY)");
  has_had_daemon_ = database.integer("SELECT count(*) FROM time_daemon") > 0;
  is_saved_ = true;
}

void StopLog::save(Database& database) {
  if (is_saved_) return;
  auto transaction = database.begin();
  database.run("DELETE FROM stops");
  for (const wire::Stop& stop : stops_)
    database.run("INSERT INTO stops VALUES (?, ?)", stop.until(), Blob{seal(stop.SerializeAsString())});
  if (has_had_daemon_) database.run("INSERT OR IGNORE INTO time_daemon VALUES (1)");
  transaction.commit();
  database.flush();
  is_saved_ = true;
}

void StopLog::revise(wire::Stop& stop, Second now, Second contradicted_since, Second wall_ahead) {
  stop.set_wall_ahead(has(level_, kCheckedColdStarts) ? wall_ahead : 0);
  if (contradicted_since == 0) stop.set_unconfirmed(false);
  stop.set_contradicted_since(contradicted_since);
  stop.set_revised(std::max(now, stop.revised() + 1));
  is_saved_ = false;
}

// An earlier start that left no record is forgotten.
void StopLog::note_cold_start(Second reached, Second resumed, Second lead, bool lacks_daemons) {
  erase_stops(stops_, [&](const wire::Stop& stop) {
    return stop.revised() == 0 && (stop.until() >= reached || is_settled(stop, reached));
  });
  // The wall clocks may agree from now on only because this stop hides the error.
  for (wire::Stop& earlier : stops_) {
    if (earlier.contradicted_since() == 0 || lead >= kLeastError) continue;
    if (may_hide_error({reached, resumed}, earlier)) earlier.set_wrong_until(resumed);
    revise(earlier, resumed, 0);
  }
  wire::Stop stop;
  stop.set_from(reached);
  stop.set_until(resumed);
  stop.set_unmeasured(lead >= kLeastError);
  stop.set_unconfirmed(lacks_daemons && !stop.unmeasured());
  if (stop.unmeasured() || stop.unconfirmed()) revise(stop, resumed, resumed);
  learn(stop);
}

// A start that was wrong stays in doubt for as long as the clock takes to creep back.
void StopLog::confirm(wire::Stop& stop, Second now, Second lead) {
  const bool is_right = std::abs(lead) <= kMostConfirmedError;
  if (!is_right && stop.wrong_until() != 0) return;
  if (!is_right || stop.wrong_until() != 0) stop.set_wrong_until(now);
  revise(stop, now, is_right ? 0 : stop.contradicted_since());
}

bool StopLog::awaits_daemons() const {
  return std::ranges::any_of(
      stops_, [](const wire::Stop& stop) { return is_unconfirmed(stop) && stop.wrong_until() == 0; });
}

bool StopLog::judge(Second now, Second lead, bool is_synchronised) {
  for (wire::Stop& stop : stops_) {
    if (!stop.unmeasured() || stop.contradicted_since() == 0 || lead > -kLeastError) continue;
    stop.set_unmeasured(false);
    stop.set_until(stop.until() - lead);
    stop.set_wrong_until(now - lead);
    revise(stop, now - lead, 0);
    return true;
  }
  for (wire::Stop& stop : stops_) {
    if (is_unconfirmed(stop)) {
      if (is_synchronised) confirm(stop, now, lead);
    } else if (stop.contradicted_since() == 0) {
      if (accounts_for(stop, lead) && now >= stop.revised() && !is_settled(stop, now))
        revise(stop, now, now, -lead);
    } else if (std::abs(lead) + (now - stop.contradicted_since()) / kCreepRatio + kSlack < kLeastError) {
      revise(stop, now, 0);  // The wall clocks have come back.
    } else if (std::abs(lead) <= kSlack) {
      stop.set_wrong_until(now);  // The region's clock has crept to them.
      revise(stop, now, 0);
    } else if (stop.wall_ahead() > 0 && -lead < stop.wall_ahead() - kLeastError) {
      revise(stop, now, stop.contradicted_since(), -lead);  // They have come back in part.
    }
  }
  return false;
}

void StopLog::doubt(Span span) {
  wire::Stop stop;
  stop.set_from(span.from);
  stop.set_until(span.from);
  stop.set_wrong_until(span.until);
  stop.set_revised(span.until);
  learn(stop);
}

std::vector<Span> StopLog::doubted() const {
  std::vector<Span> spans;
  for (const wire::Stop& stop : stops_) {
    const Second until = stop.contradicted_since() != 0 ? kEndOfTime : stop.wrong_until();
    if (until > stop.from()) spans.push_back({stop.from(), until});
  }
  return spans;
}

void StopLog::learn(const wire::Stop& stop) {
  const auto outranks = [&](const wire::Stop& held) {
    return is_same(held, stop) && rank_of(held) >= rank_of(stop);
  };
  if (!is_sound(stop) || std::ranges::any_of(stops_, outranks)) return;
  erase_stops(stops_, [&](const wire::Stop& held) { return is_same(held, stop); });
  *stops_.Add() = stop;
  std::ranges::sort(stops_, {}, &wire::Stop::until);
  is_saved_ = false;
}

void StopLog::replace(const StopLog& other) {
  if (std::ranges::equal(stops_, other.stops_, {}, rank_of, rank_of)) return;
  stops_ = other.stops_;
  is_saved_ = false;
}

}  // namespace tidegate::telemetry
