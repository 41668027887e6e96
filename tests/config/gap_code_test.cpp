#include "config/feed/gap_code.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "config/feed/table_snapshot.h"

namespace tidegate::test {
namespace {

std::vector<Prefix> read_all(std::string_view gaps) {
  std::vector<Prefix> members;
  GapReader reader(gaps);
  for (Prefix member; reader.read(member);) members.push_back(member);
  return members;
}

TEST(GapCode, GivesBackAnyList) {
  std::vector<Prefix> members =
      unpack_members(
          packed(
              "0.0.0.0/0 0.0.0.0 255.255.255.255 ::/0 :: ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff 1.0.0.0/8"))
          .value();
  std::mt19937_64 random(1);
  for (int i = 0; i < 3000; ++i) {
    Prefix member = Prefix::single(i % 3 == 0 ? Address::ipv6(random(), random()) : Address::ipv4(random()));
    if (i % 5 == 0) member.length = static_cast<std::uint8_t>(random() % member.length);
    member.base = Address::of(member.base.family, member.base.value() & ~member.host_mask());
    members.push_back(member);
  }
  EXPECT_EQ(read_all(to_gaps(pack_members(members))), members);
  std::ranges::sort(members);
  EXPECT_EQ(read_all(to_gaps(pack_members(members))), members);
}

TEST(GapCode, NeighboursTakeAByteEach) {
  const std::string members = many_rows(1, 1000, 0x64400000)[0].spec.members();
  EXPECT_LT(to_gaps(members).size(), 1020);
  EXPECT_EQ(pack_members(read_all(to_gaps(members))), members);
}

TEST(GapCode, RubbishYieldsOnlyValidPrefixes) {
  std::mt19937 random(1);
  for (int i = 0; i < 20'000; ++i) {
    std::string bytes(random() % 40, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    const std::vector<Prefix> members = read_all(bytes);
    ASSERT_EQ(unpack_members(pack_members(members)), members);
  }
}

TEST(TableSnapshot, BuildsAChunkOnceIfItMayKeepIt) {
  const auto machine = created_machine();
  ASSERT_EQ(machine->execute(batch({put("acme", "10.0.0.1")})).code(), 0);
  TableSnapshot snapshot(*machine);
  const auto passing = snapshot.chunk(0, false);
  EXPECT_EQ(snapshot.kept_bytes(), 0);
  const auto kept = snapshot.chunk(0, true);
  EXPECT_EQ(kept->SerializeAsString(), passing->SerializeAsString());
  EXPECT_EQ(snapshot.chunk(0, false), kept);
  EXPECT_EQ(snapshot.chunk(1, true), nullptr);
}

}  // namespace
}  // namespace tidegate::test
