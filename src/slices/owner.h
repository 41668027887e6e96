#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <queue>
#include <vector>

#include "lease/standing.h"
#include "slices/account.h"
#include "wire/outbox.h"

namespace tidegate {

// The owner of the slices, for one ballot. It starts knowing nothing, and hands nothing out until every
// server has said what it holds or been proved to have no lease.
class Owner final : private Desks {
 public:
  Owner(Instant now, Ballot ballot, const Region& region, const std::vector<GroupLimits>& limits,
        Outbox& outbox, SliceServiceStats& stats);

  void set_mandate(Instant now, const Mandate& mandate);

  // Returns false, having changed nothing, if the change needs a new owner.
  [[nodiscard]] bool follow_roster(Instant now, const Region& region);
  void limits_changed(Instant now, GroupId group);
  void receive(Instant now, NodeId from, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] bool allocating() const { return open_; }
  [[nodiscard]] std::size_t busy_caps() const { return caps_.size(); }
  void collect_stranded(std::vector<Stranded>& stranded);

 private:
  template <typename Key>
  using Timers =
      std::priority_queue<std::pair<Instant, Key>, std::vector<std::pair<Instant, Key>>, std::greater<>>;

  struct Slot {
    std::unique_ptr<Account> account;
    Instant wake_at = kNever;  // Its one entry in `account_timers_` that counts...
    Instant turn = kNever;     // ...and in `backlog_`.
    std::size_t place = 0;     // In `caps_`.
  };

  // ---- Sessions (owner_sessions.cpp)
  void invite(Instant now, NodeId from, const wire::SliceMessage& knock);
  void receive_frame(Instant now, NodeId from, std::uint16_t server, const SliceFrame& frame,
                     Spelling spelling);
  void take_batch(Instant now, std::uint16_t server, const SliceBatch& batch);
  void take_greeting(Instant now, std::uint16_t server, const Greeting& greeting);
  void welcome(Instant now, std::uint16_t server);
  void take_silence(Instant now, const Silence& silence);
  void attend(Instant now, std::uint16_t server);
  void wake_peer(std::uint16_t server, Instant at);
  void plan_opening(Instant now);

  // ---- Accounts (owner.cpp)
  Account& account(CapId cap);
  void for_each_account(absl::FunctionRef<void(Account&)> visit);
  void for_each_account_in(const CapSet& caps, absl::FunctionRef<void(CapId, Account&)> visit);
  void reconsider_soon(Instant now, std::uint16_t server);
  void reconsider(Instant now);
  void for_each_account_held_by(std::uint16_t server, absl::FunctionRef<void(Account&)> visit);
  [[nodiscard]] TokenDesk* find_desk(CapId cap) override;
  [[nodiscard]] bool hand_over(Instant now, CapId cap, const AskedPacket& packet) override;
  void schedule(CapId cap);
  void run_accounts(Instant now);
  void rebalance(Instant now, CapId cap);
  [[nodiscard]] const GroupLimits& limits(CapId cap) const;

  Ballot ballot_;
  std::uint64_t roster_version_;
  const std::vector<GroupLimits>& limits_;
  Outbox& outbox_;
  SliceServiceStats& stats_;
  Peers peers_;
  SliceFrame incoming_;  // These two are kept for their memory.
  wire::Envelope outgoing_;
  Instant started_at_;
  Instant open_at_ = kNever;
  bool open_ = false;

  std::deque<Slot> slots_;   // By CapId.
  std::vector<CapId> caps_;  // Those that have an account.
  Timers<CapId> account_timers_;
  Timers<std::uint16_t> peer_timers_;
  Timers<CapId> backlog_;  // Rebalances that are due, by their turn.
  Instant line_time_;  // The last turn taken. Turns count from it, so a long line does not hold up what is
                       // urgent.
  std::vector<CapId> woken_;
  CapSet adopted_;    // Those of which an earlier owner may have given default slices to others.
  CapSet unsettled_;  // Held by servers that have fallen silent or returned since `reconsidered_at_`.
  Instant reconsidered_at_ = kLongAgo;
  Instant reconsider_at_ = kNever;
  std::vector<Stranded> fresh_stranded_;
  absl::btree_map<std::pair<CapId, std::uint16_t>, double> stranded_;
};

}  // namespace tidegate
