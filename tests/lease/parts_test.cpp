#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "lease/clock_stop/peer_watch.h"
#include "lease/election/silence_prover.h"
#include "lease/outage/attestation_seeker.h"
#include "lease/quorum.h"
#include "lease/server/version_gate.h"
#include "lease/stamper.h"
#include "lease/tally.h"
#include "lease/voter/grantor.h"
#include "lease/voter/introductions.h"

namespace tidegate::lease {
namespace {

Instant at(Duration since_start) { return Instant{since_start}; }

Quorum quorum_of(const std::vector<std::uint16_t>& replicas, const std::vector<std::uint16_t>& next = {}) {
  Region region;
  for (const std::uint16_t index : replicas) region.replicas.push_back({allocator_id(index)});
  for (const std::uint16_t index : next) region.next_replicas.push_back({allocator_id(index)});
  return Quorum(region);
}

TEST(PeerWatch, AnOwnerUnderAKnownNameAtAnotherAddressIsUnknown) {
  struct : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& message) override {
      reply = message.lease().roll_call_reply();
    }
    wire::RollCallReply reply;
  } outbox;
  ServerContext context{.self = server_id(0), .stamper = {at(0s), 1}, .outbox = outbox};
  context.terms.owners = {{.ballot = kMaxNodeIndex + 1}};
  PeerWatch watch(context);
  watch.set_replicas({.replicas = {{allocator_id(1), "192.0.2.1:7400"}}});
  watch.answer(at(1s), server_id(1), {});
  EXPECT_FALSE(watch.has_unknown_owner(outbox.reply));
  watch.set_replicas({.replicas = {{allocator_id(1), "192.0.2.2:7400"}}});
  EXPECT_TRUE(watch.has_unknown_owner(outbox.reply));
}

// The heartbeat that wins the lease is 90 ms late, and the waiver is not.
TEST(Waiver, DoesNotReachBackToASilenceThatEndedWithTheLeasesHeartbeat) {
  struct : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& message) override {
      if (message.lease().has_roll_call_reply()) reply = message.lease().roll_call_reply();
    }
    wire::RollCallReply reply;
  } outbox;
  const Roster roster(Region{.servers = {{server_id(0)}}});
  const Stamper stamper(at(0s), 1);
  const Stamper servers_stamper(at(0s), 2);
  Grantor grantor(at(0s), roster, stamper, outbox);
  grantor.roster_changed();
  grantor.set_open(true);
  const auto beat = [&](Instant sent, Instant now, Duration waived) {
    wire::Heartbeat heartbeat;
    heartbeat.set_stamp(servers_stamper.stamp(sent));
    heartbeat.set_echo(stamper.stamp(sent));
    heartbeat.set_renew(waived == 0s);
    heartbeat.set_waived_us(to_wire(waived));
    grantor.on_heartbeat(now, server_id(0), heartbeat);
  };
  const auto silent_from = [&](Instant now) {
    wire::RollCall call;
    call.set_ballot(kMaxNodeIndex);
    call.set_shards(1);
    grantor.on_roll_call(now, allocator_id(0), call, {});
    return now - micros(outbox.reply.silent_us().at(0));
  };

  EXPECT_EQ(silent_from(at(1080ms)), at(0s));
  beat(at(1000ms), at(1090ms), 0s);
  beat(at(1410ms), at(1410ms), 410ms);
  EXPECT_EQ(silent_from(at(1420ms)), at(1080ms));
}

TEST(AttestationSeeker, BelievesOnlyAReplicaThatStaysAVoter) {
  struct : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}
  } outbox;
  ServerContext context{.self = server_id(0), .stamper = {at(0s), 1}, .outbox = outbox, .version = 7};
  AttestationSeeker seeker(context);
  seeker.set_region({.replicas = {{allocator_id(0)}, {allocator_id(1)}},
                     .next_replicas = {{allocator_id(1)}, {allocator_id(2)}}});
  wire::HeartbeatAnswer answer;
  answer.set_echo(context.stamper.stamp(at(5s)));
  wire::Attestation& attestation = *answer.mutable_attestation();
  attestation.mutable_bound()->set_version(7);
  attestation.mutable_bound()->set_age_us(100'000);
  for (const std::uint16_t replica : {0, 2, 3}) seeker.on_answer(at(6s), allocator_id(replica), answer);
  EXPECT_EQ(seeker.as_of(), kLongAgo);
  seeker.on_answer(at(6s), allocator_id(1), answer);
  EXPECT_EQ(seeker.as_of(), at(5s) - at_least(100ms));
}

TEST(Stamper, ReadsOnlyItsOwnPastStamps) {
  const Stamper stamper(at(5s), scramble(1));
  const Stamper earlier_process(at(5s), scramble(2));
  EXPECT_EQ(stamper.read(at(7s), stamper.stamp(at(6s + 999ns))), at(6s));
  EXPECT_EQ(stamper.read(at(7s), stamper.stamp(at(8s))), std::nullopt);
  EXPECT_EQ(stamper.read(at(7s), earlier_process.stamp(at(6s))), std::nullopt);
}

// Routes are read again only after a change, and one that stayed would give the name to a removed process.
TEST(Introductions, AnAddressThatTheConfigurationOvertakesIsAChange) {
  Introductions introductions;
  wire::Heartbeat heartbeat;
  heartbeat.set_version(13);
  heartbeat.set_address("old:1");
  introductions.on_heartbeat(server_id(0), heartbeat);
  const std::uint64_t changes = introductions.changes();
  introductions.set_version(12);
  EXPECT_EQ(introductions.changes(), changes);
  introductions.set_version(29);
  EXPECT_GT(introductions.changes(), changes);
}

TEST(Quorum, NeedsAMajorityOfThePresentListDuringAChange) {
  const std::array times{at(4s), at(3s), at(2s), at(1s)};
  const auto of = [&](std::size_t seat) { return times.at(seat); };
  EXPECT_EQ(quorum_of({0, 1, 2}).latest(of), at(3s));
  EXPECT_EQ(quorum_of({0, 1, 2}, {0, 1, 2, 3}).latest(of), at(3s));
  EXPECT_EQ(quorum_of({0, 1, 2, 3}, {0, 1, 2}).latest(of), at(2s));
  EXPECT_EQ(quorum_of({0, 1, 2, 3}, {1, 2, 3}).earliest(of), at(3s));
  EXPECT_EQ(Quorum().latest(of), kLongAgo);
}

TEST(Tally, AgreesWithSorting) {
  std::mt19937_64 random(1);
  Tally tally(3);
  std::array<Instant, 8> words;
  words.fill(kLongAgo);
  for (int round = 0; round < 2000; ++round) {
    const std::uint16_t server = random() % words.size();
    const Instant until = at(micros(round + static_cast<std::int64_t>(random() % 20)));
    tally.add(server, until);
    words.at(server) = std::max(words.at(server), until);
    auto sorted = words;
    std::ranges::sort(sorted, std::greater{});
    ASSERT_EQ(tally.until(), sorted[2]);
  }
}

TEST(VersionGate, PassesAnOfferOnlyWithItsVersion) {
  VersionGate gate;
  gate.offer(5, at(1s), 4);
  gate.offer(6, at(2s), 4);
  EXPECT_EQ(gate.passed(), kLongAgo);
  gate.advance(5);
  EXPECT_EQ(gate.passed(), at(1s));
}

TEST(SilenceProver, NeedsOneSpanSharedByAMajority) {
  SilenceProver prover;
  prover.reset(quorum_of({0, 1, 2}));
  prover.add(0, 7, {at(0s), at(kLeaseLength + 50ms)});
  prover.add(1, 7, {at(100ms), at(kLeaseLength + 150ms)});
  EXPECT_EQ(prover.proof(7), std::nullopt);

  prover.add(0, 7, {at(20ms), at(kLeaseLength + 120ms)});
  const auto proof = prover.proof(7);
  ASSERT_TRUE(proof);
  EXPECT_EQ(proof->lease_ended_by, at(100ms + at_least(kLeaseLength)));
  EXPECT_EQ(proof->proved_at, at(kLeaseLength + 120ms));
}

TEST(SilenceProver, DoesNotJoinSilencesWithAGapBetween) {
  SilenceProver prover;
  prover.reset(quorum_of({0}));
  prover.add(0, 0, {at(0s), at(kLeaseLength * 3 / 4)});
  prover.add(0, 0, {at(kLeaseLength * 3 / 4 + 1ms), at(kLeaseLength * 3 / 2)});
  EXPECT_EQ(prover.proof(0), std::nullopt);
}

}  // namespace
}  // namespace tidegate::lease
