// One test for each fault of libraft that the adapter works around.
#include "consensus/raft/raft_adapter.h"

#include <gtest/gtest.h>

#include <deque>

namespace tidegate::consensus {
namespace {

constexpr Term kTerm = 5;

Entry members(std::initializer_list<NodeIndex> voters, std::initializer_list<NodeIndex> learners = {},
              Term term = 1) {
  wire::MemberList list;
  list.mutable_voters()->Add(voters.begin(), voters.end());
  list.mutable_learners()->Add(learners.begin(), learners.end());
  return {term, EntryKind::kMembers, make_blob(list.SerializeAsString())};
}

Entry command(Term term, std::size_t bytes = 1) {
  return {term, EntryKind::kCommands, make_blob(std::string(bytes, 'x'))};
}

Message append(Term term, Position previous, const std::vector<Entry>& entries = {}, Index stable = 0) {
  Message message;
  message.mutable_append()->set_term(term);
  message.mutable_append()->set_stable(stable);
  set_position(message.mutable_append()->mutable_previous(), previous);
  for (const Entry& entry : entries) {
    auto* added = message.mutable_append()->add_entries();
    added->set_term(entry.term);
    added->set_kind(static_cast<std::uint32_t>(entry.kind));
    added->set_data(*entry.data);
  }
  return message;
}

Message result(Term term, Index last_index, Index rejected = 0) {
  Message message;
  message.mutable_append_result()->set_term(term);
  message.mutable_append_result()->set_last_index(last_index);
  message.mutable_append_result()->set_rejected(rejected);
  return message;
}

Message vote(Term term, Position last, bool pre_vote) {
  Message message;
  message.mutable_vote()->set_term(term);
  message.mutable_vote()->set_pre_vote(pre_vote);
  set_position(message.mutable_vote()->mutable_last(), last);
  return message;
}

Message grant(Term term, bool pre_vote) {
  Message message;
  message.mutable_vote_result()->set_term(term);
  message.mutable_vote_result()->set_granted(true);
  message.mutable_vote_result()->set_pre_vote(pre_vote);
  return message;
}

// Replica 0, with the test as its peers and its disk.
class RaftAdapterTest : public testing::Test, Outbox, Disk {
 protected:
  void begin(std::vector<Entry> entries, Position min_log = {}) {
    log = std::make_unique<Log>(DiskContents{.state = {.term = kTerm}, .entries = std::move(entries)},
                                wire::SnapshotHeader{}, static_cast<Disk&>(*this));
    raft = std::make_unique<RaftAdapter>(1, *log, messenger);
    raft->join(now, min_log);
    sync();
  }

  void sync() {
    log->flush(now);
    if (written_) std::exchange(written_, nullptr)(now, absl::OkStatus());
    raft->tick(now);
  }

  void wait(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) sync();
  }

  // Returns the last message that this causes, if any.
  Message deliver(NodeIndex from, const Message& message) {
    sent.clear();
    raft->receive(now, from, message);
    sync();
    return sent.empty() ? Message{} : sent.back();
  }

  void campaign() {
    while (!raft->is_candidate()) wait(1ms);
    deliver(1, grant(log->term() + 1, true));
  }

  void lead() {
    campaign();
    deliver(1, grant(log->term(), false));
    ASSERT_TRUE(raft->is_leader());
  }

  Instant now{1h};
  Messenger messenger{allocator_id(0), *this};
  std::unique_ptr<Log> log;
  std::unique_ptr<RaftAdapter> raft;
  std::deque<Message> sent;

 private:
  void send(NodeId, const wire::Envelope& message) override { sent.push_back(message.consensus()); }
  void write(DiskWrite, Done done) override { written_ = std::move(done); }
  void save_snapshot(Blob, Done) override { ADD_FAILURE(); }
  void load_snapshot(Loaded) override { ADD_FAILURE(); }
  void offload(std::function<absl::Status()>, Done) override { ADD_FAILURE(); }

  Done written_;
};

TEST_F(RaftAdapterTest, AcknowledgesNothingToAStaleLeader) {
  begin({members({0, 1, 2}), command(2)});
  deliver(2, append(kTerm, {2, 2}));
  const Message answer = deliver(1, append(kTerm - 1, {}));
  EXPECT_EQ(answer.append_result().term(), kTerm);
  EXPECT_EQ(answer.append_result().last_index(), 0);
}

TEST_F(RaftAdapterTest, ARefusedPreVoteNamesTheHigherTerm) {
  begin({members({0, 1, 2})});
  const Message answer = deliver(1, vote(2, {1, 1}, true));
  EXPECT_FALSE(answer.vote_result().granted());
  EXPECT_EQ(answer.vote_result().term(), kTerm);
}

TEST_F(RaftAdapterTest, ALateAppendDoesNotLowerWhatIsStable) {
  begin({members({0, 1, 2}), command(2), command(2)});
  deliver(1, append(kTerm, {2, 3}, {}, 3));
  deliver(1, append(kTerm, {1, 1}, {}, 4));
  EXPECT_EQ(log->stable(), 3);
}

TEST_F(RaftAdapterTest, AVoteLeavesOnlyOnceItIsOnDisk) {
  begin({members({0, 1, 2})});
  raft->receive(now, 1, vote(kTerm + 1, {1, 1}, false));
  EXPECT_TRUE(sent.empty());
  sync();
  ASSERT_EQ(sent.size(), 1);
  EXPECT_TRUE(sent[0].vote_result().granted());
}

TEST_F(RaftAdapterTest, AsksForVotesAtOnceButLeadsOnlyOnceItsOwnIsOnDisk) {
  begin({members({0, 1, 2})});
  while (!raft->is_candidate()) wait(1ms);
  sent.clear();
  raft->receive(now, 1, grant(kTerm + 1, true));
  raft->receive(now, 1, grant(kTerm + 1, false));
  ASSERT_EQ(sent.size(), 2);
  EXPECT_TRUE(sent[0].has_vote() && sent[1].has_vote());
  EXPECT_FALSE(raft->is_leader());
  sync();
  EXPECT_TRUE(raft->is_leader());
}

TEST_F(RaftAdapterTest, CountsNoVoteThatWasGivenForALongerLog) {
  begin({members({0, 1, 2}), command(2)});
  campaign();
  Message stale = grant(log->term(), false);
  set_position(stale.mutable_vote_result()->mutable_least_log(), {2, 3});
  deliver(1, stale);
  EXPECT_FALSE(raft->is_leader());
}

TEST_F(RaftAdapterTest, HelpsToReplaceASilentLeaderBeforeItsOwnTimeout) {
  begin({members({0, 1, 2})});
  deliver(2, append(kTerm, {1, 1}));
  wait(50ms);
  EXPECT_FALSE(deliver(1, vote(kTerm + 1, {1, 1}, true)).vote_result().granted());
  wait(40ms);
  EXPECT_TRUE(deliver(1, vote(kTerm + 1, {1, 1}, true)).vote_result().granted());
}

TEST_F(RaftAdapterTest, VotesBeforeItHasReadItsOwnPromotion) {
  begin({members({1, 2, 3}, {0})});
  EXPECT_TRUE(deliver(1, vote(kTerm + 1, {2, 2}, false)).vote_result().granted());
}

TEST_F(RaftAdapterTest, NeitherVotesNorStandsBehindItsFloor) {
  begin({members({0, 1, 2})}, {3, 7});
  EXPECT_FALSE(deliver(1, vote(kTerm + 1, {3, 6}, false)).vote_result().granted());
  wait(1s);
  EXPECT_FALSE(raft->is_candidate());
  EXPECT_TRUE(deliver(1, vote(kTerm + 1, {3, 7}, false)).vote_result().granted());
}

TEST_F(RaftAdapterTest, ALatePreVoteDoesNotRaiseAFollowersTerm) {
  begin({members({0, 1, 2})});
  deliver(1, grant(kTerm + 1, true));
  EXPECT_EQ(log->term(), kTerm);
}

TEST_F(RaftAdapterTest, ACutOffCandidateStopsRaisingItsTerm) {
  begin({members({0, 1, 2})});
  campaign();
  wait(5s);
  EXPECT_EQ(log->term(), kTerm + 1);
}

TEST_F(RaftAdapterTest, ASoleVoterLeadsInANewTermAndNotBehindItsFloor) {
  begin({members({0})});
  EXPECT_TRUE(raft->is_leader());
  EXPECT_GT(log->term(), kTerm);

  begin({members({0})}, {3, 7});
  wait(1s);
  EXPECT_FALSE(raft->is_leader());
  EXPECT_TRUE(deliver(1, vote(kTerm + 1, {3, 7}, false)).vote_result().granted());
}

TEST_F(RaftAdapterTest, ForgetsAMemberListThatWasNotFirstInItsAppend) {
  begin({members({0, 1, 2})});
  deliver(1, append(kTerm, {1, 1}, {command(kTerm), members({1, 2}, {0}, kTerm)}));
  deliver(2, append(kTerm + 1, {kTerm, 2}, {command(kTerm + 1)}));
  wait(2 * kElectionTimeout + 1ms);
  EXPECT_TRUE(raft->is_candidate());
}

TEST_F(RaftAdapterTest, KeepsEachFollowersProgressWhenRolesChange) {
  begin({members({0, 1, 2}), command(2)});
  lead();
  deliver(1, result(log->term(), 3));
  raft->append(now, EntryKind::kMembers, *members({0, 2}, {1}).data);
  EXPECT_EQ(raft->match_index(1), 3);
  EXPECT_EQ(raft->match_index(2), 0);
}

TEST_F(RaftAdapterTest, ALateRefusalDoesNotSendTheLeaderBelowAMatch) {
  begin({members({0, 1, 2}), command(2), command(2)});
  lead();
  deliver(1, result(log->term(), 3));
  deliver(1, result(log->term(), 1, 4));
  deliver(1, result(log->term(), 1, 3));
  wait(100ms);
  for (const Message& message : sent) EXPECT_GE(message.append().previous().index(), 3);
}

TEST_F(RaftAdapterTest, ADeposedLeaderGivesUpWhatWasCommittedButNotStable) {
  begin({members({0, 1, 2}), command(2)});
  lead();
  deliver(1, result(log->term(), 3));
  ASSERT_EQ(raft->commit_index(), 3);
  deliver(1, append(20, {2, 2}, {command(20)}));
  EXPECT_EQ(log->last(), (Position{20, 3}));
  EXPECT_FALSE(raft->diverged());
}

TEST_F(RaftAdapterTest, ReportsALeaderThatContradictsAStableEntry) {
  begin({members({0, 1, 2}), command(2)});
  deliver(1, append(kTerm, {2, 2}, {}, 2));
  deliver(2, append(20, {1, 1}, {command(20)}));
  EXPECT_TRUE(raft->diverged());
  EXPECT_EQ(log->last(), (Position{2, 2}));
}

TEST_F(RaftAdapterTest, AppendsNothingBeforeItsSnapshot) {
  begin({});
  wire::SnapshotHeader header;
  set_position(header.mutable_position(), {2, 9});
  set_position(header.mutable_members()->mutable_position(), {1, 1});
  header.mutable_members()->set_data(*members({0, 1, 2}).data);
  raft->adopt_snapshot(now, header);
  EXPECT_EQ(deliver(1, append(kTerm, {}, {members({0, 1, 2})})).append_result().last_index(), 9);
  EXPECT_EQ(log->last(), (Position{2, 9}));
}

TEST_F(RaftAdapterTest, BoundsTheBytesOfAnAppend) {
  std::vector<Entry> entries(20, command(2, 500'000));
  entries[0] = members({0, 1, 2});
  begin(entries);
  lead();
  EXPECT_EQ(deliver(1, result(log->term(), 1, 20)).append().entries_size(), 3);
}

TEST_F(RaftAdapterTest, IgnoresMalformedAppends) {
  begin({members({0, 1, 2}), command(2)});
  const Entry unknown_kind{kTerm, static_cast<EntryKind>(9), make_blob({})};
  for (const Entry& entry :
       {command(0), command(1), command(kTerm + 1), members({}, {}, 2), members({1}, {1}, 2), unknown_kind}) {
    deliver(1, append(kTerm, {2, 2}, {entry}));
  }
  deliver(1, append(kTerm, {0, 2}, {command(2)}));
  EXPECT_EQ(log->last_index(), 2);
}

}  // namespace
}  // namespace tidegate::consensus
