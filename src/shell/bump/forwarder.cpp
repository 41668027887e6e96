#include "bump/forwarder.h"

#include <sys/prctl.h>

#include <thread>

#include "bump/dpdk.h"
#include "embed/batch.h"
#include "net/clock.h"
#include "packet/ethernet.h"

namespace tidegate::bump {
namespace {

// A thread without traffic naps, for less than a queue takes to fill at 20 million packets a second.
constexpr Duration kIdleAfter = 100us;
constexpr Duration kNap = 50us;

constexpr Duration kSampleGap = 10ms;

std::span<const std::byte> bytes_of(const ports::Frame& frame) {
  return {static_cast<const std::byte*>(frame.bytes), frame.size};
}

}  // namespace

Forwarder::Forwarder(ServerHost& host, std::size_t queue, ports::Port& outside, ports::Port& members)
    : queue_(queue),
      ports_{&outside, &members},
      worker_{host.node().worker(queue), host.counters(queue), host.reminders(), clock_origin()} {}

void Forwarder::run(const std::stop_token& stop) {
  register_thread();
  prctl(PR_SET_TIMERSLACK, 1);
  auto busy_at = std::chrono::steady_clock::now();  // It is cheaper than local_now().
  auto sampled_at = busy_at;
  while (!stop.stop_requested()) {
    // Both first, so that their headers have time to reach the cache.
    const std::size_t uploads = ports_[kMembers]->receive(queue_, frames_[kMembers]);
    const std::size_t downloads = ports_[kOutside]->receive(queue_, frames_[kOutside]);
    const auto now = std::chrono::steady_clock::now();
    if (uploads > 0) police(kMembers, std::span(frames_[kMembers]).first(uploads));
    if (downloads > 0) police(kOutside, std::span(frames_[kOutside]).first(downloads));
    if (now - sampled_at > kSampleGap) {
      wants_sample_ = true;
      sampled_at = now;
    }
    if (uploads + downloads > 0) {
      busy_at = now;
      continue;
    }
    const tidegate_data_plane either = plane(TIDEGATE_FRAMES_TO_MEMBERS);
    tidegate_worker_run(&worker_, nullptr, 0, &either);
    if (now - busy_at > kIdleAfter) std::this_thread::sleep_for(kNap);
  }
}

void Forwarder::police(Side side, std::span<ports::Frame> frames) {
  const tidegate_format format = side == kMembers ? TIDEGATE_FRAMES_FROM_MEMBERS : TIDEGATE_FRAMES_TO_MEMBERS;
  const std::size_t longest = ports_[1 - side]->longest_frame();
  std::size_t count = 0;
  for (ports::Frame& frame : frames) {
    if (frame.size > longest) {
      drop_too_big(frame, format);
      continue;
    }
    if (&frame != &frames[count]) frames[count] = frame;
    frames[count++].from.port = side;
  }
  if (count > 0 && std::exchange(wants_sample_, false)) sample(frames.front(), format);
  const tidegate_data_plane callbacks = plane(format);
  tidegate_worker_run(&worker_, frames.data(), count, &callbacks);
}

void Forwarder::drop_too_big(const ports::Frame& frame, tidegate_format format) {
  PacketHeader header{.payers = embed::payers_of(format)};
  if (ethernet::parse(bytes_of(frame), header) == PacketFault::kNone)
    worker_.worker.count_lost(local_now(), header, PacketOutcomes::kTooBig);
  worker_.counters.received.add(1);
  worker_.counters.too_big.add(1);
  ports_[kOutside]->free(queue_, {&frame, 1});
}

void Forwarder::sample(const ports::Frame& frame, tidegate_format format) {
  PacketHeader header;
  if (ethernet::parse(bytes_of(frame), header) != PacketFault::kNone) return;
  auto [payer, peer] = worker_.worker.party_of(header);
  if (format == TIDEGATE_FRAMES_TO_MEMBERS) std::swap(payer, peer);
  if (payer != kNoGroup) paying_samples_.add(1);
  if (payer == kNoGroup && peer != kNoGroup) reversed_samples_.add(1);
}

tidegate_data_plane Forwarder::plane(tidegate_format format) {
  const auto send = [](void* context, const ports::Frame* frames, std::size_t count) {
    const auto& self = *static_cast<const Forwarder*>(context);
    return self.ports_[1 - frames->from.port]->send(self.queue_, {frames, count});
  };
  const auto free = [](void* context, const ports::Frame* frames, std::size_t count) {
    const auto& self = *static_cast<const Forwarder*>(context);
    self.ports_[kOutside]->free(self.queue_, {frames, count});
  };
  return {.format = format, .context = this, .send = send, .free = free};
}

}  // namespace tidegate::bump
