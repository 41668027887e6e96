#include "node/slot_rests.h"

namespace tidegate {

void SlotRests::advance(Instant now) {
  for (; ended_ < wanted_; ended_ = begun_) {
    if (begun_ == ended_) {
      ++begun_;
      begun_at_ = now;
      batches_.note_batches();
    }
    if (now < begun_at_ + shortest_ || !batches_.have_ended()) return;
  }
}

}  // namespace tidegate
