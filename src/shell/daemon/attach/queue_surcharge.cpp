#include "daemon/attach/queue_surcharge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/derived.h"

namespace tidegate::attach {
namespace {

// A working link keeps packets no longer, and that fits in the 1% by which a strict cap may be passed.
constexpr double kFreeSeconds = 0.002;

// A packet that pays for all the others must stay well under 4 GiB.
constexpr double kLargestPart = 1023.0 / 1024;

// A look that comes so long after the last may have missed a whole stall.
constexpr Duration kLateLook = 8ms;

}  // namespace

void QueueSurcharge::SecondsPeak::add(Instant now, double value) {
  while (!peaks_.empty() && peaks_.front().first + 1s < now) peaks_.pop_front();
  while (!peaks_.empty() && peaks_.back().second <= value) peaks_.pop_back();
  if (value > 0) peaks_.emplace_back(now, value);
}

// A share that has lain idle runs ahead of its rate by a burst. After that, a device's surcharge has slowed
// it: the more it had in the queue, the less it added.
double QueueSurcharge::part_for(Scope scope, double seconds) {
  const double burst = to_seconds(tuning::kLongestBurst);
  return std::min(scope == Scope::kClass ? burst + seconds : 1 - (1 - burst) * std::exp(-seconds),
                  kLargestPart);
}

void QueueSurcharge::follow(Instant now, Counts counts, Duration longest_wait) {
  if (marks_.empty()) {
    marks_.emplace_back();
    // Waits are timed only after a look, so such a queue is new, and may have stalled and emptied already.
    if (longest_wait == Duration::max()) counts_ = {.sent = counts.sent, .stops = counts.stops};
  }
  const Duration gap = now - std::exchange(followed_at_, now);
  const Counts before = std::exchange(counts_, counts);
  // A queue that has been replaced counts from zero, and one that drops old packets seems to lose some.
  const double bytes =
      static_cast<double>(counts.sent - std::min(counts.sent, before.sent) + counts.backlog) - backlog_.bytes;
  const Amount entered = bytes > 0 ? Amount{bytes, to_seconds(gap)} : Amount{};
  if (bytes > 0)
    marks_.push_back({marks_.back().bytes + entered.bytes, marks_.back().worth + entered.worth, now - gap});
  const Amount last = std::exchange(backlog_, {static_cast<double>(counts.backlog), worth_of_backlog()});

  rush_ = {rush_.bytes + last.bytes - backlog_.bytes,
           rush_.worth + last.worth + entered.worth - backlog_.worth - to_seconds(gap)};
  if (backlog_.bytes >= last.bytes || rush_.worth <= 0) rush_ = {};

  // A late look may have read its counts before its delay. The bytes of that time then show only now.
  const double delay = to_seconds(gap > kLateLook ? std::min(gap, longest_wait) : 0s);
  const double in_backlog = std::min({delay, entered.worth, backlog_.worth});
  const Amount earlier = std::exchange(unseen_, {entered.bytes, delay - in_backlog});
  const double missed = entered.bytes > earlier.bytes ? earlier.worth : 0;

  Amount due = backlog_;
  if (scope_ == Scope::kClass) {
    due = {rush_.bytes + entered.bytes, rush_.worth};
  } else if (last.worth > kFreeSeconds || (counts.stops != before.stops && (gap > kLateLook || missed > 0))) {
    // The most between the two looks.
    due = {last.bytes + entered.bytes,
           std::max(backlog_.worth, last.worth + missed + std::min(entered.worth, to_seconds(longest_wait)))};
  }
  parts_.add(now, due.worth > kFreeSeconds ? part_for(scope_, due.worth) : 0);
  bytes_.add(now, due.worth > kFreeSeconds ? due.bytes : 0);
}

KernelQueue QueueSurcharge::held() const {
  if (backlog_.worth <= kFreeSeconds) return {};
  return {marks_[1].from, to_seconds(tuning::kLongestBurst) + backlog_.worth, backlog_.bytes};
}

double QueueSurcharge::worth_of_backlog() {
  const double oldest = marks_.back().bytes - static_cast<double>(counts_.backlog);
  while (marks_.size() > 1 && marks_[1].bytes <= oldest) marks_.pop_front();
  if (marks_.size() == 1) return 0;
  const double gone = std::max(0.0, oldest - marks_[0].bytes) / (marks_[1].bytes - marks_[0].bytes);
  return marks_.back().worth - std::lerp(marks_[0].worth, marks_[1].worth, gone);
}

}  // namespace tidegate::attach
