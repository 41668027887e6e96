#include "sim/ledger_check.h"

#include <algorithm>

#include "audit/terms.h"
#include "datapath/policer.h"
#include "ledger/shares.h"

namespace tidegate::sim {
namespace {

static_assert(to_fraction(kLedgerLimit) < audit::kTolerated, "the ledger must stay within the promise");

constexpr double kRounding = 1e-9;
constexpr double kTracedChange = 0.002;

// Null for a server that drops everything, whatever its policer would allow.
const ServerNode* node_of(const ServerProcess& server, Instant now) {
  if (server.node() == nullptr) return nullptr;
  const LeaseState lease_state = server.node()->status(now).lease_state;
  return lease_state == LeaseState::kStarting || lease_state == LeaseState::kStopped ? nullptr
                                                                                     : server.node();
}

double fraction_of(const ServerNode* node, Instant now, CapId cap) {
  return node == nullptr ? 0 : node->usable_fraction(now, cap);
}

}  // namespace

void LedgerCheck::stepped(const ServerProcess& server) {
  const auto [entry, is_new] = positions_.try_emplace(&server, servers_.size());
  if (is_new) servers_.push_back(&server);
  const Instant now = server.now();
  const ServerNode* const node = node_of(server, now);
  for (Cap& cap : caps_) {
    cap.fractions.resize(servers_.size());
    const double fraction = fraction_of(node, now, cap.id);
    const double before = std::exchange(cap.fractions[entry->second], fraction);
    if (fraction == before) continue;
    if (world_.tracing_messages() && std::abs(fraction - before) > kTracedChange) {
      world_.trace("{} may use {:.4f} of {}", server.identity().address, fraction, cap.name);
    }
    cap.sum += fraction - before;
    if (cap.sum > highest_sum_ + kRounding) recount(cap);
  }
}

void LedgerCheck::recount(Cap& cap) {
  cap.sum = 0;
  for (std::size_t i = 0; i < servers_.size(); ++i) {
    const Instant now = servers_[i]->now();
    cap.fractions[i] = fraction_of(node_of(*servers_[i], now), now, cap.id);
    cap.sum += cap.fractions[i];
  }
  highest_sum_ = std::max(highest_sum_, cap.sum);
  if (cap.sum > to_fraction(kLedgerLimit) + kRounding) {
    world_.report({"ledger",
                   fmt::format("the servers may use {:.8f} of {}:{}", cap.sum, cap.name, holders(cap)),
                   world_.now()});
  }
}

std::string LedgerCheck::holders(const Cap& cap) const {
  std::string text;
  for (std::size_t i = 0; i < servers_.size(); ++i) {
    if (cap.fractions[i] == 0) continue;
    const ServerProcess& server = *servers_[i];
    text += fmt::format(" {} {:.4f} ({})", server.identity().address, cap.fractions[i],
                        to_string(server.node()->status(server.now()).lease_state));
  }
  return text;
}

}  // namespace tidegate::sim
