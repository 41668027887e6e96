#pragma once

#include <cstdint>
#include <deque>
#include <vector>

namespace tidegate::sim {

// Values named by a small number, which fits an event's tag. A freed slot keeps its old value, and so its
// buffers, for the next user. References stay valid.
template <typename Value>
class Slots {
 public:
  [[nodiscard]] std::uint32_t take() {
    if (free_.empty()) {
      values_.emplace_back();
      return static_cast<std::uint32_t>(values_.size() - 1);
    }
    const std::uint32_t slot = free_.back();
    free_.pop_back();
    return slot;
  }

  void free(std::uint32_t slot) { free_.push_back(slot); }
  Value& operator[](std::uint32_t slot) { return values_[slot]; }

 private:
  std::deque<Value> values_;
  std::vector<std::uint32_t> free_;
};

}  // namespace tidegate::sim
