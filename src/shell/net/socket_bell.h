#pragma once

#include <absl/functional/function_ref.h>
#include <linux/aio_abi.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "net/fd.h"

namespace tidegate {

// Shows any thread, without a system call, that a datagram has come to sockets which another thread reads.
// The kernel rings it as it queues the datagram, whether or not the reader runs: it is the ring of
// completions of a poll made with io_submit(2), which is mapped into the process. io_uring would not do, as
// it posts a poll's completion only when the thread that asked for it runs.
class SocketBell {
 public:
  explicit SocketBell(std::span<const int> sockets);
  SocketBell(const SocketBell&) = delete;
  SocketBell& operator=(const SocketBell&) = delete;
  ~SocketBell();

  // ---- Any thread

  // How often it has rung. None if the kernel refuses such polls.
  [[nodiscard]] std::optional<std::uint64_t> rings() const;

  // Whether all that had come when rings() said so has been read.
  [[nodiscard]] bool is_answered(std::uint64_t rings) const { return answered_.load() >= rings; }

  // ---- The reader

  // Calls `read`, which must empty the socket, if the bell has rung. Call it in every turn.
  void answer(absl::FunctionRef<void()> read);

 private:
  struct Ring;

  [[nodiscard]] Ring& ring() const;
  void arm();

  Fd watcher_;
  aio_context_t context_ = 0;
  std::atomic<bool> works_ = false;
  std::atomic<std::uint64_t> answered_ = 0;
};

}  // namespace tidegate
