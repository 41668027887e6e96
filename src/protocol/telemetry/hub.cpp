#include "telemetry/hub.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/excerpt.h"
#include "lease/terms.h"
#include "telemetry/billing/recovery/roster_check.h"
#include "telemetry/billing/recovery/run_announcer.h"
#include "telemetry/explain/other_ends.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kRecordingDelay = 200ms;
constexpr Duration kLateRecording = 500ms;  // More, for a server with very many busy groups.
constexpr Duration kFlushInterval = 2s;
constexpr Duration kTimePerSecondAsked = 500us;  // For servers that are short of CPU.
constexpr Duration kBusiestRoundTimeout = 400ms;
constexpr Duration kRosterCheckTimeout = 200ms;
constexpr std::size_t kMaxCallsInFlight = 32;

// No server can join, forward and leave in so short a time, as it gets no lease in its first 2 s.
constexpr Duration kLongestBlink = 1s;

// A page of a usage report holds about this many groups times intervals, which bounds its time and memory.
constexpr std::int64_t kUsageCells = 1'200'000;
constexpr std::int64_t kMostGroupsPerPage = 4096;

absl::Status storage_failure() {
  return absl::UnavailableError("this replica cannot read its telemetry file; its log has the cause");
}

absl::Status missed(std::string_view what) {
  return absl::UnavailableError(fmt::format("{} without this replica's knowledge; ask another", what));
}

absl::Status missed_servers() { return missed("servers have joined or left"); }
absl::Status missed_groups() { return missed("groups have been created"); }

}  // namespace

Hub::Hub(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain)
    : self_(self),
      database_(database),
      outbox_(outbox),
      complain_(std::move(complain)),
      gatherer_(outbox, seed),
      clock_(self, gatherer_),
      book_(database),
      region_ids_(database, seed),
      foreign_usage_(database, book_, gatherer_),
      bookkeeper_(book_, region_ids_, outbox),
      reconciler_(book_, gatherer_),
      holdings_(self, reconciler_, gatherer_),
      strandings_(database),
      members_(database),
      random_(seed),
      rates_([this](Instant now, Second second, Swept done) {
        sweep(now, gatherer_, {second, servers_, silent_}, std::move(done));
      }) {
  clock_.set_recorded_until(book_.booked_until());
}

void Hub::set_region(const Region& region, consensus::RegionId id) {
  region_ids_.set_region(id);
  level_ = region.level;
  servers_.clear();
  peers_.clear();
  for (const RosterEntry& server : region.servers) servers_.push_back(server.id);
  for (const ReplicaEntry& replica : region.replicas) {
    if (replica.id != self_) peers_.push_back(replica.id);
  }
  roster_ = roster_of(region);
  clock_.set_region(region);
  bookkeeper_.set_roster(roster_);
  reconciler_.set_region(peers_, roster_);
  holdings_.set_peers(peers_);
}

void Hub::note_in_step(Instant now, std::uint64_t fresh_steps) {
  const Instant before = std::exchange(in_step_at_, now);
  // After a break, as after a pause, the news that it goes by may be old.
  const bool is_unsure = now >= before + kLongestBlink || !book_.is_whole() || has_old_disk_;
  if (is_unsure) roster_in_step_ = minus(roster_.version(), fresh_steps);
  if (is_unsure || !clock_.is_set()) return;
  const std::uint64_t previous = std::exchange(roster_in_step_, roster_.version());
  survive(complain_, [&] { book_.follow_roster(roster_, previous, clock_.second_at(before)); });
}

bool Hub::has_history(Instant now) const {
  return clock_.can_be_read() && std::ranges::any_of(book_.accounts(), [&](const auto& entry) {
           return entry.second.began < clock_.second_at(now) - kInterval;
         });
}

bool Hub::name_groups(std::span<const NamedGroup> groups) {
  return groups.empty() || survive(complain_, [&] { book_.name(groups); });
}

std::optional<std::map<Serial, Second>> Hub::nameless() {
  std::optional<std::map<Serial, Second>> serials;
  survive(complain_, [&] { serials = book_.nameless(); });
  return serials;
}

bool Hub::keep_only(Instant now, const absl::flat_hash_set<Serial>& existing) {
  return clock_.is_set() && survive(complain_, [&] { book_.keep_only(existing, clock_.second_at(now)); });
}

bool Hub::begin_member_changes(Instant now, std::uint64_t version) {
  return clock_.is_set() && survive(complain_, [&] { members_.begin(clock_.second_at(now), version); });
}

bool Hub::note_member_changes(Instant now, std::uint64_t version, std::span<const MemberChange> changes) {
  return clock_.is_set() &&
         survive(complain_, [&] { members_.append(clock_.second_at(now), version, changes); });
}

// The owner sees a stranding only when it rebalances: after the server has been silent for a while, and not
// again until the lease or its grace ends. So each sighting stands for a lease's length either side of it.
void Hub::note_strandings(Instant now, std::span<const Stranding> strandings) {
  if (!clock_.is_set()) return;
  for (Second second = clock_.second_at(now - kLeaseLength); second <= clock_.second_at(now + kLeaseLength);
       ++second) {
    survive(complain_, [&] { strandings_.append(second, strandings); });
  }
}

void Hub::receive(Instant now, NodeId from, const wire::TelemetryMessage& message) {
  survive(complain_, [&] {
    if (message.has_question()) {
      if (from.role == Role::kServer && !message.question().has_time()) return;
      wire::Answer reply = answer(now, message.question());
      // Only replicas wait for those, and the list may name the whole roster.
      if (from.role == Role::kServer) reply.mutable_time()->clear_latecomers();
      send_answer(outbox_, from, message.call(), std::move(reply));
    } else if (message.call() != 0) {
      gatherer_.receive(now, from, message);
      region_ids_.learn(message.answer().inventory());
    } else if (from.role == Role::kServer && message.answer().has_running_since()) {
      if (clock_.is_set()) book_.note_running(from.index, clock_.second_at(now));
    } else if (from.role == Role::kServer && is_word_of_unbilled_second(message.answer())) {
      // The sender's seconds need not begin when the region's do.
      for (const Instant time : {now - 1s, now}) {
        if (clock_.is_set()) book_.doubt(from.index, clock_.second_at(time));
      }
    } else if (from.role == Role::kServer && book_.is_whole()) {
      const wire::Answer::Statements& list = message.answer().statements();
      if (list.has_foreign_usage()) foreign_usage_.note(from, list.foreign_usage());
      bookkeeper_.receive(now, from, message.answer());
    }
  });
}

wire::Answer Hub::answer(Instant now, const wire::Question& question) {
  if (question.has_time()) return clock_.answer(now);
  if (question.has_detail()) return strandings_.answer(question.detail());
  if (question.has_holder()) return members_.answer(question.holder());
  wire::Answer answer = reconciler_.answer(question);
  if (answer.has_inventory()) region_ids_.add_to(*answer.mutable_inventory());
  if (answer.has_inventory() && level_ < kSecondLevel) answer.mutable_inventory()->clear_sightings();
  return answer;
}

void Hub::tick(Instant now) {
  survive(complain_, [&] {
    clock_.tick(now);
    holdings_.tick(now);
    gatherer_.tick(now);
    if (clock_.is_set() && has_old_disk_) {
      survive(complain_, [&] {
        book_.note_old_disk(clock_.second_at(now));
        has_old_disk_ = false;
      });
    }
    if (clock_.is_set()) reconciler_.tick(now, clock_.second_at(now));
    // An empty book copies from its peers first, which is far less to send than every server's statements.
    if (clock_.is_set() && book_.is_whole()) bookkeeper_.tick(now, clock_.second_at(now));
  });
  if (now < next_flush_) return;
  next_flush_ = now + kFlushInterval;
  rates_.forget_unused(now);
  survive(complain_, [&] { database_.flush(); });
}

Instant Hub::next_deadline() const {
  return std::min({clock_.next_deadline(), gatherer_.next_deadline(), holdings_.next_deadline(), next_flush_,
                   clock_.is_set() ? reconciler_.next_deadline() : kNever,
                   clock_.is_set() && book_.is_whole() ? bookkeeper_.next_deadline() : kNever});
}

absl::StatusOr<Second> Hub::horizon(Instant now) const {
  if (!clock_.can_be_read())
    return absl::UnavailableError("this replica has not learnt the region's time yet");
  if (gatherer_.calls_in_flight() >= kMaxCallsInFlight) {
    return absl::ResourceExhaustedError(
        fmt::format("{} telemetry calls are under way on this replica; try again", kMaxCallsInFlight));
  }
  return horizon_at(now);
}

Second Hub::horizon_at(Instant now) const { return clock_.second_at(now - kRecordingDelay); }

Inquiry Hub::to_servers(const wire::Question& question) const {
  Inquiry inquiry{.optional = silent_};
  for (const NodeId server : servers_) inquiry.questions[server] = question;
  return inquiry;
}

void Hub::explain(Instant now, Serial serial, Span span, Done<Explanation> done, bool with_other_ends) {
  wire::Question question;
  question.mutable_detail()->set_serial(serial);
  question.mutable_detail()->set_from(span.from);
  question.mutable_detail()->set_until(span.until);
  Inquiry inquiry = to_servers(question);
  inquiry.timeout += kTimePerSecondAsked * span.length();
  for (const NodeId peer : peers_) inquiry.questions[peer] = question;
  std::vector<NodeId> asked = servers_;
  asked.insert(asked.end(), peers_.begin(), peers_.end());

  gatherer_.ask(now, std::move(inquiry), [=, this, done = std::move(done)](Instant at, Answers answers) {
    if (!survive(complain_, [&] { answers[self_] = {at, strandings_.answer(question.detail())}; })) {
      return done(storage_failure());
    }
    Explanation explanation = telemetry::explain(span, asked, answers, book_.accounts());
    for (ExplainedDirection& direction : explanation.directions) {
      for (NamedGroup& group : direction.other_groups) group.name = name_of(group.serial);
    }
    if (!with_other_ends) return done(std::move(explanation));
    const auto explain_other = [&](Serial other, Explained then) {
      explain(at, other, span, std::move(then), /*with_other_ends=*/false);
    };
    blame_other_ends(std::move(explanation), explain_other, done);
  });
}

// This replica may have been down or cut off when the address moved.
void Hub::holder(Instant now, const wire::Question::Holder& question, Done<wire::Answer::Holder> done) {
  Inquiry inquiry{.optional = silent_};
  for (const NodeId peer : peers_) *inquiry.questions[peer].mutable_holder() = question;
  gatherer_.ask(now, std::move(inquiry),
                [this, question, done = std::move(done)](Instant, const Answers& answers) {
                  wire::Answer::Holder best;
                  if (!survive(complain_, [&] { best = members_.answer(question).holder(); }))
                    return done(storage_failure());
                  for (const auto& [peer, heard] : answers) {
                    if (knows_better(heard.answer.holder(), best)) best = heard.answer.holder();
                  }
                  done(best);
                });
}

void Hub::usage(Instant now, const UsageSubject& subject, Span span, Done<UsagePage> done) {
  if (!reconciler_.is_whole() || has_old_disk_) {
    return done(absl::UnavailableError("this replica is still copying usage from the others"));
  }
  UsageQuery query{.span = {interval_of(span.from), interval_of(span.until + kInterval - 1)},
                   .horizon = horizon_at(now),
                   .last_given = subject.last_given,
                   .undecided = foreign_usage_.undecided()};
  for (const NodeId server : servers_) query.roster.insert(server.index);
  UsagePage page;
  absl::Status chosen = storage_failure();
  survive(complain_, [&] {
    query.earlier_region = earlier_region(subject.first_given);
    chosen = choose_groups(subject, query, page);
    if (!page.namesakes.empty() && page.namesakes.front() >= subject.first_given) query.earlier_region = {};
  });
  if (!chosen.ok() && !absl::IsNotFound(chosen)) return done(chosen);

  Inquiry inquiry = query.groups.empty() ? Inquiry{} : ask_for_previews(query);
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
                  survive(complain_, [&] { database_.flush(); });  // Or a power cut could lower this bill.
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

Inquiry Hub::ask_for_previews(const UsageQuery& query) const {
  const KeyRange keys = query.keys();
  Inquiry inquiry{.optional = silent_};
  for (const NodeId server : servers_) {
    const auto account = book_.accounts().find(server.index);
    const Second booked = account == book_.accounts().end() ? 0 : account->second.until;
    if (booked >= query.span.until) continue;
    wire::Question::Statements& question = *inquiry.questions[server].mutable_statements();
    question.set_preview(true);
    question.set_after(std::max(booked, query.span.from));
    question.set_until(query.span.until);
    question.set_first_key(keys.first);
    question.set_last_key(keys.last);
    region_ids_.add_to(question);
  }
  return inquiry;
}

void Hub::list_foreign_usage(Instant now, ForeignUsage::Done done) {
  foreign_usage_.list(now, servers_, std::move(done));
}

absl::Status Hub::decide_foreign_usage(Instant now, const wire::Question::Decision& decision,
                                       std::optional<NodeId> server, ForeignUsage::Done done) {
  if (server && std::ranges::count(servers_, *server) == 0)
    return absl::NotFoundError(fmt::format("server: {} is not in the roster", to_string(*server)));
  foreign_usage_.decide(now, server ? std::vector{*server} : servers_, decision, std::move(done));
  return absl::OkStatus();
}

void Hub::busiest(Instant now, Done<Busiest> done) {
  const Second second = horizon_at(now) - 1;
  if (busiest_.second == second) return done(busiest_);
  awaiting_busiest_.push_back(std::move(done));
  if (awaiting_busiest_.size() > 1) return;

  const auto inquiry_about = [this, second](const std::vector<Key>& keys) {
    wire::Question question;
    question.mutable_busiest()->set_second(second);
    question.mutable_busiest()->mutable_keys()->Add(keys.begin(), keys.end());
    Inquiry inquiry = to_servers(question);
    inquiry.timeout = kBusiestRoundTimeout;
    return inquiry;
  };
  gatherer_.ask(now, inquiry_about({}), [=, this](Instant at, const Answers& first_round) {
    const std::vector<Suspect> suspects =
        choose_suspects(first_round, std::uniform_real_distribution<double>()(random_));
    const std::vector<Key> keys = likeliest_keys(first_round, suspects);
    if (keys.empty()) return finish_busiest(second, first_round, suspects);
    gatherer_.ask(at, inquiry_about(keys), [this, second, suspects](Instant, const Answers& answers) {
      finish_busiest(second, answers, suspects);
    });
  });
}

void Hub::rates(Instant now, std::optional<Second> second, const RateQuery& query, Done<RatePage> done) {
  if (second && (*second < 0 || *second > horizon_at(now)))
    return done(absl::InvalidArgumentError("after: this cursor is of a second that has not been recorded"));
  if (rates_.sweeps_waiting() >= kMaxCallsInFlight)
    return done(absl::ResourceExhaustedError("too many listings of rates are under way; try again"));
  const auto make_page = [this, query, done = std::move(done)](const Rates& all) {
    RatePage page = page_of(all, query);
    for (GroupRate& group : page.groups) group.name = name_of(group.serial);
    done(std::move(page));
  };
  second ? rates_.exactly(now, *second, make_page)
         : rates_.latest(now, horizon_at(now - kLateRecording) - 1, make_page);
}

void Hub::losing_caps(Instant now, Second second, Swept done) {
  sweep(now, gatherer_, {second, servers_, silent_, /*only_losing=*/true}, std::move(done));
}

std::string Hub::name_of(Serial serial) {
  if (std::optional<std::string> pending = pending_name_(serial)) return *std::move(pending);
  std::string name = stand_in_for(serial);
  survive(complain_, [&] { name = book_.name_of(serial).value_or(name); });
  return name;
}

void Hub::finish_busiest(Second second, const Answers& answers, const std::vector<Suspect>& suspects) {
  busiest_ = rank_busiest(second, answers, suspects);
  for (BusyCap& cap : busiest_.caps) cap.name = name_of(serial_of(cap.key));
  for (const Done<Busiest>& done : std::exchange(awaiting_busiest_, {})) done(busiest_);
}

}  // namespace tidegate::telemetry
