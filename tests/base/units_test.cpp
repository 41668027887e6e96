#include "base/units.h"

#include <gmock/gmock.h>

#include <random>

namespace tidegate {
namespace {

TEST(Rate, ReadsBareNumbersAndDecimalUnits) {
  const std::vector<std::pair<std::string, std::uint64_t>> cases = {{"200000000", 200'000'000},
                                                                    {"200Mbps", 200'000'000},
                                                                    {" 1.5 Gbps ", 1'500'000'000},
                                                                    {"400gbps", 400'000'000'000},
                                                                    {"10 Gbit/s", 10'000'000'000},
                                                                    {"64Kbps", 64'000},
                                                                    {".5Mbps", 500'000},
                                                                    {"0.000001Mbps", 1},
                                                                    {"100.00", 100},
                                                                    {"18446744073709551615bps", UINT64_MAX}};
  for (const auto& [text, bits] : cases) EXPECT_EQ(parse_rate(text).value_or(Rate{}), Rate{bits}) << text;
}

TEST(Rate, NamesTheCauseOfAnError) {
  const std::vector<std::pair<std::string, std::string>> cases = {{"200MBps", "ambiguous"},
                                                                  {"200MB/s", "ambiguous"},
                                                                  {"1,5Gbps", "ambiguous"},
                                                                  {"-1Mbps", "negative"},
                                                                  {"", "not a rate"},
                                                                  {"fast", "not a rate"},
                                                                  {"1.2.3", "not a rate"},
                                                                  {"200M", "unknown unit"},
                                                                  {"1Gibps", "unknown unit"},
                                                                  {"1.5", "whole number"},
                                                                  {"18446744073709551616", "too large"},
                                                                  {"99999999Tbps", "too large"},
                                                                  {"1\n\x1b[2J", R"('1\n\x1b[2J')"}};
  for (const auto& [text, cause] : cases) {
    EXPECT_THAT(std::string(parse_rate(text).status().message()), testing::HasSubstr(cause)) << text;
  }
}

TEST(Rate, ReadsBackWhatItWrites) {
  EXPECT_EQ(to_string(Rate{200'000'000}), "200Mbps");
  EXPECT_EQ(to_string(Rate{1'500'000'000}), "1.5Gbps");
  EXPECT_EQ(to_string(Rate{0}), "0bps");
  std::mt19937_64 random(1);
  for (int i = 0; i < 10'000; ++i) {
    Rate rate{random() % 100'000};
    for (auto zeros = random() % 14; zeros > 0; --zeros) rate.bits_per_second *= 10;
    ASSERT_EQ(parse_rate(to_string(rate)).value(), rate);
  }
}

TEST(Rate, RoundsForPeople) {
  EXPECT_EQ(format_rate(1'234'567'890), "1.23 Gbps");
  EXPECT_EQ(format_rate(999'900), "1 Mbps");
  EXPECT_EQ(format_rate(0), "0 bps");
}

}  // namespace
}  // namespace tidegate
