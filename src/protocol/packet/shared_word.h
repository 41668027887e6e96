#pragma once

#include <absl/base/config.h>

#include <cstdint>

// Words of a table that one thread writes while others read. Whoever reads a published word also sees all
// that was published before it. On x86 both are plain moves. C++20's atomic_ref cannot read through a const
// reference.
namespace tidegate {

#ifdef ABSL_HAVE_THREAD_SANITIZER
inline constexpr bool kThreadSanitizer = true;
#else
inline constexpr bool kThreadSanitizer = false;
#endif

// The look-up of one address is also compiled for the kernel, whose program defines these three in its own
// way. So that code must read every word through observe(), and ask may_go_on() in every loop.
#ifndef __bpf__
template <typename Word>
[[nodiscard]] Word observe(const Word& word) {
  return __atomic_load_n(&word, __ATOMIC_ACQUIRE);
}

// Whether a loop that has run this many rounds may run another. The kernel gives up after a few, and then
// ignores the answer.
[[nodiscard]] constexpr bool may_go_on(unsigned /*rounds*/, unsigned /*most_in_kernel*/) { return true; }

// One round of a loop over hash tables.
template <typename Table>
[[nodiscard]] std::uint32_t probe(const Table& table, typename Table::Key key) {
  return table.find(key);
}
#endif

template <typename Word, typename Value>
void publish(Word& word, Value value) {
  __atomic_store_n(&word, static_cast<Word>(value), __ATOMIC_RELEASE);
}

// Counts the changes that could mislead a reader. Each is whole in itself, so a reader that tries again never
// waits for a writer that has stopped half way.
class ChangeCount {
 public:
  void raise() { publish(count_, count_ + 1); }
  [[nodiscard]] std::uint64_t get() const { return observe(count_); }

  // Returns the result of a `read` during which the count stood still.
  template <typename Read>
  [[nodiscard]] auto undisturbed(const Read& read) const {
    for (unsigned rounds = 1;; ++rounds) {
      const std::uint64_t before = observe(count_);
      const auto result = read();
      if (observe(count_) == before || !may_go_on(rounds, 1)) return result;
    }
  }

 private:
  std::uint64_t count_ = 0;
};

}  // namespace tidegate
