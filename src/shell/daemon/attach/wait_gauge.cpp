#include "daemon/attach/wait_gauge.h"

#include <linux/if_ether.h>
#include <netpacket/packet.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "daemon/attach/queue_surcharge.h"
#include "net/clock.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

constexpr Duration kCheckGap = 10ms;
constexpr Duration kListensOnFor = 100ms;  // The watch may have waited between two looks, not in one.
constexpr Duration kNoWait = 2 * ExitState::kWaitStep;  // A packet that has not waited can count so much.

}  // namespace

Fd listen_behind_queue(int device, const Fd& filter) {
  Fd listener(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const sockaddr_ll all{.sll_family = AF_PACKET, .sll_protocol = htobe16(ETH_P_ALL), .sll_ifindex = device};
  if (listener && set_option(listener, SOL_SOCKET, SO_ATTACH_BPF, filter.get()) &&
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&all), sizeof all) == 0)
    return listener;
  return {};
}

void WaitGauge::set_exits(std::vector<Exit> exits) {
  const std::scoped_lock lock(mutex_);
  exits_ = std::move(exits);
}

void WaitGauge::set_seen(int device, Seen seen) {
  const std::scoped_lock lock(mutex_);
  Timing& timing = take_waits(device);
  if (timing.steps != 0) seen.oldest = timing.seen.oldest;  // The look has waited since it read the counters.
  timing.seen = seen;
}

WaitGauge::Timing& WaitGauge::take_waits(int device) {
  Timing& timing = wrapped_at(timings_, device);
  std::atomic<std::uint32_t>& longest = wrapped_at(program_.shared->exits, device).longest_wait;
  if (longest.load() != 0) timing.steps = std::max(timing.steps, longest.exchange(0));
  return timing;
}

// Packets from before the wait have no times, and a queue that stands still shows none. So the device is
// taken to hold its oldest packet until a later one has left.
const WaitGauge::Timing& WaitGauge::follow(Instant now, int device) {
  Timing& timing = take_waits(device);
  ExitState& exit = wrapped_at(program_.shared->exits, device);
  Instant& oldest = timing.seen.oldest;
  if (exit.has_timed_one.get()) {
    exit.has_timed_one.set(false);
    timing.entered_at = now;
    if (exit.has_queue.get()) oldest = std::min(oldest, now - kNoWait);
  }
  if (exit.shortest_wait.load() != 0) {
    oldest = now - exit.shortest_wait.exchange(0) * ExitState::kWaitStep;
    if (timing.entered_at <= oldest + kNoWait + kCheckGap) oldest = kNever;  // The last one has left.
  }
  if (timing.entered_at < timing.collected_at) {
    if (now > timing.collected_at + kListensOnFor) oldest = kNever;  // No member adds to that backlog.
  } else if (oldest != kNever) {
    timing.stood = std::max(timing.stood, now - oldest);
  }
  return timing;
}

void WaitGauge::collect(Instant now, int device) {
  const std::scoped_lock lock(mutex_);
  Timing& timing = take_waits(device);
  timing.collected_at = now;
  timing.collected_steps = std::max(timing.collected_steps, std::exchange(timing.steps, 0));
  timing.stood = {};
  timing.seen.oldest = kNever;
  std::atomic<std::uint32_t>& shortest = wrapped_at(program_.shared->exits, device).shortest_wait;
  if (shortest.load() != 0) shortest = 0;
}

// If no timed packet has left, another filter may have erased their times.
Duration WaitGauge::take_longest_wait(int device, Instant since) {
  const Instant from = listens_from_;
  const std::scoped_lock lock(mutex_);
  const std::uint32_t steps = std::exchange(wrapped_at(timings_, device).collected_steps, 0);
  if (steps == 0 || from == kNever || from != listens_from_.load()) return Duration::max();
  return steps * ExitState::kWaitStep + (std::max(from, since) - since);
}

// A backlog that has left must be paid for within its second, however late the watch is. As with a class,
// nothing may have slowed it.
double WaitGauge::part_for(Instant now, int device) {
  using Scope = QueueSurcharge::Scope;
  const Timing& timing = follow(now, device);
  const Duration fresh =
      std::min(timing.steps * ExitState::kWaitStep - timing.seen.in_classes, now - timing.collected_at);

  // The queue's bytes are unknown, so all caps pay. One that is under half full loses nothing to a class.
  const double in_class = std::min(QueueSurcharge::part_for(Scope::kClass, to_seconds(fresh)), 0.5);
  const double in_device = QueueSurcharge::part_for(Scope::kDevice, to_seconds(timing.stood));
  return std::max(fresh > kNoWait ? in_class : 0, timing.stood > kNoWait ? in_device : 0);
}

void WaitGauge::raise_surcharges(Instant now) {
  const std::scoped_lock lock(mutex_);
  for (const Exit& exit : exits_) {
    double part = 0;
    for (const int device : exit.below) part = std::max(part, part_for(now, device));
    if (part == 0) continue;
    ExitState& state = wrapped_at(program_.shared->exits, exit.device);
    state.surcharge_bytes.update(UINT32_MAX);
    state.surcharge.update(
        std::max(state.surcharge.get(), static_cast<std::uint16_t>(part * ExitState::kWhole)));
  }
}

void WaitGauge::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "waits");
  SharedMemory& shared = *program_.shared;
  Fd listener;
  for (Instant late_at = kLongAgo; !stop.stop_requested(); std::this_thread::sleep_for(kCheckGap)) {
    const Instant now = local_now();
    if (const Instant due = shared.watched_until; due != Instant{} && now > due) late_at = now;
    const bool is_wanted = now < late_at + kListensOnFor;
    shared.times_waits.update(is_wanted);
    if (!is_wanted) {
      listens_from_ = kNever;
      listener = Fd();
    } else if (!listener) {
      listener = listen_behind_queue(0, program_.wait_filter);
      if (listener) listens_from_ = local_now();
    } else {
      raise_surcharges(now);
    }
  }
}

}  // namespace tidegate::attach
