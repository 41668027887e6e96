#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "allocate/account.h"
#include "allocate/ask_queue.h"
#include "base/ring.h"

namespace tidegate {

// The tokens that are out. Each stays reserved at its pools until its receipt comes. If none has come when
// the loan expires, the token counts as used then.
class Loans {
 public:
  // What one of a token's pools has reserved for it.
  struct Part {
    Account* account = nullptr;
    Meter::Reservation reservation;
  };

  void open(AskKey key, std::uint32_t bytes, std::span<const Part> parts, Instant expires_at);

  // Ignores a receipt for a token that is not out.
  void take(Instant now, std::uint32_t session, std::span<const Receipt> receipts, Instant used_by);

  // Starts to load what its receipt will need. Each of four steps follows a pointer that the last has loaded.
  void prefetch(int step, AskKey key) const;

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return entries_.empty() ? kNever : entries_[0].expires_at; }

 private:
  struct Entry {
    Part part;
    AskKey key;
    Instant expires_at;
    std::uint32_t bytes = 0;
    std::uint32_t open_parts =
        0;  // How many entries the loan has. Zero in all but the first, and once it is closed.
  };

  void close(Instant now, std::uint32_t place, const Receipt& receipt, Instant used_by);

  Ring<Entry> entries_;                              // In the order of lending, and so roughly of expiry.
  std::uint32_t removed_ = 0;                        // From the front of `entries_`, ever. It may wrap round.
  absl::flat_hash_map<AskKey, std::uint32_t> open_;  // The place of a loan's first entry, plus `removed_`.
};

}  // namespace tidegate
