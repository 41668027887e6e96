#include "lease/election/election.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

constexpr Duration kPreVoteGap = kRollCallGap / 2;
constexpr Duration kSupportLife = 2 * kRollCallGap;
constexpr Duration kTurnGap = 30ms;

// How long the owner must have been outdone: by over a half of the better placement, or by over a quarter.
constexpr Duration kFarOutdoneFor = 150ms;
constexpr Duration kOutdoneFor = 1s;
constexpr Duration kSeenOutdoneFor = 800ms;  // By another replica, which hears of it up to 200 ms later.

// If the work itself is what makes an owner slow, each successor is outdone in turn. So a replica's
// challenges lie further and further apart.
constexpr Duration kFirstChallengeGap = 1s;
constexpr Duration kLongestChallengeGap = 32s;

bool is_far_better(Placement placement, const Office& office) {
  return 2 * std::uint64_t{office.placement.value_or(0)} < placement;
}

// An owner that stays stuck serves nobody, so any successor is as good. It only gets time to settle in.
Instant spared_until(const Office& office) {
  if (office.unfit_since == kNever) return kNever;
  return std::max(office.unfit_since + kFarOutdoneFor, office.since + kFirstChallengeGap);
}

}  // namespace

void Election::tick(Instant now, const Fitness& fitness) {
  fitness_ = fitness;
  eligible_since_ = fitness.eligible ? std::min(eligible_since_, now) : kNever;
  deadline_ = kNever;
  wishes_.clear();
  const ShardSet last_wanted = std::exchange(wanted_, {});
  for (const Office& office : watch_.offices()) {
    if (fitness.eligible && !covers(fitness.own, office.shards)) find_wishes(now, office);
  }
  if (wanted_.none()) return support_of_.clear();
  if (now >= next_pre_vote_ || !covers(last_wanted, wanted_)) {
    next_pre_vote_ = now + kPreVoteGap;
    wire::PreVote& pre_vote = *pre_votes_.message().mutable_pre_vote();
    pre_vote.set_stamp(stamper_.stamp(now));
    pre_vote.set_placement(fitness.placement);
    pre_vote.set_roster_version(fitness.roster_version);
    pre_vote.set_shards(wanted_.to_ullong());
    for (const NodeId replica : quorum_.members()) pre_votes_.send(replica);
  }
  deadline_ = std::min(deadline_, next_pre_vote_);
}

void Election::find_wishes(Instant now, const Office& office) {
  const ShardSet free = office.shards & ~fitness_.own;
  const auto wish = [&](Cause cause, ShardSet shards) {
    shards &= free & ~wanted_;
    if (shards.any()) wishes_.push_back({office.ballot, cause, shards});
    wanted_ |= shards;
  };
  if (office.owner() == self_) return wish(Cause::kOwnBallot, free);
  if (fitness_.takes_offers_now) wish(Cause::kOffer, office.offered_to(self_));
  wish(Cause::kVacated,
       due(now, office, free & office.vacated, std::max(office.vacated_at, eligible_since_)));
  wish(Cause::kSilence, due(now, office, free, std::max(watch_.vacant_from(now, office), eligible_since_)));

  const auto lead = office.leads.find(self_);
  const bool far = is_far_better(fitness_.placement, office);
  // The pools stop until a new owner has heard from every server, which a small gain is not worth.
  if (lead == office.leads.end() || (!far && fitness_.has_stragglers)) return;
  const Instant outdone_at = std::max(lead->second, eligible_since_) + (far ? kFarOutdoneFor : kOutdoneFor);
  // An owner with several ballots is unseated from them one by one, which makes one challenge.
  const bool goes_on = office.owner() == challenged_ && office.since < challenged_at_;
  const Instant not_before = goes_on ? kLongAgo : std::min(next_challenge_, spared_until(office));
  wish(Cause::kPlacement, due(now, office, free, outdone_at, not_before));
}

// Those of `shards` for which this replica's turn has come, if the first turn comes at `from`. It brings the
// deadline forward for the others.
ShardSet Election::due(Instant now, const Office& office, ShardSet shards, Instant from, Instant not_before) {
  ShardSet found;
  if (shards.none()) return found;
  if (now < from) {
    deadline_ = std::min(deadline_, from);
    return found;
  }
  for_each_shard(shards, [&](ShardId shard) {
    const Instant turn = std::max(from + lineup_.turn(now, shard, office.owner()) * kTurnGap, not_before);
    found[shard] = now >= turn;
    if (now < turn) deadline_ = std::min(deadline_, turn);
  });
  return found;
}

// A replica that is cut from the owner takes the office to be vacant, and asks for pre-votes without a
// challenger's restraint. So its supporters must have that.
bool Election::is_worth_a_takeover(Instant now, const Office& office, NodeId candidate,
                                   Placement placement) const {
  const auto lead = office.leads.find(candidate);
  if (lead == office.leads.end()) return false;
  return is_far_better(placement, office) ||
         (!fitness_.has_stragglers && now - lead->second >= kSeenOutdoneFor);
}

void Election::on_pre_vote(Instant now, NodeId from, const wire::PreVote& pre_vote, Ballot highest) {
  ShardSet shards;
  for (const Office& office : watch_.offices()) {
    const bool is_open = office.owner() == from || now >= watch_.vacant_from(now, office) ||
                         is_worth_a_takeover(now, office, from, pre_vote.placement());
    shards |= is_open ? office.shards : (office.vacated & office.shards) | office.offered_to(from);
  }
  shards &= pre_vote.shards();
  if (shards.none()) return;
  wire::Support& support = *supports_.message().mutable_support();
  support.set_echo(pre_vote.stamp());
  support.set_highest(highest);
  support.set_shards(shards.to_ullong());
  supports_.send(from);
}

void Election::on_support(Instant now, NodeId from, const wire::Support& support) {
  const auto asked = stamper_.read(now, support.echo());
  if (!asked || now - *asked >= kOwnerLeaseLength || *asked < support_of_[from].asked) return;
  support_of_[from] = {*asked, now, support.shards()};
  highest_ = std::max(highest_, support.highest());
}

ShardSet Election::supported(Instant now, const Office& office, ShardSet shards) const {
  for_each_shard(shards, [&](ShardId shard) {
    const auto heard = [&](std::size_t seat) {
      const auto found = support_of_.find(quorum_.members()[seat]);
      if (found == support_of_.end()) return kLongAgo;
      // Support against one owner is none against the next.
      const Support& support = found->second;
      return support.shards[shard] && support.asked >= office.since ? support.heard : kLongAgo;
    };
    shards[shard] = now < quorum_.latest(heard) + kSupportLife;
  });
  return shards;
}

std::optional<Election::Win> Election::take_win(Instant now) {
  Win win{.highest = highest_};
  for (const Wish& wish : wishes_) {
    const auto office = std::ranges::find(watch_.offices(), wish.against, &Office::ballot);
    if (office == watch_.offices().end()) continue;
    const ShardSet shards = supported(now, *office, wish.shards & office->shards);
    if (shards.none()) continue;
    if (win.shards.none()) win.reason = explain(now, *office, wish.cause);
    win.shards |= shards;
    win.is_offered |= wish.cause == Cause::kOffer;
    if (wish.cause != Cause::kPlacement) continue;
    win.is_challenge = true;
    challenged_ = office->owner();
  }
  if (win.shards.none()) return std::nullopt;
  if (win.is_challenge) challenged_at_ = now;
  if (win.is_challenge && now >= next_challenge_) {
    const Duration gap = std::clamp(2 * challenge_gap_.at(now), kFirstChallengeGap, kLongestChallengeGap);
    challenge_gap_.note(now, gap);
    next_challenge_ = now + gap;
  }
  wishes_.clear();
  for (auto& [replica, support] : support_of_) support.shards &= ~win.shards;
  return win;
}

std::string Election::explain(Instant now, const Office& office, Cause cause) const {
  if (office.ballot == 0) return "there was no owner";
  const std::string owner = to_string(owner_of(office.ballot));
  switch (cause) {
    case Cause::kOwnBallot:
      return "its own last ballot had ended";
    case Cause::kOffer:
      return owner + " had more than its part";
    case Cause::kVacated:
      return owner + (office.vacated.all() ? " is stopping" : " has given them up");
    case Cause::kSilence:
      return fmt::format("{} had been out of touch for {} ms", owner, (now - office.quiet_since) / 1ms);
    case Cause::kPlacement:
      break;
  }
  if (office.placement.value_or(0) == 0)
    return owner + " was stuck, reached no server quickly, or lacked changes";
  return fmt::format("the servers graded their paths to {} at {}, and those to this replica at {}", owner,
                     office.placement.value_or(0), fitness_.placement);
}

}  // namespace tidegate::lease
