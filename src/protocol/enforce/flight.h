#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "enforce/allowance.h"

namespace tidegate {

// A pool's permission to send some bytes once.
struct Token {
  std::uint32_t bytes = 0;
  std::uint8_t pays = 0;  // A bit for each place in its packets' list of caps.
  Instant until = kLongAgo;
};

// Packets that have been paid for, and are not yet known to have left. try_spend() is the only way for a
// server to come by permission to forward a capped packet.
class Flight {
 public:
  // Pays every cap in the list, by one of the tokens or else by its slice, or pays none.
  [[nodiscard]] bool try_spend(Instant now, const Ladder& ladder, std::span<Allowance* const> caps,
                               std::span<Token* const> tokens, std::uint32_t length);

  // Packets that have not left by then must be dropped: what paid for them will have run out.
  [[nodiscard]] Instant deadline() const { return std::min(slices_deadline(), tokens_until_); }

  // For a sender that keeps the end of each packet's own tokens: the deadline that holds beside that, and the
  // time after which it can send none of them.
  [[nodiscard]] Instant slices_deadline() const;
  [[nodiscard]] Instant last_deadline() const;

  [[nodiscard]] bool empty() const { return payments_.empty() && tokens_until_ == kNever; }

  // All have been sent or dropped by `time`.
  void land(Instant time);

 private:
  struct Payment {
    Allowance* payer = nullptr;
    Allowance::Payment payment;
    Instant held_until;
  };

  std::vector<Payment> payments_;
  Instant tokens_until_ = kNever;
  Instant last_token_until_ = kLongAgo;
};

}  // namespace tidegate
