#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <ranges>
#include <string_view>
#include <vector>

#include "daemon/relay/departure_watch.h"
#include "daemon/relay/next_hop.h"
#include "daemon/relay/packet_batch.h"
#include "net/timely_sender.h"

namespace tidegate {

// Sends datagrams to the next hops. It needs no node, and belongs to the thread that constructs it.
class DataWriter {
 public:
  explicit DataWriter(const std::vector<NextHop>& hops);

  // Keeps the next three in step with the routes. Call it for each batch.
  void follow_mtu();
  [[nodiscard]] bool has_route(std::size_t hop) const {
    return routed_[hop] && !hops_[hop].signs().unanswered;
  }
  [[nodiscard]] std::size_t longest_datagram(std::size_t hop) const { return longest_[hop]; }
  [[nodiscard]] std::size_t longest_datagram() const { return std::ranges::min(longest_); }

  // Gives a datagram that has missed its batch's deadline one of its own, or kLongAgo. It is asked again
  // just before the send, in case that has been revoked.
  using OwnDeadline = absl::FunctionRef<Instant(const Datagram&)>;

  // Returns how many the kernel took. Those of one outlet stay in order, and so do those of one inner flow.
  std::size_t send(
      std::span<const Datagram> datagrams, Instant deadline,
      OwnDeadline own_deadline = [](const Datagram&) { return kLongAgo; },
      TimelySender::Revoked revoked = TimelySender::never);

  // The others of the last call.
  [[nodiscard]] std::span<const Datagram> unsent() const { return unsent_; }

  // A traced datagram of the last call that the kernel took, and that is not yet known to have left.
  struct Unconfirmed {
    Datagram datagram;
    DepartureWatch::Payer* payer = nullptr;  // For the caller to fill in. It comes back with the outcome.
  };
  [[nodiscard]] std::span<const Unconfirmed> unconfirmed() const { return unconfirmed_; }

  // Returns the outcomes of such datagrams that have become known. Call it for each batch, and when idle.
  [[nodiscard]] std::span<const DepartureWatch::Outcome> poll_departures(Instant now);

  void for_each_held(const auto& visit) {
    for (DepartureWatch& watch : watches_) watch.for_each_held(visit);
  }

  // See DepartureWatch.
  [[nodiscard]] Instant delayed_since() const {
    return std::ranges::min(watches_ | std::views::transform(&DepartureWatch::delayed_since));
  }
  [[nodiscard]] bool is_stalled(Onward onward) const {
    return watches_[onward.hop].is_stalled(way_for(onward).outlet);
  }

 private:
  [[nodiscard]] Onward way_for(Onward onward) const {
    onward.outlet = watches_[onward.hop].in_place_of(onward.outlet);
    return onward;
  }
  std::size_t send_in_order(std::span<const Datagram> queue, Instant deadline, OwnDeadline own_deadline,
                            TimelySender::Revoked revoked);
  std::size_t send_run(std::span<const Datagram> run, Instant deadline, TimelySender::Revoked revoked);
  std::size_t send_untraced(std::span<const Datagram> run, Instant deadline, TimelySender::Revoked revoked);
  std::size_t send_traced(Instant now, std::span<const Datagram> run, Instant deadline,
                          TimelySender::Revoked revoked);
  std::size_t hand_over(std::span<const Datagram> run, std::uint32_t stamps, Instant deadline,
                        TimelySender::Revoked revoked);
  void probe_outlets(Instant now, std::uint8_t hop);

  const std::vector<NextHop>& hops_;
  std::vector<DepartureWatch> watches_;  // By hop.
  TimelySender sender_;
  std::vector<std::size_t> longest_;  // By hop.
  std::vector<bool> routed_;
  std::vector<Datagram> unsent_;
  std::vector<Unconfirmed> unconfirmed_;
  std::vector<DepartureWatch::Outcome> outcomes_;

  std::vector<std::vector<Datagram>> queues_;  // By hop and outlet. Empty between calls.
  std::vector<std::size_t> in_use_;
  std::vector<std::string_view> run_;
  std::vector<Datagram> late_;
  std::vector<std::shared_ptr<Trace>> traces_;

  // By a hash of the inner flow, the queue that has its unsent packets. All are kNoQueue between calls.
  static constexpr std::uint8_t kNoQueue = UINT8_MAX;
  std::vector<std::uint8_t> queue_of_flow_ = std::vector<std::uint8_t>(UINT16_MAX + 1, kNoQueue);
  std::vector<std::uint16_t> flows_;
};

}  // namespace tidegate
