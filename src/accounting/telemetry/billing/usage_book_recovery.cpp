// What a book keeps about time that it cannot vouch for by itself.
#include "telemetry/billing/usage_book.h"

namespace tidegate::telemetry {

void UsageBook::open_lost_history() {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS founding (second INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS lost_periods (until INTEGER PRIMARY KEY, start INTEGER);
  )");
  lost_.founded = database_.integer("SELECT min(second) FROM founding");
  for (Rows rows = database_.query("SELECT start, until FROM lost_periods"); rows.next();)
    lost_.add({rows.integer(0), rows.integer(1)});
}

void UsageBook::note_founding(Second second) {
  if (second <= 0 || (lost_.founded != 0 && lost_.founded <= second)) return;
  database_.run("INSERT OR IGNORE INTO founding VALUES (?)", second);
  lost_.founded = second;
}

void UsageBook::note_lost(Span period) {
  LostHistory lost = lost_;
  lost.add(period);
  store(lost);
  lost_ = std::move(lost);
}

void UsageBook::note_recorded_leap(Span leap) {
  constexpr Second kLongestRecovery = 3600;
  const Second end =
      std::max(lost_.founded, lost_.start_by_end.empty() ? 0 : lost_.start_by_end.rbegin()->first);
  if (leap.from < end + kLongestRecovery) note_lost({end, leap.until + kFoundingTime});
}

void UsageBook::store(const LostHistory& lost) {
  if (lost == lost_) return;
  for (const auto& [end, start] : lost.start_by_end)
    database_.run("INSERT OR REPLACE INTO lost_periods VALUES (?, ?)", end, start);
}

// Allocators that boot from images while the servers are off take their old roster for the region's. They
// book nothing then, so the time that counts as followed ends with the last statement.
void UsageBook::follow_roster(const wire::Roster& roster, std::uint64_t previous, Second now) {
  if (roster.servers().empty()) return;
  set_roster(roster, now);
  if (known_roster_.covers(previous)) known_roster_.raise(roster);
  if (known_roster_.version() != roster.version()) return;
  current_ = roster;
  current_until_ = now;
  known_roster_.follow_until(booked_until());
}

void UsageBook::note_all_compared(const wire::Roster& roster, Second now) {
  // The roster has changed in ways that no book saw, so all of them are old.
  if (!known_roster_.covers(roster.version())) note_old_disk(now);
  known_roster_.raise(roster);
}

void UsageBook::expect_statements_from(std::uint16_t server, Second from) {
  if (!accounts_.contains(server) || from <= 0) return;
  ServerAccount account = accounts_.at(server);
  account.began = std::min(account.began, from);
  // Otherwise it would count as a newcomer, whose account begins with its first statement.
  if (account.last().until == 0) account.hearsay = {from + 1};
  update(server, account);
}

void UsageBook::extend_account(std::uint16_t server, Second from, Second until) {
  const Second began = accounts_.at(server).began;
  if (began <= from) return;
  if (!undecided_.contains(server)) {  // Records that it keeps aside may be of that time.
    auto transaction = database_.begin();
    excuse(server, {until, std::min(began, until + kBookRetention)});
    transaction.commit();
  }
  expect_statements_from(server, from);
}

// A book that knows of an earlier run has put the first second of the new disk in doubt.
void UsageBook::settle_late_start(std::uint16_t server, Span wait) {
  bool has_run = coverage(interval_of(wait.until)).part(server).doubted[wait.until % kInterval];
  wait.from = std::max(wait.from, wait.until - kBookRetention);
  for (Second start = interval_of(wait.from); start < wait.until && !has_run; start += kInterval)
    has_run = (coverage(start).part(server).recorded & seconds_of(wait, start)).any();
  const bool may_have_forgotten = lost_.start_by_end.upper_bound(wait.from) != lost_.start_by_end.end();
  if (!has_run && !may_have_forgotten) {
    auto transaction = database_.begin();
    excuse(server, wait);
    transaction.commit();
  }
  late_starts_.forget(server);
}

void UsageBook::doubt(std::uint16_t server, Second second) {
  Coverage covered = coverage(interval_of(second));
  covered.doubt(server, second);
  store(interval_of(second), covered);
}

void UsageBook::excuse(std::uint16_t server, Span span) {
  for (Second from = span.from; from < span.until; from = interval_of(from) + kInterval) {
    Coverage covered = coverage(interval_of(from));
    covered.excuse(server, {from, std::min(span.until, interval_of(from) + kInterval)});
    store(interval_of(from), covered);
  }
}

}  // namespace tidegate::telemetry
