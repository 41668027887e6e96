// Preloaded into the checker's nodes, to stop their clocks as a hypervisor does. In the folder that
// STOPPED_CLOCKS names, the file with a node's name holds the nanoseconds that its clocks have missed.
#define _GNU_SOURCE  // NOLINT
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kSecond = 1000000000 };

static const volatile int64_t* missed;
// Found beforehand: nodes call these from a signal handler, where dlsym() can deadlock.
static typeof(clock_gettime)* read_clock;
static typeof(timer_settime)* set_timer;

__attribute__((constructor)) static void find_own_file(int count, char** words) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  set_timer = dlsym(RTLD_NEXT, "timer_settime");
  const char* path = getenv("STOPPED_CLOCKS");
  while (--count > 0 && strcmp(words[count - 1], "--id") != 0) continue;
  if (path == NULL || count == 0) return;
  const int folder = open(path, O_DIRECTORY);
  const int file = openat(folder, words[count], O_RDONLY);
  void* mapped = mmap(NULL, sizeof *missed, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  missed = mapped;
  close(file);
  close(folder);
}

static struct timespec shifted(struct timespec time, int64_t by) {
  const int64_t total = time.tv_sec * kSecond + time.tv_nsec + by;
  return (struct timespec){total / kSecond, total % kSecond};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (read_clock == NULL) return (int)syscall(SYS_clock_gettime, clock, time);
  const int stops = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_BOOTTIME;
  if (missed == NULL || !stops) return read_clock(clock, time);
  for (;;) {  // Again if the pause fell between the two readings.
    const int64_t before = *missed;
    const int result = read_clock(clock, time);
    *time = shifted(*time, -before);
    if (before == *missed) return result;
  }
}

// The kernel's timers run on the true clocks.
int timer_settime(timer_t timer, int flags, const struct itimerspec* setting, struct itimerspec* old) {
  struct itimerspec true_setting = *setting;
  if (missed != NULL && (flags & TIMER_ABSTIME) && setting->it_value.tv_sec > 0)
    true_setting.it_value = shifted(setting->it_value, *missed);
  return set_timer(timer, flags, &true_setting, old);
}
