// An index with arrays must answer as one without them does.
#include "config/state/member_index.h"

#include <gtest/gtest.h>

#include <random>

namespace tidegate {
namespace {

std::vector<std::pair<Prefix, GroupId>> overlapping(const MemberIndex& index, const Prefix& prefix) {
  std::vector<std::pair<Prefix, GroupId>> found;
  for (const auto& [member, group] : index.overlapping(prefix, 50)) found.emplace_back(member, group);
  return found;
}

// Near the edges of a few /16s, the last of all among them.
Prefix random_prefix(std::mt19937_64& random, unsigned most_host_bits) {
  const auto near_edge = static_cast<std::uint32_t>((random() % 4 << 16U) + random() % 64 - 32);
  const unsigned host_bits = random() % 3 == 0 ? random() % (most_host_bits + 1) : 0;
  const std::uint64_t base = std::uint64_t{near_edge} >> host_bits << host_bits;
  return {Address::ipv4(static_cast<std::uint32_t>(base)), static_cast<std::uint8_t>(32 - host_bits)};
}

TEST(MemberIndex, ArraysChangeNoAnswer) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    MemberIndex plain;
    MemberIndex dense(TablePlan{.dense_ranges = {0, 1, 3, 0xffff}});
    for (int step = 0; step < 400; ++step) {
      const Prefix member = random_prefix(random, 3);
      const GroupId group = step % 2 == 0 ? random() % 3 : kMaxGroups - 1;
      const auto clash = plain.insert(member, group);
      const auto same = dense.insert(member, group);
      ASSERT_EQ(same.has_value(), clash.has_value()) << seed;
      if (clash && same) {
        ASSERT_EQ(same->prefix, clash->prefix) << seed;
        plain.erase(clash->prefix);
        dense.erase(clash->prefix);
      }
      const Prefix asked = random_prefix(random, step % 8 == 0 ? 32 : 6);
      ASSERT_EQ(overlapping(dense, asked), overlapping(plain, asked)) << seed;
    }
  }
}

TEST(MemberIndex, ABuilderFindsWhatOverlapsADenseRange) {
  const auto build_with = [](const char* extra, MemberIndex& index) {
    MemberIndex::Builder builder;
    for (std::uint32_t i = 0; i < kDenseMembers; ++i)
      builder.add(std::array{Prefix::single(Address::ipv4(0x0a000000 + 4 * i))}, i);
    builder.add(std::array{parse_prefix(extra).value()}, 77'777);
    return std::move(builder).build(index);
  };
  MemberIndex index;
  for (const char* extra : {"10.0.0.0", "10.0.0.0/31", "10.0.0.0/8"}) {
    const auto [held, member] = build_with(extra, index).value();
    EXPECT_EQ(to_string(held.prefix), "10.0.0.0");
    EXPECT_EQ(held.group, 0);
    EXPECT_EQ(to_string(member.prefix), extra);
    EXPECT_EQ(member.group, 77'777);
  }
  ASSERT_FALSE(build_with("10.0.0.2/31", index));
  std::vector<GroupId> groups;
  for (const auto& entry : index.overlapping(parse_prefix("10.0.0.0/29").value(), 9))
    groups.push_back(entry.group);
  EXPECT_EQ(groups, (std::vector<GroupId>{0, 77'777, 1}));
}

}  // namespace
}  // namespace tidegate
