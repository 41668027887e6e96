#include "net/notary.h"

#include "net/sealed_pair.h"

namespace tidegate {
namespace {

constexpr NodeId kAllocator = allocator_id(0);
constexpr NodeId kPeer = server_id(1);
constexpr NodeId kAsker = server_id(2);

class NotaryTest : public testing::Test {
 protected:
  NotaryTest() {
    wire::Envelope request;
    request.mutable_feed()->mutable_delta_request();
    EXPECT_TRUE(allocator.admits(kPeer, sent(peer, kAllocator, request)));
  }

  static wire::Envelope batch(std::uint64_t after, const std::vector<std::string>& deltas) {
    wire::Envelope message;
    message.mutable_feed()->mutable_deltas()->set_after(after);
    message.mutable_feed()->mutable_deltas()->mutable_deltas()->Assign(deltas.begin(), deltas.end());
    return message;
  }

  static wire::Envelope sent(Notary& from, NodeId to, wire::Envelope message) {
    wire::Envelope stamp;
    stamp.set_region(7);
    from.add_to(stamp, to, message.feed());
    message.MergeFrom(stamp);
    return message;
  }

  void feed_peer(const wire::Envelope& message) {
    ASSERT_TRUE(peer.admits(kAllocator, sent(allocator, kPeer, message)));
  }

  Keyring allocator_keys = cluster_keys();
  Keyring peer_keys = own_keys(kPeer);
  Keyring asker_keys = own_keys(kAsker);
  Notary allocator{kAllocator, allocator_keys};
  Notary peer{kPeer, peer_keys};
  Notary asker{kAsker, asker_keys};
};

TEST_F(NotaryTest, APeerPassesOnTrueChangesHoweverItCutsThem) {
  feed_peer(batch(1, {"two", "three"}));
  feed_peer(batch(3, {"four"}));
  EXPECT_TRUE(asker.admits(kPeer, sent(peer, kAsker, batch(2, {"three", "four"}))));
  const Keyring third_keys = own_keys(server_id(3));
  EXPECT_TRUE(Notary(server_id(3), third_keys).admits(kAsker, sent(asker, server_id(3), batch(3, {"four"}))));
}

TEST_F(NotaryTest, APeerCanMakeUpNoChange) {
  feed_peer(batch(1, {"two"}));
  EXPECT_FALSE(asker.admits(kPeer, sent(peer, kAsker, batch(1, {"two", "no caps"}))));

  const Keyring other_keys = cluster_keys("o");
  Notary forger(kAllocator, other_keys);
  wire::Envelope request;
  request.add_affidavits();
  ASSERT_TRUE(forger.admits(kAsker, request));
  EXPECT_FALSE(asker.admits(kPeer, sent(forger, kAsker, batch(1, {"no caps"}))));

  wire::Envelope of_other_region = sent(peer, kAsker, batch(1, {"two"}));
  of_other_region.set_region(8);
  EXPECT_FALSE(asker.admits(kPeer, of_other_region));
}

TEST_F(NotaryTest, APieceCountsOnlyInItsPlace) {
  wire::Envelope message;
  wire::DeltaPiece& piece = *message.mutable_feed()->mutable_piece();
  piece.set_count(2);
  piece.set_data("half");
  feed_peer(message);
  wire::Envelope passed = sent(peer, kAsker, message);
  EXPECT_TRUE(asker.admits(kPeer, passed));
  passed.mutable_feed()->mutable_piece()->set_index(1);
  EXPECT_FALSE(asker.admits(kPeer, passed));
}

TEST_F(NotaryTest, NothingIsSignedForAServerThatHasNotAsked) {
  EXPECT_EQ(sent(allocator, kAsker, batch(1, {"two"})).affidavits_size(), 0);
}

}  // namespace
}  // namespace tidegate
