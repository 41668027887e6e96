#include "consensus/raft/libraft.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <string>

#include "base/check.h"

// raft.h asserts that unused fields cover new ones, with unnamed types that C++ does not allow in sizeof.
#pragma push_macro("static_assert")
#define static_assert(...)  // NOLINT
extern "C" {
#include <raft.h>
}
#pragma pop_macro("static_assert")

namespace tidegate::consensus {
namespace {

// The version of each message that has every field.
constexpr unsigned char kMessageVersion = 2;

// Entries that a follower may have been sent and not acknowledged.
constexpr unsigned kMaxEntriesInFlight = 256;

void expect_success(int code) { check(code == 0, "libraft accepts what the adapter lets through"); }

NodeIndex replica_of(raft_id id) { return static_cast<NodeIndex>(id - 1); }

// The caller owns the result. Addresses are only names: the transport knows the real ones.
raft_configuration configuration_of(const wire::MemberList& members) {
  raft_configuration configuration;
  raft_configuration_init(&configuration);
  // In order of id: when a list keeps its length, a leader keeps each follower's progress by its place in it.
  std::map<NodeIndex, int> roles;
  for (const NodeIndex voter : members.voters()) roles[voter] = RAFT_VOTER;
  for (const NodeIndex learner : members.learners()) roles[learner] = RAFT_STANDBY;
  for (const auto& [replica, role] : roles) {
    const std::string name = std::to_string(replica);
    expect_success(raft_configuration_add(&configuration, LibRaft::raft_id_of(replica), name.c_str(), role));
  }
  return configuration;
}

raft_snapshot_metadata snapshot_metadata(const Log& log) {
  const Position snapshot = log.snapshot();
  return {.index = snapshot.index,
          .term = snapshot.term,
          .configuration = configuration_of(log.members(snapshot.index)),
          .configuration_index = log.members_entry(snapshot.index).position().index()};
}

// Entries as libraft wants them. It reads the data of member lists only, so no other is passed.
class RaftEntries {
 public:
  RaftEntries() = default;
  RaftEntries(const RaftEntries&) = delete;
  RaftEntries& operator=(const RaftEntries&) = delete;
  ~RaftEntries() {
    for (const raft_entry& entry : entries_) {
      if (entry.type == RAFT_CHANGE) raft_free(entry.buf.base);
    }
    if (batch_ != nullptr) raft_free(batch_);
  }

  void add(const Entry& entry) {
    if (batch_ == nullptr) batch_ = raft_malloc(1);
    raft_entry& added = entries_.emplace_back(raft_entry{entry.term, RAFT_COMMAND, {}, batch_});
    if (entry.kind != EntryKind::kMembers) return;
    wire::MemberList members;
    check(members.ParseFromString(*entry.data), "a member list in the log parses");
    raft_configuration configuration = configuration_of(members);
    added.type = RAFT_CHANGE;
    expect_success(raft_configuration_encode(&configuration, &added.buf));
    raft_configuration_close(&configuration);
  }

  // libraft frees the batch of an append from which it takes nothing.
  void freed_by_libraft() { batch_ = nullptr; }

  raft_entry* data() { return entries_.data(); }
  [[nodiscard]] unsigned size() const { return static_cast<unsigned>(entries_.size()); }

 private:
  std::vector<raft_entry> entries_;
  void* batch_ = nullptr;
};

// Every message but an append.
void to_raft(const Message& in, raft_message& out) {
  if (in.has_append_result()) {
    const auto& result = in.append_result();
    out.type = RAFT_APPEND_ENTRIES_RESULT;
    out.append_entries_result = {kMessageVersion, result.term(), result.rejected(), result.last_index()};
  } else if (in.has_vote()) {
    const auto& vote = in.vote();
    out.type = RAFT_REQUEST_VOTE;
    out.request_vote = {kMessageVersion,    vote.term(),           out.server_id,  vote.last().index(),
                        vote.last().term(), vote.disrupt_leader(), vote.pre_vote()};
  } else if (in.has_vote_result()) {
    const auto& result = in.vote_result();
    out.type = RAFT_REQUEST_VOTE_RESULT;
    out.request_vote_result = {kMessageVersion, result.term(), result.granted(), result.pre_vote()};
  } else {
    const auto& order = in.timeout_now();
    out.type = RAFT_TIMEOUT_NOW;
    out.timeout_now = {0, order.term(), order.last().index(), order.last().term()};
  }
}

RaftOutput::Send from_raft(const raft_message& in) {
  RaftOutput::Send send{.to = replica_of(in.server_id)};
  switch (in.type) {
    case RAFT_APPEND_ENTRIES: {
      auto* append = send.message.mutable_append();
      append->set_term(in.append_entries.term);
      set_position(append->mutable_previous(),
                   {in.append_entries.prev_log_term, in.append_entries.prev_log_index});
      send.entry_count = in.append_entries.n_entries;
      break;
    }
    case RAFT_APPEND_ENTRIES_RESULT: {
      auto* result = send.message.mutable_append_result();
      result->set_term(in.append_entries_result.term);
      result->set_rejected(in.append_entries_result.rejected);
      result->set_last_index(in.append_entries_result.last_log_index);
      break;
    }
    case RAFT_REQUEST_VOTE: {
      auto* vote = send.message.mutable_vote();
      vote->set_term(in.request_vote.term);
      set_position(vote->mutable_last(), {in.request_vote.last_log_term, in.request_vote.last_log_index});
      vote->set_pre_vote(in.request_vote.pre_vote);
      vote->set_disrupt_leader(in.request_vote.disrupt_leader);
      break;
    }
    case RAFT_REQUEST_VOTE_RESULT: {
      auto* result = send.message.mutable_vote_result();
      result->set_term(in.request_vote_result.term);
      result->set_granted(in.request_vote_result.vote_granted);
      result->set_pre_vote(in.request_vote_result.pre_vote);
      break;
    }
    case RAFT_INSTALL_SNAPSHOT: {
      auto* offer = send.message.mutable_snapshot_offer();
      offer->set_term(in.install_snapshot.term);
      set_position(offer->mutable_position(),
                   {in.install_snapshot.last_term, in.install_snapshot.last_index});
      break;
    }
    case RAFT_TIMEOUT_NOW:
      check(false, "libraft is never asked to transfer leadership");
  }
  return send;
}

raft_event event_of(raft_event_type type) {
  raft_event event;
  std::memset(&event, 0, sizeof event);
  event.type = type;
  return event;
}

}  // namespace

LibRaft::LibRaft(Instant now, NodeIndex self, std::uint32_t seed, Duration resend_after, Log& log)
    : log_(log), origin_(now), raft_(std::make_unique<raft>()) {
  expect_success(raft_init(raft_.get(), nullptr, nullptr, raft_id_of(self), std::to_string(self).c_str()));
  raft_seed(raft_.get(), seed);
  raft_set_pre_vote(raft_.get(), true);
  raft_set_heartbeat_timeout(raft_.get(), static_cast<unsigned>(resend_after / 1ms));

  // libraft offers a snapshot once. After a newer one it ignores the follower's refusals until this has
  // passed.
  raft_set_install_snapshot_timeout(raft_.get(), static_cast<unsigned>(4 * resend_after / 1ms));
  raft_set_max_inflight_entries(raft_.get(), kMaxEntriesInFlight);
  start(now);
}

LibRaft::~LibRaft() { raft_close(raft_.get(), nullptr); }

void LibRaft::start(Instant now) {
  RaftEntries entries;
  // libraft prints the first and last terms into a buffer that those after a recovery overflow, whether or
  // not anybody reads it. So it starts with the terms numbered from one, and is then given the real ones.
  Term rank = 0;
  for (Index index = log_.first_index(); index <= log_.last_index(); ++index) {
    const Entry& entry = log_.at(index);
    if (rank == 0 || entry.term != log_.at(index - 1).term) ++rank;
    entries.add({rank, entry.kind, entry.data});
  }
  raft_snapshot_metadata metadata{};
  raft_event event = event_of(RAFT_START);
  event.start = {log_.term(), log_.voted_for(), nullptr, log_.first_index(), entries.data(), entries.size()};
  if (log_.snapshot().index != 0) {
    metadata = snapshot_metadata(log_);
    event.start.metadata = &metadata;
  }
  // Under its own id, a sole voter would make itself leader here.
  const raft_id id = std::exchange(raft_->id, raft_id_of(kMaxNodeIndex));
  step(now, event);
  raft_->id = id;
  raft_trail& trail = raft_->trail;
  for (unsigned at = trail.front; at != trail.back; at = (at + 1) % trail.size)
    trail.records[at].term = log_.at(trail.records[at].index).term;
}

bool LibRaft::step(Instant now, raft_event& event, std::span<const Entry> offered, Index offered_from) {
  event.time = millis(now);
  raft_update update{};
  expect_success(raft_step(raft_.get(), &event, &update));

  log_.set_vote(raft_current_term(raft_.get()), raft_voted_for(raft_.get()));
  const bool appended = (update.flags & (RAFT_UPDATE_ENTRIES)) != 0;
  if (appended && offered.empty()) {
    // A new leader's own barrier.
    raft_free(update.entries.batch->buf.base);
    log_.replace(update.entries.index, {Entry{log_.term(), EntryKind::kBarrier, make_blob({})}});
  } else if (appended) {
    const auto taken = offered.subspan(update.entries.index - offered_from);
    log_.replace(update.entries.index, {taken.begin(), taken.end()});
  }
  for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
    output_.sends.push_back(from_raft(message));
  }
  if (event.type != RAFT_CONFIGURATION) confirm_members(now);
  return appended;
}

// libraft leaves it to its caller to say that a member list has been committed.
void LibRaft::confirm_members(Instant now) {
  const Index index = raft_->configuration_uncommitted_index;
  if (state() != State::kLeader || index == 0 || index > commit_index()) return;
  raft_event event = event_of(RAFT_CONFIGURATION);
  event.configuration = {index, configuration_of(log_.members(index))};
  step(now, event);
}

void LibRaft::receive(Instant now, NodeIndex from, const Message& message) {
  const std::string name = std::to_string(from);
  raft_message converted{};
  converted.server_id = raft_id_of(from);
  converted.server_address = name.c_str();
  raft_event event = event_of(RAFT_RECEIVE);
  event.receive.message = &converted;
  if (message.has_append()) {
    receive_append(now, event, message.append());
  } else {
    to_raft(message, converted);
    step(now, event);
  }
}

void LibRaft::receive_append(Instant now, raft_event& event, const wire::RaftAppend& append) {
  std::vector<Entry> offered;
  RaftEntries entries;
  for (const auto& entry : append.entries()) {
    entries.add(offered.emplace_back(
        Entry{entry.term(), static_cast<EntryKind>(entry.kind()), make_blob(entry.data())}));
  }
  const Position previous = position_of(append.previous());
  event.receive.message->type = RAFT_APPEND_ENTRIES;
  event.receive.message->append_entries = {0, append.term(),  previous.index, previous.term,
                                           0, entries.data(), entries.size()};
  if (!step(now, event, offered, previous.index + 1)) entries.freed_by_libraft();
}

void LibRaft::receive_as_voter(Instant now, NodeIndex from, const Message& message) {
  if (raft_role(raft_.get()) == RAFT_VOTER || state() != State::kFollower) {
    receive(now, from, message);
    return;
  }
  wire::MemberList alone;
  alone.add_voters(replica_of(raft_->id));
  raft_configuration configuration = configuration_of(alone);
  std::swap(configuration, raft_->configuration);
  receive(now, from, message);
  std::swap(configuration, raft_->configuration);
  raft_configuration_close(&configuration);
}

void LibRaft::time_out(Instant now) {
  raft_event event = event_of(RAFT_TIMEOUT);
  step(now, event);
}

void LibRaft::submit(Instant now, Entry entry) {
  RaftEntries entries;
  entries.add(entry);
  raft_event event = event_of(RAFT_SUBMIT);
  event.submit = {entries.data(), entries.size()};
  step(now, event, {&entry, 1}, log_.last_index() + 1);
}

void LibRaft::persisted(Instant now, Index index) {
  raft_event event = event_of(RAFT_PERSISTED_ENTRIES);
  event.persisted_entries.index = index;
  step(now, event);
}

void LibRaft::snapshot_taken(Instant now) {
  raft_event event = event_of(RAFT_SNAPSHOT);
  event.snapshot = {snapshot_metadata(log_),
                    static_cast<unsigned>(log_.snapshot().index + 1 - log_.first_index())};
  step(now, event);
}

void LibRaft::set_election_timeout(Duration timeout) {
  const auto milliseconds = static_cast<unsigned>(timeout / 1ms);
  if (milliseconds != raft_->election_timeout) raft_set_election_timeout(raft_.get(), milliseconds);
}

void LibRaft::set_follower_timeout(Duration timeout) {
  raft_->follower_state.randomized_election_timeout = static_cast<unsigned>(timeout / 1ms);
}

void LibRaft::restart_election_timer(Instant now) { raft_->election_timer_start = millis(now); }

void LibRaft::return_to_pre_vote() {
  raft_->candidate_state.in_pre_vote = true;
  raft_->candidate_state.disrupt_leader = false;
}

void LibRaft::lower_commit_index(Index at_most) {
  raft_->commit_index = std::min<Index>(raft_->commit_index, at_most);
}

LibRaft::State LibRaft::state() const {
  if (raft_->state == RAFT_LEADER) return State::kLeader;
  if (raft_->state != RAFT_CANDIDATE) return State::kFollower;
  return raft_->candidate_state.in_pre_vote ? State::kPreCandidate : State::kCandidate;
}

Instant LibRaft::deadline() const {
  return origin_ + static_cast<std::int64_t>(raft_timeout(raft_.get())) * 1ms;
}

Index LibRaft::commit_index() const { return raft_commit_index(raft_.get()); }

Index LibRaft::stored_index() const { return raft_->last_stored; }

Index LibRaft::match_index(NodeIndex replica) const {
  raft_index index = 0;
  return raft_match_index(raft_.get(), raft_id_of(replica), &index) == 0 ? index : 0;
}

std::uint64_t LibRaft::millis(Instant now) const { return static_cast<std::uint64_t>((now - origin_) / 1ms); }

}  // namespace tidegate::consensus
