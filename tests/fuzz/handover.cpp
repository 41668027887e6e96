// What a server's last process has left for it.
#include "node/handover.h"

#include <string>

#include "input.h"

void tidegate::fuzz(std::string_view input) {
  const Instant now{1h};
  Policer policer;
  policer.gates().set_limits(now, 1, {.caps = {Rate{10'000'000}, kUnlimited}, .serial = 1});
  Inheritance inheritance;
  inheritance.receive(now, std::string(input), 0s);
  if (inheritance.take_up(now, {.version = UINT64_MAX}, policer.gates()) != Inheritance::Gain::kNone)
    std::ignore = write_handover(now, {}, {}, policer);
}
