#pragma once

#include <cstdint>
#include <vector>

#include "police/meter.h"
#include "police/tenure.h"
#include "police/terms.h"

namespace tidegate {

// Where a server stands at the moment, for all its caps.
struct Stance {
  Tenure tenure;
  Rung rung = Rung::kAlone;
};

// What one server may send of one cap: its slice as the ladder limits it, an overdraft, and tokens.
class Allowance {
 public:
  [[nodiscard]] const Terms& terms() const { return terms_; }
  [[nodiscard]] Share share() const { return meter_.share(); }
  [[nodiscard]] Rate cap() const { return cap_; }
  [[nodiscard]] double bytes_per_second() const;
  [[nodiscard]] bool has_tiny_default() const { return is_tiny_default(terms_.regime, terms_.slice, cap_); }
  [[nodiscard]] bool reports_silence() const {
    return terms_.slice + terms_.overdraft > 0 && !has_tiny_default();
  }

  // When shares given up so far are free for others.
  [[nodiscard]] Instant free_from() const { return meter_.free_from(); }
  [[nodiscard]] Holding holding(Instant now) const;

  void set_cap(Instant now, const Stance& stance, Rate cap);

  // A larger slice has been this server's since `since`.
  void set_terms(Instant now, const Stance& stance, const Terms& terms, Instant since);

  // Follows a change of stance, or the end of an overdraft.
  void refresh(Instant now, const Stance& stance) { set_terms(now, stance, terms_, now); }

  void add_tokens(Instant now, const Tokens& tokens);
  void note_tokens_used(Instant paid_at) { tokens_paid_at_ = std::max(tokens_paid_at_, paid_at); }
  void void_tokens() { tokens_.clear(); }

  [[nodiscard]] bool has_tokens(Instant now, const Stance& stance, std::uint32_t length) const;

  // Returns when the last of them ran out unused; kLongAgo if none did.
  Instant expire_tokens(Instant now);

  // The packets that the tokens next in line are not for, and no others will be. Until their time, others
  // may still be on their way.
  [[nodiscard]] HoldSerial refused_through(Instant now) const {
    return tokens_.empty() || now < tokens_.front().from ? 0 : tokens_.front().refused_through;
  }

  // The next time that tokens become usable or run out.
  [[nodiscard]] Instant tokens_change_at(Instant now) const;

  // When to try a packet again; `now` if it can be paid for now. One that another cap has paced need not be
  // again.
  [[nodiscard]] Instant ready_at(Instant now, const Stance& stance, std::uint32_t length, bool paced = true);

  // Requires ready_at() == now. Returns when the tokens used expire, or kNever if the slice paid.
  Instant pay(Instant now, const Stance& stance, std::uint32_t length);

  // Bytes that may be sent until `until` with no further check, if they are then given to pay_advance().
  [[nodiscard]] std::uint32_t advance(Instant now, const Stance& stance, Instant until, Duration span);
  void pay_advance(Instant last_use, std::uint32_t bytes) { meter_.spend(last_use, bytes * area_per_byte_); }

  void postpone(Instant from, Instant to, std::uint32_t bytes) {
    meter_.postpone(from, to, bytes * area_per_byte_);
  }

  // How long the slice takes to earn `bytes`, up to a minute.
  [[nodiscard]] Duration time_for(double bytes) const;
  [[nodiscard]] Duration idle(Instant now) { return meter_.idle(now, meter_.paid_until()); }
  [[nodiscard]] Duration debt(Instant now) const { return std::max(meter_.paid_until(), now) - now; }

  // Whether over half of the burst allowance is used.
  [[nodiscard]] bool strained(Instant now, const Stance& stance, std::uint32_t length) const;

  // Whether nothing of the past is left that a fresh allowance on the same terms would lack.
  [[nodiscard]] bool at_rest(Instant now) const;

 private:
  struct Lot {
    Instant from;
    Instant until;
    std::uint32_t bytes = 0;
    HoldSerial refused_through = 0;
    Instant paid_at;  // By the owner.
  };

  [[nodiscard]] Duration depth(const Stance& stance, std::uint32_t length) const;
  [[nodiscard]] Instant horizon(Instant now, const Stance& stance) const;

  Meter meter_;
  Terms terms_;
  Rate cap_;
  Area area_per_byte_ = 0;
  Share owed_ = 0;  // Given up, and still paying its debt until `owed_until_`.
  Instant owed_until_ = kLongAgo;
  std::vector<Lot> tokens_;            // Soonest to expire first.
  Instant tokens_paid_at_ = kLongAgo;  // The latest of the lots that were used.
};

}  // namespace tidegate
