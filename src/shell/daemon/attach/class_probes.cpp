#include "daemon/attach/class_probes.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/wait_gauge.h"
#include "policy/derived.h"

namespace tidegate::attach {
namespace {

constexpr Duration kListensOnFor = 2s;
constexpr Duration kFilterCheckGap = 1s;

}  // namespace

Fd ClassProbes::open_socket(int device) {
  if (Fd listener = listen_behind_queue(device, program_.probe_filter)) return listener;
  if (!std::exchange(has_warned_, true))
    spdlog::warn("{}", message_of(errno_status("cannot watch a shaper's classes, which takes CAP_NET_RAW")));
  return {};
}

void ClassProbes::listen(Instant now, const SlowClasses& slow) {
  for (const auto& [device, queue] : slow) listeners_[device].needed_at = now;
  for (auto& [device, listener] : listeners_) {
    if (now < listener.checked_at + kFilterCheckGap) continue;
    listener.checked_at = now;
    const bool is_wanted = now < listener.needed_at + kListensOnFor;
    ExitState& exit = wrapped_at(program_.shared->exits, device);
    const bool by_print = Hook{device, Hook::Side::kOutgoing}.count_all().value_or(0) != 1;
    if (by_print != exit.probes_by_print.get() || !is_wanted) {
      exit.probes_by_print.set(by_print);
      exit.has_shown_print.set(false);
      listener.changed_at = now;
    }
    if (is_wanted && !listener.socket) listener.socket = open_socket(device);
    exit.probed_device.update(is_wanted && listener.socket ? device : 0);
    if (!is_wanted) listener.socket = Fd();
  }
  std::erase_if(listeners_, [&](const auto& entry) {
    return !entry.second.socket && now > entry.second.needed_at + 2 * kListensOnFor;
  });
}

// A filter that rewrites or diverts all packets would make each probe seem to wait.
bool ClassProbes::is_believed(const Stay& stay) const {
  const ExitState& exit = wrapped_at(program_.shared->exits, stay.device);
  return !exit.probes_by_print.get() || exit.has_shown_print.get();
}

// Adds the stay to its caps, if some class has its oldest packet from between those times. Returns whether
// one has.
bool ClassProbes::count(const Stay& stay, Instant from, Instant to, const SlowClasses& slow,
                        std::map<CapId, KernelQueue>& waiting) {
  KernelQueue worst;
  if (const auto found = slow.find(stay.device); found != slow.end()) {
    for (const KernelQueue& one : found->second) {
      if (one.oldest >= from && one.oldest <= to)
        worst = {stay.from, std::max(worst.seconds, one.seconds), std::max(worst.bytes, one.bytes)};
    }
  }
  if (worst.oldest == kNever) return false;
  for (const CapId cap : stay.caps) {
    const double burst = to_seconds(tuning::kLongestBurst);
    KernelQueue& all = waiting.try_emplace(cap, KernelQueue{.seconds = burst}).first->second;
    all = {std::min(all.oldest, stay.from),
           all.seconds + std::min(worst.seconds - burst, to_seconds(stay.last_seen - stay.from)),
           std::max(all.bytes, worst.bytes)};
  }
  return true;
}

std::map<CapId, KernelQueue> ClassProbes::follow(Instant now, const SlowClasses& slow) {
  listen(now, slow);
  std::map<CapId, KernelQueue> waiting;
  for (std::size_t index = 1; index < kProbes && !listeners_.empty(); ++index) {
    Probe& probe = program_.shared->probes[index];
    std::uint32_t device = probe.device.load();
    Stay& stay = stays_[index];
    if (device == 0 && stay.device == 0) continue;
    if (device == 0 || stay.device == 0 || stay.serial != probe.serial.get()) {
      if (std::exchange(stay.last_seen, now) > stay.first_seen) ended_.push_back(stay);
      stay = {static_cast<int>(device), probe.serial.get(), {}, looks_[1], now, now};
      std::ranges::transform(probe.caps, stay.caps.begin(), &Published<CapId>::get);
      continue;
    }
    stay.last_seen = now;
    const ExitState& exit = wrapped_at(program_.shared->exits, device);
    const bool is_heard =
        exit.probed_device.get() == device && stay.from >= listeners_[stay.device].changed_at;
    std::map<CapId, KernelQueue> doubted;
    if (is_heard && count(stay, kLongAgo, stay.first_seen, slow, is_believed(stay) ? waiting : doubted))
      continue;
    std::uint64_t print = probe.print.get();
    wrapped_at(program_.shared->printed_probes, print >> 32U).compare_exchange_strong(print, 0);
    probe.device.compare_exchange_strong(device, 0);
  }
  std::erase_if(ended_, [&](const Stay& stay) {
    return !is_believed(stay) || !count(stay, stay.from, stay.last_seen, slow, waiting);
  });
  looks_ = {now, looks_[0]};
  return waiting;
}

}  // namespace tidegate::attach
