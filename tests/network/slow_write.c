// Preloaded into an attached server, this holds it up just before it sends each full packet back to the
// kernel, as a busy machine does now and then.
#define _GNU_SOURCE  // NOLINT
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t write(int file, const void* bytes, size_t size) {
  if (size > 1400) usleep(500);
  return syscall(SYS_write, file, bytes, size);
}
