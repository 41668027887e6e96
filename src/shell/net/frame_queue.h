#pragma once

#include <cstddef>
#include <map>
#include <string>

#include "base/time.h"
#include "net/frame.h"

namespace tidegate {

// Frames that have been read and not yet delivered, in order of a time that the caller gives each.
class FrameQueue {
 public:
  struct Entry {
    NodeId sender;
    std::string payload;

    [[nodiscard]] Frame frame() const { return {sender, payload}; }
  };

  explicit FrameQueue(std::size_t most_frames) : most_frames_(most_frames) {}

  // Returns false if the queue is full.
  [[nodiscard]] bool push(Instant time, const Frame& frame) {
    if (entries_.size() >= most_frames_ || bytes_ > kMostBytes) return false;
    bytes_ += frame.payload.size();
    entries_.emplace_hint(entries_.end(), time, Entry{frame.sender, std::string(frame.payload)});
    return true;
  }

  // kNever if the queue is empty.
  [[nodiscard]] Instant first_time() const { return entries_.empty() ? kNever : entries_.begin()->first; }

  Entry pop() {
    Entry entry = std::move(entries_.extract(entries_.begin()).mapped());
    bytes_ -= entry.payload.size();
    return entry;
  }

 private:
  static constexpr std::size_t kMostBytes = std::size_t{32} << 20;

  std::size_t most_frames_;
  std::size_t bytes_ = 0;
  std::multimap<Instant, Entry> entries_;
};

}  // namespace tidegate
