#include "telemetry/explain/ranks.h"

#include <gtest/gtest.h>

#include "config/state/members.h"

namespace tidegate::telemetry {
namespace {

using Holder = wire::Answer::Holder;

constexpr std::uint64_t kDefault = 1;
constexpr std::uint64_t kOwn = 2;
constexpr std::int64_t kChanged = 100;

// The address is in a default group throughout, and either joins or leaves a group of its own.
Holder holder_between(std::int64_t from, std::int64_t until, bool joins) {
  wire::Question::Holder question;
  question.set_second(from);
  question.set_from(from);
  question.set_until(until);
  append_member(*question.mutable_prefix(), parse_member("10.0.0.1").value());
  for (std::size_t rank = 0; rank < Scope::kRanks; ++rank) question.add_present_by_rank();
  question.mutable_present_by_rank(Scope::kPlain)->set_serial(joins ? kOwn : 0);
  question.mutable_present_by_rank(Scope::kDefault)->set_serial(kDefault);
  return across_ranks(question, [&](const wire::Question::Holder& asked) {
    Holder logged;
    if (asked.prefix() != question.prefix()) return logged;
    logged.set_serial(kOwn);
    logged.set_only_since(joins ? kChanged : 0);
    Holder::Move& move = *logged.add_moves();
    move.set_second(kChanged);
    (joins ? move.mutable_to() : move.mutable_from())->set_serial(kOwn);
    return logged;
  });
}

TEST(Ranks, AnAddressThatGotItsOwnGroupLaterWasInTheDefaultOne) {
  const Holder holder = holder_between(10, 20, /*joins=*/true);
  EXPECT_EQ(holder.serial(), kDefault);
  EXPECT_EQ(holder.only_since(), 0);
  EXPECT_EQ(holder.others_size(), 0);
}

TEST(Ranks, AnAddressThatLeavesItsGroupMovesToTheDefaultOne) {
  const Holder holder = holder_between(90, 110, /*joins=*/false);
  EXPECT_EQ(holder.serial(), kOwn);
  ASSERT_EQ(holder.moves_size(), 1);
  EXPECT_EQ(holder.moves(0).to().serial(), kDefault);
  EXPECT_EQ(holder.others_size(), 2);
}

}  // namespace
}  // namespace tidegate::telemetry
