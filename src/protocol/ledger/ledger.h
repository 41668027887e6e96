#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "enforce/meter.h"
#include "lease/terms.h"
#include "ledger/outline.h"
#include "ledger/shares.h"
#include "ledger/withheld.h"

namespace tidegate {

using ServerIndex = std::uint16_t;

// Loose mode: an overdraft lasts at most this long, and the next begins at least that much later.
inline constexpr Duration kOverdraftLength = 380ms;
inline constexpr Duration kOverdraftPause = 2s;

// What the ledgers of one owner have in common.
struct LedgerTerms {
  Share even = 0;
  Share default_slice = 0;
  Share alone = 0;
  std::int32_t servers = 0;
  Instant known_since = kNever;      // Before this, shares may have been in use that the ledgers never saw.
  Instant vouched_since = kNever;    // Nobody was headless from this time...
  Instant vouched_until = kLongAgo;  // ...to this one.
  Instant overdrafts_from = kNever;  // An earlier owner's have ended, and paused, by then.
  Withheld withheld;

  Duration token_debt = kLongestTokenDebt;  // The longest that a pool may take to pay for a token.
  Duration needed_token_debt{};             // The longest that one has needed. The ledgers raise it.

  bool keeps_outlines = false;      // Once it is set, it stays.
  std::vector<CapId> outlines_due;  // The ledgers add their caps. Call take_outline() once for each.
};

// Only a ledger can make one, and only one can be sent to a server.
class Grant {
 public:
  const ServerIndex server;
  const Share slice;
  const Instant since;    // A raise has belonged to nobody else from then on.
  const bool is_cut;      // It wants confirming.
  const bool is_default;  // The server is no longer listed.

 private:
  friend class Ledger;
  Grant(ServerIndex server, Share slice, Instant since, bool is_cut, bool is_default)
      : server(server), slice(slice), since(since), is_cut(is_cut), is_default(is_default) {}
};

// The owner's books for one cap. A server that is not listed holds the default slice. The pool is a holder
// too, and spends its share on tokens.
//
// Invariant: at every instant, what is charged covers all that anyone may be using, and nothing is handed out
// that would lift it above kLedgerLimit. Callers only propose.
//
// The books reach one window back. A share that has lain unused is handed on with its past, so that the
// receiver starts with savings.
class Ledger {
 public:
  explicit Ledger(LedgerTerms& terms, CapId cap = 0)
      : terms_(terms), charged_(std::int64_t{terms.default_slice} * terms.servers), cap_(cap) {}

  // ---- Proposals

  // Raises as far as anything is free, or cuts. Does nothing while the server has a cut to confirm.
  [[nodiscard]] std::optional<Grant> propose(Instant now, ServerIndex server, Share slice);

  // Takes a server off the list, if it has held just the default slice for a window.
  [[nodiscard]] std::optional<Grant> propose_default(Instant now, ServerIndex server);

  // Like propose(). `overdraft` is outside the books, and is granted only within loose mode's budget.
  void propose_pool(Instant now, Share share, Share overdraft, Mode mode);

  // Permission for a server to send, until `until` on this clock. Close it with settle() or cancel().
  [[nodiscard]] std::optional<Meter::Reservation> try_lend(Instant now, Area cost, Instant until);
  void settle(Instant now, Meter::Reservation loan, Instant used_by);
  void cancel(Instant now, Meter::Reservation loan);

  // ---- Facts

  // The server has applied its cut, and what it gave up carries no traffic from `free_from` on.
  void confirm(Instant now, ServerIndex server, Instant free_from);

  // The server's lease is proved to have ended by then.
  void reclaim(Instant now, ServerIndex server, Instant lease_ended, Duration grace);

  // Its short lease is proved to have ended by then, which frees what it holds above the even share. The
  // result must reach the server before its next short lease is confirmed.
  [[nodiscard]] std::optional<Grant> reclaim_excess(Instant now, ServerIndex server, Instant ended_by);

  // The server says that it holds `slice`. It is charged whether or not that fits.
  void adopt(Instant now, ServerIndex server, Share slice);

  // A server says that a share which it no longer holds is in debt.
  void adopt_debt(Instant now, Share amount, Instant until);

  // Packets that were paid for earlier may still leave. Nothing is handed out that would leave less unused.
  void set_reserve(Instant now, Share reserve);

  // An earlier owner's pool is in debt. It may have had all that servers do not hold.
  void adopt_pool_debt(Instant until) { pool_debt_until_ = std::max(pool_debt_until_, until); }

  // The servers that have not greeted can use no more than this beyond what they are charged.
  void limit_withheld(Share most) { most_withheld_ = most; }

  // The roster has gained a server that holds nothing, or lost one that has long held nothing.
  void admit(ServerIndex server);
  void dismiss(Instant now, ServerIndex server);

  // ---- The outline, while the terms ask for one. A proposal that it does not cover yet is refused.

  void review_outline(Instant now);  // Call it by next_change().
  [[nodiscard]] Outline take_outline() { return outline_->take(); }
  void note_outline_recorded();

  // ---- Inspection

  // The server's present terms, to be sent again; none if it is not listed.
  [[nodiscard]] std::optional<Grant> restate(Instant now, ServerIndex server) const;

  [[nodiscard]] bool is_listed(ServerIndex server) const { return find(server) != nullptr; }
  [[nodiscard]] Share granted(ServerIndex server) const;
  [[nodiscard]] Share charged(ServerIndex server) const;
  [[nodiscard]] Share unlisted() const { return terms_.default_slice * (terms_.servers - listed()); }
  [[nodiscard]] Share pool_share() const { return pool_share_; }
  [[nodiscard]] bool is_cutting_pool() const { return pool_cut_ > 0; }
  [[nodiscard]] Share reserve() const { return reserve_; }
  [[nodiscard]] Share overdraft() const { return overdraft_; }
  [[nodiscard]] const Meter& pool() const { return pool_; }
  [[nodiscard]] Share free(Instant now) const;
  [[nodiscard]] Share withheld(Instant time) const {
    return static_cast<Share>(std::min<std::int64_t>(terms_.withheld.at(time), most_withheld_));
  }

  // Whether all that is charged, the default slices of unlisted servers included, is within the limit.
  [[nodiscard]] bool fits(Instant now) const;

  // The next time that more becomes free, or an overdraft ends; kNever if none is known.
  [[nodiscard]] Instant next_change(Instant now) const;

  void prefetch_entries() const;

  // Whether a fresh ledger would do as well.
  [[nodiscard]] bool at_rest(Instant now) const;

 private:
  struct Entry {
    ServerIndex server = 0;
    Share granted = 0;
    Share charged = 0;         // At least what the server could still be using. A cut can be lost in transit.
    Instant since = kLongAgo;  // Of the latest raise.
  };
  struct Release {
    Instant free_from;
    std::int64_t amount = 0;
  };

  [[nodiscard]] std::int32_t listed() const { return static_cast<std::int32_t>(entries_.size()); }
  [[nodiscard]] Instant known_since() const { return std::max(terms_.known_since, pool_debt_until_); }
  [[nodiscard]] std::int64_t balance(Instant now) const;
  [[nodiscard]] std::size_t place_of(ServerIndex server) const;  // Where its entry is, or belongs.
  [[nodiscard]] const Entry* find(ServerIndex server) const;
  Entry& list(ServerIndex server);
  void lower_charge(Instant now, Entry& entry, Share charged, Instant free_from);
  void release(Instant now, Share amount, Instant free_from);
  Instant take(Instant now, Share amount);  // Returns since when it has been free.
  void set_overdraft(Instant now, Share overdraft);
  void follow_pool(Instant now);
  void check_sum() const;
  OutlineKeeper& outline();
  bool call_for_record(bool result = true);
  [[nodiscard]] bool outline_allows(Instant now, Duration debt);

  LedgerTerms& terms_;
  std::int64_t charged_;                      // To servers, listed or not, and to the pool.
  std::vector<Entry> entries_;                // Sorted by server.
  absl::InlinedVector<Release, 1> releases_;  // Of the last window and the future, earliest first.
  mutable std::size_t last_place_ = 0;        // Only a guess for the next search.
  Share reserve_ = 0;
  Share most_withheld_ = std::numeric_limits<Share>::max();
  CapId cap_;
  std::unique_ptr<OutlineKeeper> outline_;  // Most caps need none.

  Meter pool_;  // Of `pool_share_` and `overdraft_`.
  Share pool_share_ = 0;
  Share pool_cut_ = 0;  // Still charged, as tokens from before the cut are out.
  Share overdraft_ = 0;
  Instant overdraft_until_ = kLongAgo;
  Instant pool_debt_until_ = kLongAgo;
  Instant pool_vouched_since_ = kLongAgo;
};

}  // namespace tidegate
