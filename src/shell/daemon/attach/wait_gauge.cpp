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

void WaitGauge::collect(Instant now, int device) {
  wrapped_at(collected_at_, device).set(now);
  std::atomic<std::uint32_t>& longest = wrapped_at(program_.shared->exits, device).longest_wait;
  std::uint32_t& steps = wrapped_at(steps_, device);
  if (longest.load() != 0) steps = std::max(steps, longest.exchange(0));
}

// If no timed packet has left, another filter may have erased their times.
Duration WaitGauge::take_longest_wait(int device, Instant since) {
  const Instant from = listens_from_;
  const std::uint32_t steps = std::exchange(wrapped_at(steps_, device), 0);
  if (steps == 0 || from == kNever || from != listens_from_.load()) return Duration::max();
  return steps * ExitState::kWaitStep + (std::max(from, since) - since);
}

// A backlog that has left must be paid for within its second, however late the watch is. As with a class,
// nothing may have slowed it. A packet that has not waited at all can count two steps.
void WaitGauge::raise_surcharges(Instant now) {
  const std::scoped_lock lock(mutex_);
  for (const Exit& exit : exits_) {
    Duration wait{};
    for (const int device : exit.below) {
      const std::uint32_t steps = wrapped_at(program_.shared->exits, device).longest_wait.load();
      const Duration timed = steps * ExitState::kWaitStep - wrapped_at(known_waits_, device).get();
      wait = std::max(wait, std::min(timed, now - wrapped_at(collected_at_, device).get()));
    }
    if (wait <= 2 * ExitState::kWaitStep) continue;
    // The queue's bytes are unknown, so all caps pay. One that is under half full must lose nothing.
    const double part =
        std::min(QueueSurcharge::part_for(QueueSurcharge::Scope::kClass, to_seconds(wait)), 0.5);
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
