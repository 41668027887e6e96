#include "slices/codec.h"

#include <gtest/gtest.h>

#include <random>

namespace tidegate {
namespace {

constexpr Ballot kBallot = 0x31234567002;
constexpr Duration kRounding = 64us;

class Codec : public testing::TestWithParam<Spelling> {
 protected:
  std::uint32_t below(std::uint32_t limit) { return random_() % limit; }
  Duration span() { return Duration{below(2'000'000'000)}; }
  Instant instant() { return Instant{30'000h + span()}; }
  CapId cap() { return 2 + below(60'000); }
  Share share() { return static_cast<Share>(below(kWholeCap)); }

  Report report() {
    Report report{.cap = cap(),
                  .demand = {1000.0 + below(1U << 31U), 64.0 + below(9000), 1.0 * below(16'000)}};
    report.ask.with = below(3) == 0 ? report.cap + 1 : 0;
    for (std::uint32_t left = below(6), place = below(1'000'000); left > 0; --left)
      report.ask.add(place += 1 + below(9), below(2) == 0 ? 1500 : 64 + below(9000), 30ms);
    report.late_bytes = below(2) * below(9000);
    report.coupled = below(2) == 0;
    return report;
  }

  SliceFrame frame() {
    SliceFrame frame{
        .session = 77, .sequence = below(99), .acknowledged = below(99), .stamp = below(1 << 14)};
    if (below(2) == 0) frame.echo = below(2);
    frame.server_clock = instant();
    frame.gap = below(2) == 0;
    frame.batch.greeting = {share(), below(2) == 0};
    frame.batch.welcome = {share(), span()};
    for (int i = 0; i < 5; ++i) {
      const Terms terms{share(), Regime::kFull, 20ms, 1.5, 1 + share(), instant()};
      frame.batch.holdings.push_back({{.cap = cap(), .terms = terms, .owed = share()}, span()});
      frame.batch.reports.push_back({report(), below(2) == 0 ? std::optional(span() - 1s) : std::nullopt});
      frame.batch.grants.push_back({cap(), terms, span(), static_cast<Reply>(below(3))});
      frame.batch.tokens.push_back(
          {cap(), {below(9000), span(), instant(), span(), 2, below(999), cap(), below(999), 3}});
    }
    return frame;
  }

 private:
  std::mt19937 random_{1};
};

template <typename Time>
void expect_a_little_less(Time less, Time more) {
  EXPECT_LE(less, more);
  EXPECT_GT(less + kRounding, more);
}

void expect_alike(const ReportEntry& read, const ReportEntry& sent) {
  const auto exact = [](const Report& report) {
    return std::tie(report.cap, report.demand.lump, report.ask.lengths, report.ask.last, report.ask.life,
                    report.ask.places, report.late_bytes, report.coupled);
  };
  EXPECT_EQ(exact(read.report), exact(sent.report));
  EXPECT_TRUE(sent.report.ask.lengths.empty() || read.report.ask.with == sent.report.ask.with);
  EXPECT_NEAR(read.report.demand.rate, sent.report.demand.rate, sent.report.demand.rate / 1000);
  EXPECT_NEAR(read.report.demand.arrivals, sent.report.demand.arrivals, sent.report.demand.arrivals / 16);
  ASSERT_EQ(read.released_in.has_value(), sent.released_in.has_value());
  if (sent.released_in) expect_a_little_less(*sent.released_in, *read.released_in);
}

void expect_alike(const Terms& read, const Terms& sent) {
  EXPECT_EQ(std::tie(read.slice, read.regime, read.patience, read.load, read.overdraft),
            std::tie(sent.slice, sent.regime, sent.patience, sent.load, sent.overdraft));
  expect_a_little_less(read.overdraft_until, sent.overdraft_until);
}

void expect_alike(const Tokens& read, const Tokens& sent) {
  EXPECT_EQ(std::tie(read.bytes, read.load, read.refused_through, read.with, read.place, read.other_load),
            std::tie(sent.bytes, sent.load, sent.refused_through, sent.with, sent.place, sent.other_load));
  expect_a_little_less(sent.wait, read.wait);
  expect_a_little_less(read.until, sent.until);
  expect_a_little_less(sent.debt, read.debt);
}

TEST(PackedCodec, CarriesLagAndThePleaOfABridge) {
  SliceFrame sent{.session = 77, .sequence = 1};
  sent.batch.grants.push_back({2, {.slice = 5, .regime = Regime::kOver, .patience = 20ms, .lag = 37ms}});
  sent.batch.reports.push_back({{.cap = 2, .bridged = true}});
  wire::SliceMessage message;
  write_frame(sent, Spelling::kPacked, kBallot, message);
  SliceFrame read;
  ASSERT_TRUE(read_frame(message, kBallot, sent.session, read));
  EXPECT_EQ(read.batch.grants.at(0).terms.lag, 37ms);
  EXPECT_TRUE(read.batch.reports.at(0).report.bridged);
  EXPECT_FALSE(read.batch.reports.at(0).report.coupled);
}

TEST_P(Codec, KeepsSharesAndRoundsEveryTimeToTheSafeSide) {
  SliceFrame read;
  for (int round = 0; round < 300; ++round) {
    const SliceFrame sent = frame();
    wire::SliceMessage message;
    write_frame(sent, GetParam(), kBallot, message);
    ASSERT_TRUE(read_frame(message, kBallot, sent.session, read));
    EXPECT_EQ(std::tie(read.session, read.sequence, read.acknowledged, read.stamp, read.echo, read.gap),
              std::tie(sent.session, sent.sequence, sent.acknowledged, sent.stamp, sent.echo, sent.gap));
    expect_a_little_less(read.server_clock, sent.server_clock);
    const SliceBatch& got = read.batch;
    const SliceBatch& put = sent.batch;
    EXPECT_EQ(got.greeting->default_slice, put.greeting->default_slice);
    EXPECT_EQ(got.greeting->farewell, put.greeting->farewell);
    EXPECT_EQ(got.welcome->default_slice, put.welcome->default_slice);
    expect_a_little_less(got.welcome->age, put.welcome->age);
    for (std::size_t i = 0; i < put.grants.size(); ++i) {
      expect_alike(got.holdings.at(i).holding.terms, put.holdings[i].holding.terms);
      EXPECT_EQ(got.holdings[i].holding.owed, put.holdings[i].holding.owed);
      expect_a_little_less(put.holdings[i].owed_for, got.holdings[i].owed_for);
      expect_alike(got.reports.at(i), put.reports[i]);
      expect_alike(got.grants.at(i).terms, put.grants[i].terms);
      expect_a_little_less(got.grants[i].age, put.grants[i].age);
      expect_alike(got.tokens.at(i).tokens, put.tokens[i].tokens);
      EXPECT_EQ(
          std::tie(got.holdings[i].holding.cap, got.grants[i].cap, got.grants[i].reply, got.tokens[i].cap),
          std::tie(put.holdings[i].holding.cap, put.grants[i].cap, put.grants[i].reply, put.tokens[i].cap));
    }
  }
}

TEST_P(Codec, AFrameIsNotTakenForOneOfAnotherBallotOrSession) {
  SliceFrame sent = frame();
  SliceFrame read;
  wire::SliceMessage message;
  write_frame(sent, GetParam(), kBallot, message);
  EXPECT_EQ(owner_of(message.ballot()), owner_of(kBallot));
  EXPECT_FALSE(read_frame(message, kBallot + kMaxNodeIndex, sent.session, read));
  EXPECT_FALSE(read_frame(message, kBallot + kMaxNodeIndex, sent.session - 1, read));
  EXPECT_TRUE(!read_frame(message, kBallot, sent.session + 1, read) || read.session == sent.session);

  sent.names_session = true;
  write_frame(sent, GetParam(), kBallot, message);
  ASSERT_TRUE(read_frame(message, kBallot, 0, read));
  EXPECT_EQ(read.session, sent.session);
}

INSTANTIATE_TEST_SUITE_P(Spellings, Codec, testing::Values(Spelling::kPlain, Spelling::kPacked));

TEST(PackedFrame, RefusesAnEntryThatIsCutShortOrAsksWithoutBound) {
  SliceFrame frame;
  frame.batch.reports.push_back({{.cap = 2, .ask = {.lengths = {1500, 1500}}}});
  std::string bytes;
  pack(frame, bytes);
  SliceFrame read;
  EXPECT_TRUE(unpack(bytes, read));
  for (std::size_t size = 2; size < bytes.size(); ++size)
    EXPECT_FALSE(unpack(bytes.substr(0, size), read)) << size;

  frame.batch.reports[0].report.ask.lengths.resize(100'000, 1500);
  pack(frame, bytes);
  EXPECT_FALSE(unpack(bytes, read));
}

}  // namespace
}  // namespace tidegate
