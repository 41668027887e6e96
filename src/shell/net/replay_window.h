#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tidegate {

// Which of a sender's numbers have come, as in RFC 6479. One that is far behind the newest counts as come.
class ReplayWindow {
 public:
  static constexpr std::uint32_t kWords = 32;
  static constexpr std::uint32_t kLeastReach = (kWords - 1) * 64;

  // Notes the number of an authentic message. False if it is a repeat.
  [[nodiscard]] bool admit(std::uint32_t number) {
    const std::uint32_t word = number / 64;
    if (word + kWords <= newest_word_) return false;
    for (std::uint32_t next = newest_word_ + 1; next <= std::min(word, newest_word_ + kWords); ++next)
      seen_[next % kWords] = 0;
    newest_word_ = std::max(newest_word_, word);
    const std::uint64_t bit = std::uint64_t{1} << number % 64;
    const bool is_new = (seen_[word % kWords] & bit) == 0;
    seen_[word % kWords] |= bit;
    return is_new;
  }

 private:
  std::uint32_t newest_word_ = 0;
  std::array<std::uint64_t, kWords> seen_{};
};

}  // namespace tidegate
