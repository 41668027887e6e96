#pragma once

#include <vector>

#include "allocate/address_sharing.h"
#include "allocate/adviser.h"
#include "allocate/ask_queue.h"
#include "allocate/churn_budget.h"
#include "allocate/claim_table.h"
#include "allocate/default_slices.h"
#include "allocate/fleet_view.h"
#include "allocate/load_history.h"
#include "allocate/pool.h"
#include "allocate/queue_reserves.h"

namespace tidegate {

// All that the owner knows of one cap that is not simply on its default slices: the servers' claims, the
// ledger and the pool. It asks the planner what to do, and the ledger whether it may.
class Account {
 public:
  Account(CapId cap, FleetView& fleet)
      : cap_{.id = cap},
        fleet_(fleet),
        ledger_(fleet.terms, cap),
        pool_(cap_, ledger_, fleet),
        adviser_(cap_, fleet),
        addresses_(cap, fleet) {}
  Account(const Account&) = delete;
  Account& operator=(const Account&) = delete;

  [[nodiscard]] CapId cap() const { return cap_.id; }
  [[nodiscard]] Rate rate() const { return cap_.rate; }  // Zero if it is unlimited.

  // ---- News. Each calls for a plan soon: see next_plan().

  void set_limits(const GroupLimits& limits);
  void report(Instant now, ServerIndex server, const Report& report);
  void count_addresses(Instant now, ServerIndex server, const AddressList& piece);
  void confirm(Instant now, ServerIndex server, Instant free_from);
  void touch() { has_news_ = true; }

  // A server has greeted. forget() what it held, and then adopt() what it lists. It holds
  // `default_slice` of each cap that it does not list.
  void forget(Instant now, ServerIndex server, Share default_slice);
  void adopt(Instant now, ServerIndex server, const Holding& holding);

  // For a new owner that opens: whether servers that lack the default slice can simply have it.
  [[nodiscard]] bool has_room_for_defaults(Instant now);

  // An unlisted server holds less than the default slice, which an earlier owner may have given to others.
  void adopt_short_default(Instant now, ServerIndex server, Share held);

  // For a new owner that opens: of the servers that have not greeted, these hold nothing, and the rest need
  // no more than `withheld`.
  void adopt_outline(Instant now, std::span<const ServerIndex> empty, Share withheld);

  // Sends a server its terms, if they are not the default ones.
  void restate(Instant now, ServerIndex server);

  // The server is gone. A default slice is left to it, unless the cap needs that.
  void reclaim(Instant now, ServerIndex server, bool even_unlisted = false);

  // Its short lease is over, which frees what it holds above the even share.
  void reclaim_excess(Instant now, ServerIndex server, Instant ended_by);
  void admit(ServerIndex server);
  void dismiss(Instant now, ServerIndex server);

  // ---- Planning (account_plans.cpp)

  void replan(Instant now, std::vector<Stranded>& stranded);
  void inherit(Instant now, const KeptReserve& kept);
  void adopt_orphan(const KeptReserve& reserve) {
    reserves_.adopt(reserve);
    touch();
  }
  void list_reserves(Instant now, std::vector<KeptReserve>& kept) {
    reserves_.list(now, cap_.id, fleet_, kept);
  }
  [[nodiscard]] bool has_plan() const { return cap_.planned_at != kLongAgo; }
  [[nodiscard]] Instant next_plan(Instant now) const;
  [[nodiscard]] bool at_rest(Instant now) const;

  // ---- The pool, for the token server

  // Counts an ask as demand, and tells the server if its figure is stale.
  void note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part);

  [[nodiscard]] Fit fit(Instant now, ServerIndex server, const Ask& ask) {
    return pool_.fit(now, server, standing_of(now, server), ask);
  }
  [[nodiscard]] bool is_full() const { return cap_.is_full(); }
  [[nodiscard]] Area cost(std::uint32_t bytes) const { return cap_.price.of(bytes); }
  [[nodiscard]] Pool& pool() { return pool_; }
  [[nodiscard]] Shaper& shaper() { return pool_.shaper(); }
  [[nodiscard]] Ledger& ledger() { return ledger_; }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const ClaimTable& claims() const { return claims_; }

  // Packets are waiting for the pool although the cap has room.
  void note_wait() {
    if (!is_full()) pressed_ = has_news_ = true;
  }

  // These start to load what lies outside the account: for its first waiter's turn, for an ask, or for a
  // plan.
  void prefetch_turn() const;
  void prefetch_ask(ServerIndex server) const;
  void prefetch_plan() const;

  AskQueue queue;  // Of the asks that wait for this cap alone.
  Instant wake_at = kNever;

 private:
  std::size_t claim(ServerIndex server);  // Returns its place.
  void erase_claim(ServerIndex server);
  [[nodiscard]] Standing standing_of(Instant now, ServerIndex server) const;
  [[nodiscard]] Plan make_plan(Instant now, std::vector<Stranded>& stranded);
  void recall_defaults(Instant now);
  void carry_out(Instant now, const Plan& plan);
  void retire_idle(Instant now);

  CapState cap_;
  Mode mode_ = Mode::kStrict;
  std::uint64_t serial_ = 0;  // Of its group.
  FleetView& fleet_;
  Ledger ledger_;
  Pool pool_;
  Adviser adviser_;
  ClaimTable claims_;  // Each server that the ledger lists has one, unless that is set aside.
  AddressSharing addresses_;
  LoadHistory load_;
  ChurnBudget churn_;
  DefaultSlices defaults_;
  QueueReserves reserves_;
  Share recoverable_ = 0;            // What is stranded on servers that are silent, but not gone.
  Instant surges_until_ = kLongAgo;  // Of any holder.

  bool has_news_ = true;
  bool pressed_ = false;
  bool wants_share_ = false;  // Somebody is waiting for a share to come free.
  Instant pressed_at_ = kLongAgo;
};

}  // namespace tidegate
