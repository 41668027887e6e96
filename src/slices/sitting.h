#pragma once

#include <absl/container/inlined_vector.h>

#include <utility>

#include "slices/token_desk.h"

namespace tidegate {

// A packet's turn is booked up to this far ahead, so that one message answers all that a server has asked.
inline constexpr Duration kBookAhead = 45ms;

// One pass over a desk's queue. It gives each packet its turn or refuses it, until one must wait.
class TokenDesk::Sitting {
 public:
  Sitting(TokenDesk& desk, Instant now, Desks& desks)
      : desk_(desk), peers_(desk.peers_), now_(now), desks_(desks) {}

  // Returns when to look at the queue again.
  Instant run();

 private:
  [[nodiscard]] Instant serve(Ring<AskedPacket>& queue);

  // These three return false if the packet is not dealt with, having set `turn_`.
  [[nodiscard]] bool book(const AskedPacket& packet);
  [[nodiscard]] bool hand_over(const AskedPacket& packet);
  [[nodiscard]] bool book_both(const AskedPacket& packet);

  [[nodiscard]] Instant latest_turn(const AskedPacket& packet) const;
  [[nodiscard]] bool yields_to_thin(const AskedPacket& packet) const;
  [[nodiscard]] Duration second_desk_time(const AskedPacket& packet) const;
  [[nodiscard]] bool is_wanted(const AskedPacket& packet) const;
  [[nodiscard]] bool is_bookable(Instant turn) const {
    return turn <= std::min(give_up_at_, now_ + kBookAhead);
  }
  [[nodiscard]] Tokens tokens_for(const AskedPacket& packet, Duration life) const;
  void answer(const AskedPacket& packet, Tokens tokens);
  void note_yield(const AskedPacket& packet, std::uint32_t handed_bytes);
  void refuse(const AskedPacket& packet);

  TokenDesk& desk_;
  Peers& peers_;
  Instant now_;
  Desks& desks_;

  // Of the packet in hand.
  Instant give_up_at_;
  Instant turn_;

  // Tokens pay for a server's oldest packets, so the rest of an ask goes the way of its first refused packet.
  bool refusing_ = false;
  absl::InlinedVector<std::pair<std::uint16_t, Tokens>, 4> answers_;
};

}  // namespace tidegate
