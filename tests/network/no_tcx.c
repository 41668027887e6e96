// Preloaded into `tidegate`, this makes libbpf answer as on a kernel without tcx.
#include <errno.h>

int bpf_prog_query(void) {
  errno = EINVAL;
  return -EINVAL;
}
