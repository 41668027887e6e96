/* A server of a tidegate region on DPDK. The main lcore is the control thread, and every other is a worker.
 */
#include <arpa/inet.h>
#include <inttypes.h>
#include <rte_eal.h>
#include <rte_ethdev.h>
#include <rte_malloc.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#include "port.h"
#include "worker.h"

#define USAGE "usage: dpdk_forwarder EAL_OPTIONS -- REGION_FILE SERVER_ID OWN_IPV4 NEXT_HOP_IPV4\n"
enum { kStatsIntervalNs = 100000000 };

static atomic_bool stopping; /* Any thread may get the signal. */

static void on_signal(int number) { atomic_store(&stopping, number != 0); }

static struct worker* launch_workers(tidegate_server* server, uint16_t count, struct addresses addresses) {
  struct worker* workers = rte_calloc("workers", count, sizeof *workers, RTE_CACHE_LINE_SIZE);
  if (!workers) rte_exit(EXIT_FAILURE, "cannot allocate the workers\n");
  uint16_t index = 0;
  unsigned lcore;
  RTE_LCORE_FOREACH_WORKER(lcore) {
    struct worker* worker = &workers[index];
    worker->policer = tidegate_worker_at(server, index);
    worker->addresses = addresses;
    worker->queue = index++;
    if (rte_eal_remote_launch(worker_run, worker, lcore) != 0) rte_exit(EXIT_FAILURE, "an lcore is busy\n");
  }
  return workers;
}

/* Only a worker can report losses, so `reporter` is handed those of the whole port. */
static void control(tidegate_server* server, struct worker* reporter) {
  uint64_t reported = 0;
  int64_t next_stats = tidegate_now_ns();
  while (!tidegate_has_left(server)) {
    tidegate_wait(server);
    if (atomic_exchange(&stopping, false)) tidegate_withdraw(server);
    tidegate_serve(server);
    if (tidegate_now_ns() < next_stats) continue;
    next_stats = tidegate_now_ns() + kStatsIntervalNs;
    const uint64_t overflowed = port_overflowed();
    if (overflowed <= reported) continue;
    atomic_fetch_add(&reporter->overflowed, overflowed - reported);
    reported = overflowed;
  }
}

static void stop_workers(struct worker* workers, uint16_t count) {
  for (uint16_t i = 0; i < count; ++i) atomic_store(&workers[i].stop, true);
  rte_eal_mp_wait_lcore();
  for (uint16_t i = 0; i < count; ++i) {
    printf("worker %u: sent %" PRIu64 " held %" PRIu64 " marked %" PRIu64 " dropped %" PRIu64 "\n", i,
           workers[i].sent, workers[i].most_held, workers[i].marked, workers[i].dropped);
  }
}

int main(int argc, char** argv) {
  const int eal_words = rte_eal_init(argc, argv);
  if (eal_words < 0) rte_exit(EXIT_FAILURE, USAGE);
  argv += eal_words;
  struct addresses addresses;
  if (argc - eal_words != 5 || inet_pton(AF_INET, argv[3], &addresses.own) != 1 ||
      inet_pton(AF_INET, argv[4], &addresses.next_hop) != 1) {
    rte_exit(EXIT_FAILURE, USAGE);
  }
  const uint16_t count = rte_lcore_count() - 1;
  if (count == 0) rte_exit(EXIT_FAILURE, "give it two lcores or more: the first is the control thread\n");
  port_start(count);
  rte_eth_macaddr_get(kPort, &addresses.mac);

  /* The library's own threads start here, so they share the main lcore's CPUs and stay off the workers'. */
  char error[256];
  const tidegate_options options = {.workers = count};
  tidegate_server* server = tidegate_open_with(argv[1], argv[2], &options, error, sizeof error);
  if (!server) rte_exit(EXIT_FAILURE, "%s\n", error);
  signal(SIGTERM, on_signal);
  signal(SIGINT, on_signal);

  struct worker* workers = launch_workers(server, count, addresses);
  control(server, &workers[0]);
  stop_workers(workers, count);
  tidegate_close(server); /* It frees the packets that are still held, by the workers' callback. */
  rte_free(workers);
  port_stop();
  return rte_eal_cleanup();
}
