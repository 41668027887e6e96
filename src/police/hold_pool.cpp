#include "police/hold_pool.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::uint64_t kMaxHeldBytes = 16 << 20;
constexpr std::uint32_t kShortQueue = 32;

}  // namespace

std::optional<Ticket> HoldPool::add(Instant now, const Caps& caps, std::uint32_t length, bool ghost,
                                    std::uint32_t queue_length) {
  const std::uint64_t quarters = queue_length < kShortQueue ? 4 : 3;
  if (queue_length >= kMaxHeldPackets || slots_.size() - free_.size() >= kMaxHeldPackets / 4 * quarters ||
      bytes_ + length > kMaxHeldBytes / 4 * quarters) {
    return std::nullopt;
  }
  if (free_.empty()) {
    free_.push_back(static_cast<Ticket>(slots_.size()));
    slots_.emplace_back();
  }
  const Ticket ticket = free_.back();
  free_.pop_back();
  HeldPacket& packet = slots_[ticket];
  packet = {.caps = caps, .arrived = now, .serial = ++last_serial_, .length = length, .ghost = ghost};
  if (caps.size() == 2) {
    const Waiter self{ticket, packet.serial};
    packet.follows = std::exchange(newest_between_[{caps[0], caps[1]}], self);
    if (find(packet.follows) != nullptr) slots_[packet.follows.ticket].precedes = self;
  }
  bytes_ += length;
  return ticket;
}

void HoldPool::enqueue(Ticket ticket, Gate& gate, bool in_burst) {
  HeldPacket& packet = slots_[ticket];
  packet.in_burst = in_burst;
  packet.queued_at.push_back(&gate);
  gate.queue.push_back({ticket, packet.serial, ++last_serial_});
  gate.newest_arrival = std::max(gate.newest_arrival, packet.arrived);
  gate.queued_bytes += packet.length;
  ++gate.queued_packets;
}

void HoldPool::remove(Ticket ticket) {
  HeldPacket& packet = slots_[ticket];
  for (Gate* gate : packet.queued_at) {
    gate->queued_bytes -= packet.length;
    --gate->queued_packets;
  }
  if (packet.caps.size() == 2) {
    const bool is_first = find(packet.follows) == nullptr;
    if (!is_first) slots_[packet.follows.ticket].precedes = packet.precedes;
    if (find(packet.precedes) != nullptr) {
      slots_[packet.precedes.ticket].follows = packet.follows;
    } else if (is_first) {
      newest_between_.erase({packet.caps[0], packet.caps[1]});
    } else {
      newest_between_[{packet.caps[0], packet.caps[1]}] = packet.follows;
    }
  }
  bytes_ -= packet.length;
  packet.serial = 0;
}

const HeldPacket* HoldPool::first(Gate& gate) const {
  for (; !gate.queue.empty(); gate.queue.pop_front()) {
    if (const HeldPacket* packet = find(gate.queue.front())) return packet;
  }
  return nullptr;
}

}  // namespace tidegate
