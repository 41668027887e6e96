#include "config/feed/delta_log.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

// Batches are short, so that a server on a slow link sees progress often, and a repeated one wastes little.
constexpr std::size_t kBatchBytes = std::size_t{16} << 10U;

constexpr std::size_t kPiecesPerAnswer = 8;

std::size_t cost(const DeltaPieces& delta) {
  std::size_t bytes = sizeof(DeltaPieces);
  for (const std::string& piece : delta) bytes += sizeof(std::string) + piece.size();
  return bytes;
}

}  // namespace

void DeltaLog::reset(ConfigVersion version) {
  base_work_ = work_through(newest());
  deltas_.clear();
  bytes_ = 0;
  base_ = version;
}

void DeltaLog::append(DeltaPieces delta, std::size_t weight) {
  bytes_ += cost(delta);
  std::uint64_t work = work_through(newest()) + weight;
  for (const std::string& piece : delta) work += piece.size();
  deltas_.push_back({std::move(delta), work});
  while (bytes_ > budget_bytes_ && deltas_.size() > 1) {
    bytes_ -= cost(deltas_.front().pieces);
    base_work_ = deltas_.front().work_through;
    deltas_.pop_front();
    ++base_;
  }
}

std::uint64_t DeltaLog::work_through(ConfigVersion version) const {
  const ConfigVersion known = std::min(version, newest());
  return known <= base_ ? base_work_ : deltas_[known - base_ - 1].work_through;
}

// How many pieces the delta after this version has, or zero if the log lacks it.
std::size_t DeltaLog::pieces_after(ConfigVersion version) const {
  return has_deltas_after(version) && version < newest() ? deltas_[version - base_].pieces.size() : 0;
}

wire::DeltaBatch DeltaLog::last_up_to(ConfigVersion version, std::size_t bytes,
                                      ConfigVersion all_after) const {
  ConfigVersion after = version;
  for (std::size_t taken = 0; pieces_after(after - 1) != 0; --after) {
    taken += cost(delta_after(after - 1));
    if (taken > (after > all_after ? budget_bytes_ : bytes)) break;
  }
  wire::DeltaBatch batch;
  batch.set_after(after);
  batch.set_newest(version);
  for (; after < version; ++after) batch.add_deltas(absl::StrJoin(delta_after(after), ""));
  return batch;
}

std::vector<wire::Envelope> DeltaLog::answer(const wire::DeltaRequest& request) const {
  ConfigVersion after = request.after();
  if (pieces_after(after) > 1) return answer_in_pieces(request);
  std::vector<wire::Envelope> answer;
  const std::size_t most_bytes = std::min(request.batches(), kMostBatches) * kBatchBytes;
  std::size_t bytes = 0;
  for (bool more = true; more;) {
    wire::DeltaBatch& batch = *answer.emplace_back().mutable_feed()->mutable_deltas();
    batch.set_after(after);
    batch.set_newest(newest());
    for (const std::size_t end = bytes + kBatchBytes; pieces_after(after) == 1 && bytes < end; ++after) {
      const DeltaPieces& delta = deltas_[after - base_].pieces;
      batch.add_deltas(delta.front());
      bytes += cost(delta);
    }
    more = pieces_after(after) == 1 && bytes < most_bytes;
    batch.set_more(more);
  }
  return answer;
}

std::vector<wire::Envelope> DeltaLog::answer_in_pieces(const wire::DeltaRequest& request) const {
  const DeltaPieces& pieces = deltas_[request.after() - base_].pieces;
  std::vector<wire::Envelope> answer;
  // A server may have asked several nodes for the first piece, or for one that it asks for again.
  const bool goes_alone = request.piece() == 0 || request.batches() <= 1;
  const std::size_t end = std::min(request.piece() + (goes_alone ? 1 : kPiecesPerAnswer), pieces.size());
  for (std::size_t i = request.piece(); i < end; ++i) {
    wire::DeltaPiece& piece = *answer.emplace_back().mutable_feed()->mutable_piece();
    piece.set_after(request.after());
    piece.set_newest(newest());
    piece.set_index(static_cast<std::uint32_t>(i));
    piece.set_count(static_cast<std::uint32_t>(pieces.size()));
    piece.set_answer_end(static_cast<std::uint32_t>(end));
    piece.set_data(pieces[i]);
  }
  return answer;
}

}  // namespace tidegate
