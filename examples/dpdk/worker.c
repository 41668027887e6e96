#include "worker.h"

#include <rte_cycles.h>
#include <rte_ethdev.h>

#include "port.h"

enum { kBurst = 32 };

/* An idle worker naps, for less than the 200 us within which held packets need their next batch. */
enum { kPollsBeforeNap = 16 };
enum { kNapUs = 50 };

/* Fills in the VXLAN frames that need policing and their packets, and disposes of all other frames. */
static size_t receive(struct worker* worker, int64_t now, struct rte_mbuf** frames,
                      tidegate_packet* packets) {
  const uint16_t received = rte_eth_rx_burst(kPort, worker->queue, frames, kBurst);
  size_t count = 0;
  for (uint16_t i = 0; i < received; ++i) {
    struct rte_mbuf* frame = frames[i];
    if (frame_is_vxlan(frame, &worker->addresses)) {
      const struct datagram datagram = frame_datagram(frame);
      const tidegate_tunnel source = frame_source(frame);
      if (tidegate_worker_passes_uncharged(worker->policer, now, datagram.bytes, datagram.size, &source)) {
        frame_send_on(frame, &worker->addresses);
        if (rte_eth_tx_burst(kPort, worker->queue, &frame, 1) == 1) continue;
        ++worker->losses.unsent;
      } else if (tidegate_parse_vxlan(datagram.bytes, datagram.size, &packets[count])) {
        frames[count++] = frame;
        continue;
      } else {
        ++worker->losses.malformed;
      }
    } else if (frame_answer_arp(frame, &worker->addresses)) {
      if (rte_eth_tx_burst(kPort, worker->queue, &frame, 1) == 1) continue;
    }
    rte_pktmbuf_free(frame);
  }
  return count;
}

/* It never retries: a packet that leaves after the deadline may use a share that another server now has. */
static void transmit(struct worker* worker, struct rte_mbuf** frames, uint16_t count) {
  const bool in_time = tidegate_worker_may_send(worker->policer);
  uint16_t sent = in_time ? rte_eth_tx_burst(kPort, worker->queue, frames, count) : 0;
  for (uint16_t i = sent; i < count; ++i) {
    const struct datagram datagram = frame_datagram(frames[i]);
    tidegate_packet packet;
    if (tidegate_parse_vxlan(datagram.bytes, datagram.size, &packet)) {
      if (!in_time && tidegate_worker_may_send_late(worker->policer, &packet) &&
          rte_eth_tx_burst(kPort, worker->queue, &frames[i], 1) == 1) {
        ++sent;
        continue;
      }
      tidegate_worker_unsent(worker->policer, &packet, 1);
    }
    rte_pktmbuf_free(frames[i]);
  }
  worker->sent += sent;
  worker->losses.unsent += count - sent;
}

static void carry_out(struct worker* worker, struct rte_mbuf** frames, const tidegate_decision* decisions,
                      size_t count) {
  uint16_t passed = 0;
  for (size_t i = 0; i < count; ++i) {
    switch (decisions[i].verdict) {
      case TIDEGATE_HOLD:
        worker->held[decisions[i].ticket] = frames[i];
        ++worker->waited;
        break;
      case TIDEGATE_DROP:
        rte_pktmbuf_free(frames[i]);
        ++worker->dropped;
        break;
      case TIDEGATE_MARK:
        frame_mark(frames[i]);
        ++worker->marked;
        /* Falls through. */
      case TIDEGATE_FORWARD:
        frame_send_on(frames[i], &worker->addresses);
        frames[passed++] = frames[i];
    }
  }
  if (passed > 0) transmit(worker, frames, passed);
}

/* All that are due, so that no new packet overtakes one of its flow. */
static void release(struct worker* worker, int64_t now) {
  struct rte_mbuf* frames[kBurst];
  tidegate_decision decisions[kBurst];
  for (size_t count = kBurst; count == kBurst;) {
    count = tidegate_worker_release(worker->policer, now, decisions, kBurst);
    for (size_t i = 0; i < count; ++i) {
      frames[i] = worker->held[decisions[i].ticket];
      worker->held[decisions[i].ticket] = NULL;
    }
    carry_out(worker, frames, decisions, count);
  }
}

static void report_losses(struct worker* worker) {
  tidegate_losses* losses = &worker->losses;
  if (atomic_load(&worker->overflowed) > 0) losses->overflowed = atomic_exchange(&worker->overflowed, 0);
  if (losses->overflowed + losses->malformed + losses->unsent == 0) return;
  tidegate_worker_count_losses(worker->policer, losses);
  *losses = (tidegate_losses){0};
}

/* Returns how many packets came. */
static size_t run_batch(struct worker* worker) {
  struct rte_mbuf* frames[kBurst];
  tidegate_packet packets[kBurst];
  tidegate_decision decisions[kBurst];
  const size_t count = receive(worker, tidegate_now_ns(), frames, packets);

  const int64_t now = tidegate_now_ns();
  release(worker, now);
  tidegate_worker_admit(worker->policer, now, packets, count, decisions);
  carry_out(worker, frames, decisions, count);
  tidegate_worker_sent(worker->policer, tidegate_now_ns());

  report_losses(worker);
  return count;
}

int worker_run(void* argument) {
  struct worker* worker = argument;
  for (uint64_t empty_polls = 0; !atomic_load(&worker->stop);) {
    empty_polls = run_batch(worker) > 0 ? 0 : empty_polls + 1;
    if (empty_polls >= kPollsBeforeNap) rte_delay_us_sleep(kNapUs);
  }
  rte_pktmbuf_free_bulk(worker->held, TIDEGATE_MAX_TICKETS); /* It skips NULL. */
  return 0;
}
