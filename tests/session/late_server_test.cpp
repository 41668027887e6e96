// What it costs an owner that a server keeps answering late, as one does that waits for a core.
#include "session/session_story.h"

namespace tidegate {
namespace {

// s0 fills the cap, and s3 has nothing to do with it.
class LateServer : public SessionStory {
 protected:
  static constexpr GroupLimits kOthersLimits{.caps = {Rate{8'000'000}, Rate{8'000'000}}, .serial = 2};

  LateServer() {
    service.set_planner([](const Situation& situation) {
      if (situation.cap == kLimits.caps[0]) {
        ++plans;
        most_claims = std::max(most_claims, situation.claims.size());
      }
      return plan(situation);
    });
    new_owner();
    service.set_limits(now, 2, kOthersLimits);
    for (Server& server : servers) server.policer.gates().set_limits(now, 2, kOthersLimits);
    servers[0].packet = 8'000;
    play(0s);
  }

  // s3 carries another group, and is unheard for `silence` in every 300 ms.
  void play(Duration silence) {
    plans = most_claims = 0;
    for (Duration time{}; time < 3s; time += 5ms) {
      servers[3].connected = time % 300ms >= silence;
      const PacketHeader header{.length = 1500};
      const Charge charge{.destination = 2, .length = header.length};
      Decision decision;
      for (const int server : {2, 2, 2, 3, 3})
        servers[server].policer.admit(now, {&header, 1}, {&charge, 1}, {&decision, 1});
      pass(5ms);
    }
  }

  static inline std::size_t plans = 0;
  static inline std::size_t most_claims = 0;
};

TEST_F(LateServer, CausesNoPlansForCapsThatItDoesNotCarry) {
  play(0s);
  const std::size_t undisturbed = plans;
  play(60ms);
  EXPECT_LE(plans, undisturbed + 1);
}

TEST_F(LateServer, IsLeftOutOfThePlansForCapsThatItDoesNotCarry) {
  play(60ms);
  EXPECT_EQ(most_claims, 1);
}

}  // namespace
}  // namespace tidegate
