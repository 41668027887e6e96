// What somebody gains who records, repeats or changes datagrams, or has one server's key.
#include <random>
#include <set>

#include "base/status.h"
#include "net/sealed_pair.h"

namespace tidegate {
namespace {

using enum Opened::Verdict;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr NodeId kA0 = allocator_id(0);
constexpr NodeId kS1 = server_id(1);
constexpr NodeId kS2 = server_id(2);
constexpr NodeId kS3 = server_id(3);

class Sealed : public SealedPair {
 protected:
  End allocator{kA0, cluster_keys()};
  End server{kS2, own_keys(kS2)};
};

TEST_F(Sealed, EveryPairOfNodesTalksFromTheFirstMessageOn) {
  const std::vector<std::pair<NodeId, Keyring>> nodes = {{kA0, cluster_keys()},
                                                         {allocator_id(4095), cluster_keys()},
                                                         {server_id(0), own_keys(server_id(0))},
                                                         {kS1, own_keys(kS1, 77)},
                                                         {kS2, cluster_keys()},
                                                         {kS3, own_keys(kS3, 99)},
                                                         {server_id(4095), own_keys(server_id(4095))}};
  for (const auto& [caller, caller_keys] : nodes) {
    End alone(caller, caller_keys);
    EXPECT_TRUE(reaches(alone, alone)) << to_string(caller);
    for (const auto& [callee, callee_keys] : nodes) {
      if (caller == callee) continue;
      End from(caller, caller_keys);
      End to(callee, callee_keys);
      EXPECT_TRUE(reaches(from, to) && reaches(to, from)) << to_string(caller) << " " << to_string(callee);
      EXPECT_EQ(from.refused + to.refused, 0);
    }
  }
}

TEST_F(Sealed, NothingCrossesInTheClear) {
  ASSERT_TRUE(reaches(server, allocator, "100.64.0.1 has a cap"));
  ASSERT_TRUE(reaches(allocator, server, "100.64.0.1 has a cap"));
  ASSERT_TRUE(reaches(allocator, server, reminder()));
  for (const std::string& datagram : wire) {
    EXPECT_THAT(datagram, Not(HasSubstr("100.64")));
    EXPECT_THAT(datagram, Not(HasSubstr(reminder().substr(4))));
  }
}

TEST_F(Sealed, ADatagramCountsOnceInWhateverOrderItComes) {
  ASSERT_TRUE(reaches(server, allocator));
  std::vector<std::string> datagrams;
  datagrams.reserve(ReplayWindow::kLeastReach);
  for (std::uint32_t i = 0; i < ReplayWindow::kLeastReach; ++i)
    datagrams.push_back(seal(server, allocator, i % 9 == 0 ? reminder() : "number " + std::to_string(i)));
  std::ranges::shuffle(datagrams, std::mt19937(1));
  for (const std::string& datagram : datagrams) ASSERT_EQ(carry(datagram, server, allocator), kFresh);
  for (int i = 0; i < 3000; ++i) ASSERT_TRUE(reaches(server, allocator));
  for (const std::string& datagram : datagrams) ASSERT_EQ(carry(datagram, server, allocator), kRepeat);
}

TEST(ReplayWindow, AdmitsNoNumberTwiceAndEveryNewOneWithinItsReach) {
  std::mt19937 random(2);
  ReplayWindow window;
  std::set<std::uint32_t> seen;
  std::uint32_t newest = 5000;
  for (int step = 0; step < 200'000; ++step) {
    const std::uint32_t number = newest + random() % (step % 1000 == 0 ? 9000 : 2600) - 2500;
    const bool is_new = seen.insert(number).second;
    const bool is_admitted = window.admit(number);
    ASSERT_TRUE(is_new || !is_admitted) << number;
    ASSERT_TRUE(is_admitted || !is_new || number + ReplayWindow::kLeastReach < newest) << number;
    newest = std::max(newest, number);
  }
}

TEST_F(Sealed, ARecordingDeliversNothingAfterEitherEndHasRestarted) {
  ASSERT_TRUE(reaches(server, allocator) && reaches(allocator, server));
  const std::vector<std::string> recording = wire;
  End next_allocator(kA0, cluster_keys());
  End next_server(kS2, own_keys(kS2));
  for (End* const victim : {&allocator, &server, &next_allocator, &next_server}) {
    std::string room;
    for (const std::string& datagram : recording)
      EXPECT_NE(victim->sessions.open(now += 10ms, datagram, room).verdict, kFresh);
  }
  EXPECT_TRUE(reaches(server, allocator) && reaches(allocator, server)) << "it ends no session either";
}

TEST_F(Sealed, ARestartedProcessSealsTheSameTextAnotherWay) {
  std::set<std::string> ciphertexts;
  for (int run = 0; run < 20; ++run) {
    End again(kS2, own_keys(kS2));
    now = Instant(1h);
    for (const std::string& text : {std::string("the same text"), reminder()}) {
      ASSERT_TRUE(reaches(again, allocator, text));
      EXPECT_TRUE(
          ciphertexts.insert(wire.back().substr(wire.back().size() - Cipher::kTagBytes - 8, 8)).second);
    }
  }
}

TEST_F(Sealed, ARestartCostsItsPeerOneMessage) {
  ASSERT_TRUE(reaches(server, allocator));
  End restarted(kA0, cluster_keys());
  EXPECT_EQ(carry(seal(server, restarted, "lost"), server, restarted), kEarly);
  EXPECT_TRUE(reaches(server, restarted) && reaches(restarted, server));
}

TEST_F(Sealed, NodesThatGreetEachOtherAtOnceLoseNothing) {
  const std::string up = seal(server, allocator, "up");
  const std::string down = seal(allocator, server, "down");
  carry(up, server, allocator);
  carry(down, allocator, server);
  EXPECT_THAT(allocator.received, testing::ElementsAre("up"));
  EXPECT_THAT(server.received, testing::ElementsAre("down"));
  EXPECT_TRUE(reaches(server, allocator) && reaches(allocator, server));
}

TEST_F(Sealed, AReminderReachesAPeerThatNeverAnswers) {
  for (const KeySerial serial : {0U, 77U}) {
    for (const NodeId sender : {kA0, kS1, kS3}) {
      End from(sender, sender == kA0 ? cluster_keys() : own_keys(sender));
      End paused(kS2, own_keys(kS2, serial));
      from.sessions.set_serials({{kS2, serial}});
      std::string room;
      EXPECT_EQ(paused.sessions.open(now, seal(from, paused, reminder()), room).frame.payload, reminder());
    }
  }
}

TEST_F(Sealed, NoChangedBitOrCutGoesUnnoticed) {
  ASSERT_TRUE(reaches(server, allocator));
  for (const std::string& text : {std::string("a message"), reminder()}) {
    const std::string datagram = seal(server, allocator, text);
    std::string room;
    for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
      std::string changed = datagram;
      changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1U << bit % 8);
      EXPECT_NE(allocator.sessions.open(now, changed, room).verdict, kFresh) << bit;
      EXPECT_NE(allocator.sessions.open(now, datagram.substr(0, bit / 8), room).verdict, kFresh) << bit;
    }
    End other(allocator_id(1), cluster_keys());
    EXPECT_NE(other.sessions.open(now, datagram, room).verdict, kFresh);
    EXPECT_EQ(allocator.sessions.open(now, datagram, room).verdict, kFresh);
  }
}

// The thief tries the secret of each pair that it is part of, under another's name.
TEST_F(Sealed, AStolenKeySpeaksInNoOtherName) {
  const Keyring stolen = own_keys(kS2);
  const auto keys_of = [](NodeId node) { return node == kA0 ? cluster_keys() : own_keys(node); };
  for (const NodeId victim : {kA0, kS1, kS3}) {
    for (const Identity posed : {Identity{kA0, kClusterSerial},
                                 {allocator_id(2), 0},
                                 {kS1, 0},
                                 {kS3, 0},
                                 {kS2, 1},
                                 {kS2, kClusterSerial},
                                 {kS2, 0}}) {
      const Identity callee{victim, keys_of(victim).serial()};
      Pairing pairing = Pairing::to(stolen, kS2, callee);
      pairing.self = posed;
      const auto read =
          Handshake::read(keys_of(victim), victim, Handshake::hello(pairing, std::string(16, 'n')));
      EXPECT_EQ(read.has_value(), (posed == Identity{kS2, 0})) << to_string(posed.node);
      EXPECT_EQ(stolen.pair_secret(0, posed, callee).has_value(), read.has_value());
    }
  }
}

TEST(ServerKeys, NoTwoPairsShareASecret) {
  std::vector<Identity> nodes = {{kA0, kClusterSerial}, {allocator_id(1), kClusterSerial}};
  for (std::uint16_t index = 0; index < 4; ++index) {
    for (const KeySerial serial : {0U, 1U, kClusterSerial}) nodes.push_back({server_id(index), serial});
  }
  std::set<Secret> secrets;
  for (const Identity low : nodes) {
    for (const Identity high : nodes) {
      if (!(low.node < high.node)) continue;
      EXPECT_EQ(cluster_keys().pair_secret(0, low, high), cluster_keys().pair_secret(0, high, low));
      EXPECT_TRUE(secrets.insert(cluster_keys().pair_secret(0, low, high).value()).second);
    }
  }
}

TEST_F(Sealed, ARevokedKeyIsCutOffAtOnceAndTheNextOneWorks) {
  End peer(kS3, own_keys(kS3));
  for (End* const other : {&peer, &allocator}) {
    ASSERT_TRUE(reaches(server, *other) && reaches(server, *other, reminder()));
    other->sessions.set_serials({{kS2, 50}});
    EXPECT_FALSE(reaches_soon(server, *other) || reaches_soon(*other, server));
    EXPECT_FALSE(reaches(server, *other, reminder()) || reaches(*other, server, reminder()));
    EXPECT_EQ(server.sessions.is_revoked(), other == &allocator) << "one peer's word does not stop it";
  }
  now += 1s;
  server.sessions.set_keys(own_keys(kS2, 50));
  EXPECT_FALSE(server.sessions.is_revoked());
  EXPECT_TRUE(reaches(server, allocator) && reaches(peer, server));
}

// As when an allocator replays its log, in which that server was removed and added again.
TEST_F(Sealed, AHolderOfTheClusterKeyIsReachedThoughItsSerialRoseDuringTheHandshake) {
  End holder(kS2, cluster_keys());
  const std::string hello = seal(allocator, holder, "a message");
  allocator.sessions.set_serials({{kS2, 50}});
  carry(hello, allocator, holder);
  now += 1s;
  EXPECT_TRUE(reaches_soon(allocator, holder));
}

TEST_F(Sealed, TwoPeersTellAServerOfItsRevocationAsOneAllocatorDoes) {
  for (const NodeId id : {kS1, kS1, kS3}) {
    EXPECT_FALSE(server.sessions.is_revoked());
    End peer(id, own_keys(id));
    peer.sessions.set_serials({{kS2, 50}});
    EXPECT_FALSE(reaches(server, peer));
  }
  EXPECT_TRUE(server.sessions.is_revoked());
}

TEST_F(Sealed, TheClusterKeyRotatesInThreeStepsAndLosesNoMessage) {
  ASSERT_TRUE(reaches(server, allocator));
  for (const std::string_view letters : {"kn", "nk", "n"}) {
    allocator.sessions.set_keys(cluster_keys(letters));
    EXPECT_TRUE(reaches(server, allocator) && reaches(allocator, server)) << letters;
    server.sessions.set_keys(own_keys(kS2, 0, letters));
    EXPECT_TRUE(reaches(allocator, server) && reaches(server, allocator)) << letters;
  }
  End left_behind(kS2, own_keys(kS2));
  EXPECT_FALSE(reaches_soon(left_behind, allocator));
}

TEST_F(Sealed, ARegionLeavesTheClearAsItsLevelRisesAndTakesNoOldFrameAfterwards) {
  const Keyring old = Keyring::parse(std::string(32, 'k')).value();
  End first(kA0, old);
  End second(kS2, old);
  ASSERT_TRUE(reaches(second, first, "as 0.5.0 says it"));
  const std::string recorded = wire.back();
  EXPECT_EQ(recorded, seal_packed(old, kS2, kA0, "as 0.5.0 says it"));

  first.sessions.set_level(now, 3);
  EXPECT_TRUE(reaches(second, first) && reaches(first, second) && reaches(second, first, "a secret"));
  EXPECT_THAT(wire.back(), Not(HasSubstr("secret")));
  now += 1min;
  EXPECT_EQ(carry(recorded, second, first), kRefused);
  End restarted(kS2, old);
  EXPECT_TRUE(reaches_soon(restarted, first));
}

TEST_F(Sealed, AKeyThatInitMadeTakesNoFrameInTheClear) {
  carry(seal_packed(cluster_keys(), kS2, kA0, "a message"), server, allocator);
  carry(seal_packed(own_keys(kS2), kA0, kS2, "a message"), allocator, server);
  EXPECT_THAT(allocator.received, IsEmpty());
  EXPECT_THAT(server.received, IsEmpty());
}

TEST(ServerKeys, AFileThatIsDamagedOrAnothersSaysSo) {
  const std::string text = cluster_keys().issue({kS2}).value();
  EXPECT_EQ(Keyring::parse("# s2\r\n " + text.substr(0, text.size() - 1) + " \r\n").value(), own_keys(kS2));
  std::string mistyped = text;
  mistyped[60] = mistyped[60] == 'A' ? 'B' : 'A';
  for (const std::string& bad : {text.substr(0, text.size() - 5), mistyped})
    EXPECT_EQ(message_of(Keyring::parse(bad).status()),
              "line 1 is a server's key, but cut short or damaged; copy it again");
  EXPECT_THAT(message_of(own_keys(kS2).check_owner(kS3)), HasSubstr("the key of s2, which s3 cannot use"));
  EXPECT_FALSE(own_keys(kS2).check_owner(kA0).ok());
  EXPECT_FALSE(own_keys(kS2).issue({kS3}).ok());
}

}  // namespace
}  // namespace tidegate
