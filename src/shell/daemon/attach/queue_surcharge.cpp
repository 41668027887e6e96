#include "daemon/attach/queue_surcharge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/tuning.h"

namespace tidegate::attach {
namespace {

// A working link keeps packets no longer, and that fits in the 1% by which a strict cap may be passed.
constexpr double kFreeSeconds = 0.002;

// Something must still enter a slow queue, or nothing would show that it has recovered.
constexpr double kLargestPart = 15.0 / 16;

// A look that comes so long after the last may have missed a whole stall.
constexpr Duration kLateLook = 8ms;

}  // namespace

void QueueSurcharge::follow(Instant now, Counts counts) {
  const Instant since = std::exchange(followed_at_, now);
  const Counts before = std::exchange(counts_, counts);
  // A queue that has been replaced counts from zero, and one that drops old packets seems to lose some.
  const double entered = static_cast<double>(counts.sent - std::min(counts.sent, before.sent)) +
                         static_cast<double>(counts.backlog) - static_cast<double>(before.backlog);
  double unseen = 0;  // The most that the backlog may have been worth between the two looks.
  if (since != kLongAgo && entered > 0) {
    const double added = to_seconds(now - since) * (1 - part());
    marks_.push_back({marks_.back().entered + entered, marks_.back().worth + added});
    if (worth_ > kFreeSeconds || (counts.stops != before.stops && now - since > kLateLook))
      unseen = worth_ + added;
  }
  worth_ = worth_of_backlog();

  while (!peaks_.empty() && peaks_.front().at + 1s < now) peaks_.pop_front();
  const double worth = std::max(worth_, unseen);
  if (worth <= kFreeSeconds) return;
  // A share that has lain idle runs ahead of its rate. Charging for all of that at once would cost a full cap
  // a twentieth for the briefest delay.
  const double burst = std::min(2 * worth, to_seconds(tuning::kLongestBurst));
  const double part = std::min(worth + burst, kLargestPart);
  while (!peaks_.empty() && peaks_.back().part <= part) peaks_.pop_back();
  peaks_.push_back({now, part});
}

double QueueSurcharge::worth_of_backlog() {
  const double oldest = marks_.back().entered - static_cast<double>(counts_.backlog);
  while (marks_.size() > 1 && marks_[1].entered <= oldest) marks_.pop_front();
  if (marks_.size() == 1) return 0;
  const double gone = std::max(0.0, oldest - marks_[0].entered) / (marks_[1].entered - marks_[0].entered);
  return marks_.back().worth - std::lerp(marks_[0].worth, marks_[1].worth, gone);
}

}  // namespace tidegate::attach
