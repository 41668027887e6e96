#include "lease/voter/grantor.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// Early enough for the owner to time a roll call for the moment when the silence reaches L.
constexpr Duration kReportedSilence = kLeaseLength / 2;

// Keeps a reply within one datagram, so that an owner lease never waits behind a bulk transfer.
constexpr int kSilencesPerReply = 128;

// No lease that can still be renewed reaches further back.
constexpr Duration kLongestCount = 2 * kLeaseLength;

// Keeps a list of relayed reminders within one datagram.
constexpr int kMostRelayedReminders = 24;

// Bounds the lists that go to every server to 10,000 a second, however many servers lapse.
constexpr Duration kPausePerRelay = 100us;

// False alarms put off the next list to every server by no more than this.
constexpr Duration kLongestRelayPause = 1s;

// A silent server's first reminders, which come before anything of its is reused, are always sent. Later ones
// take turns, so many to a round, so that a silent fleet leaves a replica time to hear it again.
constexpr unsigned kFirstReminders = (kRemindedWithin - kRemindAfter) / kReminderGap + 1;
constexpr int kMostRepeatsPerRound = 128;

// Servers that are short of CPU find nearly every answer slow. The few that they do not must unseat no owner.
constexpr std::uint32_t kLeastGrade = kJudgedBeats / 4;

// Whether the heartbeat has waited too long to win a lease, right behind one that was answered. Those of a
// server whose clock has stood still look as old, and need their answers, but come no faster than they were
// sent.
bool is_stale_backlog(Instant now, Instant echoed, const ServerRecord& record,
                      const wire::Heartbeat& heartbeat) {
  const Duration sent_after = Stamper::between(record.answered_stamp, heartbeat.stamp());
  return now - echoed >= std::max(kEchoLife, micros(heartbeat.held_us()) + kMaxRoundTrip) &&
         now - record.answered < std::min(sent_after / 2, kMaxRoundTrip);
}

// Its lease and grace are over, and its heartbeats keep coming late. Their answers tell it what reminders
// would, and those would be three times as many on a link that is probably full.
bool is_only_slow(Instant now, Duration silence, const ServerRecord& record) {
  return silence > kLeaseLength + kGraceLength && now - record.beating < kLately;
}

Duration lateness(Instant now, const ServerRecord& record, std::uint64_t stamp) {
  const Duration sent_after = Stamper::between(record.stamp, stamp);
  return sent_after == 0s ? 0s : at_most(now - record.heard) - sent_after;
}

}  // namespace

void Grantor::roster_changed() {
  records_.resize(std::max(records_.size(), roster_.index_limit()));
  vouches_ = roster_.vouches();
  version_before_roster_ = version_;
}

void Grantor::clock_stopped() {
  vouches_ = roster_.vouches();
  bound_ = {};
  promises_.clock_stopped();
}

void Grantor::tick(Instant now) {
  if (now >= next_broadcast()) broadcast(now);
  if (now >= next_reminder_) remind(now);
}

const wire::Reminder& Grantor::reminder_for(Instant now, const ServerRecord& record) {
  wire::Reminder& reminder = *reminders_.message().mutable_reminder();
  reminder.set_stamp(stamper_.stamp(now));
  reminder.set_vouched(vouches_.until() > now + kReminderMargin);
  reminder.set_spell(spell_);
  reminder.set_echo(record.best_stamp);
  reminder.set_held_us(to_wire(now - std::max(start_, record.best_stamp_heard)));
  return reminder;
}

bool Grantor::add_relayed_reminder(NodeId server, const wire::Reminder& reminder) {
  wire::RelayedReminders& relayed_reminders = *relayed_reminders_.message().mutable_relayed_reminders();
  relayed_reminders.add_servers(server.index);
  *relayed_reminders.add_reminders() = reminder;
  return relayed_reminders.servers_size() == kMostRelayedReminders;
}

void Grantor::remind(Instant now) {
  next_reminder_ = now + kReminderGap;
  const bool reminds_all = ++reminder_rounds_ % kRoundsPerLateReminder == 0;
  const std::vector<NodeId>& servers = roster_.servers();
  const std::size_t first = last_repeated_ + 1;
  int repeats = 0;
  for (std::size_t step = 0; step < servers.size(); ++step) {
    const std::size_t place = (first + step) % servers.size();
    ServerRecord& record = records_[servers[place].index];
    const Duration silence = now - std::max(start_, record.heard);
    const bool is_awake = silence < kRemindAfter || now - record.awake < kRemindAfter;
    if (is_awake) record.reminders = 0;
    if (is_awake || (silence > kLeaseLength && !reminds_all)) continue;
    if (record.reminders < kFirstReminders) {
      ++record.reminders;
      remind_one(now, servers[place]);
    } else if (!is_only_slow(now, silence, record) && repeats++ < kMostRepeatsPerRound) {
      last_repeated_ = place;
      remind_one(now, servers[place]);
    }
  }
  send_relayed_reminders(now, 1);
}

void Grantor::remind_one(Instant now, NodeId server) {
  if (add_relayed_reminder(server, reminder_for(now, records_[server.index]))) send_relayed_reminders(now, 1);
  reminders_.send(server);
}

void Grantor::remind_through_all(Instant now, std::uint16_t server) {
  // Each of this replica's ballots has a proof of its own.
  if (now - records_[server].broadcast < 2 * kRollCallGap) return;
  if (!std::exchange(records_[server].awaits_broadcast, true)) lapsed_.push_back(server_id(server));
  broadcast_at_ = std::max(broadcast_at_, now);
}

void Grantor::broadcast(Instant now) {
  for (bool full = false; !full && !lapsed_.empty(); lapsed_.pop_front()) {
    ServerRecord& known = records_[lapsed_.front().index];
    known.awaits_broadcast = false;
    if (now - known.heard < kRemindAfter) continue;
    known.broadcast = now;
    full = add_relayed_reminder(lapsed_.front(), reminder_for(now, known));
    broadcast_at_ = now + kPausePerRelay * std::ssize(roster_.servers());
  }
  send_relayed_reminders(now, roster_.servers().size());
}

// A server that is back so soon was probably short of CPU, and a reminder from every peer only took more of
// it. So each such server pays for a whole list, which keeps a busy fleet from feeding on its own lapses.
void Grantor::note_false_alarm(Instant now) {
  const Duration pause = kPausePerRelay * std::ssize(roster_.servers());
  broadcast_at_ = std::min(std::max(broadcast_at_, now) + pause, now + kLongestRelayPause);
}

void Grantor::on_reminder_request(Instant now, NodeId from, const wire::ReminderRequest& request) {
  if (!roster_.contains(from) || records_[from.index].heard == kLongAgo) return;
  Sender sender(outbox_);
  wire::Reminder& reminder = *sender.message().mutable_reminder();
  reminder.set_echo(records_[from.index].stamp);
  reminder.set_held_us(to_wire(now - records_[from.index].heard));
  reminder.set_stamp(stamper_.stamp(now));
  reminder.set_spell(spell_);
  reminder.set_request(request.stamp());
  sender.send(from);
}

// To each server in turn that it hears, as a silent one may be in reach of only a few.
void Grantor::send_relayed_reminders(Instant now, std::size_t messengers) {
  wire::RelayedReminders& relayed_reminders = *relayed_reminders_.message().mutable_relayed_reminders();
  if (relayed_reminders.servers().empty()) return;
  const std::vector<NodeId>& servers = roster_.servers();
  for (std::size_t tried = 0; tried < servers.size() && messengers > 0; ++tried) {
    const NodeId server = servers[++messenger_ % servers.size()];
    if (now - records_[server.index].heard >= kRemindAfter) continue;
    relayed_reminders.set_echo(records_[server.index].stamp);
    relayed_reminders_.send(server);
    --messengers;
  }
  relayed_reminders.Clear();
}

// Others may be given a headless server's share from now on, so it is told at once.
void Grantor::add_vouch(Instant now, std::uint16_t server, Instant until) {
  const bool was_vouched = now < vouches_.until();
  vouches_.add(server, until);
  if (was_vouched || now >= vouches_.until()) return;
  spell_ = stamper_.stamp(now);
  next_reminder_ = now;
  reminder_rounds_ = kRoundsPerLateReminder - 1;
  for (ServerRecord& record : records_) record.reminders = std::min(record.reminders, kFirstReminders - 1);
}

void Grantor::on_heartbeat(Instant now, NodeId from, const wire::Heartbeat& heartbeat) {
  // A server asks for renewal only while its own roster has it active, so a replica that is behind takes its
  // word.
  const bool behind = version_ < heartbeat.version() && !is_current(now);
  if (!behind && !roster_.contains(from)) return;
  promises_.learn(heartbeat.ballots());
  records_.resize(std::max<std::size_t>(records_.size(), from.index + 1));
  ServerRecord& record = records_[from.index];
  const auto echoed = stamper_.read(now, heartbeat.echo());
  const bool fresh = echoed && now - *echoed < kEchoLife;
  const bool eligible = (open_ || now >= start_ + kLongestStartWait) && (behind || roster_.is_active(from));
  const bool counts = fresh && eligible && heartbeat.renew() && now >= record.refused_until;
  const Duration late = lateness(now, record, heartbeat.stamp());
  if (fresh) note(now, *echoed, record, heartbeat);
  if (fresh && now - std::exchange(record.broadcast, kLongAgo) < kLeaseLength) note_false_alarm(now);
  // After this replica's pause or restart, a sound server needs one more heartbeat to be heard.
  if (echoed) record.awake = std::max(record.awake, std::min(now, holds_until(*echoed, heartbeat.held_us())));
  if (!echoed && heartbeat.echo() != 0 && record.awake == kLongAgo) record.awake = now;
  if (echoed && now - *echoed < kSettleTime && Stamper::follows(heartbeat.stamp(), record.answered_stamp))
    record.beating = now;
  // Whatever time this replica's own clock has lost would hide as much of the server's.
  if ((fresh && record.stamp == heartbeat.stamp()) ||
      Stamper::between(record.best_stamp, heartbeat.stamp()) > now - record.best_stamp_heard) {
    record.best_stamp = heartbeat.stamp();
    record.best_stamp_heard = now;
  }
  // By limits that this replica has yet to hear of, its count might be too low.
  if (fresh && open_ && roster_.is_active(from) && heartbeat.limits_version() <= roster_.limits_version())
    add_vouch(now, from.index, holds_until(*echoed, heartbeat.vouch_us()));
  counts ? count(now, record, heartbeat) : uncount(now, record, heartbeat);

  // Of a backlog, one answer is enough to give the server a fresh stamp to echo.
  if (echoed && is_stale_backlog(now, *echoed, record, heartbeat)) return;
  record.answered = now;
  record.answered_stamp = heartbeat.stamp();
  answer(now, from, heartbeat, {.eligible = eligible, .counts = counts, .late = late});
}

void Grantor::tell_version(Instant now, NodeId to, const wire::Heartbeat& heartbeat) {
  Sender sender(outbox_);
  wire::HeartbeatAnswer& answer = *sender.message().mutable_answer();
  answer.set_echo(heartbeat.stamp());
  answer.set_stamp(stamper_.stamp(now));
  answer.set_version(version_);
  sender.send(to);
}

void Grantor::answer(Instant now, NodeId to, const wire::Heartbeat& heartbeat, Verdict verdict) {
  const ServerRecord& record = records_[to.index];
  wire::HeartbeatAnswer& answer = *answers_.message().mutable_answer();
  answer.set_echo(heartbeat.stamp());
  answer.set_stamp(stamper_.stamp(now));
  promises_.promised().write(*answer.mutable_ballots());
  answer.set_version(open_ ? version_ : 0);
  answer.set_index(index_);
  answer.set_counted(verdict.counts);
  answer.set_relays(promises_.relays(now).to_ullong());
  answer.set_vouched_us(to_wire(vouches_.until() - now));
  answer.set_counts_early(!open_ && verdict.eligible);
  answer.set_counted_for_us(
      to_wire(std::min(Stamper::between(record.first_counted, heartbeat.stamp()), kLongestCount)));
  answer.set_short_lease_ms(heartbeat.short_lease_ms());
  answer.set_late_us(to_wire(verdict.late));
  answer.set_up_us(record.heard == kLongAgo ? to_wire(now - start_) : 0);
  bound_.write(now, *answer.mutable_bound());
  answer.clear_attestation();
  if (const wire::Attestation* const attestation =
          heartbeat.wants_attestation() && attest_ ? attest_(now) : nullptr)
    *answer.mutable_attestation() = *attestation;
  answers_.send(to);
}

void Grantor::count(Instant now, ServerRecord& record, const wire::Heartbeat& heartbeat) {
  // A clock that has stood still shows no silence, though the server has restarted or hours have passed.
  if (now - record.counted >= at_most(kLeaseLength) ||
      !Stamper::are_related(record.first_counted, heartbeat.stamp()))
    record.first_counted = heartbeat.stamp();
  if (Stamper::between(record.first_counted, heartbeat.stamp()) > kLongestCount)
    record.first_counted = heartbeat.stamp() - to_micros(kLongestCount);
  record.counted = now;
  record.waivable_from = record.reported;
  record.short_until = std::max(record.short_until, now + heartbeat.short_lease_ms() * 1ms);
  if (!Stamper::follows(record.newest_counted, heartbeat.stamp())) record.newest_counted = heartbeat.stamp();
}

// A server that has lost its majority goes on asking for most of a lease's length, in vain. Its word for that
// frees its shares so much sooner. The word says nothing of the heartbeats that it has sent since.
//
// An owner joins silences that overlap. The heartbeat that last renewed the lease may have arrived within the
// waived time, so the new silence must not reach back to one that was reported before that.
void Grantor::uncount(Instant now, ServerRecord& record, const wire::Heartbeat& heartbeat) {
  if (!Stamper::follows(heartbeat.stamp(), record.newest_counted)) return;
  const Instant waived_from = now - at_most(micros(heartbeat.waived_us()));
  record.counted = std::min(record.counted, std::max(waived_from, record.waivable_from));
}

void Grantor::note(Instant now, Instant echoed, ServerRecord& record, const wire::Heartbeat& heartbeat) {
  if (echoed < record.echoed) return;
  record.heard = now;
  record.stamp = heartbeat.stamp();
  if (!heartbeat.distant()) record.near = echoed;
  record.distant_beats = heartbeat.distant() ? record.distant_beats + 1 : 0;
  record.echoed = echoed;
  record.grade = std::min(kJudgedBeats, heartbeat.grade());
  record.close = heartbeat.close();
  record.version = heartbeat.version();
  record.prepared_version = record.version - std::min<std::uint64_t>(record.version, heartbeat.unprepared());
  record.recorded_version = record.version - std::min(record.version, heartbeat.unrecorded());
  const bool known = heartbeat.lease_state() <= static_cast<std::uint32_t>(LeaseState::kStopped);
  record.lease_state = known ? static_cast<LeaseState>(heartbeat.lease_state()) : LeaseState::kStarting;
  record.idle = heartbeat.idle_ms() * 1ms;
  record.disk_fails = heartbeat.disk_fails();
  record.port_fault = heartbeat.port_fault();
  if (record.port_fault.empty() && heartbeat.unproved_exit())
    record.port_fault = "its devices have a fault, see its log";
  record.ready = heartbeat.ready();
  record.vouched = heartbeat.vouched();
  record.outage_on_disk = heartbeat.outage_on_disk();
  record.policy_in_use = outage_policy_from_wire(heartbeat.policy_in_use());
  record.newest_level = level_from_wire(heartbeat.newest_level());
  const std::size_t mode = heartbeat.override_mode();
  record.override = {kOverrideModes.at(mode < kOverrideModes.size() ? mode : 0), 1s * heartbeat.override_s()};
}

void Grantor::on_roll_call(Instant now, NodeId from, const wire::RollCall& call, const Ballots& own) {
  if (!open_) return;
  if (const auto echoed = stamper_.read(now, call.echo())) {
    const VersionBound bound = VersionBound::read(*echoed, call.bound());
    if (bound.as_of > bound_.as_of) bound_ = bound;
  }
  wire::RollCallReply& reply = *replies_.message().mutable_roll_call_reply();
  reply.Clear();
  reply.set_echo(call.stamp());
  reply.set_stamp(stamper_.stamp(now));
  reply.set_version(version_);
  reply.set_vouched_us(to_wire(vouches_.until() - now));
  if (promises_.on_roll_call(now, call, own, reply)) send_silences(now, from, reply);
  replies_.send(from);
}

// Leaves the last of them in `reply`.
void Grantor::send_silences(Instant now, NodeId to, wire::RollCallReply& reply) {
  for (const NodeId server : roster_.servers()) {
    const Duration silence = now - std::max(start_, records_[server.index].counted);
    // Its earlier process may have counted a heartbeat that asked for the longest.
    const Instant short_until = std::max(start_ + kLeaseLength, records_[server.index].short_until);
    if (silence < kReportedSilence && now < short_until) continue;
    if (reply.silent_servers_size() == kSilencesPerReply) {
      replies_.send(to);
      reply.clear_silent_servers();
      reply.clear_silent_us();
      reply.clear_short_lease_ms();
    }
    records_[server.index].reported = now;
    reply.add_silent_servers(server.index);
    reply.add_silent_us(to_wire(silence));
    const Duration reach = std::min(short_until - (now - silence), kLeaseLength);
    reply.add_short_lease_ms(std::chrono::ceil<std::chrono::milliseconds>(reach).count());
  }
}

bool Grantor::is_current(Instant now) const {
  return version_ >= bound_.version && now < bound_.as_of + kLeaseLength;
}

bool Grantor::is_near_most_servers(Instant now) const {
  const auto is_near = [&](NodeId server) { return now - records_[server.index].near < kEchoLife; };
  return 2 * std::ranges::count_if(roster_.servers(), is_near) > std::ssize(roster_.servers());
}

std::uint32_t Grantor::sum_of_grades(Instant now) const {
  std::uint32_t sum = 0;
  for (const NodeId server : roster_.servers()) {
    const ServerRecord& record = records_[server.index];
    // A server without a lease gains nothing from an owner that it can reach, and a takeover costs the rest.
    if (now - record.echoed < kEchoLife && record.is_leased(now)) sum += std::max(record.grade, kLeastGrade);
  }
  return sum;
}

bool Grantor::has_stragglers(Instant now) const {
  return std::ranges::any_of(roster_.servers(), [&](NodeId server) {
    const ServerRecord& record = records_[server.index];
    return now - record.counted < kLeaseLength + kGraceLength &&
           (now - record.counted > kLately || record.grade < kJudgedBeats / 2);
  });
}

bool Grantor::is_close_to_all(Instant now) const {
  return !has_stragglers(now) && std::ranges::all_of(roster_.servers(), [&](NodeId server) {
    // A server greets no owner before it has that owner's roster.
    const ServerRecord& record = records_[server.index];
    return (record.close && record.version > version_before_roster_) || !record.is_leased(now);
  });
}

}  // namespace tidegate::lease
