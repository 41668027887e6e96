#include "config/delta_queue.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

// A server that follows a stream of changes may never hold the very newest.
constexpr Duration kGoalLasts = 500ms;

bool changes_live_table(const wire::Delta& delta) {
  return delta.live().ByteSizeLong() > 0 || delta.has_region() || delta.stage_end() == wire::Delta::COMMIT;
}

}  // namespace

void DeltaQueue::Incoming::parse() {
  if (!parse_delta(pieces, delta)) delta.Clear();
  parsed = true;
}

void DeltaQueue::offer(Instant now, ConfigVersion fetched, ConfigVersion newest, bool out_of_date) {
  if (now >= goal_set_at_ + kGoalLasts) {
    goal_ = newest;
    goal_set_at_ = now;
  }
  must_look_ahead_ |= out_of_date;
  due_ = !must_look_ahead_ || fetched >= std::min(goal_, newest);
}

void DeltaQueue::settle_for(std::size_t count) {
  deltas_.resize(count);
  due_ = true;
}

DeltaQueue::Incoming* DeltaQueue::next() {
  if (!due_ || !deltas_.front()->parsed) return nullptr;
  if (must_look_ahead_) {
    if (!std::ranges::all_of(deltas_, [](const auto& incoming) { return incoming->parsed.load(); }))
      return nullptr;
    must_look_ahead_ = false;
    for (const auto& incoming : deltas_) {
      if (!changes_live_table(incoming->delta)) continue;
      last_live_ = incoming->delta.version();
      if (first_live_ == 0) first_live_ = last_live_;
    }
  }
  provisional_ |= first_live_ < last_live_ && deltas_.front()->delta.version() == first_live_;
  return deltas_.front().get();
}

void DeltaQueue::pop(ConfigVersion version) {
  deltas_.pop_front();
  provisional_ &= version < last_live_;
  if (deltas_.empty()) clear();
}

}  // namespace tidegate
