#pragma once

#include <google/protobuf/arena.h>

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/node_id.h"
#include "base/published.h"
#include "base/time.h"
#include "wire/slice.pb.h"

namespace tidegate {

// All that one thread has received in a round for the shards of another.
class Parcel {
 public:
  // A datagram, with only the messages for that thread.
  struct Part {
    NodeId from;
    const wire::SliceBundle* bundle = nullptr;
  };

  explicit Parcel(Instant now);

  // Begins the part of this datagram, to which the caller adds messages.
  [[nodiscard]] wire::SliceBundle& add_part(NodeId from, const wire::SliceBundle& whole);

  [[nodiscard]] Instant begun() const { return begun_; }
  [[nodiscard]] bool is_read() const { return read_ == parts_.size(); }
  [[nodiscard]] Part read() { return parts_[read_++]; }

 private:
  Instant begun_;
  google::protobuf::Arena arena_;
  std::vector<Part> parts_;
  std::size_t read_ = 0;
};

// The parcels for one slice thread, in order. It stands in for that thread's socket, and like one it takes no
// more when its reader is far behind. Any thread may call it.
class ThreadInbox {
 public:
  [[nodiscard]] bool is_empty() const { return waiting_since_.get() == kNever; }
  [[nodiscard]] bool is_overrun(Instant now) const;

  // Returns whether the thread must be woken.
  [[nodiscard]] bool post(std::unique_ptr<Parcel> parcel);

  [[nodiscard]] std::unique_ptr<Parcel> take();  // Or null.

 private:
  Published<Instant> waiting_since_{kNever};
  std::mutex mutex_;
  std::deque<std::unique_ptr<Parcel>> parcels_;
};

}  // namespace tidegate
