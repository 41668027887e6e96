#pragma once

#include <map>
#include <memory>

#include "allocate/hosted_pool.h"
#include "allocate/token_server.h"
#include "datapath/gate_table.h"
#include "session/codec.h"
#include "wire/outbox.h"

namespace tidegate {

// The pools that the owner has put on this server, and its sessions with the servers that ask them. It goes
// on lending without an owner, for as long as the short lease lasts.
class PoolHost final : private Askers {
 public:
  PoolHost(NodeId self, std::uint64_t seed, const GateTable& gates, Outbox& outbox)
      : self_(self), sessions_(static_cast<std::uint32_t>(seed)), gates_(gates), outbox_(outbox) {
    frame_gap = tuning::kHostedAskGap;
  }

  // ---- From the lease, the configuration and the owner

  void set_ladder(Instant now, const Ladder& ladder);
  void limits_changed(Instant now, GroupId group);
  void apply(Instant now, const wire::SliceGrant& grant);
  void apply(Instant now, const wire::PoolTerms& terms);
  void forfeit(Instant now);
  void forfeit_lapsed(Instant now);

  // ---- For the owner

  // Begins a session, in which no earlier cut is confirmed.
  void list_holdings(Instant now, Link& link);
  [[nodiscard]] Instant news_due() const { return std::min(reports_.next(), confirm_at_); }
  void add_news(Instant now, Link& link);

  // ---- For the servers that ask

  void receive(Instant now, NodeId from, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return std::min(tokens_.next_deadline(), timers_.next()); }

  // The fraction of a cap that this server may lend now.
  [[nodiscard]] double usable_fraction(Instant now, CapId cap) const;

 private:
  struct Asker {
    std::uint64_t channel = 0;
    Link link;
    TokenCodec tokens;
    Instant heard_directly = kLongAgo;
    Instant heard_by_relay = kLongAgo;
    Instant counted_at = kLongAgo;
    NodeId relay;
    Instant wake_at = kNever;
  };

  void keep_up(Instant now);
  [[nodiscard]] HostedPool* find(CapId cap) const;
  [[nodiscard]] HostedPool& open(Instant now, CapId cap);
  void schedule(HostedPool& pool) { reports_.wake(pool.cap(), pool, pool.next_news()); }
  void take_batch(Instant now, ServerIndex server, const wire::SliceBatch& batch, bool late);
  void count(Instant now, Asker& asker);
  void attend(Instant now, ServerIndex server);
  wire::SliceMessage& address(ServerIndex server, std::uint64_t channel, std::uint32_t session);
  void send(Instant now, ServerIndex server, const Advice& advice) override;
  void send(Instant now, ServerIndex server, const Answer& answer) override;

  NodeId self_;
  std::uint32_t sessions_;
  const GateTable& gates_;
  Outbox& outbox_;

  Ladder ladder_;
  LeaseState state_ = LeaseState::kAlone;
  Instant state_since_ = kLongAgo;
  std::map<CapId, std::unique_ptr<HostedPool>> pools_;
  std::vector<std::pair<CapId, Instant>> cuts_;  // To confirm, with when each is free, if that is known.
  Instant confirm_at_ = kNever;
  Timers<CapId> reports_;

  std::vector<std::unique_ptr<Asker>> askers_;  // By index.
  Timers<ServerIndex> timers_;
  Instant counting_since_ = kLongAgo;
  std::int64_t counted_ = 0;  // Servers that have asked since then.
  Duration gap_{};
  TokenServer tokens_{*this};
  wire::Envelope outgoing_;  // Kept for its memory.
};

}  // namespace tidegate
