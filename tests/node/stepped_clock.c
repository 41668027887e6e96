// Preloaded into a test's nodes. Their wall clock is an hour behind, then right, then an hour ahead, for 300
// ms each. Processes differ in phase.
#define _GNU_SOURCE  // NOLINT
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)) return result;
  const long step = (time->tv_sec * 1000 + time->tv_nsec / 1000000) / 300 + getpid();
  time->tv_sec += (step % 3 - 1) * 3600;
  return 0;
}
