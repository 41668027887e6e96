#include "lease/clock_stop/peer_watch.h"

#include <utility>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// Rounds slow down once the leases and graces on this side are over, but for those of sleepers.
constexpr Duration kQuickFor = kLeaseLength + kGraceLength;
constexpr Duration kSlowGap = 2 * kReminderGap;

// Until an answer can have come, only so many are reminded, since one late turn of the replicas sets the
// whole fleet reminding. Each round after that reaches eight times as far.
constexpr std::size_t kFirstReach = 2;
constexpr std::int64_t kMostWidenings = 8;

// Where answers have lately been slow, the link may be full, and reminders to the whole roster would keep it
// so. While a reply may yet come, all servers together then send at most so many in a round. But a sleeper
// cannot wait once the answers have stopped altogether, so that holds only if they keep stopping. In
// those silences as many again go to the further peers in turn, and ask for no reply.
constexpr std::size_t kRemindersOnSlowPaths = 600;

// A second of any cap has room for a stop of this length.
constexpr Duration kHarmlessLag = 8ms;

// On its first start a process is seldom a sleeper's only peer, and may be one of a whole fleet that has no
// table yet. So it first gives the replicas time to send one.
constexpr Duration kTimeForFirstTable = 300ms;

// A peer that is awake has usually lent a table by then, and one that is not has a backlog of reminders.
constexpr Duration kSeedsRemindedFor = 1s;

// FNV-1a, which is the same in every process.
std::uint32_t digest_of(const ReplicaEntry& replica) {
  std::uint32_t digest = 2'166'136'261;
  for (const unsigned char byte : to_string(replica.id) + ' ' + replica.address)
    digest = (digest ^ byte) * 16'777'619;
  return std::max(digest, 1U);
}

}  // namespace

void PeerWatch::set_replicas(const Region& region) {
  next_seeds_round_ = kNever;  // It has a table.
  replicas_.clear();
  for (const auto* list : {&region.replicas, &region.next_replicas}) {
    for (const ReplicaEntry& replica : *list) replicas_[replica.id] = digest_of(replica);
  }
}

bool PeerWatch::has_unknown_owner(const wire::RollCallReply& reply) const {
  const auto is_owner = [&](const auto& replica) { return replica.second == reply.owner_digest(); };
  return reply.owner_digest() != 0 && std::ranges::none_of(replicas_, is_owner);
}

void PeerWatch::answer(Instant now, NodeId peer, const Majority& majority) {
  wire::RollCallReply& reply = *replies_.message().mutable_roll_call_reply();
  reply.set_stamp(context_.stamper.stamp(now));
  reply.set_echo(now < majority.overdue_at ? majority.newest.stamp : 0);
  // Every replica that the peer knows may have been replaced, even under the same name.
  const auto& owners = context_.terms.owners;
  const auto owner = owners.empty() ? replicas_.end() : replicas_.find(owner_of(owners.front().ballot));
  reply.set_owner_digest(owner == replicas_.end() ? 0 : owner->second);
  reply.set_version(context_.trusts_table ? context_.version : 0);
  replies_.send(peer);
}

void PeerWatch::on_reply(Instant now, NodeId peer, const wire::RollCallReply& reply) {
  if (peer.index >= peers_.size()) return;
  if (reply.echo() != 0 && reply.echo() != passed_on_.stamp) passed_on_ = {reply.echo(), now};
  const Sighting last = std::exchange(peers_[peer.index], {reply.stamp(), now});
  // A stop may have begun and ended between two rounds.
  if (Stamper::follows(reply.stamp(), last.stamp) &&
      at_most(now - last.at) > Stamper::between(last.stamp, reply.stamp()) + kHarmlessLag)
    remind(now, peer, last);
}

void PeerWatch::set_seeds(Instant now, const std::vector<NodeId>& seeds, bool has_run_before) {
  seeds_ = seeds;
  std::erase_if(seeds_, [&](NodeId seed) { return seed.role != Role::kServer || seed == context_.self; });
  if (seeds_.size() > kSeedsReminded) seeds_.resize(kSeedsReminded);
  started_ = now;
  next_seeds_round_ = now + (has_run_before ? kReminderGap : kTimeForFirstTable);
}

void PeerWatch::remind_seeds(Instant now) {
  next_seeds_round_ = kNever;
  if (now >= started_ + kSeedsRemindedFor) return;
  next_seeds_round_ = now + kReminderGap;
  spell_ = context_.stamper.stamp(started_);
  for (const NodeId peer : seeds_) remind(now, peer, {.at = started_});
}

PeerWatch::Reach PeerWatch::peers_to_try(Instant now, const Majority& majority, Duration gap) const {
  const std::int64_t widenings = unheard_ - std::min(majority.round_trip, kQuickRoundTrip) / gap;
  const std::size_t count = kFirstReach << (3 * std::clamp<std::int64_t>(widenings, 0, kMostWidenings));
  const Duration slowest = round_trip_.at(now);
  if (slowest <= kQuickRoundTrip || ignores_budget_ || unheard_ * gap > 2 * slowest) return {count};
  const std::size_t budget = kRemindersOnSlowPaths / context_.roster.servers().size();
  const bool is_short = budget < context_.roster.servers().size() && now >= majority.newest.at + kRemindAfter;
  return {std::clamp(budget, kFirstReach, count), is_short ? budget : 0};
}

void PeerWatch::judge_silence(Instant now, const Majority& majority) {
  const bool is_silent = now >= majority.newest.at + kRemindAfter && round_trip_.at(now) > kQuickRoundTrip;
  ignores_budget_ = is_silent && (ignores_budget_ || now >= slow_silence_at_ + kSlowPathsRemembered);
  if (is_silent) slow_silence_at_ = now;
}

void PeerWatch::tick(Instant now, const Majority& majority) {
  if (now >= next_seeds_round_) remind_seeds(now);
  round_trip_.note(now, std::min(majority.round_trip, kLeaseLength));
  if (now < majority.overdue_at) {
    began_ = kNever;
    unheard_ = 0;
    found_at_ = 0;
    ignores_budget_ = false;
  }
  if (now < std::max(next_round_, majority.overdue_at)) return;
  judge_silence(now, majority);
  if (began_ == kNever) {
    began_ = now;
    spell_ = context_.stamper.stamp(now);
  }
  const Duration gap = now < std::max(began_, passed_on_.at) + kQuickFor ? kReminderGap : kSlowGap;
  next_round_ = now + gap;
  const std::vector<NodeId>& servers = context_.roster.servers();
  const auto own = static_cast<std::size_t>(std::ranges::find(servers, context_.self) - servers.begin());
  if (own == servers.size()) return;
  peers_.resize(context_.roster.index_limit());

  const auto [next, in_turn] = peers_to_try(now, majority, gap);
  const std::size_t reach = found_at_ + next;
  ++unheard_;
  for (std::size_t step = 1; step < servers.size() && step <= reach; ++step) {
    const NodeId peer = servers[(own + step) % servers.size()];
    const Sighting& seen = peers_[peer.index];
    if (now < seen.at + gap * 3 / 2) {
      calls_.message().mutable_roll_call();
      calls_.send(peer);
    } else {
      remind(now, peer, std::ranges::max({seen, majority.newest, passed_on_}, {}, &Sighting::at));
    }
    // One lost message says nothing of the peers beyond.
    if (now < seen.at + gap * 5 / 2) {
      unheard_ = 0;
      found_at_ = step;
      return;
    }
  }
  // One reminder waits in a sleeper's socket, and shows its stop as well as many.
  const std::size_t beyond = servers.size() - std::min(servers.size(), reach + 1);
  for (std::size_t each = 0; each < std::min(in_turn, beyond); ++each) {
    const NodeId peer = servers[(own + reach + 1 + turn_++ % beyond) % servers.size()];
    remind(now, peer, std::ranges::max(majority.newest, passed_on_, {}, &Sighting::at),
           /*wants_reply=*/false);
  }
}

void PeerWatch::remind(Instant now, NodeId peer, const Sighting& newest, bool wants_reply) {
  wire::Reminder& reminder = *reminders_.message().mutable_reminder();
  reminder.set_stamp(context_.stamper.stamp(now));
  reminder.set_spell(spell_);
  reminder.set_wants_reply(wants_reply);
  reminder.set_echo(newest.stamp);
  reminder.set_held_us(newest.at == kLongAgo ? 0 : to_wire(now - newest.at));
  reminders_.send(peer);
}

}  // namespace tidegate::lease
