#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/region.h"
#include "base/time.h"
#include "daemon/attach/exits.h"
#include "daemon/attach/own_addresses.h"
#include "wire/outbox.h"

namespace tidegate::attach {

// An address on an attached device, by which a neighbour may route.
struct Gateway {
  Address address;
  std::uint64_t link_address = 0;  // As in a Role.
  int device = 0;                  // Of this machine's, on whose link it is.

  auto operator<=>(const Gateway&) const = default;
};

// A router's *fellows* are the region's other attached servers. What it routes to one of their attached
// devices pays its source's cap there, and so must not here. For that they tell each other their gateways.
// One is *sure* only for a second after it was named, as its router may be detached by then.
class Fellows {
 public:
  // These three are for the control thread.
  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void announce(Instant now, NodeId self, const Region& region, Outbox& outbox);
  void withdraw(Outbox& outbox);

  // These two are for one other thread. The second takes the machine's own addresses, and returns the
  // gateways of fellows that are on its links, and whether each is sure.
  [[nodiscard]] bool has_news() const { return has_news_; }
  [[nodiscard]] std::map<Gateway, bool> exchange(const std::vector<Device>& devices,
                                                 const std::vector<std::string>& attached,
                                                 const std::vector<DeviceAddress>& addresses);

 private:
  struct Naming {
    NodeId by;
    Instant at;
    bool is_sure = false;
  };

  void renew(Instant now);
  void send(NodeId to, bool wants_answer, Outbox& outbox);

  std::map<NodeId, Instant> heard_at_;
  std::map<NodeId, bool> round_;  // These two say whether it wants an answer.
  std::map<NodeId, bool> due_;
  Instant next_round_ = kLongAgo;
  Instant next_renewal_ = kLongAgo;
  bool has_withdrawn_ = false;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_new_own_ = false;

  std::mutex mutex_;  // For the rest.
  std::set<Gateway> own_;
  std::set<Prefix> subnets_;
  std::map<Gateway, Naming> heard_;  // Those in the subnets.
};

}  // namespace tidegate::attach
