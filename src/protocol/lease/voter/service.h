#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/news.h"
#include "lease/election/deafness.h"
#include "lease/election/election.h"
#include "lease/election/offices.h"
#include "lease/election/stall_meter.h"
#include "lease/loopback.h"
#include "lease/voter/config_lag.h"
#include "lease/voter/grantor.h"
#include "lease/voter/introductions.h"
#include "lease/voter/outsiders.h"
#include "lease/voter/reachability.h"

namespace tidegate {

// A replica's half of the lease protocol. Any call that is not const may change its owner leases.
class LeaseService {
 public:
  // `seed` must differ at each start.
  LeaseService(Instant now, NodeId self, std::uint64_t seed, ShardMap shards, Outbox& outbox);
  LeaseService(const LeaseService&) = delete;
  LeaseService& operator=(const LeaseService&) = delete;

  void set_region(Instant now, const Region& region);

  // Ends the owner leases that these shards are under, for a roster that their owners cannot follow. A new
  // ballot follows.
  void resign(Instant now, ShardSet shards = kEveryShard);

  // A planned stop: an owner asks the others to take over, and gives up within 100 ms if none does.
  void leave(Instant now);
  [[nodiscard]] bool has_left() const { return offices_.proposers().empty(); }

  void set_trusts_disk(bool trusts) { trusts_disk_ = trusts; }  // Only to tell the others, for `status`.
  void set_version(std::uint64_t version);
  void announce_soon(Instant now) { next_presence_ = now; }  // Tells the other replicas its version.

  void set_attester(lease::Grantor::Attest attest) { grantor_.set_attester(std::move(attest)); }

  // How far the log is applied. Set the version that goes with it first.
  void set_index(std::uint64_t index) { grantor_.set_index(index); }

  // `current` says that the configuration has been up to date since the start. `leader` is the first to be
  // so, and stands first for shards that have never had an owner. Its changes move no owner lease.
  void set_consensus(Instant now, bool current, std::optional<NodeId> leader);

  // `version` has every change that was acknowledged before the start, and the region that was last set. Once
  // this replica has that version itself, it takes part, though it is not yet current.
  void set_restart_bound(Instant now, std::uint64_t version);

  void receive(Instant now, NodeId from, const wire::LeaseMessage& message);

  // For how long the slowest thread of its shards has been stuck. Other replicas take over if that lasts.
  void set_slice_lag(Duration lag) { slice_lag_ = lag; }
  void set_slice_stalls(Instant now, std::size_t thread, Duration total) {
    stalls_.note_slice_thread(now, thread, total);
  }
  void note_other_work(Instant now) { stalls_.note(now); }

  // Every replica is to refuse these servers' heartbeats: see Grantor::refuse(). Most servers do not answer
  // the shards in `deaf`, so other replicas take over.
  void set_overdue(Instant now, const std::set<std::uint16_t>& servers, ShardSet open, ShardSet deaf);
  [[nodiscard]] bool may_be_deaf() const { return deafness_.is_suspect(); }

  // It only passes this on to the other replicas.
  void set_digest(std::uint64_t digest) { digest_ = digest; }  // Of the configuration at that version.
  void set_slice_load(wire::SliceLoad load) { slice_load_ = std::move(load); }
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Without a ballot unless this replica owns the shard.
  [[nodiscard]] const OwnerLease& owner_lease(ShardId shard) const;
  [[nodiscard]] ShardSet owned_shards(Instant now) const;
  [[nodiscard]] std::vector<OwnerLease> take_owner_lease_changes() { return offices_.take_changes(); }
  void need_token_debt(Instant now, Duration debt, ShardSet shards = kEveryShard);

  // Each owner lease that this replica has won or lost, and why.
  [[nodiscard]] News& news() { return news_; }

  [[nodiscard]] bool serving(Instant now) const { return current_ && now >= opens_at(); }

  // A server extends its lease only by replicas that have counted its heartbeats since the last renewal.
  [[nodiscard]] bool extends_leases(Instant now) const { return now - kLeaseLength >= open_since_; }

  // The shards whose owners this replica is, or talks with both ways.
  [[nodiscard]] lease::Ballots owners(Instant now) const { return grantor_.promises().in_touch(now); }
  [[nodiscard]] bool has_all_owners(Instant now) const { return covers(owners(now).above(0), all_shards_); }

  [[nodiscard]] bool is_near_most_servers(Instant now) const { return grantor_.is_near_most_servers(now); }

  [[nodiscard]] lease::ServerRecord record(NodeId server) const { return grantor_.record(server); }
  [[nodiscard]] PeerRecord peer(NodeId replica) const { return lineup_.peer(replica); }
  [[nodiscard]] const std::vector<NodeId>& replicas() const { return quorum_.members(); }
  [[nodiscard]] bool allows_newcomer(Instant now, const Region& region) {
    return reach_.allows_newcomer(now, self_, region);
  }
  [[nodiscard]] const lease::Promises& promises() const { return grantor_.promises(); }
  [[nodiscard]] const lease::Reachability& reach() const { return reach_; }
  [[nodiscard]] const lease::Introductions& introductions() const { return introductions_; }
  [[nodiscard]] const lease::Outsiders& outsiders() const { return outsiders_; }

 private:
  void dispatch(Instant now, NodeId from, const wire::LeaseMessage& message);
  void check_clock(Instant now, std::uint64_t echo, std::uint32_t held_us);
  void settle(Instant now);
  void on_roll_call_reply(Instant now, NodeId from, const wire::RollCallReply& reply);
  void judge_placement(Instant now);
  void make_offers(Instant now);
  void yield_to_higher_ballots(lease::Proposer& proposer);
  void review(Instant now, lease::Proposer& proposer);
  [[nodiscard]] bool is_eligible(Instant now) const;
  [[nodiscard]] bool has_caught_up() const;
  void announce(Instant now);
  [[nodiscard]] Instant opens_at() const;

  NodeId self_;
  Instant start_;
  ShardSet all_shards_;
  News news_;
  lease::Loopback outbox_;
  lease::Stamper stamper_;
  lease::Roster roster_;
  lease::Quorum quorum_;
  lease::Grantor grantor_;
  lease::Proposer::Profile profile_;
  lease::OwnOffices offices_;
  lease::OwnerWatch watch_;
  lease::Lineup lineup_;
  lease::Election election_;
  lease::ConfigLag lag_;
  lease::Introductions introductions_;
  lease::Outsiders outsiders_;

  bool trusts_disk_ = false;
  bool current_ = false;
  std::optional<std::uint64_t> restart_bound_;
  bool open_ = false;
  Instant open_since_ = kNever;
  bool being_removed_ = false;  // It hands over while the others still listen to it.
  std::uint64_t version_ = 0;
  lease::Reachability reach_;
  Instant next_presence_;

  lease::StallMeter stalls_;
  Duration slice_lag_{};
  std::set<std::uint16_t> overdue_;
  lease::Deafness deafness_;
  lease::Placement placement_ = 0;
  bool has_stragglers_ = false;
  bool takes_offers_ = false;
  Instant close_at_ = kLongAgo;  // When it was last close to all servers.
  wire::SliceLoad slice_load_;
  std::uint64_t digest_ = 0;
  Instant next_placement_;
  Instant leave_by_ = kNever;
};

}  // namespace tidegate
