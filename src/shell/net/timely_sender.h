#pragma once

#include <absl/functional/function_ref.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <ctime>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// Sends datagrams by a deadline or not at all, even if the process is frozen between its last look at the
// clock and the system call. A timer is always set for no later than the deadline. A thread that wakes after
// it runs the timer's signal handler before any instruction of its own, and the handler spoils the call's
// arguments.
//
// It belongs to the thread that constructs it, and takes over SIGRTMIN.
class TimelySender {
 public:
  struct Path {
    const Fd& socket;
    const Endpoint& to;
    std::uint8_t traffic_class = 0;  // DSCP and ECN.

    // The SOF_TIMESTAMPING_TX_* flags for each datagram. A message gets one stamp, so none is segmented.
    std::uint32_t stamps = 0;

    // For the first datagram's stamps. The others count on from there. See can_number_stamps().
    std::optional<std::uint32_t> first_number;
  };

  // From Linux 6.13, on a socket with SOF_TIMESTAMPING_OPT_ID.
  [[nodiscard]] static bool can_number_stamps();

  // How long datagrams go one by one after the kernel has refused to segment them. The route may change back.
  static constexpr Duration kSegmentationRetry = 1s;

  TimelySender();
  TimelySender(const TimelySender&) = delete;
  TimelySender& operator=(const TimelySender&) = delete;
  ~TimelySender();

  // Whether the deadline has been withdrawn. It is asked last of all before each system call, because no
  // timer fires on a clock that has stood still.
  using Revoked = absl::FunctionRef<bool()>;
  static bool never() { return false; }

  // Sends in order, and returns how many the kernel took.
  std::size_t send(const Path& path, std::span<const std::string_view> datagrams, Instant deadline,
                   Revoked revoked = never);

  // How many of the last call's datagrams, from the end, missed the deadline.
  [[nodiscard]] std::size_t late() const { return late_; }

  // The places of the others that the kernel did not take.
  [[nodiscard]] std::span<const std::size_t> refused() const { return refused_; }

 private:
  static constexpr std::size_t kBatchSize = 64;

  struct alignas(cmsghdr) Control {
    std::array<char, 3 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(std::uint16_t))> bytes;
  };

  static void on_signal(int number, siginfo_t* info, void* context);
  [[nodiscard]] std::size_t prepare(const Path& path, std::size_t done,
                                    std::span<const std::string_view> datagrams);
  [[nodiscard]] int send_prepared(const Fd& socket, std::size_t messages, Instant deadline, Revoked revoked);
  void enforce_deadline();
  void cancel();

  timer_t timer_{};
  std::size_t late_ = 0;
  std::vector<std::size_t> refused_;
  std::size_t longest_segment_ = SIZE_MAX;
  Instant retry_segments_at_ = kNever;
  std::array<iovec, kBatchSize> parts_{};
  std::array<mmsghdr, kBatchSize> headers_{};
  std::array<std::size_t, kBatchSize> run_lengths_{};  // The datagrams in each message.
  std::array<Control, kBatchSize> controls_{};

  // Shared with the signal handler.
  std::atomic<Instant> deadline_ = kNever;  // Of the batch in `headers_`; kNever between batches.
  std::atomic<Instant> alarm_ = kNever;     // The timer fires by then; kNever if it is not set.
  std::atomic<bool> cancelled_ = false;
};

}  // namespace tidegate
