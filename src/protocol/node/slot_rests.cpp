#include "node/slot_rests.h"

#include <algorithm>

namespace tidegate {

void SlotRests::advance(Instant now) {
  const auto is_in_that_batch = [](const Watched& worker) {
    return worker.seen % 2 == 1 && worker.batches->load() == worker.seen;
  };
  for (; ended_ < wanted_; ended_ = begun_) {
    if (begun_ == ended_) {
      ++begun_;
      begun_at_ = now;
      for (Watched& worker : workers_) worker.seen = worker.batches->load();
    }
    if (now < begun_at_ + shortest_ || std::ranges::any_of(workers_, is_in_that_batch)) return;
  }
}

}  // namespace tidegate
