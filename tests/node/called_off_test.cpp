// A write whose caller hangs up while it waits for the servers.
#include <stop_token>

#include "node/small_region.h"

namespace tidegate::test {
namespace {

using CalledOff = SmallRegion;

TEST_F(CalledOff, AWriteThatStillWaitsIsNeverMade) {
  found();
  run(3s);
  filter = [](NodeId, NodeId to, const wire::Envelope& message) {
    return to.role != Role::kServer || !message.has_feed();
  };
  a(0).allocator->submit(now, batch({put_scattered("large", 9'000, 1)}), [](Instant, const auto&) {});
  run(200ms);

  std::stop_source caller;
  std::optional<absl::Status> outcome;
  a(0).allocator->submit(
      now, batch({put_scattered("late", 400, 2)}),
      [&](Instant, const auto& result) { outcome = result.status(); }, caller.get_token());
  run(100ms);
  ASSERT_FALSE(outcome) << "it has not waited";
  caller.request_stop();
  filter = [](NodeId, NodeId, const wire::Envelope&) { return true; };
  run(3s);
  EXPECT_TRUE(absl::IsAborted(outcome.value_or(absl::OkStatus())));
  EXPECT_EQ(a(0).allocator->config().find("late"), nullptr);
}

}  // namespace
}  // namespace tidegate::test
