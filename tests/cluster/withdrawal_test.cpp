// A planned stop through the library.
#include "cluster/embedded_server.h"

namespace tidegate {
namespace {

TEST_F(ByHand, AnEmbeddedServerThatWithdrawsIsNotReadyAndThenLeavesByItself) {
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const Program allocator(command("allocator", "a0"));
  const EmbeddedServer server(config, {});
  ASSERT_TRUE(server.serve_until_ready());
  EXPECT_FALSE(tidegate_is_too_old(server.get()));

  const tidegate_packet packet = packet_to_member(100);
  tidegate_decision decision;
  const auto last_packet = std::chrono::steady_clock::now();
  tidegate_admit(server.get(), &packet, 1, &decision);
  std::ignore = tidegate_may_send(server.get());
  tidegate_sent(server.get());
  tidegate_withdraw(server.get());
  for (; !tidegate_has_left(server.get()); server.serve()) {
    ASSERT_FALSE(tidegate_ready(server.get()));
    ASSERT_LT(std::chrono::steady_clock::now(), last_packet + kPatience);
  }
  EXPECT_GE(std::chrono::steady_clock::now(), last_packet + 900ms);
}

}  // namespace
}  // namespace tidegate
