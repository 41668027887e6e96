// Preloaded into the checker's nodes, to stop their clocks as a hypervisor does. In the folder that
// STOPPED_CLOCKS names, the file with a node's name holds the nanoseconds that its clocks have missed.
#define _GNU_SOURCE  // NOLINT
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdarg.h>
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
static typeof(syscall)* call_kernel;

__attribute__((constructor)) static void find_own_file(int count, char** words) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  set_timer = dlsym(RTLD_NEXT, "timer_settime");
  call_kernel = dlsym(RTLD_NEXT, "syscall");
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

// So do its timed waits. With a deadline that is already past there, a thread would spin until its own
// clock gets there.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  typeof(pthread_cond_clockwait)* wait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  const struct timespec true_deadline = shifted(*deadline, missed && clock == CLOCK_MONOTONIC ? *missed : 0);
  return wait(condition, mutex, clock, &true_deadline);
}

// A std::future waits by this.
long syscall(long number, ...) {
  long words[6];
  va_list rest;
  va_start(rest, number);
  for (int i = 0; i < 6; ++i) words[i] = va_arg(rest, long);
  va_end(rest);
  struct timespec true_deadline;
  if (missed && number == SYS_futex && ((int)words[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET &&
      words[3]) {
    true_deadline = shifted(*(const struct timespec*)words[3], *missed);  // NOLINT(performance-no-int-to-ptr)
    words[3] = (long)&true_deadline;
  }
  if (call_kernel == NULL) call_kernel = dlsym(RTLD_NEXT, "syscall");  // From an earlier constructor.
  return call_kernel(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
