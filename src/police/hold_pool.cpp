#include "police/hold_pool.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::uint64_t kMaxHeldBytes = 16 << 20;
constexpr std::uint32_t kShortQueue = 32;

}  // namespace

std::optional<Ticket> HoldPool::add(Instant now, const Gates& gates, std::uint32_t length, bool ghost) {
  const bool is_short =
      std::ranges::all_of(gates, [](const Gate* gate) { return gate->queue.size() < kShortQueue; });
  const bool overlong =
      std::ranges::any_of(gates, [](const Gate* gate) { return gate->queue.size() >= kMaxHeldPackets; });
  const std::uint64_t quarters = is_short ? 4 : 3;
  if (overlong || slots_.size() - free_.size() >= kMaxHeldPackets / 4 * quarters ||
      bytes_ + length > kMaxHeldBytes / 4 * quarters) {
    return std::nullopt;
  }
  if (free_.empty()) {
    free_.push_back(static_cast<Ticket>(slots_.size()));
    slots_.emplace_back();
  }
  const Ticket ticket = free_.back();
  free_.pop_back();
  slots_[ticket] = {gates, now, ++last_serial_, length, ghost};
  bytes_ += length;
  for (Gate* gate : gates) {
    gate->queue.push_back({ticket, last_serial_});
    gate->queued_bytes += length;
    ++gate->queued_packets;
  }
  return ticket;
}

void HoldPool::remove(Ticket ticket) {
  HeldPacket& packet = slots_[ticket];
  for (Gate* gate : packet.gates) {
    gate->queued_bytes -= packet.length;
    --gate->queued_packets;
  }
  bytes_ -= packet.length;
  packet.serial = 0;
}

const HeldPacket* HoldPool::find(Waiter waiter) const {
  const HeldPacket& packet = slots_[waiter.ticket];
  return packet.serial == waiter.serial ? &packet : nullptr;
}

const HeldPacket* HoldPool::oldest(Gate& gate) const {
  for (; !gate.queue.empty(); gate.queue.pop_front()) {
    if (const HeldPacket* packet = find(gate.queue.front())) return packet;
  }
  return nullptr;
}

}  // namespace tidegate
