#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "daemon/relay/outlet.h"
#include "net/endpoint.h"
#include "net/fd.h"
#include "packet/vxlan.h"

namespace tidegate {

// Where datagrams go on to, and the sockets that they leave from. Threads may share it.
class NextHop {
 public:
  // What a rule is likely to route a datagram by.
  struct alignas(std::uint64_t) Looks {
    std::uint8_t outlet = 0;
    std::uint8_t traffic_class = 0;
    NetworkId network{};
  };

  static constexpr std::size_t kNoMtu = 65'536;  // Stands for no limit, or none that is known.

  // What forwarding threads and the HopWatch tell each other.
  struct Signs {
    std::atomic<bool> taken = false;  // A datagram, since the watch last looked.
    std::atomic<Looks> looks;         // Of that one.
    std::atomic<bool> refused = false;
    std::atomic<bool> misjudged = false;   // A datagram that was taken for lost has left after all.
    std::atomic<bool> traced = false;      // See trace().
    std::atomic<bool> unanswered = false;  // The kernel would take datagrams, and send none.
    std::atomic<bool> stamped = false;     // A datagram has had a transmit timestamp, at any time.
    std::atomic<bool> no_carrier = false;  // On its route's device. It is followed only until `stamped`.
    std::atomic<std::uint32_t> scope = 0;  // Of the address, as follow_interface() last found it.

    // These have a bit for each outlet.
    std::atomic<std::uint64_t> suspects =
        0;  // A datagram was held for long or lost, since the watch last looked.
    std::atomic<std::uint64_t> dead_ends = 0;  // See DeadEnds.

    std::atomic<std::size_t> route_mtu = kNoMtu;     // As follow_route() last found it, or 0 for no route.
    std::atomic<std::size_t> path_mtu = kNoMtu;      // Of the narrowest link that the PathProbe knows of.
    std::atomic<std::size_t> reported_mtu = kNoMtu;  // From an ICMP error about traffic, for the PathProbe.
    std::atomic<std::size_t> longest = 0;  // Of the datagrams taken since the PathProbe last looked.

    // A queue of the route's device, or of one below it, has counted a drop, whoever's that was.
    std::atomic<Instant> dropped_at = kLongAgo;
    std::atomic<bool> may_reorder = false;  // Some queue may let a socket's datagrams overtake each other.
    std::atomic<bool> unproved =
        false;  // A datagram was billed without a stamp, since the watch last looked.
  };

  // Each has a source port of its own, by which the next hop spreads flows over its links and cores.
  static constexpr std::size_t kOutlets = 64;

  static constexpr Duration kRouteCheckGap = 200ms;

  // Datagrams leave from the address of the data port, `listen`, unless that cannot reach `address`.
  [[nodiscard]] static absl::StatusOr<NextHop> open(const Endpoint& listen, const Endpoint& address,
                                                    int buffer_bytes);

  [[nodiscard]] Signs& signs() const { return *signs_; }
  [[nodiscard]] Endpoint address() const;
  [[nodiscard]] Outlet& outlet(std::size_t index) const { return (*outlets_)[index]; }

  // A link-local address holds its interface's index, which changes if that is created again.
  void follow_interface() const;

  [[nodiscard]] int device() const;  // The index of its route's, or 0.

  // Updates the sign `no_carrier`.
  void follow_carrier() const;

  // Asks the kernel. None if there is no route, or the address to listen on is gone.
  [[nodiscard]] std::optional<std::size_t> route_mtu() const;

  // Updates the sign `route_mtu`. That takes a dozen system calls, so the HopWatch does it for all threads.
  void follow_route() const { signs_->route_mtu = route_mtu().value_or(0); }

  // By the signs, the longest UDP payload that fits both the route and the path beyond it. A longer one
  // cannot be sent, as RFC 7348 forbids fragments. None if there is no route.
  [[nodiscard]] std::optional<std::size_t> longest_datagram() const;

  // Sends an empty datagram, which no tunnel accepts. Returns false if this machine refuses it, unless a
  // device does that may only be full.
  [[nodiscard]] bool knock(bool may_be_full = false) const;

  // Sends one from each outlet that holds none, as each may have a path of its own.
  void knock_on_every_path() const;

  // Sends one that is stamped as it reaches a device's queue. Returns false if it is refused, or cannot be.
  [[nodiscard]] bool knock_for_stamp(std::size_t index) const;

  // Sends a bare VXLAN header, which no tunnel accepts either, the way that traffic last went.
  void knock_like_traffic() const;

  // Whether the kernel still holds a datagram of any outlet.
  [[nodiscard]] bool holds_datagrams() const;

  // Whether a knock or a sample of traffic, sent while traced, has reached a device's queue since the last
  // call, which it does only once its neighbour is known.
  [[nodiscard]] bool has_passed() const;
  [[nodiscard]] bool trace(bool traced) const;  // False if the kernel cannot.

  // The SOF_TIMESTAMPING_TX_* flags for a datagram that has a Trace.
  [[nodiscard]] std::uint32_t stamps_to_ask_for() const;
  [[nodiscard]] bool numbers_stamps() const { return numbers_stamps_; }

 private:
  [[nodiscard]] bool knock_from(const Fd& socket, std::span<std::byte> payload = {},
                                std::uint8_t traffic_class = 0, bool wants_stamp = false) const;

  Endpoint listen_;
  Endpoint source_;
  Endpoint address_;       // With its first scope.
  std::string interface_;  // That scope's name, if it has one.
  std::unique_ptr<std::deque<Outlet>> outlets_ = std::make_unique<std::deque<Outlet>>();
  bool can_trace_ = true;
  bool numbers_stamps_ = false;
  Fd unbound_;  // It sends from the address of the link.
  std::unique_ptr<Signs> signs_ = std::make_unique<Signs>();
};

}  // namespace tidegate
