#include "telemetry/recorder.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "telemetry/explain/ceilings.h"
#include "telemetry/rates/sweep.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kMostSkew = 50ms;
constexpr Duration kClockPatience = 20s;  // For the region's clock to move past a record that lies ahead.

// Takes `some` of `parts` even parts out of `count`, rounded up, so that the last part leaves nothing.
std::uint64_t take_some_of(std::uint64_t some, std::uint64_t parts, std::uint64_t& count) {
  const std::uint64_t part = (some * count + parts - 1) / parts;
  count -= part;
  return part;
}

// Whether it may have bytes from well after the end of the interval that it is billed to.
bool overruns(const Sample& sample, Instant end) {
  return sample.last_packet >= end + 2 * kMostSkew && std::ranges::any_of(sample.lines, &Line::forwarded);
}

// The forwarded bytes are gone after `billed_parts`.
Sample take_part(Sample& rest, std::uint64_t parts, std::uint64_t billed_parts, std::uint64_t some = 1) {
  const auto take = std::bind_front(take_some_of, some, parts);
  const auto take_billed = std::bind_front(take_some_of, some, billed_parts);
  Sample part{.condition = rest.condition, .incomplete = rest.incomplete, .unconfirmed = rest.unconfirmed};
  part.condition.received_packets = take(rest.condition.received_packets);
  part.condition.socket_dropped_packets = take(rest.condition.socket_dropped_packets);
  const auto take_lines = [&](std::vector<Line>& wholes) {
    std::vector<Line> lines;
    lines.reserve(wholes.size());
    for (Line& whole : wholes) {
      Line line = whole;
      std::uint64_t refused = whole.offered - std::min(whole.offered, whole.forwarded);
      line.forwarded = take_billed(whole.forwarded);
      line.offered = std::min(whole.offered, line.forwarded + take(refused));
      whole.offered -= line.offered;
      line.too_big = take(whole.too_big);
      line.unsent = take(whole.unsent);
      line.blocked = take(whole.blocked);
      line.over_ceiling = take(whole.over_ceiling);
      line.refused_elsewhere = take(whole.refused_elsewhere);
      line.marked = take_billed(whole.marked);
      line.waited_byte_millis = take_billed(whole.waited_byte_millis);
      std::ranges::transform(whole.dropped, line.dropped.begin(), take);
      if (line.offered + line.forwarded + line.all_dropped() + line.refused_elsewhere > 0)
        lines.push_back(line);
    }
    return lines;
  };
  part.lines = take_lines(rest.lines);
  part.ceilings = take_lines(rest.ceilings);
  for (Talker& whole : rest.talkers) {
    Talker talker = whole;
    talker.forwarded = take(whole.forwarded);
    talker.dropped = take(whole.dropped);
    talker.samples = take(whole.samples);
    part.talkers.push_back(talker);
  }
  return part;
}

}  // namespace

Recorder::Recorder(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain)
    : self_(self),
      database_(database),
      outbox_(outbox),
      complain_(std::move(complain)),
      gatherer_(outbox, seed),
      clock_(self, gatherer_),
      log_(database),
      statements_(log_),
      origin_(self, database, log_, statements_),
      twins_(database),
      announcer_(self, outbox),
      random_(seed) {
  clock_.set_recorded_until(statements_.until());
  survive(complain_, [&] { clock_.stop_log().load(database); });
  save(/*durably=*/true);
}

// A power cut must leave the mark that it was running, its beginning, and the intervals that have ended.
void Recorder::save(bool durably) {
  survive(complain_, [&] {
    origin_.save();
    if (durably) database_.flush();
    twins_.save();
    clock_.stop_log().save(database_);
  });
}

void Recorder::note_idle_run() {
  const bool is_news = !resumed_ && statements_.set_ended_idle(pending_samples_->end_an_idle_run());
  if (is_news) save(/*durably=*/true);
}

void Recorder::set_region(const Region& region, consensus::RegionId of_table,
                          consensus::RegionId of_witness) {
  clock_.set_region(region);
  roster_version_ = region.roster_version;
  roster_size_ = region.servers.size();
  const auto own = std::ranges::find(region.servers, self_, &RosterEntry::id);
  statements_.set_leaving(own == region.servers.end() ? !region.servers.empty()
                                                      : own->state == ServerState::kLeaving);
  std::map<NodeId, Second> known;
  for (const ReplicaEntry& replica : region.replicas) known[replica.id] = booked_until_[replica.id];
  twins_.set_replicas(region.replicas.size());
  booked_until_ = std::move(known);
  origin_.set_region(region, of_table, of_witness);
  follow_origin();
  Peers roster;
  for (const RosterEntry& server : region.servers) roster.insert(server.id.index);
  statements_.set_roster(std::move(roster));
  announcer_.set_region(region);
}

void Recorder::forget_last_region() {
  inherited_until_ = 0;
  twins_.forget();
}

void Recorder::follow_origin() {
  if (origin_.has_moved()) forget_last_region();
  if (resumed_ && origin_.has_moved()) origin_.begin_new_log(running_since_);
  if (!origin_.is_saved()) save(/*durably=*/false);
}

void Recorder::receive(Instant now, NodeId from, const wire::TelemetryMessage& message) {
  if (message.answer().has_running_since()) return note_sighting(now, from, message.answer().running_since());
  if (!message.has_question()) return gatherer_.receive(now, from, message);
  if (from.role != Role::kAllocator) {
    if (message.question().has_time()) send_answer(outbox_, from, message.call(), clock_.answer(now));
    return;
  }

  const wire::Question& question = message.question();
  if (is_for_reader(question)) return readers_.add(now, from, message, work_for(from, question));
  survive(complain_, [&] { send_answer(outbox_, from, message.call(), answer(now, from, question)); });
}

bool Recorder::use_spare_time(Instant now) {
  bool has_worked = true;
  survive(complain_, [&] { has_worked = readers_.serve(now); });
  return has_worked;
}

void Recorder::tick(Instant now) {
  if (!pending_samples_) pending_samples_.emplace(now, clock_.wall_time(now));
  clock_.tick(now);
  gatherer_.tick(now);
  if (clock_.is_set()) timed_at_ = std::min(timed_at_, now);
  if (now >= resumes_at()) resume(now);
  note_idle_run();
  if (carried_ && clock_.has_leapt() && now >= next_sample())
    record(now, *std::exchange(carried_, std::nullopt));
  if (now < next_urging_) return;
  const bool ignored =
      urging_gap_ > Duration{} && booked_by_majority() < std::min(owed_until_, running_since_ + 1);
  if (ignored) announcer_.tell_peers(running_since_);
  urge_replicas(now, false);
}

Instant Recorder::next_deadline() const {
  if (!pending_samples_ || (timed_at_ == kNever && clock_.is_set())) return kLongAgo;
  return std::min({clock_.next_deadline(), gatherer_.next_deadline(), next_urging_, resumes_at()});
}

Instant Recorder::next_sample() const {
  if (resumed_) return clock_.start_of(sampled_until() + 1);
  return pending_samples_ ? pending_samples_->next_sample() : kNever;
}

Instant Recorder::interval_end(Instant now) const {
  if (!clock_.is_set()) return kNever;
  return clock_.start_of(interval_of(resumed_ ? sampled_until() : clock_.second_at(now)) + kInterval);
}

bool Recorder::may_exit() const {
  return booked_until_.empty() || (resumed_ && booked_by_majority() >= owed_until_);
}

Instant Recorder::files_by(Instant now) const {
  const bool is_worth_it = resumes_at() < now + 2s && !pending_samples_->end_an_idle_run();
  return is_worth_it ? resumes_at() : kLongAgo;
}

Second Recorder::booked_by_majority() const {
  std::vector<Second> ends;
  ends.reserve(booked_until_.size());
  for (const auto& [replica, until] : booked_until_) ends.push_back(until);
  std::ranges::sort(ends, std::greater());
  return ends.empty() ? 0 : ends[ends.size() / 2];
}

void Recorder::note_sighting(Instant now, NodeId peer, Second second) {
  if (second == kThisSecond && clock_.is_set()) second = clock_.second_at(now);
  if (peer.role != Role::kServer || second == kThisSecond || std::exchange(sighted_[peer], second) == second)
    return;
  statements_.note_sighting(peer.index, second);
  if (stopped_ == false) announcer_.greet(now, peer, statements_.until() - 1);
}

Instant Recorder::resumes_at() const {
  if (resumed_ || timed_at_ == kNever) return kNever;
  const Instant caught_up = clock_.start_of(statements_.until() - kMostRecordedAhead);
  // No book would take a second again, so it drops none until it knows that they are not booked.
  if (!booked_at_start_ || *booked_at_start_ > clock_.second_at(timed_at_) + kMostRecordedAhead)
    return caught_up;
  // They may be another region's, and then they are set aside, not dropped.
  if (!origin_.is_at_home() && !origin_.has_moved()) return caught_up;
  return std::min(caught_up, timed_at_ + kClockPatience);
}

void Recorder::resume(Instant now) {
  resumed_ = true;
  std::ignore = clock_.take_leap();  // Nothing has been filed yet.
  if (pending_samples_->has_lost_some()) note_lost_samples();
  const Second from =
      try_continue_last_run() ? inherited_until_ : clock_.second_at(std::min(pending_samples_->from(), now));
  // It could file nothing until the clock got there.
  if (statements_.until() > clock_.second_at(now) + kMostRecordedAhead) drop_records_from(from);
  statements_.resume(std::max(from, statements_.until()));
  running_since_ = statements_.until();
  owes_remainder_ = from < interval_of(running_since_);
  early_since_ = pending_samples_->from();
  if (from < running_since_) survive(complain_, [&] { log_.amend(from, {}, {}); });
  follow_origin();
  save(/*durably=*/false);
  for (PendingSamples::Held& held : pending_samples_->take()) file(held.taken, std::move(held.sample));
  start_urging(now);
}

// The last process may have ended between filing its last sample and saying so.
bool Recorder::try_continue_last_run() {
  const Second known = leftover_.recorded_until;
  const bool has_last_sample = leftover_.last_sample && inherited_until_ == known + 1 &&
                               clock_.second_at(leftover_.since) <= inherited_until_;
  if (known == 0 || (inherited_until_ != known && !has_last_sample) || !origin_.is_at_home() ||
      pending_samples_->has_lost_some())
    return false;
  Leftover leftover = std::exchange(leftover_, {});
  carry_over({.lines = std::move(leftover.lines)});
  if (leftover.last_sample && !has_last_sample) carry_over({.lines = *std::move(leftover.last_sample)});
  statements_.forgive_crash();
  return true;
}

void Recorder::drop_records_from(Second second) {
  if (origin_.has_moved()) {
    origin_.begin_new_log(statements_.until());
  } else {
    complain_(StorageError("its records lie ahead of the region's clock, and that part is dropped"));
  }
  survive(complain_, [&] {
    origin_.save();
    statements_.forget_from(second);
  });
  clock_.set_recorded_until(statements_.until());
}

void Recorder::start_urging(Instant now) {
  owed_until_ =
      std::max<Second>(statements_.closed_until(), 1);  // An empty disk too wants to be asked at once.
  urging_gap_ = {};
  next_urging_ = now;
}

// It may have been taken as a second of the wall clock ended, and goes to the region's second that ended
// nearest to that.
void Recorder::file(Instant taken, Sample held) {
  const Second until = clock_.second_at(taken + 500ms);
  if (until <= sampled_until() && !held.stopping) return carry_over(std::move(held));
  const bool skewed = std::chrono::abs(taken - clock_.start_of(until)) > kMostSkew;
  held.incomplete =
      held.incomplete || (skewed && !held.stopping && !held.lines.empty() && until % kInterval <= 1);
  record(taken + 500ms, std::move(held));
}

void Recorder::carry_over(Sample sample) {
  if (carried_) sample.add_earlier(*carried_);
  carried_ = std::move(sample);
}

void Recorder::note_pause(Instant now, Sample before) {
  carry_over(std::move(before));
  clock_.hurry(now);
}

// Its serials mean nothing in another region. A statement has room for one remainder.
void Recorder::bill_leftover() {
  if (leftover_.lines.empty() || !origin_.is_at_home() || statements_.has_remainder()) return;
  const Leftover leftover = std::exchange(leftover_, {});
  // A run is sampled at each interval's end, so one without a sample lies in a single interval.
  const Second second = clock_.second_at(leftover.since + (leftover.is_whole_run ? 0ms : 500ms));
  const bool fits = leftover.is_whole_run ? inherited_until_ != 0 : second == inherited_until_;
  if (fits && second <= statements_.until())
    statements_.add_remainder(second, leftover.lines, /*partial=*/true);
}

void Recorder::record(Instant taken, Sample sample) {
  if (carried_) sample.add_earlier(*std::exchange(carried_, std::nullopt));
  if (!resumed_) {
    if (!pending_samples_) return note_lost_samples();
    pending_samples_->hold(taken, std::move(sample));
    return note_idle_run();
  }
  std::erase_if(sample.lines, [](const Line& line) { return serial_of(line.key) == 0; });  // Just deleted.
  if (std::exchange(owes_remainder_, false)) {
    // A book takes one remainder for each second, so each of several quick restarts names another.
    const Second second = interval_of(statements_.until()) - 1 - statements_.until() % kInterval;
    const bool overran = overruns(sample, clock_.start_of(interval_of(statements_.until())));
    if (overran) statements_.doubt_next();
    statements_.add_remainder(second, sample.lines,
                              overran || sample.is_doubtful() || statements_.has_remainder());
    log_early_part(sample, interval_of(statements_.until()));
    if (!sample.stopping) return;
    sample = {.condition = sample.condition, .stopping = true};
  }
  bill_leftover();
  const Second now = clock_.second_at(taken);
  const Second interval = interval_of(statements_.until());
  if (statements_.until() - sample.unconfirmed_before < interval && running_since_ < interval &&
      !statements_.has_remainder())
    statements_.add_remainder(interval - 1, {}, /*partial=*/true);
  const bool sighted = statements_.has_sightings();
  const bool stopping = sample.stopping;
  if (sample.between_groups) sample.lines.push_back(*sample.between_groups);
  sample.lines = sorted_and_merged(std::move(sample.lines));
  if (!sample.lines.empty()) newest_serial_ = std::max(newest_serial_, serial_of(sample.lines.back().key));
  sample.ceilings = sorted_and_merged(std::move(sample.ceilings));
  sample.talkers = condense(std::move(sample.talkers), random_);
  if (sample.condition.lease_state == LeaseState::kGrace) clock_.hurry(taken);
  spread(std::move(sample), now);

  const bool starts_or_stops = std::exchange(stopped_, stopping) != stopping;
  if (stopping || starts_or_stops) {
    statements_.close(stopping);
  } else {
    statements_.close_if_due();
  }
  clock_.set_recorded_until(statements_.until());
  // The replicas come first: a drained server's removal does not wait for its disk.
  if (starts_or_stops) {
    owed_until_ = statements_.closed_until();
    urging_gap_ = {};
    urge_replicas(taken, stopping);
  }
  save(starts_or_stops || sighted || interval_of(statements_.until()) != interval);
}

// After a stall nobody knows which second had the traffic, and giving it all to one would invent a peak. All
// that was forwarded is billed to the interval in which the stall began.
void Recorder::spread(Sample sample, Second now) {
  const Second from = statements_.until();
  const Second billed_until = interval_of(from) + kInterval;
  const bool is_too_long = now - from > kDetailRetention;
  const bool overran = overruns(sample, clock_.start_of(billed_until));
  const Second least_until = overran && sample.stopping ? billed_until + 1 : from + 1;
  const Second until = is_too_long ? billed_until : std::max(now, least_until);
  sample.condition.averaged = now - from > 1;

  // Some of that may have passed in a later interval, once the server woke. An open router may have forwarded
  // all the while, and then so much of it would be misplaced that it is left out.
  const bool has_bytes = std::ranges::any_of(sample.lines, &Line::forwarded);
  const Second last_busy = overran ? std::min(clock_.second_at(sample.last_packet), until - 1) : 0;
  if (overran && sample.unpoliced) {
    sample.lines.clear();
    sample.incomplete = true;
  }
  // A server whose clock stood still has filed some traffic too early, before it found out.
  const Second unchecked = clock_.take_leap();
  const Second misfiled_after = interval_of(from - unchecked) + kInterval;
  const bool misfiled = unchecked > 0 && now > misfiled_after;
  if (misfiled && misfiled_after <= from && !statements_.has_remainder())
    statements_.add_remainder(misfiled_after - 1, {}, /*partial=*/true);

  for (Second second = from; second < until; ++second) {
    const bool may_have_too_much = second == from && has_bytes && (overran || misfiled);
    const bool may_have_too_little =
        second == last_busy || second >= std::max(until - unchecked, misfiled_after);
    if (sample.incomplete || may_have_too_much || may_have_too_little) statements_.doubt_next();
    record_second(
        take_part(sample, until - second, std::clamp<Second>(billed_until - second, 1, until - second)));
  }
  if (overran && until == billed_until) statements_.doubt_next();
  if (!is_too_long) return;
  statements_.close(/*stopped=*/stopped_ == true);
  statements_.resume(now - 1);
  if (sample.is_doubtful() || overran) statements_.doubt_next();
  record_second({.condition = sample.condition});
}

// The statements for a long stop are old as soon as they are written.
bool Recorder::may_expire_statements(Second now) const {
  const bool may_be_unbooked =
      booked_by_majority() < running_since_ && now < running_since_ + kStatementRetention;
  return !may_be_unbooked && origin_.may_expire_statements(now);
}

// The last process stated all of the second of its stop, so this one's first sample reaches back into that.
// Bills may move those bytes to the next second, but rates would then show up to twice the cap.
void Recorder::log_early_part(Sample& sample, Second until) {
  if (early_since_ == kNever) return;
  for (Second second = clock_.second_at(early_since_); second < std::min(until, running_since_); ++second) {
    const Instant from = std::exchange(early_since_, clock_.start_of(second + 1));
    const std::uint64_t all = (clock_.start_of(until) - from) / 1ms + 1;
    const Sample part = take_part(sample, all, all, (early_since_ - from) / 1ms + 1);
    survive(complain_, [&] { log_.amend(second, part.lines, part.ceilings); });
    sample.condition.averaged = true;
  }
  if (until > running_since_) early_since_ = kNever;
}

void Recorder::record_second(Sample sample) {
  const Second second = statements_.until();
  const bool partial = statements_.next_is_partial();
  if (second == running_since_)
    began_with_bytes_ = sample.is_doubtful() || std::ranges::any_of(sample.lines, &Line::forwarded);
  if (sample.unconfirmed) statements_.doubt_next();  // It is still logged, to explain its losses.
  statements_.add(sample.lines, sample.condition);
  log_early_part(sample, second + 1);
  if (partial) return;  // The log lists only whole seconds.
  thin_ceilings(sample.ceilings, kMostCeilingLines, sample.lines);
  survive(complain_, [&] {
    if (second % 60 == 0) {
      if (may_expire_statements(second)) log_.expire_statements(second);
      log_.prune(second);
    }
    log_.append(second, sample.condition, sample.lines, sample.talkers, sample.ceilings);
  });
}

void Recorder::urge_replicas(Instant now, bool with_statements) {
  urging_gap_ = next_urging_gap(urging_gap_);
  next_urging_ = kNever;
  for (const auto& [replica, until] : booked_until_) {
    if (until >= owed_until_) continue;
    next_urging_ = now + urging_gap_;
    wire::Question::Statements question;
    question.set_after(until);
    wire::Answer answer;
    if (with_statements) {
      survive(complain_, [&] {
        answer = statements_for(replica, question);
        if (answer.has_statements())
          add_last_seconds(statements_.until(), log_, *answer.mutable_statements());
      });
    }
    answer.mutable_statements()->set_urgent(true);
    send_answer(outbox_, replica, 0, std::move(answer));
  }
}

}  // namespace tidegate::telemetry
