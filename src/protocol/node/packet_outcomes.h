#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/cap_marks.h"
#include "base/published.h"
#include "packet/header.h"
#include "packet/verdict.h"

namespace tidegate {

// What became of one worker's packets, beside the drops that their caps count, by the slot of each address. A
// packet counts as forwarded only when its batch has left, whatever let it pass. It allocates only when it is
// made.
class PacketOutcomes {
 public:
  template <typename Count>
  struct Losses {
    Count too_big;  // For the next hop.
    Count unsent;
    Count unknown;  // It had no cap when the server last heard, which is too long ago.
  };
  using Loss = Published<std::uint64_t> Losses<Published<std::uint64_t>>::*;
  static constexpr Loss kTooBig = &Losses<Published<std::uint64_t>>::too_big;
  static constexpr Loss kUnsent = &Losses<Published<std::uint64_t>>::unsent;
  static constexpr Loss kUnknown = &Losses<Published<std::uint64_t>>::unknown;

  // Adds those that pass to the batch in hand.
  void pass(std::span<const PacketHeader> packets, std::span<const Charge> charges,
            std::span<const Decision> decisions);
  void pass(const PacketHeader& packet, const Charge& charge);

  // These take packets out of that batch, as unsent. `charge` has the groups that the packet is in by now.
  void withdraw(const PacketHeader& packet, const Charge& charge);
  void withdraw_all();

  // Takes a packet out of that batch until settle() says whether it has left. Returns the charge to pass
  // there.
  [[nodiscard]] Charge postpone(const PacketHeader& packet, const Charge& charge);
  void settle(const Charge& charge, bool has_left);

  // The rest of it has left.
  void land();

  // For a packet that has not passed.
  void lose(const Charge& charge, Loss loss);

  // ---- The control thread. Each count is of bytes, ever.

  // Both also take kBetweenGroups.
  [[nodiscard]] std::uint64_t forwarded(CapId cap) const {
    return (cap == kBetweenGroups ? forwarded_between_ : forwarded_[cap]).get();
  }
  [[nodiscard]] Losses<std::uint64_t> losses(CapId cap) const;
  void populate(CapId cap) { forwarded_.populate(cap); }

  // Where those counts have risen.
  [[nodiscard]] const CapMarks& forwarded_marks() const { return forwarded_marks_; }
  [[nodiscard]] const CapMarks& loss_marks() const { return loss_marks_; }

 private:
  void count_forwarded(std::span<const Charge> charges);

  // A longer batch lands in parts, and only the last can be withdrawn from.
  static constexpr std::size_t kLongestBatch = 2 * std::size_t{kMaxHeldPackets};

  std::unique_ptr<Charge[]> batch_ = std::make_unique<Charge[]>(kLongestBatch);
  std::unique_ptr<std::size_t[]> pairs_ =
      std::make_unique_for_overwrite<std::size_t[]>(kLongestBatch);  // Their addresses.
  std::size_t size_ = 0;
  std::size_t last_withdrawn_ = 0;
  CapArray<Published<std::uint64_t>> forwarded_;
  CapArray<Losses<Published<std::uint64_t>>> losses_;
  Published<std::uint64_t> forwarded_between_;
  CapMarks forwarded_marks_;
  CapMarks loss_marks_;
  alignas(64) Published<bool> has_lost_;  // Until then, nobody maps the pages of `losses_`.
};

}  // namespace tidegate
