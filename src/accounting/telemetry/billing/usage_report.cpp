#include "telemetry/billing/usage_report.h"

#include <algorithm>
#include <numeric>

#include "consensus/old_disks/history.h"

namespace tidegate::telemetry {
namespace {

constexpr std::size_t kMostGapsListed = 8;

// Such a statement may have bytes of a lost history's groups, which show only once all its keys are booked.
bool may_hold_orphans(const wire::Statement& statement, const LostHistory& lost) {
  const Second start = interval_of(statement.from());
  return statement.adopted() ||
         (seconds_of({statement.from(), statement.until()}, start) & ~lost.seconds_in(start)).none();
}

// Does to copies what the book will do when it gets the same statements. Without `lost`, it leaves out what
// only gaps depend on.
Previews add_previews(UsageBook& book, const Answers& previews, ServerAccounts& accounts, LostHistory* lost) {
  Previews intervals;
  const auto coverage_of = [&](Second start) -> Coverage& {
    const auto [it, fresh] = intervals.try_emplace(start);
    if (fresh) it->second.coverage = book.coverage(start);
    return it->second.coverage;
  };
  Sightings sightings = book.sightings();
  for (const auto& [server, heard] : previews) {
    for (const wire::Statement& statement : heard.answer.statements().statements()) {
      if (!is_well_formed(statement) || may_hold_orphans(statement, book.lost_history())) continue;
      const Second start = interval_of(statement.from());
      if (accounts[server.index].admit(server.index, statement, coverage_of(start)))
        add_to(intervals[start].unbooked, statement.tallies());
      const Second earlier = interval_of(statement.remainder().second());
      if (statement.has_remainder() &&
          coverage_of(earlier).admit_remainder(server.index, statement.remainder()))
        add_to(intervals[earlier].unbooked, statement.remainder().tallies());
      if (lost == nullptr) continue;
      coverage_of(start).note_roster(statement);
      lost->note_statement(statement, accounts[server.index]);
      note_sightings(server.index, statement, coverage_of(start), sightings);
    }
  }
  if (lost != nullptr) settle_sightings(sightings, accounts, book.undecided(), coverage_of);
  return intervals;
}

// The part of `elapsed` in which a server may have forwarded, counted from its start. One that is in the
// roster may have started again since its planned stop. For one that left undrained, the interval counts to
// its end.
Span owed_part(const ServerAccount& account, bool in_roster, Span elapsed) {
  const auto offset = [&](Second second) {
    return std::clamp(second, elapsed.from, elapsed.until) - elapsed.from;
  };
  Second until = in_roster ? elapsed.until : account.served_until();
  if (!account.last().drained && until >= elapsed.from) until = elapsed.until;
  return {offset(account.began), offset(until)};
}

using MissingSeconds = std::map<std::uint16_t, Coverage::Seconds>;

// The seconds in which a server was in another's roster, and has not accounted for. Its own account says what
// it owes, so this looks only at the seconds in which that may be `outdated`, or at all if it has none.
MissingSeconds owed_by_rosters(Span elapsed, const Coverage::Seconds& outdated, const Coverage& coverage,
                               const ServerAccounts& accounts) {
  const Coverage::Seconds past = seconds_of(elapsed, elapsed.from);
  MissingSeconds missing;
  for (const auto& [server, part] : coverage.parts()) {
    Coverage::Seconds owed = part.listed & past & ~part.covered();
    if (accounts.contains(server))
      owed &= outdated & ~seconds_of(accounts.at(server).awaited_removal(), elapsed.from);
    if (owed.none()) continue;
    // Unless it was drained, nobody knows when it stopped, so it also owes the rest of the interval.
    Second last = elapsed.from + kInterval - 1;
    while (!owed[last - elapsed.from]) --last;
    const Ending ending = accounts.contains(server) ? accounts.at(server).last() : Ending{};
    if (!ending.drained || ending.until < last) owed |= seconds_of({last, elapsed.until}, elapsed.from);
    missing[server] = owed & past & ~part.covered();
  }
  return missing;
}

// The seconds that a server last said it keeps aside. One that has left the roster cannot say that they have
// been adopted since, but then the book has copied them from the other replicas.
Coverage::Seconds undecided(std::uint16_t server, Span elapsed, const Coverage& coverage,
                            const UsageQuery& query) {
  const Coverage::Seconds seconds =
      seconds_of(query.undecided.at(server), elapsed.from) & seconds_of(elapsed, elapsed.from);
  return query.roster.contains(server) ? seconds : seconds & ~coverage.part(server).covered();
}

MissingSeconds missing_from(Span elapsed, const Coverage& coverage, const ServerAccounts& accounts,
                            const LostHistory& lost, const UsageQuery& query) {
  const Second start = elapsed.from;
  const Coverage::Seconds forgotten = lost.seconds_in(start);
  const Coverage::Seconds unfollowed = seconds_of(query.unfollowed, start);
  MissingSeconds missing = owed_by_rosters(elapsed, forgotten | unfollowed, coverage, accounts);
  for (const auto& [server, account] : accounts) {
    const Span owed = owed_part(account, query.roster.contains(server), elapsed);
    if (query.undecided.contains(server)) missing[server] |= undecided(server, elapsed, coverage, query);
    if (const Coverage::Seconds seconds = coverage.missing_seconds(server, owed); seconds.any())
      missing[server] |= seconds;
  }
  for (const auto& [server, span] : query.lost_aside)
    missing[server] |=
        seconds_of(span, start) & seconds_of(elapsed, start) & ~coverage.part(server).covered();
  for (const auto& [server, part] : coverage.parts()) {
    if (part.doubted.any()) missing[server] |= part.doubted & seconds_of(elapsed, start);
  }
  Coverage::Seconds named;  // These need no second mark while the replica waits for news of the roster.
  for (const auto& [server, seconds] : missing) named |= seconds;
  missing[kUnknownServer] =
      (forgotten | (unfollowed & ~named)) & seconds_of(elapsed, start) & ~coverage.witnessed();
  for (const Span span : query.doubted)
    missing[kUnknownServer] |= seconds_of(span, start) & seconds_of(elapsed, start);
  return missing;
}

IntervalState state_of(Span elapsed, const MissingSeconds& missing) {
  IntervalState state{.start = elapsed.from, .open = elapsed.length() < kInterval};
  for (const auto& [server, seconds] : missing) {
    if (seconds.any() && ++state.servers_with_gaps <= kMostGapsListed)
      state.gaps.push_back({server, static_cast<Second>(seconds.count())});
  }
  return state;
}

// Bytes under serials of a history that was lost, which no backup has named. They may be any group's, as it
// may have been created again since the backup, or since the loss.
class Orphans {
 public:
  Orphans(UsageBook& book, Serial last_given) : book_(book) {
    for (const auto& [serial, gone_by] : book.nameless()) {
      if (serial / consensus::kSerialStretch == last_given / consensus::kSerialStretch) continue;
      gone_by_[serial] = gone_by == 0 ? std::numeric_limits<Second>::max() : gone_by;
    }
  }

  // Intervals must be asked for in order.
  bool are_in(Second start) {
    std::erase_if(gone_by_, [start](const auto& orphan) { return orphan.second < start; });
    for (auto next = gone_by_.begin(); next != gone_by_.end();) {
      const KeyRange page = UsageBook::page_of(key_of(next->first, Direction::kIngress));
      for (const auto& [key, bytes] : book_.tallies(start, page)) {
        if (gone_by_.contains(serial_of(key))) return true;
      }
      next = gone_by_.upper_bound(serial_of(page.last));
    }
    return false;
  }

 private:
  UsageBook& book_;
  std::map<Serial, Second> gone_by_;
};

// The book lists a group that this replica never saw only once it has booked some of its bytes.
std::map<Serial, std::string> names_in(const UsageQuery& query, const Previews& previewed) {
  std::map<Serial, std::string> names;
  for (const NamedGroup& group : query.groups) names[group.serial] = group.name;
  for (const auto& [start, interval] : previewed) {
    for (const auto& [key, bytes] : interval.unbooked) {
      if (!names.contains(serial_of(key))) names[serial_of(key)] = stand_in_for(serial_of(key));
    }
  }
  return names;
}

void append_bytes(const Tallies& tallies, std::vector<GroupUsage>& groups) {
  auto next = tallies.begin();
  for (GroupUsage& usage : groups) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      const Key key = key_of(usage.group.serial, direction);
      while (next != tallies.end() && next->first < key) ++next;
      const bool present = next != tallies.end() && next->first == key;
      usage.directions[static_cast<std::size_t>(direction)].bytes.push_back(present ? next->second : 0);
    }
  }
}

// The percentile is of the intervals from the `first` up to those that have not `ended`.
void summarise(DirectionUsage& usage, std::ptrdiff_t first, std::ptrdiff_t ended) {
  usage.total_bytes = std::reduce(usage.bytes.begin(), usage.bytes.end());
  if (ended <= first) return;
  const std::uint64_t bytes = percentile_95({usage.bytes.begin() + first, usage.bytes.begin() + ended});
  usage.p95_bits_per_second = static_cast<double>(bytes) * 8 / kInterval;
}

Second first_accounted(const UsageQuery& query, const ServerAccounts& accounts) {
  Second began = query.horizon;
  for (const auto& [server, account] : accounts) began = std::min(began, account.began);
  return began;
}

}  // namespace

Span reported_span(UsageBook& book, const UsageQuery& query, const ServerAccounts& accounts) {
  Second began = first_accounted(query, accounts);
  for (const auto& [server, kept_aside] : query.undecided) began = std::min(began, kept_aside.from);
  for (const auto& [server, lost] : query.lost_aside) began = std::min(began, lost.from);
  if (query.earlier_region.length() > 0) began = std::min(began, query.earlier_region.from);
  const Second until = std::min(query.span.until, query.horizon + 1);
  const Second kept_from =
      std::min(book.oldest_interval().value_or(query.horizon), query.horizon - kBookRetention + kInterval);
  return {interval_of(std::max({query.span.from, began, kept_from, until - 1 - kBookRetention + kInterval})),
          until};
}

UsageReport report_usage(UsageBook& book, const UsageQuery& query, const Answers& previews) {
  ServerAccounts accounts = book.accounts();
  LostHistory lost = book.lost_history();
  const Previews previewed = add_previews(book, previews, accounts, &lost);
  lost.add(query.earlier_region);
  const KeyRange keys = query.keys();

  const Span held = reported_span(book, query, accounts);
  Orphans orphans(book, query.last_given);

  UsageReport report;
  for (const auto& [serial, name] : names_in(query, previewed))
    report.groups.push_back({.group = {serial, name}});
  // One interval stands for all that has expired, or that makes the period too long.
  const Second accounted_from = interval_of(first_accounted(query, accounts));
  const Second cut_until = std::min(held.from, query.span.until);
  const bool is_cut = std::max(query.span.from, accounted_from) < cut_until;
  if (is_cut) {
    report.intervals.push_back(
        state_of({cut_until - kInterval, cut_until}, {{kUnknownServer, ~Coverage::Seconds{}}}));
    append_bytes({}, report.groups);
  }
  for (Second start = held.from; start < held.until; start += kInterval) {
    const Span elapsed{start, std::min(start + kInterval, query.horizon)};
    Tallies tallies = book.tallies(start, keys);
    const auto preview = previewed.find(start);
    Coverage coverage = preview == previewed.end() ? book.coverage(start) : preview->second.coverage;
    if (orphans.are_in(start)) coverage = {};
    report.intervals.push_back(state_of(elapsed, missing_from(elapsed, coverage, accounts, lost, query)));
    if (preview != previewed.end()) {
      for (const auto& [key, bytes] : preview->second.unbooked) tallies[key] += bytes;
    }
    append_bytes(tallies, report.groups);
  }

  const auto ended = std::ranges::count(report.intervals, false, &IntervalState::open);
  // Time before any server's account is listed for its gaps, and is not known to have been quiet.
  const Second first = is_cut ? 1 : std::max<Second>(accounted_from - held.from, 0) / kInterval;
  for (GroupUsage& usage : report.groups) {
    for (DirectionUsage& direction : usage.directions) summarise(direction, first, ended);
  }
  return report;
}

Coverage vouched_coverage(UsageBook& book, const UsageQuery& query, Second start) {
  const Span elapsed{start, std::clamp(query.horizon, start, start + kInterval)};
  LostHistory history = book.lost_history();
  history.add(query.earlier_region);
  Coverage coverage = book.coverage(start);
  MissingSeconds missing = missing_from(elapsed, coverage, book.accounts(), history, query);
  const Coverage::Seconds unknown =
      missing[kUnknownServer] | (seconds_of(query.unfollowed, start) & ~coverage.witnessed());
  missing.erase(kUnknownServer);
  coverage.vouch(seconds_of(elapsed, start) & ~unknown, missing);
  return coverage;
}

Previews preview_bytes(UsageBook& book, const Answers& previews) {
  ServerAccounts accounts = book.accounts();
  return add_previews(book, previews, accounts, nullptr);
}

std::uint64_t percentile_95(std::vector<std::uint64_t> values) {
  const auto rank = values.end() - 1 - std::ssize(values) / 20;
  std::ranges::nth_element(values, rank);
  return *rank;
}

}  // namespace tidegate::telemetry
