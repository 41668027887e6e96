#include "session/session_story.h"

namespace tidegate {
namespace {

// A new session numbers its frames from 1 again, so an old frame may bear the very number that is awaited.
TEST_F(SessionStory, AGrantOfAnEarlierSessionIsIgnoredWhateverItsNumber) {
  wire::SliceBundle old;
  on_message = [&](const wire::SliceMessage& message) {
    if (passing.server() == 0 && message.frame().batch().grants_size() > 0) old = passing;
  };
  servers[0].packet = 10'000;
  pass(500ms);
  on_message = nullptr;
  ASSERT_GT(slice(0), 0.9);
  servers[1].packet = std::exchange(servers[0].packet, 0);
  pass(500ms);
  new_owner();
  pass(100ms);
  for (std::uint64_t sequence = 1; sequence <= 20; ++sequence) {
    for (wire::SliceMessage& message : *old.mutable_messages())
      message.mutable_frame()->set_sequence(sequence);
    servers[0].agent.receive(now, old);
  }
  pass(5ms);
  EXPECT_EQ(slice(0), 0);
}

}  // namespace
}  // namespace tidegate
