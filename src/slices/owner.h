#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "lease/standing.h"
#include "slices/crew.h"
#include "slices/shard.h"
#include "wire/outbox.h"

namespace tidegate {

// The owner of the slices, for one ballot. It starts knowing nothing, and hands nothing out until every
// server has said what it holds or been proved to have no lease.
class Owner final : private Desks {
 public:
  Owner(Instant now, Ballot ballot, const Region& region, const std::vector<GroupLimits>& limits,
        Outbox& outbox, Crew& crew, SliceServiceStats& stats);

  void set_mandate(Instant now, const Mandate& mandate);

  // Returns false, having changed nothing, if the change needs a new owner.
  [[nodiscard]] bool follow_roster(Instant now, const Region& region);
  void limits_changed(Instant now, GroupId group);
  void receive(Instant now, NodeId from, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] bool allocating() const { return open_; }
  [[nodiscard]] std::size_t busy_caps() const;
  void collect_stranded(std::vector<Stranded>& stranded);

 private:
  // ---- Sessions (owner_sessions.cpp)
  void invite(Instant now, NodeId from, const wire::SliceMessage& knock);
  void receive_frame(Instant now, NodeId from, std::uint16_t server, const SliceFrame& frame,
                     Spelling spelling);
  void take_batch(Instant now, std::uint16_t server, const SliceBatch& batch);
  void take_report(Instant now, std::uint16_t server, const ReportEntry& entry);
  void take_greeting(Instant now, std::uint16_t server, const Greeting& greeting);
  void welcome(Instant now, std::uint16_t server);
  void take_silence(Instant now, const Silence& silence);
  void attend(Instant now, std::uint16_t server);
  void wake_peer(std::uint16_t server, Instant at);
  void plan_opening(Instant now);

  // ---- Accounts (owner.cpp)
  [[nodiscard]] Shard& shard(CapId cap) { return shards_[shard_of(cap)]; }
  void catch_up();
  void for_each_account(absl::FunctionRef<void(Account&)> visit);
  void for_each_account_in(const AccountSet& accounts, absl::FunctionRef<void(Account&)> visit);
  void reconsider_soon(Instant now, std::uint16_t server);
  void reconsider(Instant now);
  void for_each_account_held_by(std::uint16_t server, absl::FunctionRef<void(Account&)> visit);
  [[nodiscard]] TokenDesk* find_desk(CapId cap) override;
  [[nodiscard]] bool hand_over(Instant now, CapId cap, const AskedPacket& packet) override;
  void run_shards(Instant now);

  Peers peers_;
  Ballot ballot_;
  std::uint64_t roster_version_;
  Outbox& outbox_;
  Crew& crew_;
  SliceServiceStats& stats_;
  SliceFrame incoming_;  // These two are kept for their memory.
  wire::Envelope outgoing_;
  Instant open_at_ = kNever;
  bool open_ = false;

  std::deque<Shard> shards_;
  Timers<std::uint16_t> peer_timers_;
  AccountSet adopted_;    // Those of which an earlier owner may have given default slices to others.
  AccountSet unsettled_;  // Held by servers that have fallen silent or returned since `reconsidered_at_`.
  Instant reconsidered_at_ = kLongAgo;
  Instant reconsider_at_ = kNever;
  absl::btree_map<std::pair<CapId, std::uint16_t>, double> stranded_;
};

}  // namespace tidegate
