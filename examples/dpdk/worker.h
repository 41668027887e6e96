/* A packet core: it polls one receive queue, polices what comes, and sends on one transmit queue. */
#pragma once

#include <stdatomic.h>
#include <tidegate/tidegate.h>

#include "frame.h"

/* NOLINTBEGIN(readability-identifier-naming): this is C. */
struct worker {
  tidegate_worker* policer;
  struct addresses addresses;
  uint16_t queue;

  /* The control thread writes these two. */
  atomic_bool stop;
  _Atomic uint64_t overflowed; /* Not reported yet. */

  uint64_t sent, most_held, marked, dropped;
} __rte_cache_aligned;
/* NOLINTEND(readability-identifier-naming) */

/* Runs a `struct worker` until it is told to stop. */
int worker_run(void* argument);
