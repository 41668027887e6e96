#include "worker.h"

#include <rte_cycles.h>
#include <rte_ethdev.h>

#include "port.h"

enum { kBurst = TIDEGATE_MAX_BURST };

/* An idle worker naps, for less than the 200 us within which held packets need their next batch. */
enum { kPollsBeforeNap = 16 };
enum { kNapUs = 50 };

static size_t send_frames(void* context, const tidegate_buffer* buffers, size_t count) {
  struct worker* worker = context;
  struct rte_mbuf* frames[kBurst];
  for (size_t i = 0; i < count; ++i) {
    frames[i] = buffers[i].handle;
    if (buffers[i].marked) frame_mark(frames[i]);
    worker->marked += buffers[i].marked;
    frame_send_on(frames[i], &worker->addresses);
  }
  const uint16_t sent = rte_eth_tx_burst(kPort, worker->queue, frames, count);
  worker->sent += sent;
  return sent;
}

static void free_frames(void* context, const tidegate_buffer* buffers, size_t count) {
  struct worker* worker = context;
  for (size_t i = 0; i < count; ++i) rte_pktmbuf_free(buffers[i].handle);
  worker->dropped += count;
}

/* Fills in a buffer for each VXLAN frame, and disposes of all other frames. */
static size_t receive(struct worker* worker, tidegate_buffer* buffers) {
  struct rte_mbuf* frames[kBurst];
  const uint16_t received = rte_eth_rx_burst(kPort, worker->queue, frames, kBurst);
  size_t count = 0;
  for (uint16_t i = 0; i < received; ++i) {
    struct rte_mbuf* frame = frames[i];
    if (frame_is_vxlan(frame, &worker->addresses)) {
      const struct datagram datagram = frame_datagram(frame);
      buffers[count++] = (tidegate_buffer){
          .bytes = datagram.bytes, .size = datagram.size, .handle = frame, .from = frame_source(frame)};
    } else if (!frame_answer_arp(frame, &worker->addresses) ||
               rte_eth_tx_burst(kPort, worker->queue, &frame, 1) == 0) {
      rte_pktmbuf_free(frame);
    }
  }
  return count;
}

static void report_overflows(struct worker* worker) {
  if (atomic_load(&worker->overflowed) == 0) return;
  const tidegate_losses losses = {.overflowed = atomic_exchange(&worker->overflowed, 0)};
  tidegate_worker_count_losses(worker->policer, &losses);
}

int worker_run(void* argument) {
  struct worker* worker = argument;
  const tidegate_data_plane plane = {
      .format = TIDEGATE_VXLAN, .context = worker, .send = send_frames, .free = free_frames};
  for (uint64_t empty_polls = 0; !atomic_load(&worker->stop);) {
    tidegate_buffer buffers[kBurst];
    const size_t count = receive(worker, buffers);
    tidegate_worker_run(worker->policer, buffers, count, &plane);
    worker->most_held = RTE_MAX(worker->most_held, tidegate_worker_held(worker->policer));
    report_overflows(worker);
    empty_polls = count > 0 ? 0 : empty_polls + 1;
    if (empty_polls >= kPollsBeforeNap) rte_delay_us_sleep(kNapUs);
  }
  return 0;
}
