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

// One of a router's addresses.
struct Gateway {
  Address address;
  std::uint64_t link_address = 0;  // As in a Role. 0 if its device has none.
  bool is_attached = false;

  auto operator<=>(const Gateway&) const = default;
};

// A router's *fellows* are the region's other attached servers. What it routes to one of their attached
// devices pays again there, so the bills must have a gap. For that they tell each other their gateways.
class Fellows {
 public:
  // These two are for the control thread.
  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void announce(Instant now, NodeId self, const Region& region, Outbox& outbox);

  // These two are for one other thread. The second takes the machine's own addresses, and returns the link
  // addresses of the gateways in its subnets, each after its device: all by Role::as_sender(), and the
  // attached ones as they are too. After 0 come all of those fellows' addresses, by Role::as_link_address().
  [[nodiscard]] bool has_news() const { return has_news_; }
  [[nodiscard]] std::set<std::pair<int, std::uint64_t>> exchange(const std::vector<Device>& devices,
                                                                 const std::vector<std::string>& attached,
                                                                 const std::vector<DeviceAddress>& addresses);

 private:
  void send(NodeId to, bool wants_answer, Outbox& outbox);

  std::map<NodeId, bool> due_;   // Whether it wants an answer.
  std::set<NodeId> neighbours_;  // They have had a gateway on a link of which an end is attached.
  Instant next_round_ = kLongAgo;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_new_own_ = false;

  std::mutex mutex_;  // For the rest.
  std::set<Gateway> own_;
  std::set<Prefix> subnets_;
  std::set<Prefix> attached_subnets_;
  std::map<Gateway, Instant> heard_;  // The neighbours', and when.
};

}  // namespace tidegate::attach
