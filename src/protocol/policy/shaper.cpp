#include "policy/shaper.h"

#include <algorithm>

namespace tidegate {
namespace {

[[nodiscard]] Duration time_for(double bytes, double rate) {
  return bytes <= 0 ? 0s : bytes >= rate * 60 ? 60s : from_seconds(bytes / rate);
}

[[nodiscard]] double reserves_left_by(Precedence precedence) {
  if (precedence.priority != Priority::kExcess) return 0;
  return precedence.is_overdrawn ? 1.75 : 1;
}

}  // namespace

void Shaper::follow(Instant now, const Meter& meter, Rate cap, bool repays) {
  const double rate = bytes_per_second(meter.share(), cap) * (repays ? 1 - tuning::kRepayment : 1);
  drained_ = drained(now);
  drained_at_ = now;
  // As in the meter, what is cut takes its part of the debt along.
  const double debt = std::max(0.0, joined_ - drained_ - static_cast<double>(queued_));
  if (rate < rate_) {
    drained_ += debt * (1 - rate / rate_);
    lead_ *= rate / rate_;
  }
  if (rate > rate_ && sent_until_ > now)
    sent_until_ = now + from_seconds(to_seconds(sent_until_ - now) * rate_ / rate);
  rate_ = rate;
  price_ = Price(cap);
}

Fit Shaper::fit(Instant now, const Meter& meter, std::uint32_t bytes, Precedence precedence, Duration queue,
                Duration held_up) const {
  const double ahead = burst(now, bytes);
  if (ahead < 0) return Fit::kNoRoom;
  const double backlog = joined_ - drained(now);
  const double short_queue = rate_ * to_seconds(std::min(queue, tuning::kLongestSliceQueue));
  const double buffer = ahead + rate_ * to_seconds(queue);
  // A flood takes every place that the others leave for a moment, unless the queue must fall far for that.
  // But the guard keeps a reserve out of every second, and a thin share's burst may be most of one.
  const double far = std::min(ahead + short_queue, 2 * rate_ * to_seconds(tuning::kLongestBurst)) / 2;
  const double least_reserve = limits_.is_crowded || precedence.is_overdrawn ? far : short_queue / 4;
  const double reserve = std::min(
      buffer / 2, std::max(least_reserve, tuning::kFairLumps * (limits_.lump - tuning::kFullPacket)));
  // Or the last of the guard's room would always go to small packets.
  const auto needed =
      static_cast<std::uint64_t>(std::max<double>(bytes, std::min(limits_.lump, tuning::kFullPacket)));
  // Random arrivals leave gaps of a few packets anyway, and avoiding those would cost bandwidth.
  const double gap =
      tuning::kFewestLumps * std::max<double>({limits_.lump, tuning::kFullPacket, 1.0 * bytes});
  const double paced = pace_.room(now, meter, rate_, ahead, limits_.receipt_wait) + gap -
                       static_cast<double>(queued_ - postponed_);
  const double room = std::min(ahead - backlog, paced + rate_ * to_seconds(held_up));
  // `kept` is how much of the reserve for fair packets this one must leave.
  const auto fits = [&](double kept, Duration more = {}) {
    return kept * reserve <= room + rate_ * to_seconds(queue + more) &&
           meter.guard_allows(
               now + queue + more + held_up,
               price_.of(queued_ - postponed_ + needed + static_cast<std::uint64_t>(kept * reserve)));
  };
  if (precedence.is_favoured()) return fits(0, extra_queue(precedence.priority)) ? Fit::kRoom : Fit::kNoRoom;
  const double kept = reserves_left_by(precedence);
  if (fits(precedence.markable ? 1 : kept)) return Fit::kRoom;
  return precedence.markable && fits(kept / 2) ? Fit::kMarked : Fit::kNoRoom;
}

Duration Shaper::wait(Instant now, double rate) const {
  return time_for(joined_ - drained(now) - limits_.burst, rate);
}

Shaper::Place Shaper::join(Instant now, std::uint32_t bytes) {
  drained_ = drained(now);
  drained_at_ = now;
  if (queued_ == 0) joined_ -= std::exchange(drained_, 0);  // Keeps the numbers exact.
  queued_ += bytes;
  return std::exchange(joined_, joined_ + bytes);
}

void Shaper::resume(Instant now, std::uint32_t bytes) {
  postponed_ -= bytes;
  drained_ = drained(now) - bytes;
  drained_at_ = now;
}

Instant Shaper::turn(Instant now, const Meter& meter, Place place, std::uint32_t bytes,
                     bool goes_first) const {
  const double ahead = burst(now, bytes);
  if (ahead < 0) return kNever;
  const Duration catching_up =
      time_for(ahead, rate_) + std::clamp(limits_.most_ahead - time_for(ahead, rate_),
                                          std::min(tuning::kPoolQueue, limits_.catch_up), limits_.catch_up);
  if (goes_first) {
    const Instant paced = sent_until_ - catching_up - tuning::kLightQueue;
    return paced > now ? paced : meter.guard_opens(now, price_.of(bytes));
  }
  const Duration early = limits_.has_brief_queue() ? limits_.queue : 0s;
  const Duration wait = std::max({time_for(place - drained(now) - ahead, rate_) - early,
                                  sent_until_ - catching_up - now, spread_until_ - tuning::kPoolQueue - now});
  if (wait > 0s) return now + wait;
  // Those that joined earlier come first at the guard too.
  const double earlier = std::clamp(place - (joined_ - static_cast<double>(queued_)), 0.0, ahead);
  return meter.guard_opens(now, price_.of(bytes + static_cast<std::uint64_t>(earlier)));
}

void Shaper::send(Instant now, std::uint32_t bytes, Duration late) {
  queued_ -= bytes;
  pace_.spend(bytes);
  sent_until_ = std::max(sent_until_, now) + time_for(bytes, rate_ * (1 + tuning::kRepayment));
  lead_ = std::max(lead(now), std::min(limits_.burst, rate_ * to_seconds(sent_until_ - now)));
  lead_at_ = now;
  if (limits_.spread > 0)
    spread_until_ = std::max(spread_until_, now - late) + time_for(bytes, limits_.spread);
}

void Shaper::refund(std::uint32_t bytes) {
  drained_ += bytes;
  pace_.spend(-static_cast<double>(bytes));
  sent_until_ -= time_for(bytes, rate_);
  if (limits_.spread > 0) spread_until_ -= time_for(bytes, limits_.spread);
}

double Shaper::drained(Instant now) const {
  return std::min(joined_, drained_ + rate_ * to_seconds(now - drained_at_));
}

double Shaper::lead(Instant now) const {
  return std::max(0.0, lead_ - tuning::kRepayment * rate_ * to_seconds(now - lead_at_));
}

double Shaper::burst(Instant now, std::uint32_t bytes) const {
  return std::min(std::max(limits_.burst, lead(now)), rate_ * to_seconds(limits_.debt) - bytes);
}

}  // namespace tidegate
