#include "consensus/old_disks/restart_gate.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "consensus/old_disks/witness_quorum.h"

namespace tidegate::consensus {
namespace {

constexpr Duration kAskEvery = 25ms;

// A fence costs an election, so the other proof gets a head start, and a longer one under a live leader.
constexpr Duration kHeadStart = 100ms;
constexpr Duration kHeadStartUnderLeader = 400ms;

constexpr Duration kAnswerIsRecent = 500ms;

// Each founder writes its first command in a term of its own, below that of any leader.
static_assert(kMaxNodeIndex + 2 < kEpoch);

Message gate_ask(std::uint64_t nonce, NodeIndex asker, Term fence) {
  Message message;
  message.mutable_gate_ask()->set_nonce(nonce);
  message.mutable_gate_ask()->set_asker(asker);
  message.mutable_gate_ask()->set_fence(fence);
  return message;
}

}  // namespace

RestartGate::RestartGate(Instant now, const ReplicaOptions& options, Log& log, RaftAdapter& raft,
                         OrderlyStop& orderly_stop, Messenger& messenger)
    : options_(options),
      log_(log),
      raft_(raft),
      orderly_stop_(orderly_stop),
      messenger_(messenger),
      started_at_(now),
      ask_at_(now),
      fence_after_(now + kHeadStart) {
  for (const NodeId peer : options.peers) note_peer(peer.index);
  if (options.bootstrap && log.last_index() == 0) {
    for (const NodeId founder : options.bootstrap->replicas) voters_.insert(founder.index);
  }
  learn(describe_self());
}

wire::GateAnswer RestartGate::describe_self() const {
  wire::GateAnswer answer;
  answer.set_term(log_.term());
  answer.set_durable_term(log_.durable_term());
  set_position(answer.mutable_last(), log_.last());
  answer.set_leads(raft_.is_leader());
  *answer.mutable_members_position() = log_.members_entry(log_.last_index()).position();
  for (const Index up_to : {log_.last_index(), log_.stable()}) {
    const wire::MemberList members = log_.members(up_to);
    for (const NodeIndex voter : members.voters()) {
      if (!contains(answer.voters(), voter)) answer.add_voters(voter);
    }
  }
  answer.set_is_voter(contains(log_.members(log_.last_index()).voters(), messenger_.self()));
  *answer.mutable_witnesses() = log_.witnesses_entry(log_.last_index());
  return answer;
}

void RestartGate::on_ask(Instant now, NodeIndex from, const wire::GateAsk& ask) {
  if (ask.fence() > log_.term()) raft_.abstain_through(now, ask.fence());
  Message message;
  *message.mutable_gate_answer() = describe_self();
  message.mutable_gate_answer()->set_nonce(ask.nonce());
  message.mutable_gate_answer()->set_parted_at(orderly_stop_.on_gate_ask(now, from, ask.nonce()));
  messenger_.to_replica(from, std::move(message));
  for (const NodeIndex server : ask.relay_to())
    messenger_.to_server(server, gate_ask(ask.nonce(), from, ask.relay_fence()));
}

void RestartGate::on_answer(Instant now, NodeIndex from, const wire::GateAnswer& answer) {
  if (!has_questions() || answer.nonce() != options_.seed) return;
  orderly_stop_.on_gate_answer(from, answer.parted_at());
  peers_[from] = {answer, now};
  learn(answer);
  judge(now);
}

void RestartGate::on_testimony(Instant now, NodeId from, const wire::Testimony& testimony) {
  const bool direct = from.role == Role::kServer;
  if (testimony.ask().asker() != messenger_.self()) {
    if (!direct) return;
    Message relayed;
    *relayed.mutable_testimony() = testimony;
    relayed.mutable_testimony()->set_relayed_from(from.index);
    messenger_.to_replica(testimony.ask().asker(), std::move(relayed));
    return;
  }
  if (!has_questions() || testimony.ask().nonce() != options_.seed) return;
  const bool informed = testimony.uninformed() == 0;
  if (!informed && !testimony.restored()) return;
  const NodeIndex server = direct ? from.index : testimony.relayed_from();
  Evidence& evidence = testimonies_[server];
  evidence.term = std::max(evidence.term, testimony.term());
  if (informed) evidence.informed_term = std::max(evidence.informed_term.value_or(0), testimony.term());
  if (informed) orderly_stop_.on_informed_witness(server, testimony.term());
  evidence.position = std::max(evidence.position, position_of(testimony.position()));
  learn_witnesses(testimony.witnesses());
  judge(now);
}

void RestartGate::note_peer(NodeIndex peer) {
  if (has_questions() && peer != messenger_.self()) to_ask_.insert(peer);
}

void RestartGate::learn(const wire::GateAnswer& answer) {
  // Of two replicas with one member list, the one that knows it to be stable names fewer voters.
  const Position position = position_of(answer.members_position());
  const bool fewer =
      position.index != 0 && position == voters_position_ && answer.voters_size() < std::ssize(voters_);
  if (position > voters_position_ || fewer) {
    voters_position_ = position;
    voters_ = {answer.voters().begin(), answer.voters().end()};
  }
  for (const NodeIndex voter : voters_) note_peer(voter);
  learn_witnesses(answer.witnesses());
}

void RestartGate::learn_witnesses(const wire::ListEntry& entry) {
  if (position_of(entry.position()) <= witnesses_position_) return;
  witnesses_position_ = position_of(entry.position());
  witnesses_ = witness_set_of(entry);

  // A list from before the fence may bring terms that the fence does not clear.
  if (witnesses_position_.term < fence_) {
    fence_ = 0;
    replicas_fenced_ = false;
  }
}

void RestartGate::tick(Instant now) {
  if (now < next_deadline()) return;
  judge(now);
  ask_at_ = now + kAskEvery;
  if (has_questions()) ask();
}

void RestartGate::ask() {
  const Term witness_fence = replicas_fenced_ ? fence_ : 0;
  Message to_peers = gate_ask(options_.seed, messenger_.self(), fence_);
  to_peers.mutable_gate_ask()->set_relay_fence(witness_fence);
  for (const NodeIndex server : servers_to_ask()) {
    if (has_testified_informed(server, witness_fence)) continue;
    messenger_.to_server(server, gate_ask(options_.seed, messenger_.self(), witness_fence));
    if (!peers_.empty()) to_peers.mutable_gate_ask()->add_relay_to(server);
  }
  for (const NodeIndex peer : to_ask_) messenger_.to_replica(peer, to_peers);
}

void RestartGate::judge(Instant now) {
  if (passed_) return try_confirming(now);
  if (voters_.empty()) return;
  // A replica that has joined syncs when it votes, and a fence would undo that election.
  if (raft_.leader(now) || (min_log_ && fence_ == 0 && log_.awaiting_sync()))
    fence_after_ = now + kHeadStartUnderLeader;
  if (!awaits_sponsor()) try_replicas(now);
  if (!min_log_ || log_.last() < *min_log_) try_witnesses(now);
  if (min_log_ && log_.last() >= *min_log_) {
    passed_ = true;
    raft_.join(now, {});
    confirming_ = log_.term();
    try_confirming(now);
  }
}

void RestartGate::try_replicas(Instant now) {
  // Witnesses are not needed here, but are worth a moment: they notice when every disk is old.
  const bool expects_witnesses = !witnesses_.current().empty() && !leader_answered() && !witnesses_reached(0);
  if (expects_witnesses && now < started_at_ + kHeadStart) return;

  for (const NodeIndex voter : voters_) {
    if (voter != messenger_.self() && !peers_.contains(voter)) return;
  }
  const Position min_log = std::max(witnessed_position(), longest_log());
  const bool all_empty = log_.last_index() == 0 && voters_position_.index == 0;
  if (options_.bootstrap && !min_log_ && all_empty) found_region();
  join(now, min_log);
}

// The operator's word gives up what no running replica holds, and the order of their starts must not decide
// which those are. It cannot wait for good, as a replica without that word may be unable to lead.
bool RestartGate::awaits_latecomers(Instant now) {
  if (!options_.trust_disk) return false;
  if (latecomers_until_ == kNever && replicas_reached(now, 0))
    latecomers_until_ = now + options_.latecomers_wait;
  return now < latecomers_until_;
}

void RestartGate::try_witnesses(Instant now) {
  const bool is_patient = awaits_latecomers(now);
  if (fence_ == 0) {
    if (is_patient && count_replicas(now, 0) < voters_.size()) return;
    const Instant not_before =
        std::max(fence_after_, leader_answered() ? started_at_ + kHeadStartUnderLeader : now);
    if (now < not_before || voters_position_.index == 0 || !replicas_reached(now, 0) || !witnesses_agree(0)) {
      return;
    }
    // Far more than the elections that can pass unseen. The operator's word needs no confirming.
    fence_ = (highest_term() / kEpoch + 2) * kEpoch + (options_.trust_disk ? 1 : 0);
    raft_.abstain_through(now, fence_);
    ask_at_ = now;
  }
  if (!spread_fence(now)) return;
  if (awaits_sponsor()) orderly_stop_.revoke();
  if (!options_.trust_disk) return join(now, witnessed_position());
  // The last latecomer waits as long itself before it campaigns, and then needs time to win.
  join(now, now - 2 * options_.latecomers_wait < latecomers_until_ ? longest_log() : Position{});
}

void RestartGate::try_confirming(Instant now) {
  if (!raft_.has_unconfirmed_fence()) return;
  if (std::exchange(confirming_, log_.term()) != log_.term()) {
    // A list that was named long ago may never have become stable.
    voters_position_ = witnesses_position_ = {};
    to_ask_.clear();
    peers_.clear();
    learn(describe_self());
  }
  if (std::exchange(fence_, log_.term()) != log_.term()) replicas_fenced_ = false;
  if (spread_fence(now) || count_replicas(now, fence_) == voters_.size()) raft_.confirm_fence(now);
}

// Whether a majority of replicas, and then most witnesses, have synced it.
bool RestartGate::spread_fence(Instant now) {
  if (!replicas_fenced_) {
    if (!replicas_reached(now, fence_)) return false;
    replicas_fenced_ = true;
    ask_at_ = now;
  }
  return witnesses_agree(fence_);
}

void RestartGate::join(Instant now, Position min_log) {
  if (min_log_ && *min_log_ <= min_log) return;
  if (!min_log_) {
    raft_.abstain_through(now, highest_term());
    fence_after_ = now + kHeadStartUnderLeader;
  }
  min_log_ = min_log;
  raft_.join(now, min_log);
}

// Only once every founder has shown an empty log, so that a wiped replica cannot found the region again.
void RestartGate::found_region() {
  wire::MemberList members;
  for (const NodeIndex voter : voters_) members.add_voters(voter);
  wire::CommandBatch batch;
  batch.set_region(new_region_id(options_.seed));
  batch.add_items()->set_command(options_.bootstrap->first_command);
  log_.replace(1,
               {{1, EntryKind::kMembers, make_blob(members.SerializeAsString())},
                {Term{2} + messenger_.self(), EntryKind::kCommands, make_blob(batch.SerializeAsString())}});
  if (log_.term() < kEpoch) log_.set_vote(kEpoch, 0);
}

Term RestartGate::highest_term() const {
  Term term = log_.term();
  for (const auto& [index, peer] : peers_) term = std::max(term, peer.answer.term());
  for (const auto& [index, evidence] : testimonies_) term = std::max(term, evidence.term);
  return term;
}

// One that does not campaign may have a log that no candidate matches. Voters change only when enough of
// those that remain hold everything, so its log is not needed.
Position RestartGate::longest_log() const {
  Position longest;
  for (const auto& [index, peer] : peers_) {
    if (voters_.contains(index) && peer.answer.is_voter())
      longest = std::max(longest, position_of(peer.answer.last()));
  }
  return longest;
}

Position RestartGate::witnessed_position() const {
  Position position;
  for (const auto& [index, evidence] : testimonies_) position = std::max(position, evidence.position);
  return position;
}

bool RestartGate::has_testified(NodeIndex server, Term term) const {
  const auto found = testimonies_.find(server);
  return found != testimonies_.end() && found->second.term >= term;
}

bool RestartGate::has_testified_informed(NodeIndex server, Term term) const {
  const auto found = testimonies_.find(server);
  return found != testimonies_.end() && found->second.informed_term >= term;
}

std::set<NodeIndex> RestartGate::servers_to_ask() const {
  std::set<NodeIndex> servers = members_of(witnesses_);
  if (awaits_sponsor()) servers.insert(orderly_stop_.witnesses().begin(), orderly_stop_.witnesses().end());
  return servers;
}

bool RestartGate::witnesses_agree(Term term) const {
  const auto testified = [&](NodeIndex server) { return has_testified(server, term); };
  if (awaits_sponsor() && !std::ranges::all_of(servers_to_ask(), testified)) return false;
  return options_.trust_disk || witnesses_reached(term);
}

bool RestartGate::witnesses_reached(Term term) const {
  return most_of(
      witnesses_, [&](NodeIndex server) { return has_testified(server, term); },
      [&](NodeIndex server) { return has_testified_informed(server, term); });
}

std::size_t RestartGate::count_replicas(Instant now, Term term) const {
  const auto reached = [&](NodeIndex voter) {
    if (voter == messenger_.self()) return log_.durable_term() >= term;
    const auto peer = peers_.find(voter);
    return peer != peers_.end() && now < peer->second.heard_at + kAnswerIsRecent &&
           peer->second.answer.durable_term() >= term;
  };
  return std::ranges::count_if(voters_, reached);
}

bool RestartGate::replicas_reached(Instant now, Term term) const {
  return 2 * count_replicas(now, term) > voters_.size();
}

bool RestartGate::has_heard_majority() const {
  const std::size_t answers = std::ranges::count_if(
      voters_, [&](NodeIndex voter) { return peers_.contains(voter) || voter == messenger_.self(); });
  return 2 * answers > voters_.size();
}

bool RestartGate::knows_longer_log() const {
  return std::ranges::any_of(voters_, [&](NodeIndex voter) {
    const auto peer = peers_.find(voter);
    return peer != peers_.end() && log_.last() < position_of(peer->second.answer.last());
  });
}

bool RestartGate::leader_answered() const {
  return std::ranges::any_of(peers_, [](const auto& peer) { return peer.second.answer.leads(); });
}

std::string RestartGate::problem() const {
  if (!has_questions()) return {};
  if (passed_)
    return "no leader can be elected until every replica, or a majority and most of the servers, answer";
  if (voters_.empty()) return "the data directory is empty, and no other replica has answered with a region";
  if (min_log_) {
    return absl::StrCat("catching up: the log ends at entry ", log_.last_index(),
                        ", and others have seen entry ", min_log_->index, hint_at_loss());
  }
  if (const std::optional<NodeIndex> sponsor = orderly_stop_.awaited_sponsor())
    return absl::StrCat(
        "waiting up to five minutes for a", *sponsor,
        ", which saw this replica stop, or for a majority of replicas and every server that ran with them",
        silent_witnesses());
  std::string silent;
  for (const NodeIndex voter : voters_) {
    if (voter != messenger_.self() && !peers_.contains(voter))
      absl::StrAppend(&silent, silent.empty() ? "a" : ", a", voter);
  }
  if (silent.empty()) return "checking that the disk is not old";
  if (options_.trust_disk && !has_heard_majority())
    return absl::StrCat(
        "--trust-disk takes a majority. Start more of these with it, on an empty directory if the disk is "
        "lost: ",
        silent);
  if (options_.trust_disk)
    return absl::StrCat("about to give up the changes that only these may hold, unless they start: ", silent);
  return absl::StrCat("cannot rule out an old disk: waiting for ", silent,
                      ", or for a majority of replicas and most of the servers that ran with them (three "
                      "quarters, if they have restarted)",
                      silent_witnesses());
}

std::string RestartGate::hint_at_loss() const {
  const Position held = std::max(log_.last(), longest_log());
  for (const auto& [server, evidence] : testimonies_) {
    if (evidence.position <= held || leader_answered()) continue;
    return absl::StrCat("; no replica in reach holds what s", server,
                        " has seen, so start one on a newer disk, or see docs/recovery.md");
  }
  return {};
}

std::string RestartGate::silent_witnesses() const {
  constexpr int kMostNamed = 16;
  std::string names;
  int count = 0;
  for (const NodeIndex server : servers_to_ask()) {
    if (!has_testified(server, 0) && ++count <= kMostNamed) absl::StrAppend(&names, " s", server);
  }
  if (count > kMostNamed) absl::StrAppend(&names, " and ", count - kMostNamed, " more");
  return count == 0 ? "" : "; of those, there is no word from" + names;
}

}  // namespace tidegate::consensus
