#include "config/state/member_edits.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "config/state/digests.h"
#include "config/state/revision.h"

namespace tidegate::test {
namespace {

Prefix random_member(std::mt19937_64& random, unsigned widest) {
  const unsigned host_bits = random() % 8 == 0 ? random() % (widest + 1) : 0;
  const std::uint32_t host = static_cast<std::uint32_t>(random() % (1U << 17U)) >> host_bits << host_bits;
  if (random() % 4 == 0)
    return {Address::ipv6(0x20010db8ULL << 32U, host), static_cast<std::uint8_t>(128 - host_bits)};
  const Prefix member{Address::ipv4(0x0a000000 + host), static_cast<std::uint8_t>(32 - host_bits)};
  return random() % 8 == 0 ? member.in(Scope::on(7)) : member;
}

GroupPtr group_of(const std::vector<Prefix>& members) {
  Group group{.name = "acme"};
  group.set_members(members, cover_of(members));
  return std::make_shared<const Group>(std::move(group));
}

void expect_alike(const GroupPtr& edited, const GroupPtr& rebuilt) {
  EXPECT_TRUE(edited->packed_members.bytes() == rebuilt->packed_members.bytes());
  EXPECT_TRUE(edited->cover() == rebuilt->cover());
  EXPECT_TRUE(edited->is_like(*rebuilt));
  EXPECT_EQ(edited->packed_cover.empty(), rebuilt->packed_cover.empty());
  EXPECT_EQ(edited->member_count, rebuilt->member_count);
  EXPECT_EQ(edited->member_weight, rebuilt->member_weight);
  EXPECT_EQ(digest_of(edited), digest_of(rebuilt));
}

// The obvious way: the whole list is edited and packed anew, and shares nothing with the one before.
TEST(MemberEdits, GiveWhatAnEditOfTheWholeListGives) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    const unsigned widest = seed % 2 == 0 ? 0 : 14;
    std::vector<Prefix> members(seed / 2 * 900);
    for (Prefix& member : members) member = random_member(random, widest / 3);
    if (seed % 4 != 3) members = cover_of(members);
    if (seed % 3 != 0) std::ranges::shuffle(members, random);
    GroupPtr before = group_of(members);
    for (int step = 0; step < 120; ++step) {
      const GroupPtr rebuilt_before = group_of(members);
      const bool cuts = !members.empty() && random() % 2 == 0;
      std::vector<Prefix> named(random() % 10 == 0 ? 300 : 1 + random() % 3);
      for (Prefix& member : named)
        member =
            cuts && random() % 2 == 0 ? members[random() % members.size()] : random_member(random, widest);
      Group group = *before;
      if (cuts) {
        ASSERT_FALSE(cut_members(cover_of(named), MappedPiece::kDropped, group));
        members = cut_out(members, cover_of(named), kMaxGroupMembers).value();
      } else {
        ASSERT_FALSE(add_members(named, group));
        const std::vector<Prefix> cover = cover_of(members);
        for (const Prefix& member : named) {
          const std::span<const Prefix> near = overlapping(cover, member);
          if ((near.empty() || !near.front().contains(member)) && std::ranges::count(members, member) == 0)
            members.push_back(member);
        }
      }
      const auto after = std::make_shared<const Group>(std::move(group));
      expect_alike(after, group_of(members));
      const Revision fast(before, after);
      const Revision slow(rebuilt_before, group_of(members));
      EXPECT_TRUE(fast.added == slow.added && fast.removed == slow.removed);
      EXPECT_EQ(summarize(as_listed(fast).value_or(fast)), summarize(as_listed(slow).value_or(slow)));
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
      before = after;
    }
  }
}

// A digest may go on from the one before, if the list has only grown since.
TEST(MemberEdits, ADigestDoesNotDependOnTheOneBefore) {
  std::mt19937_64 random(1);
  std::vector<Prefix> members(3'000);
  for (Prefix& member : members) member = random_member(random, 0);
  std::vector<GroupPtr> steps = {group_of(members)};
  while (steps.size() < 400) {
    Group group = *steps.back();
    if (steps.size() % 50 == 0) group.name += "x";
    const std::vector<Prefix> named = {steps.size() % 7 == 0 ? members[steps.size()]
                                                             : random_member(random, 0)};
    ASSERT_FALSE(steps.size() % 7 == 0 ? cut_members(named, MappedPiece::kDropped, group)
                                       : add_members(named, group));
    steps.push_back(std::make_shared<const Group>(std::move(group)));
  }
  std::vector<std::uint64_t> in_turn(steps.size());
  std::ranges::transform(steps, in_turn.begin(), digest_of);
  for (std::size_t i = 0; i < steps.size(); ++i) {
    Group rebuilt = *steps[i];
    rebuilt.packed_members = PackedList(rebuilt.members());
    ASSERT_EQ(digest_of(std::make_shared<const Group>(std::move(rebuilt))), in_turn[i]) << i;
  }
}

std::size_t pieces_not_shared(const PackedList& list, const PackedList& other) {
  std::set<const void*> pieces;
  for (std::size_t i = 0; i < list.piece_count(); ++i) pieces.insert(list.piece(i).data());
  for (std::size_t i = 0; i < other.piece_count(); ++i) pieces.erase(other.piece(i).data());
  return pieces.size();
}

TEST(MemberEdits, OneAddressOfALargeGroupIsALightChangeThatCopiesLittle) {
  const auto machine = created_machine();
  wire::GroupChange large = named("large");
  *large.mutable_put() = many_rows(1, 190'000, 0x0a000000).front().spec;
  ASSERT_EQ(machine->execute(batch({large, put("small", "")})).message(), "");
  for (const wire::GroupChange& change :
       {patch("large", {.add = "9.9.9.9"}), patch("large", {.add = "2001:db8::/64"}),
        patch("large", {.remove = "10.1.0.7"}), patch("small", {.move = "10.2.0.7"})}) {
    const GroupPtr before = machine->find("large");
    EXPECT_FALSE(machine->is_heavy(batch({change})));
    ASSERT_EQ(machine->execute(batch({change})).message(), "");
    const GroupPtr after = machine->find("large");
    EXPECT_NE(after->member_count, before->member_count);
    EXPECT_LE(pieces_not_shared(after->packed_members, before->packed_members), 2);
    EXPECT_LE(pieces_not_shared(after->disjoint(), before->disjoint()), 2);
  }
  EXPECT_TRUE(machine->is_heavy(batch({patch("large", {.remove = "10.0.0.0/8"})})));
  EXPECT_TRUE(machine->is_heavy(batch({patch("large", {.add = "10.0.0.0/8"})})));
}

// Replicas of 0.5.0 hash the list in one piece.
TEST(MemberEdits, TheDigestDoesNotDependOnThePieces) {
  const std::vector<Prefix> members =
      unpack_members(many_rows(1, 5'000, 0x0a000000)[0].spec.members()).value();
  ASSERT_GT(group_of(members)->packed_members.piece_count(), 1);
  EXPECT_EQ(digest_of(group_of(members)), 0xd302585ffb631a8dU);
}

}  // namespace
}  // namespace tidegate::test
