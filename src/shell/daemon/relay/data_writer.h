#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "daemon/relay/next_hop.h"
#include "daemon/relay/packet_batch.h"
#include "net/timely_sender.h"

namespace tidegate {

// Sends datagrams to the next hops. It needs no node, and belongs to the thread that constructs it.
class DataWriter {
 public:
  explicit DataWriter(const std::vector<NextHop>& hops);

  // Keeps the next three in step with the routes. Call it for each batch.
  void follow_mtu(Instant now);
  [[nodiscard]] bool has_route(std::size_t hop) const {
    return routed_[hop] && !hops_[hop].signs().unanswered;
  }
  [[nodiscard]] std::size_t longest_datagram(std::size_t hop) const { return longest_[hop]; }
  [[nodiscard]] std::size_t longest_datagram() const { return std::ranges::min(longest_); }

  // Gives a datagram that has missed its batch's deadline one of its own, or kLongAgo.
  using OwnDeadline = absl::FunctionRef<Instant(const Datagram&)>;

  // Returns how many the kernel took. Those of one outlet stay in order, and so do those of one inner flow.
  std::size_t send(
      std::span<const Datagram> datagrams, Instant deadline,
      OwnDeadline own_deadline = [](const Datagram&) { return kLongAgo; },
      TimelySender::Revoked revoked = TimelySender::never);

  // The others of the last call.
  [[nodiscard]] std::span<const Datagram> unsent() const { return unsent_; }

 private:
  std::size_t send_in_order(std::span<const Datagram> queue, Instant deadline, OwnDeadline own_deadline,
                            TimelySender::Revoked revoked);

  const std::vector<NextHop>& hops_;
  TimelySender sender_;
  std::vector<std::size_t> longest_;  // By hop.
  std::vector<bool> routed_;
  Instant next_mtu_check_ = kLongAgo;
  std::vector<Datagram> unsent_;

  std::vector<std::vector<Datagram>> queues_;  // By hop and outlet. Empty between calls.
  std::vector<std::size_t> in_use_;
  std::vector<std::string_view> run_;

  // By a hash of the inner flow, the queue that has its unsent packets. All are kNoQueue between calls.
  static constexpr std::uint8_t kNoQueue = UINT8_MAX;
  std::vector<std::uint8_t> queue_of_flow_ = std::vector<std::uint8_t>(UINT16_MAX + 1, kNoQueue);
  std::vector<std::uint16_t> flows_;
};

}  // namespace tidegate
