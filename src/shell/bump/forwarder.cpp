#include "bump/forwarder.h"

#include <rte_lcore.h>
#include <sys/prctl.h>

#include <thread>

#include "embed/batch.h"
#include "net/clock.h"
#include "packet/ethernet.h"

namespace tidegate::bump {
namespace {

// A thread without traffic naps, for less than a queue takes to fill at 20 million packets a second.
constexpr Duration kIdleAfter = 100us;
constexpr Duration kNap = 50us;

constexpr Duration kSampleGap = 10ms;

using Frames = std::array<rte_mbuf*, TIDEGATE_MAX_BURST>;

std::span<rte_mbuf*> frames_of(std::span<const tidegate_buffer> buffers, Frames& frames) {
  for (std::size_t i = 0; i < buffers.size(); ++i) frames[i] = static_cast<rte_mbuf*>(buffers[i].handle);
  return std::span(frames).first(buffers.size());
}

}  // namespace

Forwarder::Forwarder(ServerHost& host, std::uint16_t queue, const Port& outside, const Port& members)
    : queue_(queue),
      outside_(outside),
      members_(members),
      worker_{host.node().worker(queue), host.counters(queue), host.reminders(), clock_origin()} {}

void Forwarder::run(const std::stop_token& stop) {
  rte_thread_register();  // For a cache of buffers.
  prctl(PR_SET_TIMERSLACK, 1);
  Instant busy_at = local_now();
  Instant sampled_at = busy_at;
  while (!stop.stop_requested()) {
    const bool has_uploads = take_from(members_, TIDEGATE_FRAMES_FROM_MEMBERS);
    const bool has_downloads = take_from(outside_, TIDEGATE_FRAMES_TO_MEMBERS);
    const Instant now = local_now();
    if (now - sampled_at > kSampleGap) {
      wants_sample_ = true;
      sampled_at = now;
    }
    if (has_uploads || has_downloads) {
      busy_at = now;
      continue;
    }
    const tidegate_data_plane either = plane(TIDEGATE_FRAMES_TO_MEMBERS);
    tidegate_worker_run(&worker_, nullptr, 0, &either);
    if (now - busy_at > kIdleAfter) std::this_thread::sleep_for(kNap);
  }
  rte_thread_unregister();
}

bool Forwarder::take_from(const Port& port, tidegate_format format) {
  std::array<rte_mbuf*, kBurst> frames;
  const std::size_t received = port.receive(queue_, frames);
  if (received == 0) return false;
  std::size_t count = 0;
  for (rte_mbuf* const frame : std::span(frames).first(received)) {
    if (!opposite(port).can_send(*frame)) {
      drop_too_big(frame, format);
      continue;
    }
    tidegate_buffer& buffer = buffers_[count++];
    buffer.bytes = rte_pktmbuf_mtod(frame, void*);
    buffer.size = frame->pkt_len;
    buffer.handle = frame;
    rte_prefetch0(buffer.bytes);
  }
  if (count > 0 && std::exchange(wants_sample_, false)) sample(buffers_.front(), format);
  const tidegate_data_plane callbacks = plane(format);
  tidegate_worker_run(&worker_, buffers_.data(), count, &callbacks);
  return true;
}

void Forwarder::drop_too_big(rte_mbuf* frame, tidegate_format format) {
  PacketHeader header{.payers = embed::payers_of(format)};
  if (ethernet::parse({rte_pktmbuf_mtod(frame, std::byte*), frame->pkt_len}, header) == PacketFault::kNone)
    worker_.worker.count_lost(local_now(), header, PacketOutcomes::kTooBig);
  worker_.counters.received.add(1);
  worker_.counters.too_big.add(1);
  rte_pktmbuf_free(frame);
}

void Forwarder::sample(const tidegate_buffer& buffer, tidegate_format format) {
  PacketHeader header;
  if (ethernet::parse({static_cast<const std::byte*>(buffer.bytes), buffer.size}, header) !=
      PacketFault::kNone)
    return;
  auto [payer, peer] = worker_.worker.party_of(header);
  if (format == TIDEGATE_FRAMES_TO_MEMBERS) std::swap(payer, peer);
  if (payer != kNoGroup) paying_samples_.add(1);
  if (payer == kNoGroup && peer != kNoGroup) reversed_samples_.add(1);
}

tidegate_data_plane Forwarder::plane(tidegate_format format) {
  const auto send = [](void* context, const tidegate_buffer* buffers, std::size_t count) {
    const auto& self = *static_cast<const Forwarder*>(context);
    Frames room;
    const std::span frames = frames_of({buffers, count}, room);
    return (self.outside_.has_received(*frames.front()) ? self.members_ : self.outside_)
        .send(self.queue_, frames);
  };
  const auto free = [](void* /*context*/, const tidegate_buffer* buffers, std::size_t count) {
    Frames room;
    rte_pktmbuf_free_bulk(frames_of({buffers, count}, room).data(), count);
  };
  return {.format = format, .context = this, .send = send, .free = free};
}

}  // namespace tidegate::bump
