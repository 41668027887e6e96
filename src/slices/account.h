#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "slices/ledger.h"
#include "slices/peers.h"
#include "slices/plan.h"
#include "slices/token_desk.h"
#include "slices/trends.h"

namespace tidegate {

// One server's part in a cap.
struct Holder {
  // Invariant: `charged` is at least what the server could still be using. A smaller grant can be lost in
  // transit, so sending one frees nothing; until it is confirmed `charged` exceeds `granted`, and no other
  // grant is sent.
  Share granted = 0;
  Share charged = 0;
  Share overdraft = 0;
  float rate = 0;  // Its Demand, as last reported.
  float lump = 0;
  std::uint16_t arrivals = 0;
  std::uint16_t server = 0;
  std::uint16_t patience_ms = kLongestHold / 1ms;
  std::uint16_t wait_ms = 0;       // The same, with the lag.
  Regime regime = Regime::kQuiet;  // As the server knows it.
  bool thin = true;                // Its traffic is the token desk's.
  std::uint8_t load_tenths = 0;
  bool bridged = false;  // It needs a slice, however thin it looks here.
  bool coupled = false;  // Much of its traffic also waits for another full cap.
  Instant heard_at;

  [[nodiscard]] bool thick() const { return rate >= 100 * lump; }
  // It belongs at the desk, but does not ask yet: it takes its slice for all that it is due of a full cap.
  [[nodiscard]] bool is_muted() const { return thin && granted > 0 && regime >= Regime::kFull; }
  [[nodiscard]] bool confirming() const { return charged > granted; }
};

// Everything that the owner keeps about one busy cap. A server with no Holder here has the default slice, and
// is charged for it whether or not it is alive.
//
// account.cpp keeps the books as servers come, report and go. A Rebalance moves shares.
class Account {
 public:
  Account(CapId id, AccountNumber number, Peers& peers, Desks& desks);

  [[nodiscard]] CapId cap() const { return id_; }
  [[nodiscard]] AccountNumber number() const { return number_; }
  [[nodiscard]] bool has_holder(std::uint16_t server) { return find(server) != nullptr; }

  // The server holds what its greeting lists and nothing else. Call before adopt(). Its old share is free at
  // once, since a server forfeits everything before it greets the same owner again.
  void forget_holding(Instant now, std::uint16_t server);
  void adopt(Instant now, std::uint16_t server, const Holding& holding);

  // Tells a server that has greeted of anything but the default slice that applies to it here.
  void welcome(Instant now, std::uint16_t server, Instant default_since);

  // Whether all that is charged, default slices included, has fitted the cap since then.
  [[nodiscard]] bool fits_since(Instant since) const { return ledger_.free_since(since) >= 0; }

  // Takes back the share of a server that is gone, as its lease and then its grace end.
  void reclaim(Instant now, std::uint16_t server);

  void confirm_cut(Instant now, std::uint16_t server, Instant free_from, Rate cap);
  void take_report(Instant now, std::uint16_t server, const Report& report, Rate cap);

  // The ask is at the desk of `first`, and its packets will come here next.
  void expect_handed(Instant now, const Ask& ask, CapId first, Rate cap);

  // A packet that has had its turn at the desk of its other cap.
  [[nodiscard]] bool take_handed(Instant now, const AskedPacket& packet);
  [[nodiscard]] TokenDesk* find_desk() const { return desk_.get(); }

  // Someone may have been headless, and so have used what the token desk has saved up.
  void close_desk(Instant now);

  // Some of its holders have stopped answering, or answer again.
  void reconsider(Instant now);

  // The server has joined the roster, or has left it and is gone.
  void admit(Instant now, std::uint16_t server);
  void dismiss(Instant now, std::uint16_t server);

  void rebalance(Instant now, const GroupLimits& limits, Instant overdrafts_from,
                 std::vector<Stranded>& stranded);

  // Answers the asks for tokens that can be answered.
  void serve(Instant now);

  // Asks for a rebalance soon.
  void touch(Instant now);
  [[nodiscard]] Instant rebalance_at() const { return rebalance_at_; }
  [[nodiscard]] Instant serve_at() const { return serve_at_; }

  // How far back in line it starts, when more rebalances are due than the owner can run. The more is at
  // stake, the less.
  [[nodiscard]] Duration handicap() const;

  // Whether a fresh account would be the same.
  [[nodiscard]] bool at_rest(Instant now) const;

 private:
  class Rebalance;

  [[nodiscard]] Holder* find(std::uint16_t server);
  Holder& hold(Instant now, std::uint16_t server);
  void reclaim(Instant now, Holder& holder);
  [[nodiscard]] bool matters(const Holder& holder) const;
  static void record(Instant now, Holder& holder, const Demand& demand);
  void note_bridged(Instant now, Holder& holder, const Report& report);
  void count_asked(Instant now, const Ask& ask, CapId other_cap);
  void note_asked(Instant now, Rate cap);
  void note_change(Instant now, double bytes_per_second);
  void rebalance_within(Instant now, Duration gap);
  void list_stranded(std::vector<Stranded>& stranded) const;
  void recall_defaults(Instant now);
  void retire_idle(Instant now);
  bool retire(Instant now, Holder& holder);
  TokenDesk& desk();
  void set_desk_share(Instant now, Share slice, Share overdraft);

  CapId id_;
  AccountNumber number_;
  Peers& peers_;
  Desks& desks_;
  Ledger ledger_;
  std::vector<Holder> holders_;  // Sorted by server.
  std::unique_ptr<TokenDesk> desk_;
  Share desk_slice_ = 0;

  Regime regime_ = Regime::kRoomy;
  bool passed_over_ = false;  // The last rebalance left out a server that was not answering.
  OverloadTrend overload_;
  FairnessTrend fairness_;
  ThinTrend thin_;
  DelayTrend delay_;
  double thin_below_ = 0;  // Offered fewer lumps a second, a server is sure to stay at the token desk.
  Instant probed_at_ = kLongAgo;
  Instant overdraft_until_ = kLongAgo;  // The end of the present or last episode.

  Instant rebalanced_at_ = kLongAgo;
  Instant rebalance_at_ = kNever;
  Instant serve_at_ = kNever;
  double urgency_ = 0;  // The bytes a second at stake in the next rebalance.
};

}  // namespace tidegate
