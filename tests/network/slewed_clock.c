// Preloaded into a test's nodes, this makes their raw clock run at ten elevenths of the machine's. To them,
// the machine's other clocks are then slewed ahead by a tenth, which is the most that a time daemon can do.
#define _GNU_SOURCE  // NOLINT
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || clock != CLOCK_MONOTONIC_RAW) return result;
  const int64_t reading = (time->tv_sec * 1000000000 + time->tv_nsec) / 11 * 10;
  *time = (struct timespec){reading / 1000000000, reading % 1000000000};
  return 0;
}
