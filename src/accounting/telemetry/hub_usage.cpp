// How a Hub answers calls for usage, and makes sure that its book lacks no server or name.
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/excerpt.h"
#include "telemetry/billing/recovery/roster_check.h"
#include "telemetry/hub.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kRosterCheckTimeout = 200ms;
constexpr Duration kQuotaPreviewTimeout = 500ms;

// No server can join, forward and leave in so short a time, as it gets no lease in its first 2 s.
constexpr Duration kLongestBlink = 1s;

// A page of a usage report holds about this many groups times intervals, which bounds its time and memory.
constexpr std::int64_t kUsageCells = 1'200'000;
constexpr std::int64_t kMostGroupsPerPage = 4096;

absl::Status missed(std::string_view what) {
  return absl::UnavailableError(fmt::format("{} without this replica's knowledge; ask another", what));
}

absl::Status missed_servers() { return missed("servers have joined or left"); }
absl::Status missed_groups() { return missed("groups have been created"); }

}  // namespace

void Hub::note_in_step(Instant now, std::uint64_t fresh_steps) {
  const Instant before = std::exchange(in_step_at_, now);
  // After a break, as after a pause, the news that it goes by may be old.
  const bool is_unsure = now >= before + kLongestBlink || !book_.is_whole() || has_old_disk_;
  if (is_unsure) roster_in_step_ = minus(roster_.version(), fresh_steps);
  if (is_unsure || !clock_.is_set()) return;
  const std::uint64_t previous = std::exchange(roster_in_step_, roster_.version());
  survive(complain_, [&] { book_.follow_roster(roster_, previous, clock_.second_at(before)); });
}

UsageQuery Hub::gap_query(Instant now) {
  UsageQuery query{.horizon = horizon_at(now),
                   .undecided = book_.undecided(),
                   .lost_aside = foreign_usage_.lost(),
                   .doubted = clock_.stop_log().doubted()};
  for (const NodeId server : servers_) query.roster.insert(server.index);
  return query;
}

void Hub::usage(Instant now, const UsageSubject& subject, Span span, Done<UsagePage> done) {
  if (!is_whole()) {
    return done(absl::UnavailableError("this replica is still copying usage from the others"));
  }
  UsageQuery query = gap_query(now);
  query.span = {interval_of(span.from), interval_of(span.until + kInterval - 1)};
  query.last_given = subject.last_given;
  UsagePage page;
  absl::Status chosen = storage_failure();
  survive(complain_, [&] {
    query.earlier_region = earlier_region(subject.first_given);
    chosen = choose_groups(subject, query, page);
    if (!page.namesakes.empty() && page.namesakes.front() >= subject.first_given) query.earlier_region = {};
  });
  if (!chosen.ok() && !absl::IsNotFound(chosen)) return done(chosen);

  Inquiry inquiry = query.groups.empty() ? Inquiry{} : ask_for_previews(now, query.span, query.keys());
  for (const NodeId peer : peers_) {
    // That leaves only the tenures and the count of names.
    if (!silent_.contains(peer))
      inquiry.questions[peer].mutable_inventory()->set_from(std::numeric_limits<Second>::max());
  }
  gatherer_.ask(now, std::move(inquiry),
                [=, this, done = std::move(done)](Instant at, const Answers& answers) mutable {
                  const bool reported = survive(complain_, [&] {
                    if (!chosen.ok() && lacks_names(answers)) chosen = missed_groups();
                    if (!learn_tenures(answers, query)) chosen = missed_servers();
                    query.unfollowed = unfollowed(now, query.horizon);
                    if (!query.groups.empty()) page.report = report_usage(book_, query, answers);
                  });
                  if (!reported) return done(storage_failure());
                  flush();  // Or a power cut could lower this bill.
                  check_not_behind(
                      at, answers,
                      [chosen, page = std::move(page), done = std::move(done)](absl::Status status) mutable {
                        status.Update(chosen);
                        status.ok() ? done(std::move(page)) : done(status);
                      });
                });
}

// A serial below the region's own comes from another region's backup or records, and tells when that region
// began to give such serials. See consensus/old_disks/history.h.
Span Hub::earlier_region(Serial first_given) {
  const Serial oldest = book_.oldest_serial();
  const Second founded = book_.lost_history().founded;
  if (oldest == 0 || oldest >= first_given || founded == 0) return {};
  return {static_cast<Second>(oldest / consensus::kSerialStretch), founded + kFoundingTime};
}

bool Hub::doubt_serials(Instant now, Second since, const std::function<bool(const NamedGroup&)>& is_wrong) {
  constexpr Second kMargin = 60;  // For the wall clock then, and for the servers to load their groups now.
  const auto conflicts = [&](const NamedGroup& group) {
    return group.name != stand_in_for(group.serial) && is_wrong(group);
  };
  return clock_.is_set() && survive(complain_, [&] {
           for (auto page = book_.groups_after(0, kMostGroupsPerPage); !page.empty();
                page = book_.groups_after(page.back().serial, kMostGroupsPerPage)) {
             if (std::ranges::any_of(page, conflicts))
               return book_.note_lost({since - kMargin, clock_.second_at(now) + kMargin});
           }
         });
}

Span Hub::unfollowed(Instant now, Second horizon) {
  const KnownRoster& known = book_.known_roster();
  if (now < in_step_at_ + kLongestBlink && known.covers(roster_.version())) return {};
  return {known.followed_until(), horizon};
}

// This replica may have been away when a server joined, and its roster may still be from before.
// Returns whether the book has an account for every server, which on a full disk it may not.
bool Hub::learn_tenures(const Answers& answers, UsageQuery& query) {
  bool knows_all = true;
  for (const auto& [node, heard] : answers) {
    const bool stored = survive(complain_, [&] { book_.adopt_tenures(heard.answer.inventory()); });
    for (const wire::Answer::Tenure& tenure : heard.answer.inventory().tenures()) {
      if (!stored && !book_.accounts().contains(tenure.server())) knows_all = false;
      if (tenure.removed() == 0 && !tenure.stopped()) query.roster.insert(tenure.server());
    }
  }
  return knows_all;
}

bool Hub::lacks_names(const Answers& heard) {
  const std::int64_t names = book_.name_count();
  return std::ranges::any_of(
      heard, [&](const auto& entry) { return entry.second.answer.inventory().names() > names; });
}

// Some replica of any majority has seen each server join, but it may have lost its disk since.
void Hub::check_not_behind(Instant now, const Answers& heard, std::function<void(absl::Status)> then) {
  const auto answered = std::ranges::count_if(peers_, [&](NodeId peer) { return heard.contains(peer); });
  const bool all = answered == std::ssize(peers_);
  const bool majority = answered >= (std::ssize(peers_) + 1) / 2;
  bool may_lack_names = true;
  bool has_missed_names = true;
  survive(complain_, [&] {
    may_lack_names = !majority || lacks_names(heard);
    has_missed_names = book_.has_missed_names();
  });
  if (all && !may_lack_names) return then(absl::OkStatus());
  if (!majority && !book_.known_roster().leads_to(roster_)) return then(missed_servers());
  for (const NodeId server : servers_) {
    if (majority) break;
    const auto account = book_.accounts().find(server.index);
    if (heard.contains(server) || (account != book_.accounts().end() && account->second.last().until != 0))
      continue;
    return then(absl::UnavailableError(
        fmt::format("this replica cannot tell since when {} has forwarded; ask another", to_string(server))));
  }
  wire::Question question;
  question.mutable_inventory();
  Inquiry inquiry = to_servers(question);
  inquiry.timeout = kRosterCheckTimeout;
  inquiry.repeat_after = kRosterCheckTimeout / 3;
  const std::uint64_t known = std::max(roster_.version(), book_.known_roster().version());
  gatherer_.ask(now, std::move(inquiry), [=, this, then = std::move(then)](Instant, const Answers& answers) {
    const ServersKnow newest = newest_in(answers);
    if (!all && newest.roster_version > known) return then(missed_servers());
    const bool unnamed =
        has_missed_names ||
        (newest.newest_serial != 0 && name_of(newest.newest_serial) == stand_in_for(newest.newest_serial));
    if (!may_lack_names || !unnamed) return then(absl::OkStatus());
    reconciler_.want_names();
    then(missed_groups());
  });
}

absl::Status Hub::choose_groups(const UsageSubject& subject, UsageQuery& query, UsagePage& page) {
  if (!subject.name) {
    const Span held = reported_span(book_, query, book_.accounts());
    const std::int64_t intervals = std::max<std::int64_t>(held.length() / kInterval, 1);
    const std::int64_t limit = std::min(kUsageCells / intervals, kMostGroupsPerPage);
    query.groups = book_.groups_after(subject.after, limit);
    if (std::ssize(query.groups) == limit) page.next_after = query.groups.back().serial;
    query.listed = {.first = key_of(subject.after + 1, Direction::kIngress)};
    if (page.next_after) query.listed->last = key_of(*page.next_after, Direction::kEgress);
    return absl::OkStatus();
  }

  page.namesakes = book_.serials_named(*subject.name);
  if (page.namesakes.empty()) {
    return absl::NotFoundError(fmt::format("no group has been called {}", excerpt(*subject.name)));
  }
  // A restored group has its old serial back, so it need not be the newest of its name.
  const Serial newest = page.namesakes.back();
  const Serial serial =
      subject.serial.value_or(newest > subject.last_given ? newest : subject.present.value_or(newest));
  if (std::ranges::count(page.namesakes, serial) == 0) {
    return absl::NotFoundError(
        fmt::format("serial: no group called {} has had serial {}", *subject.name, serial));
  }
  query.groups = {{serial, *subject.name}};
  return absl::OkStatus();
}

std::optional<Tallies> Hub::summed(Span span, Key key, std::int64_t& effort) {
  std::optional<Tallies> sums;
  survive(complain_, [&] { sums = book_.summed(span, key, effort); });
  return sums;
}

void Hub::preview(Instant now, Span span, std::span<const Key> keys,
                  std::function<void(const Previews&)> done) {
  Inquiry inquiry =
      ask_for_previews(now, span, keys.empty() ? KeyRange{} : KeyRange{keys.front(), keys.back()});
  inquiry.timeout = kQuotaPreviewTimeout;
  for (auto& [server, question] : inquiry.questions) {
    question.mutable_statements()->set_for_quotas(true);
    for (Key last = 0; const Key key : keys)
      question.mutable_statements()->add_key_steps(key - std::exchange(last, key));
  }
  gatherer_.ask(now, std::move(inquiry), [this, done = std::move(done)](Instant, const Answers& answers) {
    Previews previews;
    survive(complain_, [&] { previews = preview_bytes(book_, answers); });
    done(previews);
  });
}

bool Hub::has_earlier_region_in(Second second, const Previews& previews) {
  const Second founded = book_.lost_history().founded;
  if (founded != 0 && founded + kFoundingTime < second) return false;
  const Second start = interval_of(second);
  bool has_some = true;
  survive(complain_, [&] {
    const Coverage coverage = previews.contains(start) ? previews.at(start).coverage : book_.coverage(start);
    has_some = std::ranges::any_of(coverage.parts(), [&](const auto& part) {
      return (part.second.recorded & seconds_of({start, second}, start)).any();
    });
  });
  return has_some;
}

Inquiry Hub::ask_for_previews(Instant now, Span span, KeyRange keys) {
  Inquiry inquiry{.optional = silent_};
  for (const NodeId server : servers_) {
    const auto account = book_.accounts().find(server.index);
    const Second booked = account == book_.accounts().end() ? 0 : account->second.until;
    if (booked >= span.until) continue;
    wire::Question::Statements& question = *inquiry.questions[server].mutable_statements();
    question.set_preview(true);
    question.set_after(std::max(booked, span.from));
    question.set_until(span.until);
    question.set_first_key(keys.first);
    question.set_last_key(keys.last);
    region_ids_.add_to(now, question);
  }
  return inquiry;
}

}  // namespace tidegate::telemetry
