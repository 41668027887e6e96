#pragma once

#include <cstdint>
#include <optional>

#include "slices/peers.h"

namespace tidegate {

// Pays for the odd packet of a quiet cap whose default slice is too small for it, as in a large region. That
// takes eight bytes, where an account would take kilobytes and a string of grants and reports.
//
// It spends a part of the owner's half of the cap, which nobody else has while there is no account.
class Till {
 public:
  // Deals with the report, or returns false if it calls for an account.
  [[nodiscard]] bool settle(Instant now, Peers& peers, std::uint16_t server, const Report& report, Rate cap);

  // What a new account must not hand out.
  [[nodiscard]] std::optional<Holding> debt(Instant now) const;

 private:
  Instant paid_until_ = kLongAgo;
};

}  // namespace tidegate
