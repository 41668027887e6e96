#include "base/address.h"

#include <gmock/gmock.h>

namespace tidegate {
namespace {

Prefix prefix(std::string_view text) { return parse_prefix(text).value(); }

TEST(Prefix, ReadsBackAsWritten) {
  for (const char* text : {"100.64.0.1", "100.64.0.1/32", "100.64.8.0/24", "0.0.0.0/0", "2001:db8::1",
                           "2001:db8::1/128", "2001:db8:1::/64", "::/0"}) {
    EXPECT_EQ(to_string(prefix(text)), text);
  }
  EXPECT_EQ(to_string(prefix("2001:0DB8:0:0::1")), "2001:db8::1");
  EXPECT_EQ(prefix("100.64.0.1"), prefix("100.64.0.1/32"));
}

TEST(Prefix, NamesTheCauseOfAnError) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "not an IPv4"},
      {"10.0.0", "not an IPv4"},
      {"010.0.0.1", "not an IPv4"},
      {"10.0.0.256", "not an IPv4"},
      {std::string("10.0.0.1\0x", 10), "not an IPv4"},
      {"fe80::1%eth0", "not an IPv4"},
      {"10.0.0.0/33", "0 to 32"},
      {"10.0.0.0/", "0 to 32"},
      {"10.0.0.0/264", "0 to 32"},
      {"::/129", "0 to 128"},
      {"10.0.0.1/24", "give 10.0.0.0/24 or 10.0.0.1"}};
  for (const auto& [text, cause] : cases) {
    EXPECT_THAT(std::string(parse_prefix(text).status().message()), testing::HasSubstr(cause)) << text;
  }
  EXPECT_FALSE(parse_address("10.0.0.0/24").ok());
}

TEST(Prefix, ContainsOnlyItsOwnFamily) {
  EXPECT_TRUE(prefix("10.0.0.0/8").contains(prefix("10.255.255.255")));
  EXPECT_FALSE(prefix("10.0.0.0/9").contains(prefix("10.0.0.0/8")));
  EXPECT_TRUE(prefix("10.0.0.0/9").overlaps(prefix("10.0.0.0/8")));
  EXPECT_TRUE(prefix("::/0").contains(prefix("ffff::1")));
  EXPECT_FALSE(prefix("::/0").overlaps(prefix("0.0.0.0/0")));
  EXPECT_EQ(to_string(prefix("2001:db8::/32").last()), "2001:db8:ffff:ffff:ffff:ffff:ffff:ffff");
}

TEST(Prefix, WhatIsMappedIsIpv4) {
  EXPECT_EQ(parse_address("::FFFF:6440:1").value(), Address::ipv4(0x64400001));
  EXPECT_EQ(to_string(prefix("::ffff:100.64.0.1")), "100.64.0.1");
  EXPECT_EQ(to_string(prefix("::ffff:100.64.0.1/128")), "100.64.0.1/32");
  EXPECT_EQ(to_string(prefix("::ffff:100.64.8.0/120")), "100.64.8.0/24");
  EXPECT_EQ(to_string(prefix("::ffff:0:0/96")), "0.0.0.0/0");
  EXPECT_EQ(prefix("::fffe:0:0/95").base.family, Family::kIpv6);
}

}  // namespace
}  // namespace tidegate
