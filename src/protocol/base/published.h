#pragma once

#include <atomic>

namespace tidegate {

// A value that one thread writes and any may read. It orders nothing else, and costs what a plain one does.
template <typename Value>
class Published {
 public:
  Published() = default;
  explicit Published(Value value) : value_(value) {}

  [[nodiscard]] Value get() const { return value_.load(std::memory_order_relaxed); }
  void set(Value value) { value_.store(value, std::memory_order_relaxed); }
  void add(Value more) { set(get() + more); }

  // Leaves the readers' caches alone if nothing changes.
  void update(Value value) {
    if (get() != value) set(value);
  }

 private:
  std::atomic<Value> value_{};
};

}  // namespace tidegate
