#pragma once

#include <cstddef>
#include <string>
#include <utility>
#include <vector>

namespace tidegate {

// Lines for the log, from protocol code that does no IO. Those that nobody takes are dropped.
class News {
 public:
  void add(std::string line) {
    if (lines_.size() < kMostLines) lines_.push_back(std::move(line));
  }

  void move_to(std::vector<std::string>& lines) {
    for (std::string& line : lines_) lines.push_back(std::move(line));
    lines_.clear();
  }

 private:
  static constexpr std::size_t kMostLines = 16;

  std::vector<std::string> lines_;
};

}  // namespace tidegate
