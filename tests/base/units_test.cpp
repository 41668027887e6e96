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

TEST(Volume, ReadsDecimalAndBinaryUnitsAndWhatItWrites) {
  const std::vector<std::pair<std::string, std::uint64_t>> cases = {
      {"20TB", 20'000'000'000'000}, {" 1.5 gb ", 1'500'000'000}, {"7", 7}, {"7B", 7}, {"1.5KiB", 1'536},
      {"2PiB", 1ULL << 51U}};
  for (const auto& [text, bytes] : cases) EXPECT_EQ(parse_bytes(text).value_or(0), bytes) << text;
  for (const char* text : {"", "20Tb", "20T", "1.5B", "1e3", "1Mbps", "iB", "1iB", "16384PiB", "-1GB"})
    EXPECT_FALSE(parse_bytes(text).ok()) << text;
  std::mt19937_64 random(1);
  for (int i = 0; i < 1'000; ++i) {
    const std::uint64_t bytes = (random() >> (random() % 64)) / 1'000 * 1'000;
    EXPECT_EQ(parse_bytes(bytes_to_string(bytes)).value_or(1), bytes);
  }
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
