#pragma once

#include <span>
#include <string>
#include <vector>

#include "net/keyring.h"
#include "scenario/scenario.h"
#include "session/service.h"

namespace tidegate::bench {

// All nodes share one simulated clock, and a message takes one step to arrive.
inline constexpr Instant kStart{100s};
inline constexpr Duration kStep = 100us;
inline constexpr NodeId kOwner = allocator_id(0);
inline constexpr Ballot kBallot = kMaxNodeIndex;

[[nodiscard]] constexpr Instant time_of(std::size_t step) {
  return kStart + kStep * static_cast<std::int64_t>(step);
}
[[nodiscard]] constexpr bool renews_leases(Instant now) { return (now - kStart) % 20ms == 0s; }

// A sealed frame, to or from a server.
struct Datagram {
  ServerIndex server = 0;
  std::string bytes;
};

[[nodiscard]] const Keyring& keys();
[[nodiscard]] Region region_of(const scenario::Scenario& scenario);
void for_each_group(const scenario::Scenario& scenario,
                    absl::FunctionRef<void(GroupId, const GroupLimits&)> visit);

// The real SliceService, with all that the shell does for it except system calls: it checks and parses the
// frames that come in, and encodes and seals those that go out.
class OwnerRig : private Outbox {
 public:
  explicit OwnerRig(const scenario::Scenario& scenario);

  // Returns what the owner sends, which is valid until the next call.
  std::span<const Datagram> step(Instant now, std::span<const Datagram> arrivals);

  // Of every byte sent so far. Two owners that behave alike have the same.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

 private:
  void receive(Instant now, const Datagram& datagram);
  void send(NodeId to, const wire::Envelope& message) override;

  SliceService service_{kOwner, *this};
  std::vector<Datagram> sent_;
  std::uint64_t digest_ = 0;
};

}  // namespace tidegate::bench
