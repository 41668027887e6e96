#pragma once

#include <cstdint>

#include "enforce/meter.h"
#include "policy/fairness.h"
#include "policy/guard_pace.h"

namespace tidegate {

// How far traffic may run ahead of a share, and how long it may wait beyond that.
struct Limits {
  double burst = 0;  // Bytes.
  Duration queue{};
  double lump = 0;    // Bytes. Excess packets leave room for fair ones that come in lumps of this size.
  double spread = 0;  // Bytes a second at which even a burst leaves; 0 for no limit.
  Duration catch_up = tuning::kPoolQueue;  // Beyond the burst, for packets that were held up.
  Duration debt = tuning::kLongestDebt;    // Neither a burst nor a packet may take longer to pay.
  Duration most_ahead = kWindow;  // Burst and catch-up together, which return as one hole a second later.
  bool is_crowded = false;        // By many busy addresses, each too thin on a server for its debt to count.
  Duration receipt_wait{};  // Tokens stay reserved this much longer in a large region, though they are used.

  // Such a queue is only for the guard. Waiting in it for a turn would cost a token a datagram of its own.
  [[nodiscard]] bool has_brief_queue() const { return queue <= tuning::kPoolQueue; }
};

// How much longer than others a favoured packet may wait. All minimums may use kAddressSpan's worth at once.
[[nodiscard]] constexpr Duration extra_queue(Priority priority) {
  return priority == Priority::kGuaranteed ? tuning::kAddressSpan : tuning::kLightQueue;
}

// In bytes, for packets that come singly.
inline constexpr double kSmallestBuffer = tuning::kFewestLumps * tuning::kFullPacket;

// The bytes a second that a share needs to pay for that buffer in time.
inline constexpr double kSmallestUsefulRate = kSmallestBuffer / to_seconds(tuning::kLongestDebt);

// The buffer, in bytes, that keeps a share of `rate` busy, or passes all that is offered if that is less.
[[nodiscard]] inline double buffer_for(double offered, double lump, double rate) {
  const double overload = std::max(0.0, offered / std::max(1.0, rate) - 1);
  return lump *
         std::max(tuning::kFewestLumps,
                  tuning::kOverloadLumps / std::max(overload, tuning::kOverloadLumps / tuning::kMostLumps));
}

// In order of precedence: a packet fits its caps as badly as it fits the worst.
enum class Fit : std::uint8_t { kNoRoom, kMarked, kRoom };

// Gives packets their turns at one share, a slice or a pool, first come first served. It is a leaky bucket
// that is charged on arrival, so a packet learns at once whether it fits, and one that waits for several caps
// keeps its place at each. It only proposes: the share's Meter has the last word.
class Shaper {
 public:
  using Place = double;  // The bytes that have joined before.

  // Call it after any change of the share or the cap. While it `repays`, it leaves a little of the share
  // unused.
  void follow(Instant now, const Meter& meter, Rate cap, bool repays = false);
  void set_limits(const Limits& limits) { limits_ = limits; }

  [[nodiscard]] const Limits& limits() const { return limits_; }
  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double queued() const { return static_cast<double>(queued_); }
  [[nodiscard]] bool has_queue() const { return queued_ > 0; }
  [[nodiscard]] bool is_slack(Instant now) const { return joined_ - drained(now) <= limits_.burst / 2; }

  // Whether the packet's turn would come within its part of `queue`, and the meter's guard allow it by then.
  // `held_up` is for how long it is waiting for something else anyway.
  [[nodiscard]] Fit fit(Instant now, const Meter& meter, std::uint32_t bytes, Precedence precedence,
                        Duration queue, Duration held_up = {}) const;

  // How long a packet that joined now would wait, at `rate`.
  [[nodiscard]] Duration wait(Instant now, double rate) const;

  Place join(Instant now, std::uint32_t bytes);

  // Bytes that have joined but wait far longer for another cap take none of the share's time before then.
  void postpone(std::uint32_t bytes) {
    postponed_ += bytes;
    drained_ += bytes;
  }
  void resume(Instant now, std::uint32_t bytes);

  // When to try to pay for a packet that has joined; kNever if the share will not do as it is. One that
  // `goes_first` passes the queue, and may run a little further ahead, so that the others wait for it.
  [[nodiscard]] Instant turn(Instant now, const Meter& meter, Place place, std::uint32_t bytes,
                             bool goes_first = false) const;

  // Its timer was so `late`, which those behind it may make up for.
  void send(Instant now, std::uint32_t bytes, Duration late = {});

  // Gives back the time of a packet that was to be sent, and was not after all.
  void refund(std::uint32_t bytes);

  void withdraw(std::uint32_t bytes, bool was_postponed = false) {
    queued_ -= bytes;
    if (was_postponed) {
      postponed_ -= bytes;
    } else {
      drained_ += bytes;
    }
  }

 private:
  [[nodiscard]] double drained(Instant now) const;
  [[nodiscard]] double lead(Instant now) const;

  // Negative if the packet alone is too much.
  [[nodiscard]] double burst(Instant now, std::uint32_t bytes) const;

  Limits limits_;
  Price price_;
  mutable GuardPace pace_;  // Looking at it brings it up to date.
  double rate_ = 0;         // Bytes a second.
  double joined_ = 0;
  double drained_ = 0;
  Instant drained_at_ = kLongAgo;

  // The guard makes up for a burst with a hole a second later, unless the burst may be repeated after it. So
  // the largest recent one stays allowed, and shrinks only slowly.
  double lead_ = 0;
  Instant lead_at_ = kLongAgo;
  Instant sent_until_ = kLongAgo;  // Keeps packets that were held up from leaving in one large burst.
  Instant spread_until_ = kLongAgo;
  std::uint64_t queued_ = 0;     // Bytes that have joined and not left.
  std::uint64_t postponed_ = 0;  // Of those.
};

}  // namespace tidegate
