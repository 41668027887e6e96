#pragma once

#include <algorithm>
#include <cstddef>
#include <string>
#include <vector>

#include "lease/sender.h"
#include "lease/server/server_context.h"
#include "lease/timing.h"

namespace tidegate::lease {

// Calls the servers of the roster, one after another, as any of them may hold a newer table. Each reply names
// its sender's version.
class TableScout {
 public:
  explicit TableScout(ServerContext& context) : context_(context), calls_(context.outbox) {}

  // A peer whose roster has lost this server may have no address for it.
  void set_region(const Region& region) {
    const auto own = std::ranges::find(region.servers, context_.self, &RosterEntry::id);
    address_ = own == region.servers.end() ? "" : own->address;
  }

  void tick(Instant now, bool is_needed) {
    const std::vector<NodeId>& servers = context_.roster.servers();
    is_active_ = is_needed && !servers.empty();
    if (now < next_deadline()) return;
    next_call_ = now + kReminderGap;
    const NodeId peer = servers[(context_.self.index + ++calls_made_) % servers.size()];
    calls_.message().mutable_roll_call()->set_address(
        context_.policy_in_use == OutagePolicy::kStop ? "" : address_);
    if (peer != context_.self) calls_.send(peer);
  }

  [[nodiscard]] Instant next_deadline() const { return is_active_ ? next_call_ : kNever; }

 private:
  ServerContext& context_;
  Sender calls_;
  std::string address_;
  bool is_active_ = false;
  std::size_t calls_made_ = 0;
  Instant next_call_ = kLongAgo;
};

}  // namespace tidegate::lease
