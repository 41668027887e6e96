#include "config/feed/delta_log.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

// A batch takes a server a few milliseconds to apply.
constexpr std::size_t kBatchBytes = std::size_t{128} << 10U;

std::size_t cost(const DeltaPieces& delta) {
  std::size_t bytes = sizeof(DeltaPieces);
  for (const std::string& piece : delta) bytes += sizeof(std::string) + piece.size();
  return bytes;
}

}  // namespace

void DeltaLog::reset(ConfigVersion version) {
  deltas_.clear();
  bytes_ = 0;
  base_ = version;
}

void DeltaLog::append(DeltaPieces delta) {
  bytes_ += cost(delta);
  deltas_.push_back(std::move(delta));
  while (bytes_ > budget_bytes_ && deltas_.size() > 1) {
    bytes_ -= cost(deltas_.front());
    deltas_.pop_front();
    ++base_;
  }
}

std::vector<wire::Envelope> DeltaLog::answer(const wire::DeltaRequest& request) const {
  const ConfigVersion after = request.after();
  const std::size_t next = has_deltas_after(after) ? after - base_ : deltas_.size();
  std::vector<wire::Envelope> answer;
  if (next < deltas_.size() && deltas_[next].size() > 1) {
    const DeltaPieces& pieces = deltas_[next];
    for (std::size_t i = request.piece(); i < std::min(end_of_window(request.piece()), pieces.size()); ++i) {
      wire::DeltaPiece& piece = *answer.emplace_back().mutable_feed()->mutable_piece();
      piece.set_after(after);
      piece.set_newest(newest());
      piece.set_index(static_cast<std::uint32_t>(i));
      piece.set_count(static_cast<std::uint32_t>(pieces.size()));
      piece.set_data(pieces[i]);
    }
    return answer;
  }
  wire::DeltaBatch& batch = *answer.emplace_back().mutable_feed()->mutable_deltas();
  batch.set_after(after);
  batch.set_newest(newest());
  for (std::size_t i = next, bytes = 0; i < deltas_.size() && deltas_[i].size() == 1 && bytes < kBatchBytes;
       ++i) {
    batch.add_deltas(deltas_[i].front());
    bytes += cost(deltas_[i]);
  }
  return answer;
}

}  // namespace tidegate
