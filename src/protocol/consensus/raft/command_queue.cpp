#include "consensus/raft/command_queue.h"

#include <algorithm>

namespace tidegate::consensus {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxQueuedCommands = 100'000;
constexpr std::size_t kBatchBytes = std::size_t{64} << 10;
constexpr int kBatchCommands = 256;

}  // namespace

void CommandQueue::accept(const wire::ForwardedCommands& forwarded) {
  for (const auto& item : forwarded.batch().items()) {
    Session& session = sessions_[item.session()];
    session.oldest_waiting = std::max(session.oldest_waiting, forwarded.oldest_waiting());
    session.accepted.erase(session.accepted.begin(), session.accepted.lower_bound(session.oldest_waiting));
    if (bytes_ >= kMaxQueuedBytes || items_.size() >= kMaxQueuedCommands) return;
    if (item.sequence() < session.oldest_waiting || !session.accepted.insert(item.sequence()).second)
      continue;
    bytes_ += item.command().size();
    items_.push_back(item);
  }
}

std::string CommandQueue::take_batch() {
  wire::CommandBatch batch;
  std::size_t bytes = 0;
  while (!items_.empty() && batch.items_size() < kBatchCommands) {
    const std::size_t size = items_.front().command().size();
    if (bytes > 0 && bytes + size > kBatchBytes) break;
    bytes += size;
    *batch.add_items() = std::move(items_.front());
    items_.pop_front();
  }
  bytes_ -= bytes;
  return batch.SerializeAsString();
}

}  // namespace tidegate::consensus
