#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>

#include "config/commands.h"

// Cutting addresses out of members: the outcome, and that the work grows with the input.
namespace tidegate::test {
namespace {

// What cut_out() must give, one member at a time.
void halve(const Prefix& piece, std::span<const Prefix> holes, std::vector<Prefix>& kept) {
  const auto inside = overlapping(holes, piece);
  if (inside.empty()) return kept.push_back(piece);
  if (inside.front().contains(piece)) return;
  const Prefix lower{piece.base, static_cast<std::uint8_t>(piece.length + 1)};
  halve(lower, holes, kept);
  halve({Address::of(piece.base.family, lower.last().value() + 1), lower.length}, holes, kept);
}

std::vector<Prefix> random_prefixes(std::mt19937_64& random, unsigned most_host_bits) {
  std::vector<Prefix> prefixes(random() % 12);
  for (Prefix& prefix : prefixes) {
    const unsigned host_bits = random() % (most_host_bits + 1);
    const std::uint32_t host = random() % 128 >> host_bits << host_bits;
    const Address base = random() % 2 == 0 ? Address::ipv4(host) : Address::ipv6(1, host);
    prefix = {base, static_cast<std::uint8_t>(address_bits(base.family) - host_bits)};
    prefix.spelled_length = host_bits == 0 && random() % 2 == 0;
  }
  return prefixes;
}

// Saved commands replay through it, so not even the order may change.
TEST(Cuts, GiveWhatHalvingEachMemberGives) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const std::vector<Prefix> members = random_prefixes(random, 7);
    const std::vector<Prefix> holes = cover_of(random_prefixes(random, 5));
    std::vector<Prefix> expected;
    for (const Prefix& member : members) halve(member, holes, expected);
    ASSERT_EQ(pack_members(cut_out(members, holes, expected.size()).value()), pack_members(expected));
    ASSERT_TRUE(expected.empty() || !cut_out(members, holes, expected.size() - 1));
  }
}

// In units of the CPU time that it took to make the groups, so that the machine's speed does not matter.
double cost_of_edit(ConfigMachine& machine, const wire::Command& setup, const wire::Command& edit) {
  const std::clock_t start = std::clock();
  EXPECT_EQ(machine.execute(setup).message(), "");
  const std::clock_t made = std::clock();
  EXPECT_EQ(machine.execute(edit).message(), "");
  return static_cast<double>(std::clock() - made) / static_cast<double>(made - start);
}

TEST(Cuts, AMemberThatIsListedManyTimesIsCutOnce) {
  wire::GroupChange copies = put("acme", "");
  wire::GroupChange removal = patch("acme", {});
  for (std::uint32_t i = 0; i < kMaxGroupMembers; ++i)
    append_member(*copies.mutable_put()->mutable_members(), {Address::ipv4(0x0a000000), 20});
  for (std::uint32_t i = 1; i < 4096; ++i)
    append_member(*removal.mutable_patch()->mutable_remove(), Prefix::single(Address::ipv4(0x0a000000 + i)));
  const auto machine = created_machine();
  EXPECT_LT(cost_of_edit(*machine, batch({copies}), batch({removal})), 100);
  EXPECT_EQ(machine->find("acme")->cover(), std::vector{Prefix::single(Address::ipv4(0x0a000000))});
}

TEST(Cuts, MergingGroupsDoesNotTryEachAddressOnEachGroup) {
  std::vector<wire::GroupChange> groups = {put("all", "")};
  wire::GroupChange merge = patch("all", {});
  for (const ImportRow& row : many_rows(kMaxCommandChanges - 1, 50, 0x0a000000)) {
    *groups.emplace_back(named(row.name)).mutable_put() = row.spec;
    *merge.mutable_patch()->mutable_move() += row.spec.members();
  }
  const auto machine = created_machine();
  EXPECT_LT(cost_of_edit(*machine, batch(groups), batch({merge})), 20);
  EXPECT_EQ(machine->find("all")->member_count, machine->member_count());
}

TEST(Cuts, AHoleInAWideIpv6PrefixGivesItNoIpv4Address) {
  for (const wire::GroupChange& cut :
       {patch("six", {.remove = "::fffe:0:1"}), patch("other", {.move = "::fffe:0:0/96"})}) {
    const auto machine = created_machine();
    wire::Command command = batch({put("six", "::/0 ::fffe:0:0/95"), put("other", ""), cut});
    command.set_rules(kPresentRules);
    ASSERT_EQ(machine->execute(command).message(), "");
    EXPECT_FALSE(machine->needs_upgrade());
    EXPECT_FALSE(machine->find("six")->mapped_count > 0);
    for (const char* neighbour : {"::fffd:ffff:ffff", "::1:0:0:0"})
      EXPECT_EQ(machine->find(parse_address(neighbour).value()), machine->find("six")) << neighbour;
  }
}

TEST(Cuts, AnEarlierReleasesHoleReplaysAsItRan) {
  const auto machine = created_machine();
  ASSERT_EQ(machine->execute(batch({put("six", "::/0"), patch("six", {.remove = "::fffe:0:1"})})).code(), 0);
  EXPECT_TRUE(machine->find("six")->mapped_count > 0);
}

}  // namespace
}  // namespace tidegate::test
