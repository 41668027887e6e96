#include "config/delta_log.h"

#include <utility>

namespace tidegate {
namespace {

// A batch takes a server a few milliseconds to apply.
constexpr std::size_t kBatchBytes = std::size_t{128} << 10U;

std::size_t cost(const std::string& delta) { return sizeof(std::string) + delta.size(); }

}  // namespace

void DeltaLog::reset(ConfigVersion version) {
  deltas_.clear();
  bytes_ = 0;
  base_ = version;
}

void DeltaLog::append(std::string delta) {
  bytes_ += cost(delta);
  deltas_.push_back(std::move(delta));
  while (bytes_ > budget_bytes_ && deltas_.size() > 1) {
    bytes_ -= cost(deltas_.front());
    deltas_.pop_front();
    ++base_;
  }
}

wire::Envelope DeltaLog::answer(ConfigVersion after) const {
  wire::Envelope envelope;
  wire::DeltaBatch& batch = *envelope.mutable_feed()->mutable_deltas();
  batch.set_after(after);
  batch.set_newest(newest());
  if (after < base_) return envelope;
  std::size_t bytes = 0;
  for (std::size_t i = after - base_; i < deltas_.size() && bytes < kBatchBytes; ++i) {
    batch.add_deltas(deltas_[i]);
    bytes += cost(deltas_[i]);
  }
  return envelope;
}

}  // namespace tidegate
