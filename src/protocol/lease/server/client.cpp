#include "lease/server/client.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {

LeaseClient::LeaseClient(Instant now, NodeId self, std::uint64_t seed, ServerDisk& disk, Outbox& outbox)
    : outbox_(self, outbox),
      context_{.self = self, .stamper = {now, lease::scramble(seed)}, .outbox = outbox_},
      renewer_(now, context_, lease::scramble(~seed)),
      watch_(context_),
      collector_(context_),
      seeker_(context_),
      attestations_(context_),
      pledge_gate_(now, context_, disk),
      record_(disk, seed),
      scout_(context_),
      pledges_(outbox_) {}

void LeaseClient::set_region(const Region& region) {
  const bool same_roster = context_.roster.key() == RosterKey(region) && context_.version != 0;
  context_.roster = lease::Roster(region);
  renewer_.set_region(region);
  watch_.set_replicas(region);
  attestations_.set_region(region);
  policy_.set(region.outage_policy);
  scout_.set_region(region);
  // After a way back to 0.1.0, which leaves no sign, the recorded versions may stand for other changes.
  if (!region.servers.empty() && region.level == kFirstLevel) record_.abandon_changes();
  outsiders_.follow(context_.roster);
  if (!same_roster) forget_pledges();
}

void LeaseClient::forget_pledges() {
  collector_.roster_changed();
  seeker_.roster_changed();
}

void LeaseClient::set_version(Instant now, std::uint64_t version, std::uint64_t staging) {
  context_.version = version;
  last_change_ = version - staging;
  renewer_.version_changed();
  collector_.version_changed(now);
  seeker_.version_changed();
  attestations_.version_changed();
  deliver_own(now);
  settle(now);
}

void LeaseClient::start_over(Instant now) {
  renewer_.revoke(now);
  follow_revocation();
  renewer_.forget_ballots();
  context_.version = 0;
  set_region({});
  attestations_.start_over();
  pledge_gate_.start_over();
  has_had_even_share_ = has_served_ = false;
  settle(now);
}

void LeaseClient::set_greeted(Instant now, bool greeted) {
  greeted_ = greeted;
  renewer_.set_greeted(now, greeted);
}

void LeaseClient::set_override(Instant now, const Override& override) {
  if (override_mode_ == OverrideMode::kTrial) return;
  override_mode_ = override.mode;
  override_until_ = override.mode == OverrideMode::kTrial ? kNever : now + override.left;
  settle(now);
}

Override LeaseClient::override(Instant now) const {
  if (now >= override_until_ || override_mode_ == OverrideMode::kNone) return {};
  return {override_mode_, override_until_ == kNever ? 0s : override_until_ - now};
}

void LeaseClient::keep_record(Instant now) {
  if (context_.version != 0) {
    if (now < std::max(terms().lease_until, current_until())) record_.note_current(last_change_);
    if (now < seeker_.proved_until()) record_.note_proof();
    if (owns_disk_) record_.keep(now, last_change_);
  }
  context_.least_version = record_.least_version();
  const std::uint64_t synced = record_.synced_version();
  context_.unrecorded = synced < std::min(last_change_, context_.version) ? context_.version - synced : 0;
  context_.trusts_table = record_.speaks_for(context_.version);
}

bool LeaseClient::must_redo_changes(Instant now) const {
  return now >= pledge_gate_.seeks_from() && context_.version < context_.least_version &&
         record_.may_redo_changes();
}

// Brings the rest of the LeaseTerms in line with whatever has just changed.
void LeaseClient::settle(Instant now) {
  LeaseTerms& terms = context_.terms;
  keep_record(now);
  const Instant unchecked = record_.proves(context_.version) ? attestations_.unchecked_as_of() : kLongAgo;
  pledge_gate_.update(now, std::max(unchecked, current_until() - at_most(lease::kMaxConfigLag)),
                      now < seeker_.proved_until());
  context_.override = override(now);
  const OverrideMode mode = context_.override.mode;

  // A little at a time, so that it ends soon after a lease or the operator's next word.
  if (mode == OverrideMode::kEvenShares && now >= terms.lease_until && now >= pledge_gate_.seeks_from()) {
    terms.headless_until =
        std::max(terms.headless_until, std::min(override_until_, now + lease::kLongestPledge));
  }
  const Instant even_share_until = std::max(terms.lease_until + kGraceLength, context_.proved_headless_until);
  policy_.update(now, {.trusts_table = record_.guarantees(context_.version),
                       .wants_lease = is_active() && now >= terms.lease_until,
                       .earlier_process_done =
                           terms.lease == 0 ? pledge_gate_.seeks_from() + lease::kPledgeLength : kLongAgo,
                       .uncapped_until = std::max(even_share_until, current_until()),
                       .even_share_until = even_share_until,
                       .lease_until = terms.lease_until});
  context_.policy_in_use = policy_.in_use(now);
  terms.keeps_slices = context_.policy_in_use == OutagePolicy::kKeepSlices;
  terms.headless_until = std::max(terms.headless_until, policy_.even_share_until());
  has_had_even_share_ |= now < terms.headless_until;
  terms.uncapped_until = is_active() ? std::max({terms.lease_until + kGraceLength, terms.headless_until,
                                                 current_until(), policy_.uncapped_until()})
                                     : kLongAgo;

  has_served_ |= now < terms.uncapped_until && context_.version >= context_.least_version;
  needs_peers_table_ = now >= std::max({terms.lease_until, current_until(), seeker_.proved_until()}) &&
                       (terms.lease == 0 || context_.policy_in_use != OutagePolicy::kStop);

  // Full service begins only once the owner knows of the lease.
  if (greeted_ || now < terms.open_from) terms.open_from = std::min(terms.lease_until, terms.vouched_until);
  const bool opens = mode == OverrideMode::kForwardAll || mode == OverrideMode::kTrial;
  terms.open_until = opens && !is_leaving() ? override_until_ : kLongAgo;
}

void LeaseClient::receive(Instant now, NodeId from, const wire::LeaseMessage& message) {
  own_disk();
  dispatch(now, from, message);
  deliver_own(now);
  settle(now);
}

void LeaseClient::dispatch(Instant now, NodeId from, const wire::LeaseMessage& message) {
  if (message.has_answer()) renewer_.on_answer(now, from, message.answer());
  if (message.has_takeover()) renewer_.on_takeover(now, from, message.takeover());
  if (message.has_reminder()) renewer_.on_reminder(now, from, message.reminder());
  if (message.has_roll_call_reply()) renewer_.on_passed_stamp(now, message.roll_call_reply().echo(), 0);
  if (message.has_answer() && from.role == Role::kAllocator) {
    attestations_.on_answer(now, from, message.answer());
    seeker_.rest_while_vouched(now, message.answer());
  }
  if (message.has_relayed_reminders() && from.role == Role::kAllocator)
    relay_reminders(now, message.relayed_reminders());
  // A vouch outlasts its lease by kPledgeDelay.
  if (message.roll_call_reply().echo() != 0 || micros(message.answer().vouched_us()) > lease::kPledgeDelay)
    note_others_served(now);
  follow_revocation();
  pledge_gate_.on_request(message.has_pledge_request() ? message.pledge_request() : message.proof_request());
  // A server that this roster lacks may have no other way to learn so.
  if (from.role == Role::kServer && context_.version != 0 &&
      (message.reminder().wants_reply() || message.has_roll_call()))
    watch_.answer(now, from, renewer_.majority());
  if (!context_.roster.contains(from) && !message.roll_call().address().empty())
    outsiders_.note_address(from, message.roll_call().address());
  if (!context_.roster.contains(from)) return;
  if (message.has_roll_call_reply()) watch_.on_reply(now, from, message.roll_call_reply());
  if (message.has_pledge_request()) {
    now >= std::max(seeks_from(), pledge_gate_.pledges_from()) ? pledge(now, from, message.pledge_request())
                                                               : decline(now, from, message.pledge_request());
  }
  if (now < seeks_from()) return;
  if (message.has_pledge()) collector_.on_pledge(now, from, message.pledge());
  if (message.has_proof_request()) collector_.on_request(now, from, message.proof_request());
  if (message.has_proof()) seeker_.on_proof(now, from, message.proof());
}

void LeaseClient::relay_reminders(Instant now, const wire::RelayedReminders& relayed_reminders) {
  // What waited here through a pause would raise a false alarm.
  const auto beat = context_.stamper.read(now, relayed_reminders.echo());
  if (!beat || now - *beat > lease::kRemindAfter + lease::kReminderMargin) return;
  lease::Sender sender(outbox_);
  for (int i = 0; i < std::min(relayed_reminders.servers_size(), relayed_reminders.reminders_size()); ++i) {
    if (relayed_reminders.servers(i) >= context_.roster.index_limit()) continue;
    wire::Reminder& reminder = *sender.message().mutable_reminder() = relayed_reminders.reminders(i);
    if (reminder.echo() == 0) reminder.clear_held_us();  // The replica's age would pass for this server's.
    sender.send(server_id(static_cast<std::uint16_t>(relayed_reminders.servers(i))));
  }
}

bool LeaseClient::judge_clock(Instant now, bool wall_clock_jumped) {
  if (wall_clock_jumped && now < context_.proved_headless_until) proves_anew_by_ = now + lease::kMaxRoundTrip;
  const bool in_doubt = renewer_.judge_clock(now, wall_clock_jumped);
  follow_revocation();
  settle(now);
  return in_doubt || (now < proves_anew_by_ && now >= context_.proved_headless_until);
}

void LeaseClient::follow_revocation() {
  if (!renewer_.take_revocation()) return;
  ++revocations_;
  forget_pledges();
  seeker_.ask_at_once();
  attestations_.forget();
}

void LeaseClient::deliver_own(Instant now) {
  outbox_.deliver([&](const wire::LeaseMessage& message) { dispatch(now, context_.self, message); });
}

// Every vouch that this process or an earlier one has given ends by then.
Instant LeaseClient::seeks_from() const {
  const LeaseTerms& terms = context_.terms;
  if (!context_.roster.contains(context_.self)) return kNever;
  if (terms.lease != 0) return renewer_.vouches_until();
  if (table_doubted_at_ == kLongAgo || has_had_even_share_) return pledge_gate_.seeks_from();
  const Instant answered_by = table_doubted_at_ + lease::kHeartbeatGap + lease::kMaxRoundTrip;
  return std::max({pledge_gate_.seeks_from(), answered_by, renewer_.behind_until()});
}

// Early enough for an attestation to take over from the owner's word without a gap.
Instant LeaseClient::attests_from() const {
  return std::max(context_.terms.lease_until, renewer_.current_until() - lease::kMaxConfigLag / 2);
}

Instant LeaseClient::current_until() const {
  return std::max(renewer_.current_until(), attestations_.as_of() + at_most(lease::kMaxConfigLag));
}

void LeaseClient::pledge(Instant now, NodeId collector, const wire::PledgeRequest& request) {
  // Replicas answer before they can lease, so a long pledge runs down while they elect an owner.
  const Duration wanted = renewer_.hears_majority(now) ? 0s : micros(request.wanted_us());
  const Duration length = std::clamp(wanted, lease::kPledgeLength, lease::kLongestPledge);
  context_.terms.pledged_until = std::max(context_.terms.pledged_until, now + length);
  wire::Pledges& pledge = *pledges_.message().mutable_pledge();
  pledge.set_echo(request.stamp());
  pledge.set_hold_us(lease::to_wire(length));
  pledge.set_roster_version(context_.roster.version());
  pledge.set_version(context_.version);
  pledges_.send(collector);
}

// So that the collector does not take this server to be asleep, and remind it. A collector that has lost its
// lease polls the whole roster, so the leased servers of a large one ask to be polled less often.
void LeaseClient::decline(Instant now, NodeId collector, const wire::PledgeRequest& request) {
  constexpr Duration kRestPerServer = 400us;  // A collector then sends them 2,500 polls a second in all.
  const Duration rest =
      std::min(renewer_.vouches_until() - now, kRestPerServer * std::ssize(context_.roster.servers()));
  wire::Pledges& refusal = *pledges_.message().mutable_pledge();
  refusal.Clear();
  refusal.set_echo(request.stamp());
  refusal.set_rest_us(lease::to_wire(rest));
  pledges_.send(collector);
}

void LeaseClient::tick(Instant now, bool ready) {
  settle(now);
  context_.wants_attestation = now >= attests_from();
  renewer_.tick(now, lease_state(now), ready);
  watch_.tick(now, renewer_.majority());
  scout_.tick(now, now >= pledge_gate_.seeks_from() && needs_peers_table_);
  if (now < seeks_from()) return;
  seeker_.tick(now);
  deliver_own(now);
  collector_.tick(now);
  deliver_own(now);
  settle(now);
}

Instant LeaseClient::next_deadline() const {
  const Instant pledging = std::min(seeker_.next_deadline(), collector_.next_deadline());
  return std::min({renewer_.next_deadline(), watch_.next_deadline(renewer_.majority()),
                   scout_.next_deadline(), std::max(seeks_from(), pledging)});
}

LeaseState LeaseClient::lease_state(Instant now) const {
  const LeaseTerms& terms = context_.terms;
  if (now < terms.lease_until) return LeaseState::kLeased;
  if (is_leaving()) return LeaseState::kStopped;
  if ((terms.lease == 0 && !has_had_even_share_) || !is_active()) return LeaseState::kStarting;
  if (now < terms.headless_until) return LeaseState::kHeadless;
  return now < terms.lease_until + kGraceLength ? LeaseState::kGrace : LeaseState::kAlone;
}

bool LeaseClient::is_leaving() const {
  if (is_revoked_) return true;
  return context_.version != 0 &&
         context_.roster.state_of(context_.self).value_or(ServerState::kLeaving) == ServerState::kLeaving;
}

// One that has just started first gets its chance of a lease or an even share.
bool LeaseClient::is_last_resort(Instant now) const {
  return is_active() && now < attestations_.none_enforces_as_of() + at_most(lease::kMaxConfigLag) &&
         (context_.terms.lease != 0 ||
          now - lease::kPledgeLength >= std::max(pledge_gate_.seeks_from(), pledge_gate_.pledges_from()));
}

void LeaseClient::note_others_served(Instant now) {
  if (now >= std::exchange(others_served_at_, now) + lease::kEchoLife) others_served_since_ = now;
}

// As an outage ends, some servers are served a moment before the rest.
bool LeaseClient::are_others_served(Instant now) const {
  return now < others_served_at_ + lease::kEchoLife &&
         others_served_at_ >= others_served_since_ + kLeaseLength;
}

std::uint64_t LeaseClient::version_in(const wire::LeaseMessage& message) const {
  if (message.has_answer())
    return std::max(message.answer().version(), message.answer().attestation().bound().version());
  if (message.has_pledge()) return message.pledge().version();
  if (message.has_proof()) return message.proof().version();
  // A leased peer is spared, unless this server has no better source, or that peer's owner shows that the
  // replicas are not those of this server's table.
  const wire::RollCallReply& reply = message.roll_call_reply();
  return needs_peers_table_ || watch_.has_unknown_owner(reply) ? reply.version() : 0;
}

}  // namespace tidegate
