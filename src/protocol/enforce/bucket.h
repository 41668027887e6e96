#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace tidegate {

// Credit ends this long before its share does, so an ordinary bucket is no deeper.
inline constexpr Duration kDeepestBucket = 16ms;

// A thin share takes longer than that to pay for a few packets, and gets a *slow* bucket. Each draw from one
// must see for itself that it is paid off in time, and leaves no credit for a later batch.
inline constexpr Duration kDeepestSlowBucket = 250ms;

// The backlog that is sure to be paid off, if all of it has left by `leaves_by` and credit ends at `until`.
[[nodiscard]] constexpr Duration longest_backlog(Instant leaves_by, Instant until) {
  return kDeepestBucket + std::min(std::max(until, leaves_by) - leaves_by, kDeepestSlowBucket);
}

// A leaky bucket that threads draw from without a lock. It counts in time: what a share needs to pay.
//
// What is drawn stays *open* until it is settled, at a time by which its packets have left, and only then
// starts to drain. A draw must leave the open amount and the debt together within the depth. So what leaves
// in any span is worth at most that span and the depth, however late a thread sends it.
//
// The kernel's program compiles the calls for any thread too, so they have no 128-bit product or endless
// loop.
class alignas(64) Bucket {
 public:
  // Counts openings and closings, so it is odd while the bucket is open. A call that names another does
  // nothing.
  using Generation = std::uint32_t;

  // ---- Any thread

  [[nodiscard]] Generation generation() const { return generation_of(state_.load()); }
  [[nodiscard]] static bool is_open(Generation generation) { return generation % 2 != 0; }

  [[nodiscard]] Duration depth() const { return depth_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_slow() const { return depth() > kDeepestBucket; }

  // Nanoseconds a byte, with kPriceBits after the point. It is odd if the share is *large*: more than a
  // server keeps when its short lease runs out.
  struct Tariff {
    std::uint64_t price = 0;

    [[nodiscard]] bool is_large() const { return price % 2 != 0; }

    // Rounds up. Requires less than 4 GiB.
    [[nodiscard]] Duration cost_of(std::uint64_t bytes) const {
      const std::uint64_t fraction = static_cast<std::uint32_t>(price) * bytes >> kPriceBits;
      return Duration{static_cast<std::int64_t>((price >> kPriceBits) * bytes + fraction) + 1};
    }
  };
  static constexpr unsigned kPriceBits = 32;

  [[nodiscard]] Tariff tariff() const { return {price_.load(std::memory_order_acquire)}; }

  // How long the bucket takes to drain, if all that is open leaves now.
  [[nodiscard]] Duration backlog(Instant now) const {
    const Duration open = unsettled();  // First: settle() adds to the debt before it takes from this.
    return debt(now) + open;
  }
  [[nodiscard]] Duration unsettled() const { return open_of(state_.load()); }

  // Refuses if the backlog would pass `limit`, or the depth.
  [[nodiscard]] bool try_draw(Generation generation, Instant now, Duration cost, Duration limit) {
    limit = std::min(limit, depth());
    if (!is_open(generation) || backlog(now) + cost > limit || !add_open(generation, cost)) return false;
    if (backlog(now) <= limit) return true;
    cancel(generation, cost);
    return false;
  }

  void settle(Generation generation, Duration cost, Instant left_by) {
    if (generation == this->generation() && charge(left_by, cost)) cancel(generation, cost);
  }

  void cancel(Generation generation, Duration cost) { add_open(generation, -cost); }

  // ---- The control thread

  Generation open(Tariff tariff, Duration depth, Instant paid_until, Duration already_open) {
    const Generation next = generation() + 1;
    set_tariff(tariff);
    depth_.store(depth, std::memory_order_relaxed);
    paid_until_.store(paid_until);
    state_.store(std::uint64_t{next} << kOpenBits | already_open.count());
    return next;
  }

  // Returns what is still open. The rest is in debt().
  Duration close() { return open_of(state_.fetch_add(std::uint64_t{1} << kOpenBits)); }

  void set_tariff(Tariff tariff) { price_.store(tariff.price, std::memory_order_release); }

  bool charge(Instant from, Duration cost) {
    Instant paid = paid_until_.load();
    for (unsigned tries = 1; !paid_until_.compare_exchange_weak(paid, std::max(paid, from) + cost); ++tries) {
      if (!may_retry(tries)) return false;
    }
    if (paid < from) idle_ns_.fetch_add((from - paid).count(), std::memory_order_relaxed);
    return true;
  }

  // For how long it has been without debt, in all.
  [[nodiscard]] Duration idle() const { return Duration{idle_ns_.load(std::memory_order_relaxed)}; }

  [[nodiscard]] Instant paid_until() const { return paid_until_.load(); }
  [[nodiscard]] Duration debt(Instant now) const { return std::max(paid_until(), now) - now; }

 private:
  static constexpr unsigned kOpenBits = 32;  // 4 s.

  [[nodiscard]] static Generation generation_of(std::uint64_t state) { return state >> kOpenBits; }
  [[nodiscard]] static Duration open_of(std::uint64_t state) {
    return Duration{static_cast<std::uint32_t>(state)};
  }

  // If the kernel gives up, a draw is refused or an amount stays open. That loses room, but passes no cap.
  [[nodiscard]] static bool may_retry([[maybe_unused]] unsigned tries) {
#ifdef __bpf__
    return tries < 32;
#else
    return true;
#endif
  }

  bool add_open(Generation generation, Duration amount) {
    std::uint64_t state = state_.load();
    for (unsigned tries = 0; generation_of(state) == generation && may_retry(tries); ++tries) {
      if (generation_of(state + amount.count()) != generation) return false;
      if (state_.compare_exchange_weak(state, state + amount.count())) return true;
    }
    return false;
  }

  std::atomic<std::uint64_t> state_;  // The generation, and the open amount.
  std::atomic<Instant> paid_until_;
  std::atomic<std::uint64_t> price_;
  std::atomic<Duration> depth_;
  std::atomic<std::int64_t> idle_ns_;
};

}  // namespace tidegate
