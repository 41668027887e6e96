#include "node/packet_outcomes.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

[[nodiscard]] bool is_between_groups(const Charge& charge) {
  return std::min(charge.source, charge.destination) != kNoGroup;
}

}  // namespace

// It does not branch on a packet's fate, which in a flood would be guessed wrong every other time.
void PacketOutcomes::pass(std::span<const Charge> charges, std::span<const Decision> decisions) {
  std::size_t size = size_;
  for (std::size_t i = 0; i < charges.size(); ++i) {
    if (size == kLongestBatch) [[unlikely]] {
      size_ = std::exchange(size, 0);
      land();
    }
    batch_[size] = charges[i];
    size += passes(decisions[i].verdict) ? 1 : 0;
  }
  size_ = size;
}

void PacketOutcomes::pass(const Charge& charge) {
  if (size_ == kLongestBatch) land();
  batch_[size_++] = charge;
}

// Packets are mostly withdrawn in their order. One whose address has changed group meanwhile is known by its
// length alone.
Charge PacketOutcomes::postpone(const Charge& charge) {
  Charge* found = nullptr;
  for (std::size_t step = 0; step < size_; ++step) {
    Charge& passed = batch_[(last_withdrawn_ + step) % size_];
    if (passed.length != charge.length) continue;
    const bool same = passed.source == charge.source && passed.destination == charge.destination;
    if (same || found == nullptr) found = &passed;
    if (same) break;
  }
  if (found == nullptr) return {};
  last_withdrawn_ = found - batch_.get();
  return std::exchange(*found, {});
}

void PacketOutcomes::settle(const Charge& charge, bool has_left) {
  if (charge.length == 0) return;
  has_left ? count_forwarded({&charge, 1}) : lose(charge, kUnsent);
}

void PacketOutcomes::withdraw(const Charge& charge) { settle(postpone(charge), /*has_left=*/false); }

void PacketOutcomes::withdraw_all() {
  for (const Charge& charge : std::span(batch_.get(), std::exchange(size_, 0))) lose(charge, kUnsent);
}

void PacketOutcomes::land() {
  count_forwarded({batch_.get(), std::exchange(size_, 0)});
  last_withdrawn_ = 0;
}

void PacketOutcomes::count_forwarded(std::span<const Charge> charges) {
  std::uint64_t between = 0;
  for (const Charge& charge : charges) {
    forwarded_[cap_id(charge.source, Direction::kEgress)].add(charge.length);
    forwarded_[cap_id(charge.destination, Direction::kIngress)].add(charge.length);
    forwarded_marks_.mark(cap_id(charge.source, Direction::kEgress));
    forwarded_marks_.mark(cap_id(charge.destination, Direction::kIngress));
    between += is_between_groups(charge) ? charge.length : 0;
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
