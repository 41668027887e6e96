#include "net/delta_packer.h"

#include "net/frame.h"
#include "wire/compression.h"

namespace tidegate {
namespace {

// Well within what decompress() takes, and above any batch or piece of the feed.
constexpr std::size_t kLongestPacked = std::size_t{1} << 20U;

// Servers are seldom further apart than one whole answer.
constexpr std::size_t kMostKeptBytes = std::size_t{4} << 20U;

}  // namespace

const std::string* DeltaPacker::pack(const wire::Envelope& message, const wire::Envelope& stamp) {
  if (!message.feed().has_deltas() && !message.feed().has_piece()) return nullptr;
  const std::size_t size = message.ByteSizeLong();
  if (size <= kLongestDatagramPayload || size > kLongestPacked) return nullptr;  // One packet costs as much.
  message.SerializeToString(&plain_);
  stamp.AppendToString(&plain_);
  if (kept_bytes_ > kMostKeptBytes) {
    packed_.clear();
    kept_bytes_ = 0;
  }
  const auto [entry, is_new] = packed_.try_emplace(plain_);
  if (is_new) {
    entry->second = compress(plain_);
    kept_bytes_ += plain_.size() + entry->second.capacity();
  }
  return &entry->second;
}

}  // namespace tidegate
