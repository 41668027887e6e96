#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// The most kernel memory that a datagram of this size takes, and that its stamp takes.
[[nodiscard]] std::size_t kernel_memory_of(std::size_t datagram_bytes);

// The least that it takes, if it is sent by itself as traced ones are.
[[nodiscard]] std::size_t least_kernel_memory_of(std::size_t datagram_bytes);

// Follows one datagram through the kernel. Its sender asks for a transmit timestamp, which the driver puts in
// the socket's error queue, with a copy of the packet, when it takes the datagram.
struct Trace {
  enum class Fate : std::uint8_t {
    kHeld,            // The kernel may still have it.
    kLeft,            // It was stamped.
    kLeftUnreadable,  // The same, but only the stamp's number shows it.
    kRefused,         // The system call did not take it.
    kDropped,         // The kernel freed it unstamped, and stamped a later one.
    kVanished,        // The kernel freed it unstamped: it was dropped, or its device gives no stamps.
  };

  std::string head;          // The datagram's first bytes, by which its stamp is recognised.
  std::uint32_t number = 0;  // Newer kernels put this in the stamp too.
  std::size_t size = 0;
  std::uint8_t traffic_class = 0;
  Instant begun_at;                       // Before the system call.
  std::atomic<Instant> sent_at = kNever;  // After it. The sender sets this, or else kRefused.
  std::atomic<Fate> fate = Fate::kHeld;
  std::uint64_t memory_before = 0;  // What Outlet::note_sent() returned for it. Set before `sent_at`.
  bool overtaken = false;           // These two are guarded by the outlet's mutex.
  std::uint64_t memory_passed = 0;  // Of the later datagrams that are known by their numbers to have left.
};

// A socket that datagrams leave from, and the only reader of its error queue. Threads share it, so any of
// them may find out the fate of another's datagram.
class Outlet {
 public:
  // The MTU of each ICMP error about a datagram to `to` is stored in `reported_mtu`. It sets `misjudged` when
  // a stamp comes for a datagram that it had taken for lost.
  Outlet(Fd socket, const Endpoint& to, std::atomic<std::size_t>& reported_mtu, std::atomic<bool>& misjudged)
      : socket_(std::move(socket)), to_(to), reported_mtu_(reported_mtu), misjudged_(misjudged) {}

  [[nodiscard]] const Fd& socket() const { return socket_; }
  [[nodiscard]] bool holds_a_datagram() const { return held_memory() > 0; }

  // Call it just before sending the datagram with a request for a stamp.
  [[nodiscard]] std::shared_ptr<Trace> trace(Instant now, std::string_view datagram,
                                             std::uint8_t traffic_class, std::uint32_t number);

  // Returns the first of so many in a row.
  [[nodiscard]] std::uint32_t take_numbers(std::uint32_t count) { return next_number_.fetch_add(count); }

  // Empties the error queue, and sets each fate that has become known.
  void update_traces();

  // Call it after each send, with the least kernel memory that the datagrams which were taken can have.
  // Returns the total of the earlier calls.
  std::uint64_t note_sent(std::size_t memory) { return sent_memory_.fetch_add(memory); }

  // For a link that gives no stamps. Takes the kernel to free datagrams in order, but for those whose number
  // has come back, and marks as vanished those that the memory which it still holds is too small to include.
  // If a queue `may_reorder`, that memory may be any datagram's.
  void update_traces_by_memory(bool may_reorder);

  // Whether a stamp of any kind has come since the last call. It never waits for another thread.
  [[nodiscard]] bool take_stamped();
  [[nodiscard]] std::uint64_t count_stamps();  // So far. Nor does this wait.

 private:
  [[nodiscard]] std::size_t held_memory() const;  // Of the datagrams that the kernel has yet to free.
  [[nodiscard]] bool read_reports();
  void note_departure(std::string_view packet, std::uint32_t number);
  [[nodiscard]] bool note_unreadable_departure(std::uint32_t number);

  Fd socket_;
  Endpoint to_;
  std::atomic<std::size_t>& reported_mtu_;
  std::atomic<bool>& misjudged_;
  std::atomic<std::uint64_t> stamps_ = 0;
  std::uint64_t stamps_taken_ = 0;
  std::atomic<std::uint64_t> sent_memory_ = 0;
  std::atomic<std::uint32_t> next_number_ = 1;  // The stamps of older kernels all have 0.
  std::mutex mutex_;
  std::vector<std::shared_ptr<Trace>> traces_;  // Oldest first.
  std::size_t taken_for_lost_ = 0;
};

}  // namespace tidegate
