#include "lease/voter/promises.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// A new owner waits for the last server, so one lost notice would hold up its shards for a heartbeat.
// In a large roster, a replica does not repeat them: those of the other replicas must do.
constexpr int kNotices = 3;
constexpr std::size_t kMostServersForRepeatedNotices = 200;

}  // namespace

void Promises::clock_stopped() {
  for (Contact& contact : contacts_) contact.until = kLongAgo;
}

bool Promises::on_roll_call(Instant now, const wire::RollCall& call, const Ballots& own,
                            wire::RollCallReply& reply) {
  const Ballot ballot = call.ballot();
  ShardSet shards = ShardSet(call.shards()) & ~(promised_.above(ballot) | own.above(ballot));
  if (!is_newest_roster(call.roster_version())) shards &= confirmed_.with(ballot);
  promised_.raise(ballot, shards);
  for (const auto& [last, its_shards] : confirmed_) {
    if (last < ballot) confirmed_before_.raise(last, its_shards & shards);
  }
  confirmed_.raise(ballot, shards);

  reply.set_ballot(ballot);
  reply.set_confirmed(shards.to_ullong());
  promised_.write(*reply.mutable_promised());
  if (shards.none()) return false;

  reply.set_token_debt_us(to_wire(note_token_debt(call, shards)));
  if (call.version() > owners_version_) {
    owners_version_ = call.version();
    owners_roster_version_ = call.roster_version();
  }
  if (call.in_touch()) note_contact(now, ballot, shards, call.placement() > 0 && own.with(ballot).none());
  return true;
}

// The shards may have had different owners. The caller gets one figure, and relies on it both as the most
// that those declared, and as the least that this replica remembers. So all are raised to the longest.
Duration Promises::note_token_debt(const wire::RollCall& call, ShardSet shards) {
  Duration longest{};
  for_each_shard(shards, [&](ShardId shard) {
    token_debts_.at(shard).note(call.ballot(), call.stamp(), micros(call.token_debt_us()));
    longest = std::max(longest, token_debts_.at(shard).get());
  });
  for_each_shard(shards, [&](ShardId shard) { token_debts_.at(shard).raise(longest); });
  return longest;
}

// Not only the owner tells the servers, since some may reach it only through this replica.
void Promises::note_contact(Instant now, Ballot ballot, ShardSet shards, bool is_fit_peer) {
  std::erase_if(contacts_, [&](const Contact& contact) { return promised_.with(contact.ballot).none(); });
  auto contact = std::ranges::find(contacts_, ballot, &Contact::ballot);
  if (contact == contacts_.end()) {
    const int notices = roster_.servers().size() > kMostServersForRepeatedNotices ? 1 : kNotices;
    contact = contacts_.insert(contact, {.ballot = ballot, .notices_left = notices});
  }
  contact->shards = shards;
  contact->until = now + kLately;
  contact->is_fit_peer = is_fit_peer;
  if (contact->notices_left == 0 || !is_way_to(*contact)) return;
  --contact->notices_left;
  notices_.message().mutable_takeover()->set_ballot(ballot);
  notices_.message().mutable_takeover()->set_shards(shards.to_ullong());
  for (const NodeId server : roster_.servers()) notices_.send(server);
}

std::optional<Ballot> Promises::confirmed_before(Ballot ballot, ShardId shard) const {
  if (!confirmed_.with(ballot)[shard] || !promised_.with(ballot)[shard]) return std::nullopt;
  for (const auto& [last, shards] : confirmed_before_) {
    if (shards[shard]) return last;
  }
  return 0;
}

bool Promises::is_newest_roster(std::uint64_t roster_version) const {
  return roster_version >= (version_ >= owners_version_ ? roster_.version() : owners_roster_version_);
}

Ballots Promises::in_touch(Instant now) const {
  Ballots ballots;
  for (const Contact& contact : contacts_) {
    if (now < contact.until) ballots.raise(contact.ballot, contact.shards & promised_.with(contact.ballot));
  }
  return ballots;
}

ShardSet Promises::relays(Instant now) const {
  ShardSet shards;
  for (const Contact& contact : contacts_) {
    if (now < contact.until && is_way_to(contact)) shards |= contact.shards & promised_.with(contact.ballot);
  }
  return shards;
}

}  // namespace tidegate::lease
