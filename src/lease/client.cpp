#include "lease/client.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {

LeaseClient::LeaseClient(Instant now, NodeId self, std::uint64_t seed, Outbox& outbox)
    : outbox_(self, outbox),
      context_{.self = self, .stamper = {now, lease::scramble(seed)}, .outbox = outbox_},
      holder_(now, context_, lease::scramble(~seed)),
      collector_(context_),
      seeker_(context_),
      pledges_(outbox_) {}

void LeaseClient::set_region(const Region& region) {
  const bool same_roster = context_.roster.version() == region.roster_version && context_.version != 0;
  context_.roster = lease::Roster(region);
  holder_.set_region(region);
  if (!same_roster) forget_pledges();
}

void LeaseClient::forget_pledges() {
  collector_.roster_changed();
  seeker_.roster_changed();
}

void LeaseClient::set_version(Instant now, std::uint64_t version) {
  context_.version = version;
  holder_.version_changed();
  collector_.version_changed(now);
  seeker_.version_changed();
  deliver_own(now);
}

void LeaseClient::receive(Instant now, NodeId from, const wire::LeaseMessage& message) {
  dispatch(now, from, message);
  deliver_own(now);
}

void LeaseClient::dispatch(Instant now, NodeId from, const wire::LeaseMessage& message) {
  if (message.has_answer()) holder_.on_answer(now, from, message.answer());
  if (message.has_takeover()) holder_.on_takeover(now, from, message.takeover());
  if (message.has_reminder()) holder_.on_reminder(now, from, message.reminder());
  if (holder_.take_revocation()) forget_pledges();
  if (!context_.roster.contains(from) || now < pledges_from()) return;
  if (message.has_pledge_request()) pledge(now, from, message.pledge_request());
  if (message.has_pledge()) collector_.on_pledge(now, from, message.pledge());
  if (message.has_proof_request()) collector_.on_request(now, from, message.proof_request());
  if (message.has_proof()) seeker_.on_proof(now, from, message.proof());
}

void LeaseClient::deliver_own(Instant now) {
  outbox_.deliver([&](const wire::LeaseMessage& message) { dispatch(now, context_.self, message); });
}

// Every vouch that this process has given ends by then. Before its first lease, its configuration may be
// older than one that an earlier process of the same name was counted as having.
Instant LeaseClient::pledges_from() const {
  const Standing& standing = context_.standing;
  if (standing.lease == 0 || !context_.roster.contains(context_.self)) return kNever;
  return holder_.vouches_until();
}

void LeaseClient::pledge(Instant now, NodeId collector, const wire::PledgeRequest& request) {
  // Replicas answer before they can lease, so a long pledge runs down while they elect an owner.
  const Duration wanted = holder_.hears_majority(now) ? 0s : micros(request.wanted_us());
  const Duration length = std::clamp(wanted, lease::kPledgeLength, lease::kLongestPledge);
  context_.standing.pledged_until = std::max(context_.standing.pledged_until, now + length);
  wire::Pledges& pledge = *pledges_.message().mutable_pledge();
  pledge.set_echo(request.stamp());
  pledge.set_hold_us(lease::to_wire(length));
  pledge.set_roster_version(context_.roster.version());
  pledge.set_version(context_.version);
  pledges_.send(collector);
}

void LeaseClient::tick(Instant now, bool ready) {
  holder_.tick(now, footing(now), ready);
  if (now < pledges_from()) return;
  seeker_.tick(now);
  deliver_own(now);
  collector_.tick(now);
  deliver_own(now);
}

Instant LeaseClient::next_deadline() const {
  const Instant pledging = std::min(seeker_.next_deadline(), collector_.next_deadline());
  return std::min(holder_.next_deadline(), std::max(pledges_from(), pledging));
}

Footing LeaseClient::footing(Instant now) const {
  const Standing& standing = context_.standing;
  if (now < standing.lease_until) return Footing::kLeased;
  if (context_.version != 0 &&
      context_.roster.state_of(context_.self).value_or(ServerState::kLeaving) == ServerState::kLeaving) {
    return Footing::kStopped;
  }
  if (standing.lease == 0 || !is_active()) return Footing::kStarting;
  if (now < standing.headless_until) return Footing::kHeadless;
  return now < standing.lease_until + kGraceLength ? Footing::kGrace : Footing::kAlone;
}

std::uint64_t version_in(const wire::LeaseMessage& message) {
  if (message.has_answer()) return message.answer().version();
  if (message.has_pledge()) return message.pledge().version();
  if (message.has_proof()) return message.proof().version();
  return 0;
}

}  // namespace tidegate
