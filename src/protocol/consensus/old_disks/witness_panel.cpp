#include "consensus/old_disks/witness_panel.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/spread.h"
#include "consensus/old_disks/saved_changes.h"
#include "consensus/old_disks/witness_quorum.h"

namespace tidegate::consensus {
namespace {

constexpr std::size_t kMaxWitnesses = 128;

// Every server is polled, to learn which are alive. A larger fleet is polled more slowly, at the same cost.
constexpr Duration kPollEvery = 200ms;
constexpr int kMissedPollsWhenDead = 4;

// Bounds the claims to 10,000 a second, however fast changes come.
constexpr Duration kPausePerClaim = 100us;
constexpr Duration kRepeatClaimAfter = 40ms;

constexpr Duration kRestLasts = 10min;

bool has_saved(const Log& log, const wire::SavedChange& change) {
  const std::uint64_t digest = digest_of(log, change.position().index());
  return log.holds(position_of(change.position())) &&
         (digest == change.digest() || digest == 0 || change.digest() == 0);
}

}  // namespace

void RestingServers::add(Instant now, NodeIndex server) { since_[server] = now; }

bool RestingServers::contains(Instant now, NodeIndex server) const {
  const auto found = since_.find(server);
  return found != since_.end() && now < found->second + kRestLasts;
}

WitnessPanel::WitnessPanel(Instant now, const Log& log, Messenger& messenger)
    : log_(log), messenger_(messenger), started_at_(now), poll_every_(kPollEvery), poll_at_(now) {}

void WitnessPanel::on_testimony(Instant now, NodeIndex server, const wire::Testimony& testimony,
                                std::uint64_t next_round) {
  if (testimony.term() != log_.term()) return;
  check_stable(server, testimony);
  Server& state = servers_[server];
  state.set_position = position_of(testimony.witnesses().position());
  if (testimony.uninformed() != state.uninformed) {
    state.uninformed = testimony.uninformed();
    state.inform_after_round = next_round;
    informs_due_ |= state.uninformed != 0;
  }
  if (state.uninformed != 0) return;
  state.answered_at = now;

  // A witness must be able to lead a gate to the set that came with its position.
  const Position position = position_of(testimony.position());
  if (position.term == log_.term() && position.index <= log_.last_index() &&
      state.set_position == position_of(log_.witnesses_entry(position.index).position())) {
    state.witnessed = std::max(state.witnessed, position.index);
  }
}

void WitnessPanel::find_last_saved() {
  Index index = log_.stable();
  while (index > log_.snapshot().index && log_.at(index).kind != EntryKind::kCommands) --index;
  set_position(last_saved_.mutable_position(), log_.position_at(index));
  last_saved_.set_digest(digest_of(log_, index));
}

// A snapshot that has replaced entries which were not looked at may hold a change at its very end.
Position WitnessPanel::last_change(Index committed) {
  for (Index index = committed; index > looked_through_; --index) {
    if (index >= log_.first_index() && !is_change(log_, index)) continue;
    last_change_ = index >= log_.first_index() ? log_.position_at(index) : log_.snapshot();
    break;
  }
  looked_through_ = std::max(looked_through_, committed);
  return last_change_;
}

void WitnessPanel::check_stable(NodeIndex server, const wire::Testimony& testimony) {
  const bool given_up = testimony.stable().position().term() / kTermStretch < log_.term() / kTermStretch;
  servers_[server].agrees = given_up || has_saved(log_, testimony.stable());
  if (servers_[server].agrees) {
    ahead_.erase(server);
    return;
  }
  ahead_.insert(server);
  const auto is_ahead = [&](NodeIndex index) { return ahead_.contains(index); };
  loss_is_proved_ |= !testimony.stable_from_disk() || most_of(set_, is_ahead, is_ahead);
}

std::set<NodeIndex> WitnessPanel::witnesses_of_loss() const {
  return loss_is_proved_ ? ahead_ : std::set<NodeIndex>{};
}

void WitnessPanel::tick(Instant now, const Region& region, Index committed, Instant needed_at,
                        std::uint64_t confirmed_round) {
  if (const wire::ListEntry& entry = log_.witnesses_entry(committed);
      entry.position().index() != set_entry_.position().index()) {
    set_entry_ = entry;
    set_ = witness_set_of(entry);
  }
  if (now >= poll_at_) {
    find_last_saved();
    for (const RosterEntry& server : region.servers) claim(server.id.index, committed, confirmed_round);
    poll_every_ = kPollEvery * static_cast<int>(1 + region.servers.size() / kMaxWitnesses);
    poll_at_ = now + poll_every_;
  }
  if (std::exchange(informs_due_, false)) {
    for (const auto& [index, server] : servers_) {
      if (server.uninformed == 0 || server.inform_after_round == 0) continue;
      if (confirmed_round >= server.inform_after_round) {
        claim(index, committed, confirmed_round);
      } else {
        informs_due_ = true;
      }
    }
  }
  const auto claim_at = [&] {
    const Duration pause = committed > claimed_ ? kPausePerClaim * set_.current_size() : kRepeatClaimAfter;
    return std::max(needed_at, claimed_at_ + pause);
  };
  if (now >= claim_at()) claim_from_set(now, committed, confirmed_round);
  deadline_ = std::min(poll_at_, claim_at());
}

void WitnessPanel::claim_from_set(Instant now, Index committed, std::uint64_t confirmed_round) {
  for (const NodeIndex index : members_of(set_)) {
    if (witnessed_by(index) < committed) claim(index, committed, confirmed_round);
  }
  claimed_ = committed;
  claimed_at_ = now;
}

void WitnessPanel::claim(NodeIndex index, Index committed, std::uint64_t confirmed_round) {
  Server& server = servers_[index];
  Message message;
  wire::WitnessClaim& claim = *message.mutable_claim();
  claim.set_term(log_.term());
  set_position(claim.mutable_committed(), log_.position_at(committed));
  set_position(claim.mutable_last_change(), last_change(committed));
  if (server.agrees) *claim.mutable_stable() = last_saved_;
  if (server.set_position != position_of(set_entry_.position())) *claim.mutable_witnesses() = set_entry_;

  // Confirmed after the server started, this leader has all that the server can have forgotten.
  if (server.uninformed != 0 && confirmed_round >= server.inform_after_round) {
    claim.set_informs(server.uninformed);
    *claim.mutable_witnesses() = set_entry_;
    server.inform_after_round = 0;
  }
  messenger_.to_server(index, std::move(message));
}

Index WitnessPanel::witnessed_by(NodeIndex index) const {
  const auto server = servers_.find(index);
  return server == servers_.end() ? 0 : server->second.witnessed;
}

Index WitnessPanel::witnessed() const {
  std::set<Index, std::greater<>> candidates;
  for (const NodeIndex index : set_.current()) candidates.insert(witnessed_by(index));
  for (const NodeIndex index : set_.previous()) candidates.insert(witnessed_by(index));
  for (const Index candidate : candidates) {
    if (half_of(set_, [&](NodeIndex index) { return witnessed_by(index) >= candidate; })) return candidate;
  }
  return 0;
}

bool WitnessPanel::is_alive(Instant now, NodeIndex index) const {
  const auto server = servers_.find(index);
  return server != servers_.end() && now < server->second.answered_at + poll_every_ * kMissedPollsWhenDead;
}

bool WitnessPanel::has_quorum(Instant now) const {
  return half_of(set_, [&](NodeIndex index) { return is_alive(now, index); });
}

std::optional<wire::WitnessSet> WitnessPanel::next_set(Instant now, const Region& region,
                                                       const RestingServers& resting) const {
  const wire::WitnessSet newest = witness_set_of(log_.witnesses_entry(log_.last_index()));
  wire::WitnessSet next;
  // A new leader has not heard from anybody yet, which is no reason to drop them.
  const bool too_early = now < started_at_ + poll_every_ * kMissedPollsWhenDead;
  // Replicas that have all restarted can then tell without an election what was acknowledged.
  next.set_required(log_.is_disk_slow(now) && (has_quorum(now) || (too_early && newest.required())));
  if (newest.joint()) {
    *next.mutable_current() = newest.current();
    return next;
  }
  std::vector<Placed> alive;
  for (const RosterEntry& server : region.servers) {
    const NodeIndex index = server.id.index;
    if (is_alive(now, index) || resting.contains(now, index) ||
        (too_early && contains(newest.current(), index)))
      alive.push_back({server.id, server.zone});
  }
  for (const NodeId server : pick_spread(alive, kMaxWitnesses)) next.add_current(server.index);
  if (alive.empty() || std::ranges::equal(next.current(), newest.current())) {
    *next.mutable_current() = newest.current();
    return next.required() == newest.required() ? std::nullopt : std::optional(next);
  }
  next.set_joint(true);
  *next.mutable_previous() = newest.current();
  return next;
}

}  // namespace tidegate::consensus
