#include "wire/joiner.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::size_t kLoadBytes = 1390;     // With its own fields, the Envelope then has at most 1,400.
constexpr std::size_t kPassengerFields = 5;  // A tag, a length and a destination.

}  // namespace

bool Joiner::carry(Instant now, NodeId to, const wire::Envelope& message, std::string_view sealed) {
  const std::uint32_t number = message.slice().concentrator();
  if (number == 0 || number > kMaxNodeIndex) return false;
  const NodeId concentrator = server_id(static_cast<std::uint16_t>(number - 1));
  return add(now, concentrator == self_ ? to : concentrator, to, sealed);
}

void Joiner::receive(Instant now, NodeId from, const wire::SliceBundle& bundle,
                     absl::FunctionRef<void(std::string_view)> take) {
  for (int i = 0; i < std::min(bundle.passengers_size(), bundle.destinations_size()); ++i) {
    const std::uint32_t number = bundle.destinations(i);
    if (number / 2 >= kMaxNodeIndex) continue;
    const NodeId to{number % 2 == 0 ? Role::kServer : Role::kAllocator,
                    static_cast<std::uint16_t>(number / 2)};
    if (to == self_) {
      take(bundle.passengers(i));
    } else if (self_.role == Role::kServer && from.role != to.role) {
      passed_on_at_ = now;
      add(now, to, to, bundle.passengers(i));
    }
  }
}

bool Joiner::add(Instant now, NodeId hop, NodeId to, std::string_view passenger) {
  const std::size_t bytes = passenger.size() + kPassengerFields;
  if (bytes > kLoadBytes) return false;
  {
    const std::scoped_lock lock(loads_->mutex);
    Load& load = loads_->by_hop[hop];
    if (load.bytes + bytes > kLoadBytes) depart(now, load);
    if (load.bytes == 0) {
      const bool is_paced = self_.role == Role::kAllocator || hop.role == Role::kAllocator;
      load.due = is_paced ? std::max(now, load.left_at + kGap) : now;
      due_.emplace(load.due, hop);
    }
    load.bytes += bytes;
    wire::SliceBundle& bundle = *load.envelope.mutable_slice();
    bundle.add_passengers(passenger.data(), passenger.size());
    bundle.add_destinations(2U * to.index + (to.role == Role::kAllocator ? 1 : 0));
  }
  send_leaving(hop);
  return true;
}

void Joiner::flush(Instant now) {
  while (next_deadline() <= now) {
    const NodeId hop = due_.top().second;
    due_.pop();
    {
      const std::scoped_lock lock(loads_->mutex);
      if (Load& load = loads_->by_hop[hop]; load.due <= now) depart(now, load);
    }
    send_leaving(hop);
  }
}

void Joiner::depart(Instant now, Load& load) {
  leaving_.Swap(&load.envelope);
  load.bytes = 0;
  load.due = kNever;
  load.left_at = now;
}

void Joiner::send_leaving(NodeId hop) {
  if (leaving_.slice().passengers().empty()) return;
  send_(hop, leaving_);
  leaving_.mutable_slice()->Clear();
}

}  // namespace tidegate
