#include "telemetry/hub.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "lease/terms.h"
#include "telemetry/billing/recovery/run_announcer.h"
#include "telemetry/events/cap_watch.h"
#include "telemetry/events/unknown_traffic.h"
#include "telemetry/explain/other_ends.h"
#include "wire/features.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kRecordingDelay = 200ms;
constexpr Duration kLateRecording = 500ms;  // More, for a server with very many busy groups.
constexpr Duration kFlushInterval = 2s;
constexpr Duration kBusiestRoundTimeout = 400ms;
constexpr std::size_t kMaxCallsInFlight = 32;

absl::Status check_room(std::size_t calls, std::string_view kind) {
  if (calls < kMaxCallsInFlight) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("{} {} calls are under way on this replica; try again", kMaxCallsInFlight, kind));
}

}  // namespace

Hub::Hub(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain,
         std::int64_t most_spare_bytes)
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
      reconciler_(book_, gatherer_, most_spare_bytes),
      holdings_(self, reconciler_, gatherer_),
      strandings_(database),
      members_(database),
      held_events_(database),
      random_(seed),
      rates_([this](Instant now, Second second, Swept done) {
        sweep(now, gatherer_, sweep_of(now, second), std::move(done));
      }) {
  clock_.set_recorded_until(book_.booked_until());
  clock_.stop_log().load(database);
}

void Hub::set_region(const Region& region, consensus::RegionId id) {
  region_ids_.set_region(id, region.level);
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

void Hub::note_far_servers(Instant now, const std::vector<NodeId>& servers) {
  if (clock_.is_set())
    survive(complain_, [&] { strandings_.note_far_servers(clock_.second_at(now), servers); });
}

void Hub::store_held_events(const wire::EventLogImage& events) {
  survive(complain_, [&] { held_events_.store(events); });
}

void Hub::receive(Instant now, NodeId from, const wire::TelemetryMessage& message) {
  survive(complain_, [&] {
    if (message.has_question()) {
      if (from.role == Role::kServer && !message.question().has_time() && !message.question().has_interval())
        return;
      if (is_for_reader(message.question())) {
        return readers_.add(now, from, message, [this, question = message.question()](Instant at) {
          return answer(at, question);
        });
      }
      wire::Answer reply = answer(now, message.question());
      // Only replicas wait for those, and the list may name the whole roster.
      if (from.role == Role::kServer && reply.has_time()) reply.mutable_time()->clear_latecomers();
      send_answer(outbox_, from, message.call(), std::move(reply));
    } else if (message.call() != 0) {
      survive(complain_, [&] { foreign_usage_.learn(message.answer().inventory()); });
      gatherer_.receive(now, from, message);
      region_ids_.learn(message.answer().inventory());
    } else if (from.role == Role::kAllocator && message.answer().has_inventory()) {
      reconciler_.want_all(from);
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
      for (const auto& [second, rates] : list.last_seconds()) left_seconds_[{second, from}] = rates;
      bookkeeper_.receive(now, from, message.answer());
    }
  });
}

wire::Answer Hub::answer(Instant now, const wire::Question& question) {
  if (question.has_time()) return clock_.answer(now);
  if (question.has_detail()) return strandings_.answer(question.detail(), has(level_, kFarServersInDetail));
  if (question.has_holder()) return members_.answer(question.holder());
  wire::Answer answer = reconciler_.answer(question);
  if (!answer.has_inventory()) return answer;
  region_ids_.add_to(*answer.mutable_inventory());
  if (servers_.empty()) {  // It has yet to apply its log.
    answer.mutable_inventory()->clear_sightings();
  } else {
    foreign_usage_.add_to(*answer.mutable_inventory());
  }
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
    // Quick restarts of a server can make a short one.
    if (const Span leap = clock_.take_recorded_leap(); leap.length() > 2 * kMostRecordedAhead) {
      book_.note_recorded_leap(leap);
      // A server that has lost its disk, and leaps too, states those seconds as empty.
      if (clock_.has_heard_empty_disk() &&
          book_.lost_history().start_by_end.contains(leap.until + kFoundingTime))
        clock_.stop_log().doubt(leap);
    }
    if (clock_.is_set()) reconciler_.tick(now, clock_.second_at(now));
    // An empty book copies from its peers first, which is far less to send than every server's statements.
    if (clock_.is_set() && book_.is_whole()) bookkeeper_.tick(now, clock_.second_at(now));
  });
  if (now < next_flush_) return;
  next_flush_ = now + kFlushInterval;
  tell_of_restore();
  rates_.forget_unused(now);
  if (clock_.is_set()) {
    std::erase_if(left_seconds_, [&](const auto& left) {
      return left.first.first < clock_.second_at(now) - kLongestBacklog;
    });
  }
  flush();
}

bool Hub::use_spare_time(Instant now) {
  bool has_worked = true;
  survive(complain_, [&] {
    if (members_.index_some() || readers_.serve(now)) return;
    has_worked = !conclusions_.empty();
    if (!has_worked) return;
    const std::function<void(Instant)> conclude = std::move(conclusions_.front());
    conclusions_.pop_front();
    conclude(now);
  });
  return has_worked;
}

void Hub::flush() {
  survive(complain_, [&] {
    database_.flush();
    clock_.stop_log().save(database_);
  });
}

Instant Hub::next_deadline() const {
  return std::min({clock_.next_deadline(), gatherer_.next_deadline(), holdings_.next_deadline(), next_flush_,
                   clock_.is_set() ? reconciler_.next_deadline() : kNever,
                   clock_.is_set() && book_.is_whole() ? bookkeeper_.next_deadline() : kNever});
}

absl::StatusOr<Second> Hub::horizon(Instant now) const {
  if (!clock_.can_be_read())
    return absl::UnavailableError("this replica has not learnt the region's time yet");
  TIDEGATE_TRY(check_room(gatherer_.calls_in_flight() - explain_calls_, "telemetry"));
  return horizon_at(now);
}

absl::Status Hub::check_room_to_explain() const {
  return check_room(explain_calls_ + conclusions_.size(), "explain");
}

void Hub::ask_for_explain(Instant now, Inquiry inquiry, Gatherer::Done done) {
  ++explain_calls_;
  gatherer_.ask(now, std::move(inquiry), [this, done = std::move(done)](Instant, const Answers& answers) {
    --explain_calls_;
    conclusions_.emplace_back([done, answers](Instant at) { done(at, answers); });
  });
}

absl::Status Hub::storage_failure() {
  return absl::UnavailableError("this replica cannot read its telemetry file; its log has the cause");
}

Second Hub::horizon_at(Instant now) const { return clock_.second_at(now - kRecordingDelay); }

Inquiry Hub::to_servers(const wire::Question& question) const {
  Inquiry inquiry{.optional = silent_};
  for (const NodeId server : servers_) inquiry.questions[server] = question;
  return inquiry;
}

SweepOrder Hub::sweep_of(Instant now, Second second, bool only_losing) const {
  return {second, servers_, silent_, only_losing, horizon_at(now), &left_seconds_};
}

void Hub::explain(Instant now, Serial serial, Span span, Done<Explanation> done) {
  explain_seconds(now, serial, span, std::move(done), /*with_other_ends=*/true);
}

void Hub::explain_seconds(Instant now, Serial serial, Span span, Done<Explanation> done,
                          bool with_other_ends) {
  wire::Question question;
  question.mutable_detail()->set_serial(serial);
  question.mutable_detail()->set_from(span.from);
  question.mutable_detail()->set_until(span.until);
  Inquiry inquiry = to_servers(question);
  inquiry.timeout = patience_for(question);
  for (const NodeId peer : peers_) inquiry.questions[peer] = question;
  const std::vector<NodeId> asked = servers_;

  ask_for_explain(now, std::move(inquiry), [=, this, done = std::move(done)](Instant at, Answers answers) {
    if (!survive(complain_, [&] {
          answers[self_] = {at, strandings_.answer(question.detail(), /*with_far_servers=*/true)};
        })) {
      return done(storage_failure());
    }
    Explanation explanation = telemetry::explain(span, asked, answers, book_.accounts());
    for (ExplainedDirection& direction : explanation.directions) {
      for (NamedGroup& group : direction.other_groups) group.name = name_of(group.serial);
    }
    if (!with_other_ends) return done(std::move(explanation));
    const auto explain_other = [&](Serial other, Explained then) {
      explain_seconds(at, other, span, std::move(then), /*with_other_ends=*/false);
    };
    blame_other_ends(std::move(explanation), explain_other, done);
  });
}

// This replica may have been down or cut off when the address moved.
void Hub::holder(Instant now, const wire::Question::Holder& question, Done<wire::Answer::Holder> done) {
  Inquiry inquiry{.optional = silent_};
  for (const NodeId peer : peers_) *inquiry.questions[peer].mutable_holder() = question;
  ask_for_explain(now, std::move(inquiry),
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
  if (busiest_asked_ == second && awaiting_busiest_.empty()) return done(busiest_);
  awaiting_busiest_.push_back(std::move(done));
  if (awaiting_busiest_.size() > 1) return;
  busiest_asked_ = second;
  ask_for_busiest(now, second);
}

void Hub::ask_for_busiest(Instant now, Second second) {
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
    if (keys.empty()) return finish_busiest(at, second, first_round, suspects);
    gatherer_.ask(at, inquiry_about(keys), [this, second, suspects](Instant then, const Answers& answers) {
      finish_busiest(then, second, answers, suspects);
    });
  });
}

void Hub::rates(Instant now, std::optional<Second> second, const RateQuery& query, Done<RatePage> done) {
  if (second && (*second < 0 || *second > horizon_at(now)))
    return done(absl::InvalidArgumentError("after: this cursor is of a second that has not been recorded"));
  if (rates_.sweeps_waiting() >= kMaxCallsInFlight)
    return done(absl::ResourceExhaustedError("too many listings of rates are under way; try again"));
  const auto make_page = [this, query, done = std::move(done)](Instant, const Rates& all) {
    RatePage page = page_of(all, query);
    for (GroupRate& group : page.groups) group.name = name_of(group.serial);
    done(std::move(page));
  };
  second ? rates_.exactly(now, *second, make_page)
         : rates_.latest(now, horizon_at(now - kLateRecording) - 1, make_page);
}

void Hub::losing_caps(Instant now, Second second, Swept done) {
  sweep(now, gatherer_, sweep_of(now, second, /*only_losing=*/true),
        [this, done = std::move(done)](Instant at, Rates rates, std::size_t lines) {
          if (!survive(complain_, [&] { find_unknown_traffic(rates, servers_, book_); }))
            rates.unknown = rates.missing;
          done(at, std::move(rates), lines);
        });
}

Second Hub::skip_downtime(Second second) {
  const Second start = interval_of(second);
  bool is_empty = false;
  survive(complain_, [&] { is_empty = is_downtime(start, servers_, silent_, book_); });
  return is_empty ? start + kInterval : second;
}

std::string Hub::name_of(Serial serial) {
  if (std::optional<std::string> pending = pending_name_(serial)) return *std::move(pending);
  std::string name = stand_in_for(serial);
  survive(complain_, [&] { name = book_.name_of(serial).value_or(name); });
  return name;
}

// A second that cannot be judged yet gives way to the newest that can.
void Hub::finish_busiest(Instant now, Second second, const Answers& answers,
                         const std::vector<Suspect>& suspects) {
  const auto conclude = [=, this](Instant at, const CapSums& judged, bool is_early, std::size_t) {
    if (is_early && busiest_.second < second - kSecondsAround)
      return ask_for_busiest(at, second - kSecondsAround);
    if (!is_early) busiest_ = rank_busiest(second, answers, judged, suspects);
    for (BusyCap& cap : busiest_.caps) cap.name = name_of(serial_of(cap.key));
    for (const Done<Busiest>& done : std::exchange(awaiting_busiest_, {})) done(busiest_);
  };
  SweepOrder order = sweep_of(now, second);
  bool is_whole = true;
  for (const NodeId server : servers_) {
    if (answers.contains(server) && answers.at(server).answer.busiest().recorded()) continue;
    is_whole = false;
    order.silent.insert(server);
  }
  judge_sums(now, gatherer_, order, sums_of(answers), is_whole, conclude);
}

}  // namespace tidegate::telemetry
