#include "net/wall_clock_watch.h"

#include <ctime>

#include "net/clock.h"

namespace tidegate {
namespace {

Duration wall_now() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return to_duration(time);
}

}  // namespace

WallClockWatch::WallClockWatch() {
  const Instant before = local_now();
  wall_ = wall_now();
  lead_ = wall_.load() - before.time_since_epoch();
}

bool WallClockWatch::has_jumped() const { return is_ahead(wall_now()); }

// The wall clock is read between two readings of the other, so that a stall there is neither taken for a jump
// nor hides one from the next call.
bool WallClockWatch::follow(absl::FunctionRef<void()> on_jump) {
  const Instant before = local_now();
  const Duration wall = wall_now();
  const bool jumped = is_ahead(wall);
  if (jumped) on_jump();
  lead_ = wall - before.time_since_epoch();
  wall_ = wall;
  return jumped;
}

bool WallClockWatch::is_ahead(Duration wall) const {
  const Duration passed = wall - wall_.load();
  if (passed <= kHarmlessWallJump) return false;
  const Duration gained = wall - local_now().time_since_epoch() - lead_.load();
  return gained > kHarmlessWallJump + passed / 10;  // adjtimex(2) speeds it by a tenth at most.
}

}  // namespace tidegate
