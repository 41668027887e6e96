#include "node/packet_outcomes.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

[[nodiscard]] bool is_between_groups(const Charge& charge) {
  return std::min(charge.source, charge.destination) != kNoGroup;
}

// Most packets have one end in a group, and which one cannot be guessed.
[[nodiscard]] CapId first_cap(const Charge& charge) {
  const auto is_egress = static_cast<GroupId>(charge.source != kNoGroup);
  return cap_id(charge.source | (charge.destination & (is_egress - 1)), static_cast<Direction>(is_egress));
}

// Without their network, which a data plane need not name again.
[[nodiscard]] std::size_t pair_of(const PacketHeader& packet) {
  const auto fold = [](const Address& address) { return address.high * 0x9e37'79b9'7f4a'7c15 + address.low; };
  return fold(packet.source) * 0xbf58'476d'1ce4'e5b9 + fold(packet.destination);
}

}  // namespace

// It does not branch on a packet's fate, which in a flood would be guessed wrong every other time.
void PacketOutcomes::pass(std::span<const PacketHeader> packets, std::span<const Charge> charges,
                          std::span<const Decision> decisions) {
  std::size_t size = size_;
  for (std::size_t i = 0; i < charges.size(); ++i) {
    if (size == kLongestBatch) [[unlikely]] {
      size_ = std::exchange(size, 0);
      land();
    }
    batch_[size] = charges[i];
    __builtin_prefetch(&forwarded_[first_cap(charges[i])], 1);
    pairs_[size] = pair_of(packets[i]);
    size += passes(decisions[i].verdict) ? 1 : 0;
  }
  size_ = size;
}

void PacketOutcomes::pass(const PacketHeader& packet, const Charge& charge) {
  if (size_ == kLongestBatch) land();
  pairs_[size_] = pair_of(packet);
  batch_[size_++] = charge;
}

// Packets are mostly withdrawn in their order. Addresses are a better sign than groups, which may have
// changed meanwhile. But two networks can have the same addresses, and a data plane may have translated them.
Charge PacketOutcomes::postpone(const PacketHeader& packet, const Charge& charge) {
  const std::size_t pair = pair_of(packet);
  Charge* found = nullptr;
  std::pair best{false, false};
  for (std::size_t step = 0; step < size_ && best != std::pair{true, true}; ++step) {
    const std::size_t place = (last_withdrawn_ + step) % size_;
    Charge& passed = batch_[place];
    const std::pair likeness{pairs_[place] == pair,
                             passed.source == charge.source && passed.destination == charge.destination};
    if (passed.length != charge.length || (found != nullptr && likeness <= best)) continue;
    found = &passed;
    best = likeness;
  }
  if (found == nullptr) return {};
  last_withdrawn_ = found - batch_.get();
  return std::exchange(*found, {});
}

void PacketOutcomes::settle(const Charge& charge, bool has_left) {
  if (charge.length == 0) return;
  has_left ? count_forwarded({&charge, 1}) : lose(charge, kUnsent);
}

void PacketOutcomes::withdraw(const PacketHeader& packet, const Charge& charge) {
  settle(postpone(packet, charge), /*has_left=*/false);
}

void PacketOutcomes::withdraw_all() {
  for (const Charge& charge : std::span(batch_.get(), std::exchange(size_, 0))) lose(charge, kUnsent);
}

void PacketOutcomes::land() {
  count_forwarded({batch_.get(), std::exchange(size_, 0)});
  last_withdrawn_ = 0;
}

void PacketOutcomes::count_forwarded(std::span<const Charge> charges) {
  const auto count = [this](CapId cap, std::uint32_t length) {
    forwarded_[cap].add(length);
    forwarded_marks_.mark(cap);
  };
  std::uint64_t between = 0;
  for (const Charge& charge : charges) {
    count(first_cap(charge), charge.length);
    if (!is_between_groups(charge)) continue;
    count(cap_id(charge.destination, Direction::kIngress), charge.length);
    between += charge.length;
  }
  forwarded_between_.add(between);
}

void PacketOutcomes::lose(const Charge& charge, Loss loss) {
  if (is_between_groups(charge)) (losses_[kBetweenGroups].*loss).add(charge.length);
  if (charge.source != kNoGroup)
    (losses_[cap_id(charge.source, Direction::kEgress)].*loss).add(charge.length);
  (losses_[cap_id(charge.destination, Direction::kIngress)].*loss).add(charge.length);
  has_lost_.update(true);
  loss_marks_.mark(cap_id(charge.source, Direction::kEgress));
  loss_marks_.mark(cap_id(charge.destination, Direction::kIngress));
}

PacketOutcomes::Losses<std::uint64_t> PacketOutcomes::losses(CapId cap) const {
  if (!has_lost_.get()) return {};
  return {losses_[cap].too_big.get(), losses_[cap].unsent.get(), losses_[cap].unknown.get()};
}

}  // namespace tidegate
