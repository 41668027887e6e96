#include "monitor/words.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/status.h"

namespace tidegate::monitor {
namespace {

using telemetry::Second;
using telemetry::Span;
using testing::StartsWith;

constexpr Second kNow = 1'800'000'000;  // 2027-01-15T08:00:00Z

TEST(WordsTest, ReadsTimesAsPeopleWriteThem) {
  for (const char* text :
       {"2027-01-15T07:50:00Z", "2027-01-15T08:50:00.25+01:00", "2027-01-15 07:50", "1799999400", "10m",
        "-10m", "600s ago", "07:50", "7:50", "07:50:00 UTC", "08:50+01:00", "2027-01-15 07:50:00 UTC"}) {
    EXPECT_EQ(parse_time(text, kNow).value_or(0), kNow - 600) << text;
  }
  EXPECT_EQ(parse_time("23:00", kNow).value(), kNow - 9 * 3600);
  EXPECT_EQ(parse_time("2d", kNow).value(), kNow - 2 * 86400);
  EXPECT_EQ(parse_time("2027-01-15", kNow).value(), kNow - 8 * 3600);
  EXPECT_EQ(format_time(kNow), "2027-01-15T08:00:00Z");
}

TEST(WordsTest, RefusesWhatIsNoTime) {
  for (const char* text : {"", "soon", "2027-02-30", "-5", "1800000000000", "infinite-future", "inf",
                           "99999d", "20270101", "25:00", "UTC"}) {
    EXPECT_FALSE(parse_time(text, kNow).ok()) << text;
  }
}

TEST(WordsTest, ExplainLooksBackOrRoundAMoment) {
  EXPECT_EQ(explain_span({}, kNow).value(), (Span{kNow - 60, kNow}));
  EXPECT_EQ(explain_span({{"at", "100s"}}, kNow).value(), (Span{kNow - 105, kNow - 95}));
  EXPECT_EQ(explain_span({{"at", "100s"}, {"window", "1"}}, kNow).value(), (Span{kNow - 100, kNow - 99}));
  EXPECT_EQ(explain_span({{"at", "now"}, {"window", "1h"}}, kNow).value(), (Span{kNow - 3600, kNow}));
}

TEST(WordsTest, UsageDefaultsToTheMonthSoFar) {
  EXPECT_EQ(format_time(usage_span({}, kNow)->from), "2027-01-01T00:00:00Z");
  EXPECT_EQ(format_time(usage_span({{"month", "2026-12"}}, kNow)->until), "2027-01-01T00:00:00Z");
  EXPECT_EQ(format_time(usage_span({{"until", "2027-01-01"}}, kNow)->from), "2026-12-01T00:00:00Z");
}

TEST(WordsTest, AnErrorNamesItsParameter) {
  EXPECT_THAT(message_of(explain_span({{"at", "2030-01-01"}}, kNow).status()), StartsWith("at: "));
  EXPECT_THAT(message_of(explain_span({{"at", "7h"}}, kNow).status()), StartsWith("at: "));
  EXPECT_THAT(message_of(explain_span({{"window", "2h"}}, kNow).status()), StartsWith("window: "));
  EXPECT_THAT(message_of(usage_span({{"month", "2027-13"}}, kNow).status()), StartsWith("month: "));
  EXPECT_THAT(message_of(usage_span({{"from", "1h"}, {"until", "2h"}}, kNow).status()), StartsWith("from: "));
}

}  // namespace
}  // namespace tidegate::monitor
