#pragma once

#include <algorithm>
#include <cstdint>

#include "base/group.h"
#include "base/published.h"
#include "packet/header.h"
#include "policy/demand.h"

namespace tidegate {

// The end of the packet that belongs to the cap.
[[nodiscard]] constexpr const Address& member_of(const PacketHeader& header, CapId cap) {
  return direction_of(cap) == Direction::kEgress ? header.source : header.destination;
}

// What one server knows of one address of a crowded cap. All packet cores write to it without locks. A race
// loses a count, which can cost fairness but never lets more through a cap.
struct AddressSlot {
  Published<std::uint64_t> id;     // The cap and the address's hash. 0 if the slot is free.
  Published<std::uint64_t> bytes;  // Offered since the address was last listed.
  Published<std::uint64_t> rate;   // Bytes a second over all servers, as the owner said. 0 until it has.
  std::uint64_t idle_lists;        // For the control thread: lists since the address last had traffic.

  // `random` has 16 bits. A busy address is counted by ever fewer samples, so that cores seldom share a
  // write.
  void count(std::uint32_t length, std::uint32_t random) {
    const std::uint64_t step = std::max<std::uint64_t>(length, bytes.get() >> 10U);
    if (step * random >> 16U < length) bytes.add(step);
  }
};

// A hash table of the addresses of all crowded caps, over memory that starts as zeros. A cap keeps to one
// section, so a scan of its addresses cannot fill the others. It has no floating point and no unbounded loop.
class AddressCounts {
 public:
  static constexpr std::size_t kSections = 16;
  static constexpr std::size_t kSectionSlots = kMostListedAddresses;

  explicit AddressCounts(AddressSlot* slots) : slots_(slots) {}

  [[nodiscard]] static constexpr std::size_t section_of(CapId cap) { return scatter(cap) % kSections; }

  // Null if the address has no slot.
  [[nodiscard]] AddressSlot* find(CapId cap, AddressHash address) const {
    return probe(cap, address, id_of(cap, address));
  }

  // Counts a packet. Returns its address's slot, or null if there is no room for one.
  [[nodiscard]] const AddressSlot* count(CapId cap, AddressHash address, std::uint32_t length,
                                         std::uint32_t random) const {
    AddressSlot* slot = find(cap, address);
    if (slot == nullptr) slot = probe(cap, address, 0);
    if (slot == nullptr) return nullptr;
    slot->id.update(id_of(cap, address));
    slot->count(length, random);
    return slot;
  }

 private:
  static constexpr std::size_t kProbes = 8;

  [[nodiscard]] static constexpr std::uint64_t id_of(CapId cap, AddressHash address) {
    return std::uint64_t{cap} << 32U | address;
  }
  [[nodiscard]] static constexpr std::size_t scatter(std::uint64_t value) {
    return value * kGoldenRatio >> 49U;
  }

  [[nodiscard]] AddressSlot* probe(CapId cap, AddressHash address, std::uint64_t wanted) const {
    const std::size_t first = scatter(id_of(cap, address));
    for (std::size_t i = 0; i < kProbes; ++i) {
      AddressSlot& slot = slots_[section_of(cap) * kSectionSlots + (first + i) % kSectionSlots];
      if (slot.id.get() == wanted) return &slot;
    }
    return nullptr;
  }

  AddressSlot* slots_;
};

}  // namespace tidegate
