#include "lease/outage/proof_seeker.h"

#include <algorithm>

#include "base/spread.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

constexpr std::size_t kWindow = 3;
constexpr std::size_t kMinCandidates = 9;

// Leaves time to wake another collector, and for it to poll, before the proof runs out.
constexpr Duration kLowProof = kPledgeLength / 2;

// A pledge loses up to a poll's gap at the collector, and a round trip on each of its two ways. What is left
// must cover a debt for a part of each gap between proofs.
constexpr Duration kAging = kPledgeGap * 3 / 2;

// Where nearly every pledge is needed, nearly every poll loses one.
constexpr Duration kLostPoll = kPledgeGap;

// Those of one window lie far apart in the roster, because neighbours tend to fail together.
std::vector<NodeId> spread_out(const std::vector<NodeId>& servers, std::size_t count) {
  std::vector<Placed> placed;
  placed.reserve(servers.size());
  for (const NodeId server : servers) placed.push_back({.id = server});
  const std::vector<NodeId> spread = pick_spread(placed, count);
  const std::size_t windows = (spread.size() + kWindow - 1) / kWindow;
  std::vector<NodeId> picked;
  for (std::size_t window = 0; window < windows; ++window) {
    for (std::size_t i = window; i < spread.size(); i += windows) picked.push_back(spread[i]);
  }
  return picked;
}

}  // namespace

// There are more candidates than servers that may be dead, and the zones take turns.
void ProofSeeker::roster_changed() {
  const Roster& roster = context_.roster;
  const std::size_t count = std::max(kMinCandidates, roster.tolerated_dead() + 1 + kWindow);
  std::vector<std::vector<NodeId>> picked;
  for (const std::vector<NodeId>& group : roster.groups()) picked.push_back(spread_out(group, count));
  candidates_.clear();
  for (std::size_t turn = 0; turn < count; ++turn) {
    for (const std::vector<NodeId>& group : picked) {
      if (turn < group.size()) candidates_.push_back(group[turn]);
    }
  }
  proof_ = {};
  favourite_.reset();
}

void ProofSeeker::version_changed() {
  proof_.advance(context_.version);
  publish();
}

void ProofSeeker::want_to_owe(Instant now, Duration debt) {
  if (debt + kAging <= kLongestPledge) debt_.note(now, debt);
}

void ProofSeeker::on_proof(Instant now, NodeId from, const wire::Pledges& proof) {
  const auto asked = context_.stamper.read(now, proof.echo());
  if (!asked || proof.roster_version() != context_.roster.version()) return;
  last_answer_ = now;
  round_trip_.note(now, std::min(now - *asked, kQuickRoundTrip));
  const Instant until = holds_until(*asked, proof.hold_us());
  if (until <= proof_.passed()) return;
  // The even share takes over a debt from the alone rate only if it is held long enough to pay it.
  const bool alone = now >= std::max(proof_.passed(), context_.terms.lease_until + kGraceLength);
  if (alone && until < now + kPledgeGap) return;
  if (proof_.passed() - now < kLowProof) favourite_ = from;
  proof_.offer(std::max(proof.version(), context_.least_version), until, context_.version);
  publish();
}

// A full link delays answers by longer than the vouches last, and unevenly. The rest must bridge that, as the
// polls that a search sets off would keep the link full.
void ProofSeeker::rest_while_vouched(Instant now, const wire::HeartbeatAnswer& answer) {
  const auto beat = context_.stamper.read(now, answer.echo());
  if (!beat) return;
  answer_delay_ = std::min(now - *beat, answer_delay_ + kHurriedGap);
  const Duration leased_for = micros(answer.vouched_us()) - kPledgeDelay;
  if (leased_for <= 0s || now < proof_.passed()) return;
  const Duration slack = std::clamp<Duration>(2 * (answer_delay_ - kMaxRoundTrip), 0s, kLongestPledge);
  next_request_ = std::max(next_request_, *beat + leased_for + answer_delay_ + slack);
}

void ProofSeeker::publish() {
  context_.proved_headless_until = std::max(context_.proved_headless_until, proof_.passed());
  context_.terms.headless_until = std::max(context_.terms.headless_until, proof_.passed());
}

void ProofSeeker::tick(Instant now) {
  if (now < next_request_) return;
  const Duration left = proof_.passed() - now;
  const bool running_out = left > 0s && left < kLowProof;
  next_request_ = now + (running_out ? kPledgeGap / 2 : kPledgeGap);
  wire::PledgeRequest& request = *sender_.message().mutable_proof_request();
  request.set_stamp(context_.stamper.stamp(now));
  request.set_outage_version(context_.outage_version);
  const Duration wanted = debt_.at(now) + kAging + kLostPoll + 2 * round_trip_.at(now);
  // Where no proof is to be had, longer pledges would only delay the vouches.
  request.set_wanted_us(left > 0s && wanted > kPledgeLength ? to_wire(wanted) : 0);
  if (left <= 0s) favourite_.reset();
  if (favourite_) sender_.send(*favourite_);
  if (left < kLowProof) search(now);
}

void ProofSeeker::search(Instant now) {
  const bool fresh_search = now - last_search_ > 2 * kPledgeGap;
  const bool unanswered = now - std::max(window_opened_, last_answer_) >= 2 * kPledgeGap;
  const bool fruitless = now - window_opened_ >= kPledgeLength;
  if (fresh_search || unanswered || fruitless) {
    window_ = fresh_search ? 0 : window_ + kWindow;
    window_opened_ = now;
  }
  last_search_ = now;
  for (std::size_t i = 0; i < std::min(kWindow, candidates_.size()); ++i) {
    const NodeId candidate = candidates_[(window_ + i) % candidates_.size()];
    if (candidate != favourite_) sender_.send(candidate);
  }
}

}  // namespace tidegate::lease
