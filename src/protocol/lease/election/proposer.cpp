#include "lease/election/proposer.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// When a rack dies, its servers' leases end at as many different moments.
constexpr Duration kMinRollCallGap = 2ms;

// A full pool may owe 100 ms for an earlier burst, which its next owner would have to wait out. So shards are
// offered once none of their pools has owed much for a moment. Among thousands of caps that moment may never
// come, so the notice ends after the time that a pool takes to work off its longest queue's hole.
constexpr Duration kLongestNotice = 6s;
constexpr Duration kDebtsShortFor = 200ms;

}  // namespace

Proposer::Proposer(Instant now, const Context& context, Ballot ballot, ShardSet shards)
    : self_(context.self),
      roster_(context.roster),
      stamper_(context.stamper),
      profile_(context.profile),
      calls_(context.outbox),
      ballot_(ballot),
      stood_at_(now),
      seconded_(context.quorum.is_sole_voter(context.self)),
      owner_lease_{.shards = shards},
      token_debt_(quorum_),
      next_call_(now) {
  lent_at_.fill(kLongAgo);
  long_debt_at_.fill(kLongAgo);
  set_quorum(context.quorum);
}

void Proposer::set_quorum(const Quorum& quorum) {
  voter_states_ = quorum.reseat(quorum_, voter_states_);
  quorum_ = quorum;
  token_debt_.set_quorum(quorum_);
  prover_.reset(quorum_);
  short_prover_.reset(quorum_);
}

void Proposer::plan_offer(Instant now, const Offer& offer, bool is_due) {
  const bool is_moving = offer.shards.any();
  offer_planned_at_ = is_moving ? std::min(offer_planned_at_, now) : kNever;
  if (owner_lease_.ballot != 0 && std::exchange(owner_lease_.is_moving, is_moving) != is_moving)
    changed_ = true;
  const Offer last = std::exchange(offer_, is_due ? offer : Offer{});
  if (!covers(last.shards, offer_.shards)) call_soon(now);
}

ShardSet Proposer::in_use(Instant now) const {
  ShardSet found;
  for_each_shard(shards(), [&](ShardId shard) { found[shard] = now - lent_at_[shard] < 1s; });
  return found;
}

bool Proposer::may_move(Instant now, ShardSet shards) const {
  // Each move stops the pools, and no second can make up for two stops.
  if ((shards & in_use(now)).any() && now < inherited_at_ + kLongestTokenDebt + 1s) return false;
  Instant long_debt_at = kLongAgo;
  for_each_shard(shards, [&](ShardId shard) { long_debt_at = std::max(long_debt_at, long_debt_at_[shard]); });
  return now - long_debt_at >= kDebtsShortFor || now - kLongestNotice >= offer_planned_at_;
}

void Proposer::call_soon(Instant now) {
  next_call_ = std::min(next_call_, std::max(now, last_call_ + kMinRollCallGap));
}

void Proposer::take_leave(Instant now) {
  if (owner_lease_.ballot == 0) return;
  leaving_ = true;
  for (std::size_t seat = 0; seat < voter_states_.size(); ++seat) call(now, seat);
}

std::optional<OwnerLease> Proposer::take_change() {
  if (!std::exchange(changed_, false)) return std::nullopt;
  return OwnerLease{.ballot = owner_lease_.ballot,
                    .shards = shards(),
                    .until = owner_lease_.until,
                    .vouched_until = owner_lease_.vouched_until,
                    .silences = std::exchange(untold_silences_, {}),
                    .short_silences = std::exchange(untold_short_silences_, {}),
                    .token_debt = owner_lease_.token_debt,
                    .inherited_token_debt = owner_lease_.inherited_token_debt,
                    .is_moving = owner_lease_.is_moving};
}

void Proposer::need_token_debt(Instant now, Duration debt, ShardSet in_shards) {
  for_each_shard(in_shards, [&](ShardId shard) {
    if (debt > 0s) lent_at_[shard] = now;
    if (debt > kShortestTokenDebt) long_debt_at_[shard] = now;
  });
  // A pool stands still until its raise is agreed. Where that is slow, one raise must do.
  if (debt > owner_lease_.token_debt && round_trip_ > kCloseRoundTrip) debt = kLongestTokenDebt;
  if (token_debt_.need(debt)) call_soon(now);
  follow_token_debt();
}

void Proposer::follow_token_debt() {
  const Duration limit = token_debt_.limit();
  if (owner_lease_.ballot != 0 && std::exchange(owner_lease_.token_debt, limit) != limit) changed_ = true;
}

bool Proposer::has_lapsed(Instant now) const {
  return now >= (owner_lease_.ballot == 0 ? stood_at_ + kOwnerLeaseLength : owner_lease_.until);
}

void Proposer::tick(Instant now) {
  if (now < next_call_) return;
  last_call_ = now;
  next_call_ = now + kRollCallGap;
  token_debt_.tick(now);
  follow_token_debt();
  for (std::size_t seat = 0; seat < voter_states_.size(); ++seat) {
    // Its own promise would reach the servers, and through them unseat a sound owner. So a replica that has
    // lost its support since its pre-vote keeps its ballot to itself.
    if (seconded_ || quorum_.members()[seat] != self_) call(now, seat);
  }
}

void Proposer::call(Instant now, std::size_t seat) {
  wire::RollCall& call = *calls_.message().mutable_roll_call();
  call.set_stamp(stamper_.stamp(now));
  call.set_ballot(ballot_);
  call.set_in_touch(now < owner_lease_.until && now - voter_states_[seat].heard < kLately);
  call.set_echo(voter_states_[seat].echo);
  call.set_held_us(to_wire(now - voter_states_[seat].heard));
  call.set_version(profile_.version);
  call.set_roster_version(roster_.version());
  call.set_placement(profile_.placement);
  call.set_leaving(profile_.leaving || leaving_);
  call.set_shards(shards().to_ullong());
  call.set_offered(offer_.shards.to_ullong());
  call.set_heir(offer_.heir.index);
  call.set_token_debt_us(to_wire(token_debt_.declared()));
  bound_.write(now, *call.mutable_bound());
  calls_.send(quorum_.members()[seat]);
}

void Proposer::on_reply(Instant now, NodeId from, const wire::RollCallReply& reply) {
  const auto seat = quorum_.seat_of(from);
  const auto asked = stamper_.read(now, reply.echo());
  if (!seat || !asked) return;
  if (reply.ballot() != ballot_ || shards().none() || has_lapsed(now)) return;
  // Shards only become fewer, so every reply that has counted has confirmed all that are left.
  if (!covers(reply.confirmed(), shards())) return;

  VoterState& voter_state = voter_states_[*seat];
  if (*asked >= voter_state.confirmed) voter_state.echo = reply.stamp();
  voter_state.confirmed = std::max(voter_state.confirmed, *asked);
  voter_state.heard = now;
  // An acknowledged change is known to a majority, and so to one replica of any other majority.
  bound_ = {std::max(bound_.version, reply.version()), confirmed_by_majority()};
  if (const auto own_seat = quorum_.seat_of(self_); own_seat && !std::exchange(seconded_, true)) {
    call(now, *own_seat);
  }
  owner_lease_.vouched_until = std::max(owner_lease_.vouched_until, holds_until(*asked, reply.vouched_us()));
  hear_silences(now, *seat, *asked, reply);
  token_debt_.hear(*seat, *asked, micros(reply.token_debt_us()));
  extend_owner_lease(now);
  follow_token_debt();
}

Instant Proposer::confirmed_by_majority() const {
  return quorum_.latest([&](std::size_t seat) { return voter_states_[seat].confirmed; });
}

void Proposer::extend_owner_lease(Instant now) {
  const Instant until = confirmed_by_majority() + at_most(kOwnerLeaseLength);
  if (until <= std::max(now, owner_lease_.until)) return;
  round_trip_ = now - confirmed_by_majority();
  owner_lease_.until = until;
  changed_ = true;
  if (std::exchange(owner_lease_.ballot, ballot_) == ballot_) return;
  owner_lease_.inherited_token_debt = token_debt_.take_office(now);

  // Each replica passes the news on to the servers.
  for (std::size_t seat = 0; seat < voter_states_.size(); ++seat) call(now, seat);
}

void Proposer::hear_silences(Instant now, std::size_t seat, Instant asked, const wire::RollCallReply& reply) {
  for (int i = 0;
       i < std::min({reply.silent_servers_size(), reply.silent_us_size(), reply.short_lease_ms_size()});
       ++i) {
    if (reply.silent_servers(i) >= roster_.index_limit()) continue;
    const auto server = static_cast<std::uint16_t>(reply.silent_servers(i));
    // The replica spoke at some moment between `asked` and `now`, and may have counted a heartbeat within the
    // same tick of the clock, so only this much is certain.
    const Duration silence = micros(reply.silent_us(i));
    const Quiet quiet{now - at_most(silence), asked - 1us};
    prover_.add(seat, server, quiet, at_least(silence));
    if (const auto proof = prover_.proof(server)) record(*proof, owner_lease_.silences, untold_silences_);

    const Duration reach = at_least(reply.short_lease_ms(i) * 1ms);
    short_prover_.add(seat, server, {quiet.from + reach, quiet.to}, at_least(silence) - reach);
    if (const auto proof = short_prover_.proof(server))
      record(*proof, owner_lease_.short_silences, untold_short_silences_);

    const Instant due = prover_.due(server, now - kLately) + 2us;  // A stamp also rounds down.
    if (due > last_call_) next_call_ = std::min(next_call_, std::max(due, last_call_ + kMinRollCallGap));
  }
}

void Proposer::record(const Silence& silence, std::vector<Silence>& silences, std::vector<Silence>& untold) {
  const auto place = std::ranges::lower_bound(silences, silence.server, {}, &Silence::server);
  const bool is_first = place == silences.end() || place->server != silence.server;
  if (is_first || silence.lease_ended_by > place->proved_at) lapsed_.push_back(silence.server);
  if (is_first) {
    silences.insert(place, silence);
  } else if (silence.proved_at > place->proved_at) {
    *place = silence;
  } else {
    return;
  }
  untold.push_back(silence);
  changed_ |= owner_lease_.ballot != 0;
}

}  // namespace tidegate::lease
