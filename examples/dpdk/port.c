#include "port.h"

#include <rte_ethdev.h>
#include <stdlib.h>
#include <tidegate/tidegate.h>

enum { kDescriptors = 2048 };
enum { kPoolCache = 256 };

static void must(int result, const char* step) {
  if (result < 0) rte_exit(EXIT_FAILURE, "cannot %s: %s\n", step, rte_strerror(-result));
}

void port_start(uint16_t workers) {
  if (rte_eth_dev_count_avail() != 1) rte_exit(EXIT_FAILURE, "give it exactly one port\n");
  struct rte_eth_dev_info info;
  must(rte_eth_dev_info_get(kPort, &info), "query the port");

  /* A tunnel gives each flow one source port, so this hash keeps a flow on one worker. A virtual device may
   * have no RSS, and a hash of its own. */
  const uint64_t hashed = info.flow_type_rss_offloads & (RTE_ETH_RSS_IP | RTE_ETH_RSS_UDP);
  const struct rte_eth_conf conf = {.rxmode.mq_mode = hashed ? RTE_ETH_MQ_RX_RSS : RTE_ETH_MQ_RX_NONE,
                                    .rx_adv_conf.rss_conf.rss_hf = hashed};
  must(rte_eth_dev_configure(kPort, workers, workers, &conf), "give each worker a queue");
  uint16_t rx_size = kDescriptors;
  uint16_t tx_size = kDescriptors;
  must(rte_eth_dev_adjust_nb_rx_tx_desc(kPort, &rx_size, &tx_size), "size the queues");

  /* With an mbuf for every ticket, held packets can never leave a receive queue without buffers. */
  const int socket = rte_eth_dev_socket_id(kPort);
  const unsigned mbufs = workers * (TIDEGATE_MAX_TICKETS + rx_size + tx_size + 2 * kPoolCache);
  struct rte_mempool* pool =
      rte_pktmbuf_pool_create("frames", mbufs, kPoolCache, 0, RTE_MBUF_DEFAULT_BUF_SIZE, socket);
  if (!pool) must(-rte_errno, "allocate the mbufs");

  for (uint16_t queue = 0; queue < workers; ++queue) {
    must(rte_eth_rx_queue_setup(kPort, queue, rx_size, socket, NULL, pool), "set up a receive queue");
    must(rte_eth_tx_queue_setup(kPort, queue, tx_size, socket, NULL), "set up a transmit queue");
  }
  must(rte_eth_dev_start(kPort), "start the port");
}

uint64_t port_overflowed(void) {
  struct rte_eth_stats stats;
  return rte_eth_stats_get(kPort, &stats) == 0 ? stats.imissed : 0;
}

void port_stop(void) {
  must(rte_eth_dev_stop(kPort), "stop the port");
  must(rte_eth_dev_close(kPort), "close the port");
}
