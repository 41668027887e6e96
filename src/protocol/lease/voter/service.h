#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/news.h"
#include "lease/election/election.h"
#include "lease/election/proposer.h"
#include "lease/election/stall_meter.h"
#include "lease/loopback.h"
#include "lease/voter/config_lag.h"
#include "lease/voter/grantor.h"
#include "lease/voter/introductions.h"
#include "lease/voter/reachability.h"

namespace tidegate {

// What another replica last said of itself.
struct PeerRecord {
  Instant heard = kLongAgo;
  bool serving = false;
  std::uint64_t version = 0;
  lease::Placement placement = 0;
  bool trusts_disk = false;

  [[nodiscard]] bool is_serving(Instant now) const;
};

// A replica's half of the lease protocol. Any call that is not const may change owner_lease().
class LeaseService {
 public:
  // `seed` must differ at each start.
  LeaseService(Instant now, NodeId self, std::uint64_t seed, Outbox& outbox);
  LeaseService(const LeaseService&) = delete;
  LeaseService& operator=(const LeaseService&) = delete;

  void set_region(Instant now, const Region& region);

  // Ends the owner lease, for a roster that the owner cannot follow. A new ballot follows.
  void resign(Instant now);

  // A planned stop: an owner asks the others to take over, and gives up within 100 ms if none does.
  void leave(Instant now);
  [[nodiscard]] bool has_left() const { return proposer_.ballot() == 0; }

  void set_trusts_disk(bool trusts) { trusts_disk_ = trusts; }  // Only to tell the others, for `status`.
  void set_version(std::uint64_t version);
  void announce_soon(Instant now) { next_presence_ = now; }  // Tells the other replicas its version.

  void set_attester(lease::Grantor::Attest attest) { grantor_.set_attester(std::move(attest)); }

  // How far the log is applied. Set the version that goes with it first.
  void set_index(std::uint64_t index) { grantor_.set_index(index); }

  // `current` says that the configuration has been up to date since the start. `leader` stands first when
  // there is no owner. Its changes move no owner lease.
  void set_consensus(Instant now, bool current, std::optional<NodeId> leader);

  // `version` has every change that was acknowledged before the start, and the region that was last set. Once
  // this replica has that version itself, it takes part, though it is not yet current.
  void set_restart_bound(Instant now, std::uint64_t version);

  void receive(Instant now, NodeId from, const wire::LeaseMessage& message);
  void note_other_work(Instant now) { stalls_.note(now); }
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] const OwnerLease& owner_lease() const { return proposer_.owner_lease(); }
  [[nodiscard]] std::optional<OwnerLease> take_owner_lease_change() { return proposer_.take_change(); }
  void need_token_debt(Instant now, Duration debt) { proposer_.need_token_debt(now, debt); }

  // Each owner lease that this replica has won or lost, and why.
  [[nodiscard]] News& news() { return news_; }

  [[nodiscard]] bool serving(Instant now) const { return current_ && now >= opens_at(); }
  [[nodiscard]] std::optional<NodeId> owner(Instant now) const { return grantor_.owner(now); }
  [[nodiscard]] bool is_near_most_servers(Instant now) const { return grantor_.is_near_most_servers(now); }

  [[nodiscard]] lease::ServerRecord record(NodeId server) const { return grantor_.record(server); }
  [[nodiscard]] PeerRecord peer(NodeId replica) const;
  [[nodiscard]] const std::vector<NodeId>& replicas() const { return quorum_.members(); }
  [[nodiscard]] bool allows_newcomer(Instant now, const Region& region) {
    return reach_.allows_newcomer(now, self_, region);
  }
  [[nodiscard]] const lease::Reachability& reach() const { return reach_; }
  [[nodiscard]] const lease::Introductions& introductions() const { return introductions_; }

 private:
  void dispatch(Instant now, NodeId from, const wire::LeaseMessage& message);
  void check_clock(Instant now, std::uint64_t echo, std::uint32_t held_us);
  void settle(Instant now);
  void review_ballot(Instant now);
  void give_up(std::string_view reason);
  [[nodiscard]] bool is_eligible(Instant now) const;
  [[nodiscard]] bool has_caught_up() const;
  [[nodiscard]] int turn(Instant now) const;
  void announce(Instant now);
  [[nodiscard]] Instant opens_at() const;

  NodeId self_;
  Instant start_;
  lease::Loopback outbox_;
  lease::Stamper stamper_;
  lease::Roster roster_;
  lease::Quorum quorum_;
  lease::Grantor grantor_;
  lease::Proposer proposer_;
  lease::OwnerWatch watch_;
  lease::Election election_;
  lease::ConfigLag lag_;
  lease::Introductions introductions_;

  bool trusts_disk_ = false;
  bool current_ = false;
  std::optional<std::uint64_t> restart_bound_;
  bool open_ = false;
  bool being_removed_ = false;  // It hands over while the others still listen to it.
  std::optional<NodeId> leader_;
  std::uint64_t version_ = 0;
  absl::btree_map<NodeId, PeerRecord> peers_;
  lease::Reachability reach_;
  Instant next_presence_;

  lease::StallMeter stalls_;
  lease::Placement placement_ = 0;
  bool has_stragglers_ = false;
  Instant next_placement_;
  Instant leave_by_ = kNever;
  Instant stood_at_ = kLongAgo;
  std::string stood_because_;  // Empty once the owner lease has been won, and told of.
  News news_;
};

}  // namespace tidegate
