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

}  // namespace

void Election::tick(Instant now, const Fitness& fitness) {
  fitness_ = fitness;
  deadline_ = kNever;
  // Support against one owner is none against the next.
  if (std::exchange(ballot_, watch_.ballot()) != watch_.ballot()) {
    supported_at_.clear();
    ballot_since_ = instant_at_micros(to_micros(now));  // Rounded as a stamp is.
  }
  cause_ = find_cause(now);
  if (cause_ == Cause::kNone) return supported_at_.clear();
  if (now >= next_pre_vote_) {
    next_pre_vote_ = now + kPreVoteGap;
    wire::PreVote& pre_vote = *pre_votes_.message().mutable_pre_vote();
    pre_vote.set_stamp(stamper_.stamp(now));
    pre_vote.set_placement(fitness.placement);
    pre_vote.set_roster_version(fitness.roster_version);
    for (const NodeId replica : quorum_.members()) pre_votes_.send(replica);
  }
  deadline_ = next_pre_vote_;
}

// Without a cause, it sets the deadline to when there may be one.
Election::Cause Election::find_cause(Instant now) {
  const bool outdoing = fitness_.eligible && watch_.is_outdone_by(fitness_.placement);
  outdoing_since_ = outdoing ? std::min(outdoing_since_, now) : kNever;
  eligible_since_ = fitness_.eligible ? std::min(eligible_since_, now) : kNever;
  if (!fitness_.eligible) return Cause::kNone;
  if (watch_.owner() == self_) return Cause::kOwnBallot;

  const Duration wait = fitness_.turn * kTurnGap;
  const Instant vacancy = std::max(watch_.vacant_from(now), eligible_since_) + wait;
  if (now >= vacancy) return Cause::kVacancy;
  const bool far = is_far_better(fitness_.placement);
  // The pools stop until a new owner has heard from every server, which a small gain is not worth.
  const Instant challenge =
      !far && fitness_.has_stragglers
          ? kNever
          : std::max(outdoing_since_ + (far ? kFarOutdoneFor : kOutdoneFor) + wait, next_challenge_);
  if (now >= challenge) return Cause::kPlacement;
  deadline_ = std::min(vacancy, challenge);
  return Cause::kNone;
}

void Election::note_placement(Instant now, NodeId replica, Placement placement) {
  if (watch_.is_outdone_by(placement)) {
    leads_.try_emplace(replica, now);
  } else {
    leads_.erase(replica);
  }
}

// A replica that is cut from the owner takes the office to be vacant, and asks for pre-votes without a
// challenger's restraint. So its supporters must have that.
bool Election::is_worth_a_takeover(Instant now, NodeId candidate, Placement placement) const {
  const auto lead = leads_.find(candidate);
  if (lead == leads_.end()) return false;
  return is_far_better(placement) || (!fitness_.has_stragglers && now - lead->second >= kSeenOutdoneFor);
}

void Election::on_pre_vote(Instant now, NodeId from, const wire::PreVote& pre_vote, Ballot promised) {
  note_placement(now, from, pre_vote.placement());
  if (watch_.owner() != from && now < watch_.vacant_from(now) &&
      !is_worth_a_takeover(now, from, pre_vote.placement()))
    return;
  wire::Support& support = *supports_.message().mutable_support();
  support.set_echo(pre_vote.stamp());
  support.set_promised(promised);
  supports_.send(from);
}

void Election::on_support(Instant now, NodeId from, const wire::Support& support) {
  const auto asked = stamper_.read(now, support.echo());
  if (!asked || *asked < ballot_since_ || now - *asked >= kOwnerLeaseLength) return;
  supported_at_[from] = now;
  highest_ = std::max(highest_, support.promised());
}

std::optional<Election::Win> Election::take_win(Instant now) {
  const auto supported_at = [&](std::size_t seat) {
    const auto found = supported_at_.find(quorum_.members()[seat]);
    return found == supported_at_.end() ? kLongAgo : found->second;
  };
  if (cause_ == Cause::kNone || now >= quorum_.latest(supported_at) + kSupportLife) return std::nullopt;
  if (cause_ == Cause::kPlacement) {
    const Duration gap = std::clamp(2 * challenge_gap_.at(now), kFirstChallengeGap, kLongestChallengeGap);
    challenge_gap_.note(now, gap);
    next_challenge_ = now + gap;
  }
  Win win{highest_, explain(now), cause_ == Cause::kPlacement};
  supported_at_.clear();
  cause_ = Cause::kNone;
  deadline_ = kNever;
  return win;
}

std::string Election::explain(Instant now) const {
  const std::optional<NodeId> owner = watch_.owner();
  if (!owner) return "there was no owner";
  if (cause_ == Cause::kOwnBallot) return "its own last ballot had ended";
  if (watch_.is_leaving()) return to_string(*owner) + " is stopping";
  if (cause_ == Cause::kVacancy)
    return fmt::format("{} had been out of touch for {} ms", to_string(*owner),
                       (now - watch_.quiet_since()) / 1ms);
  if (watch_.placement() == 0) return to_string(*owner) + " reached no server quickly, or lacked changes";
  return fmt::format("the servers graded their paths to {} at {}, and those to this replica at {}",
                     to_string(*owner), watch_.placement(), fitness_.placement);
}

}  // namespace tidegate::lease
