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
  if (caps.size() == 2)
    packet.follows = std::exchange(newest_between_[{caps[0], caps[1]}], {ticket, packet.serial});
  bytes_ += length;
  return ticket;
}

void HoldPool::enqueue(Ticket ticket, Gate& gate) {
  HeldPacket& packet = slots_[ticket];
  packet.queued_at.push_back(&gate);
  gate.queue.push_back({ticket, packet.serial, ++last_serial_});
  gate.queued_bytes += packet.length;
  ++gate.queued_packets;
}

void HoldPool::prepay(Gate& gate, std::uint32_t position, Prepayment prepayment) {
  HeldPacket& packet = slots_[gate.queue[position].ticket];
  packet.prepaid = prepayment;
  packet.queued_at.erase(std::ranges::find(packet.queued_at, &gate));
  gate.queue[position].serial = 0;
  gate.queued_bytes -= packet.length;
  --gate.queued_packets;
}

void HoldPool::remove(Ticket ticket) {
  HeldPacket& packet = slots_[ticket];
  for (Gate* gate : packet.queued_at) {
    gate->queued_bytes -= packet.length;
    --gate->queued_packets;
  }
  if (packet.caps.size() == 2) {
    const auto newest = newest_between_.find({packet.caps[0], packet.caps[1]});
    if (newest != newest_between_.end() && newest->second.serial == packet.serial)
      newest_between_.erase(newest);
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
