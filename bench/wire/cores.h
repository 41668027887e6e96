#pragma once

#include <pthread.h>

#include "base/check.h"
#include "bump/dpdk.h"

namespace tidegate::bench {

inline void settle_on(unsigned core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  check(pthread_setaffinity_np(pthread_self(), sizeof cores, &cores) == 0, "the core may be used");
  bump::register_thread();
}

}  // namespace tidegate::bench
