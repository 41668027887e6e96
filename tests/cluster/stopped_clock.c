// Preloaded into a test's nodes. The file that TIDEGATE_STOPPED_CLOCK names holds a process id and a number
// of nanoseconds, which that process's raw clock leaves out. Nodes measure every span on that clock. If the
// number is -1, the process stops itself as it next sets a timer, which it does for a batch's deadline. If it
// is -N, it does so as it hands the kernel N or more VXLAN datagrams at once.
// A third number, if there is one, is added to its wall clock.
#define _GNU_SOURCE  // NOLINT
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* stop;
static int (*set_timer)(timer_t, int, const struct itimerspec*, struct itimerspec*);

__attribute__((constructor)) static void map_file(void) {
  set_timer = dlsym(RTLD_NEXT, "timer_settime");
  const char* path = getenv("TIDEGATE_STOPPED_CLOCK");  // NOLINT(concurrency-mt-unsafe): before main().
  const int fd = path == NULL ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  if (fd < 0) return;
  void* mapped = mmap(NULL, 3 * sizeof *stop, PROT_READ, MAP_SHARED, fd, 0);
  if (mapped != MAP_FAILED) stop = mapped;
  close(fd);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int clock_gettime(clockid_t clock, struct timespec* time) {
  if ((clock != CLOCK_MONOTONIC_RAW && clock != CLOCK_REALTIME && clock != CLOCK_TAI) || stop == NULL)
    return (int)syscall(SYS_clock_gettime, clock, time);
  const int word = clock == CLOCK_MONOTONIC_RAW ? 1 : 2;
  int64_t span = 0;
  do {  // The pause may fall between the two readings.
    span = stop[word];
    syscall(SYS_clock_gettime, clock, time);
  } while (span != stop[word]);
  if (span == 0 || (word == 1 && span < 0) || stop[0] != getpid()) return 0;
  const int64_t reading = time->tv_sec * 1000000000 + time->tv_nsec + (word == 1 ? -span : span);
  *time = (struct timespec){reading / 1000000000, reading % 1000000000};
  return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int timer_settime(timer_t timer, int flags, const struct itimerspec* setting, struct itimerspec* old) {
  if (stop != NULL && stop[1] == -1 && stop[0] == getpid()) (void)raise(SIGSTOP);
  return set_timer(timer, flags, setting, old);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int sendmmsg(int fd, struct mmsghdr* messages, unsigned count, int flags) {
  if (stop != NULL && stop[1] < -1 && stop[0] == getpid()) {
    int64_t datagrams = 0;
    for (unsigned i = 0; i < count && messages[i].msg_hdr.msg_iovlen <= IOV_MAX; ++i) {
      const struct msghdr* message = &messages[i].msg_hdr;
      if (memcmp(message->msg_iov->iov_base, "\x08\0\0\0", 4) == 0) datagrams += (int64_t)message->msg_iovlen;
    }
    if (datagrams >= -stop[1]) (void)raise(SIGSTOP);
  }
  return (int)syscall(SYS_sendmmsg, fd, messages, count, flags);
}
