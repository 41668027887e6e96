// Preloaded into a test's nodes. The process gets only as many threads and timers together as the variable
// THREADS_AND_TIMERS says, and is ended if it hangs after a refusal.
#define _GNU_SOURCE  // NOLINT
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int has_run_out(void) {
  static _Atomic long taken = 0;
  const char* limit = getenv("THREADS_AND_TIMERS");  // NOLINT(concurrency-mt-unsafe): nothing sets one.
  if (limit == NULL || taken++ < strtol(limit, NULL, 10)) return 0;
  alarm(20);
  return 1;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*), void* argument) {
  __typeof__(&pthread_create) real = dlsym(RTLD_NEXT, "pthread_create");
  return has_run_out() ? EAGAIN : real(thread, attributes, run, argument);
}

int timer_create(clockid_t clock, struct sigevent* event, timer_t* timer) {
  __typeof__(&timer_create) real = dlsym(RTLD_NEXT, "timer_create");
  if (!has_run_out()) return real(clock, event, timer);
  errno = EAGAIN;
  return -1;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
