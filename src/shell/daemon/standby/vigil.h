#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/time.h"

namespace tidegate::standby {

enum class ThreadState : std::uint8_t {
  kRunnable,  // It works, spins, or waits for a processor.
  kBlocked,   // In the kernel, or by a debugger.
  kStopped,   // By a signal.
  kDying,     // It will run no more of its program.
};

// From a thread's file `stat`, which is empty once the thread has gone. See proc_pid_stat(5).
[[nodiscard]] ThreadState parse_thread_state(std::string_view stat);

// Decides when a standby takes over. Silence alone says little, as a busy machine stalls any process. So it
// goes by what the kernel says of the server's control thread, and counts only time in which it ran itself.
class Vigil {
 public:
  static constexpr Duration kLookGap = 1ms;

  struct Signs {
    std::uint64_t turns = 0;    // Of the control thread, ever.
    bool can_hand_over = true;  // Otherwise a takeover stops traffic for over a second.
    unsigned stalls = 0;        // That have lately ended in a takeover. Each doubles the patience.
  };

  // Returns the thread's state if it is time.
  [[nodiscard]] std::optional<ThreadState> look(Instant now, const Signs& signs,
                                                absl::FunctionRef<ThreadState()> read_state);

  // Whether the thread has overslept. Its timer may be on a virtual processor that its host does not run.
  [[nodiscard]] bool should_wake() const;

 private:
  Instant looked_at_ = kLongAgo;
  std::uint64_t turns_ = 0;
  ThreadState state_ = ThreadState::kRunnable;
  Duration silence_{};
  Duration in_state_{};
};

}  // namespace tidegate::standby
