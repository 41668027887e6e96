// Preloaded into a test's nodes. While DIR.full exists, writes to files in DIR find no space. While DIR.slow
// exists, a sync takes 300 ms. While DIR.stuck exists, a sync does not return.
#define _GNU_SOURCE  // NOLINT
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, clang-analyzer-security.insecureAPI.*)
static int is_marked(int fd, const char* mark) {
  char link[64];
  char path[PATH_MAX + 16] = {0};
  (void)snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  char* slash = readlink(link, path, PATH_MAX) > 0 ? strrchr(path, '/') : NULL;
  if (slash == NULL) return 0;
  (void)snprintf(slash, 16, ".%s", mark);
  return access(path, F_OK) == 0;
}

ssize_t pwrite64(int fd, const void* bytes, size_t count, off64_t offset) {
  if (!is_marked(fd, "full")) return syscall(SYS_pwrite64, fd, bytes, count, offset);
  errno = ENOSPC;
  return -1;
}

int fdatasync(int fd) {
  if (is_marked(fd, "slow")) usleep(300000);
  while (is_marked(fd, "stuck")) usleep(10000);
  return (int)syscall(SYS_fdatasync, fd);
}

int fsync(int fd) { return fdatasync(fd); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name, clang-analyzer-security.insecureAPI.*)
