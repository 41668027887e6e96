#pragma once

#include <cstdint>

#include "base/lease_state.h"
#include "lease/clock_stop/peer_watch.h"
#include "lease/loopback.h"
#include "lease/outage/attestation_seeker.h"
#include "lease/outage/collector.h"
#include "lease/outage/override.h"
#include "lease/outage/pledge_gate.h"
#include "lease/outage/proof_seeker.h"
#include "lease/outage/standing_policy.h"
#include "lease/outage/table_scout.h"
#include "lease/outage/version_record.h"
#include "lease/server/renewer.h"
#include "lease/voter/outsiders.h"

namespace tidegate {

// A server's half of the lease protocol. Any call that is not const may change terms().
class LeaseClient {
 public:
  // `seed` must differ at each start.
  LeaseClient(Instant now, NodeId self, std::uint64_t seed, ServerDisk& disk, Outbox& outbox);
  LeaseClient(const LeaseClient&) = delete;
  LeaseClient& operator=(const LeaseClient&) = delete;

  // The nodes that it knows of before it has a configuration.
  void set_seeds(Instant now, const std::vector<NodeId>& seeds, bool has_run_before) {
    watch_.set_seeds(now, seeds, has_run_before);
  }

  // The configuration that the server enforces. Set a version's region before the version.
  void set_region(const Region& region);
  // The last `staging` versions have changed nothing in force, so a table that lacks them is as good.
  void set_version(Instant now, std::uint64_t version, std::uint64_t staging = 0);

  // Its first table may hold a change that was undone long ago. So it neither pledges nor takes its first
  // even share until it has caught up with the replicas that it hears.
  void doubt_table(Instant now) { table_doubted_at_ = now; }

  // The server's last process has ended. Any message shows that too. No record is written before.
  void own_disk() { owns_disk_ = true; }

  // See VersionRecord. There is nothing to redo unless the table lacks them, and no node has helped in time.
  void record_changes(lease::VersionRecord::ChangesUpTo from) { record_.take_changes_from(std::move(from)); }
  void record_changes_anew() { record_.take_changes_anew(); }
  [[nodiscard]] const std::string& recorded_changes() const { return record_.last_changes(); }
  [[nodiscard]] std::uint64_t recorded_version() const { return record_.least_version(); }
  [[nodiscard]] bool must_redo_changes(Instant now) const;
  void abandon_recorded_changes() { record_.abandon_changes(); }
  [[nodiscard]] bool is_record_whole() const {
    return record_.guarantees(recorded_version()) && record_.may_redo_changes();
  }
  [[nodiscard]] bool has_written_record() const { return record_.is_written(); }

  // Whether it has yet to forward by a table that is as new as its last process's.
  [[nodiscard]] bool awaits_first_table() const { return !has_served_; }

  // Gives up the configuration, which was a lost region's, and revokes all that rested on it.
  void start_over(Instant now);

  // Only passed on, to pace imports.
  void set_prepared_version(std::uint64_t version) {
    context_.unprepared = static_cast<std::uint32_t>(context_.version - version);
  }

  // Only passed on, for operators: how long a cordoned server has had no packet.
  void set_disk_fails(bool fails) { context_.disk_fails = fails; }
  void set_port_fault(bool has_one, std::string_view text) {
    context_.has_port_fault = has_one;
    context_.port_fault = text;
  }
  void set_idle(Duration idle) { context_.idle = idle; }

  // For a planned stop: the lease runs out within L.
  void stop_renewing() { renewer_.stop_renewing(); }

  // Whether the server's next process may win a lease and vouch at once, if this one says no more. It still
  // waits before it pledges, so this one's vouches hold.
  [[nodiscard]] bool can_hand_over(Instant now) const {
    return now < terms().lease_until && now >= std::max(terms().pledged_until, renewer_.waivers_end());
  }

  // The same if this process is killed, when the next cannot wait to see what becomes of a write.
  [[nodiscard]] bool can_be_cut_short(Instant now) const {
    return can_hand_over(now) && !context_.outage_on_disk;
  }

  // For that next process.
  void end_start_wait(Instant now) { renewer_.end_start_wait(now); }

  // See PledgeGate. It still waits for the last process's promises to end.
  [[nodiscard]] bool may_pledge(Instant now) const { return now >= pledge_gate_.pledges_from(); }
  void inherit_right_to_pledge(Instant now) { pledge_gate_.open(now); }

  // Whether every owner in the LeaseTerms has heard what this server holds.
  void set_greeted(Instant now, bool greeted);

  [[nodiscard]] std::vector<NodeId> ways_to(Instant now, NodeId owner) const {
    return renewer_.ways_to(now, owner);
  }

  // Replaces the operator's last word. kTrial stays for good, whatever is set later.
  void set_override(Instant now, const Override& override);
  [[nodiscard]] Override override(Instant now) const;

  // A packet is waiting that the even share takes this long to pay for.
  void want_to_owe(Instant now, Duration debt) { seeker_.want_to_owe(now, debt); }

  void receive(Instant now, NodeId from, const wire::LeaseMessage& message);

  // A wall clock that jumps ahead has been set, or has seen a pause that this clock has missed. So the server
  // asks the replicas for reminders, and revokes its terms unless a majority's soon show no pause. In an
  // outage it revokes them at once, and proves its even share anew. Returns whether either is still open.
  // While it is, send no packet, and call this again and again.
  [[nodiscard]] bool judge_clock(Instant now, bool wall_clock_jumped);

  // Whether a peer's reminders have hinted at a pause since the last call. Judge that as such a jump.
  [[nodiscard]] bool take_suspicion() { return renewer_.take_suspicion(); }

  // `ready` is only passed on, for operators.
  void tick(Instant now, bool ready);
  [[nodiscard]] Instant next_deadline() const;

  [[nodiscard]] const LeaseTerms& terms() const { return context_.terms; }
  [[nodiscard]] LeaseState lease_state(Instant now) const;
  [[nodiscard]] Instant current_until() const;
  [[nodiscard]] lease::VersionBound newest_version() const { return renewer_.newest_version(); }

  // It can forward only what has no cap, and no server that it knows of can do better.
  [[nodiscard]] bool is_last_resort(Instant now) const;
  [[nodiscard]] const lease::StandingPolicy& policy() const { return policy_; }
  [[nodiscard]] const lease::Outsiders& outsiders() const { return outsiders_; }

  // For a while now, other servers have been seen to hold leases, or to hear a majority of the replicas.
  [[nodiscard]] bool are_others_served(Instant now) const;

  // Without its key it cannot learn that it has left the roster, so it acts as if it had.
  void set_revoked(Instant now, bool is_revoked) {
    is_revoked_ = is_revoked;
    settle(now);
  }

  [[nodiscard]] bool is_active() const { return !is_revoked_ && context_.roster.is_active(context_.self); }
  [[nodiscard]] std::uint64_t leases_won() const { return renewer_.leases_won(); }
  [[nodiscard]] std::uint64_t revocations() const { return revocations_; }

  // The configuration version that the sender of `message` holds, or 0 if it is not one to fetch from.
  [[nodiscard]] std::uint64_t version_in(const wire::LeaseMessage& message) const;

 private:
  void dispatch(Instant now, NodeId from, const wire::LeaseMessage& message);
  void relay_reminders(Instant now, const wire::RelayedReminders& relayed_reminders);
  void note_others_served(Instant now);
  void follow_revocation();
  void forget_pledges();
  void deliver_own(Instant now);
  void pledge(Instant now, NodeId collector, const wire::PledgeRequest& request);
  void decline(Instant now, NodeId collector, const wire::PledgeRequest& request);
  void settle(Instant now);
  void keep_record(Instant now);
  [[nodiscard]] bool is_leaving() const;
  [[nodiscard]] Instant seeks_from() const;
  [[nodiscard]] Instant attests_from() const;

  lease::Loopback outbox_;
  lease::ServerContext context_;
  lease::LeaseRenewer renewer_;
  lease::PeerWatch watch_;
  lease::Collector collector_;
  lease::ProofSeeker seeker_;
  lease::AttestationSeeker attestations_;
  lease::PledgeGate pledge_gate_;
  lease::VersionRecord record_;
  std::uint64_t last_change_ = 0;  // The version that the record is to hold.
  lease::TableScout scout_;
  lease::Outsiders outsiders_;
  lease::StandingPolicy policy_;
  lease::Sender pledges_;

  std::uint64_t revocations_ = 0;
  bool greeted_ = false;
  bool is_revoked_ = false;
  bool owns_disk_ = false;
  bool has_served_ = false;
  bool needs_peers_table_ = false;  // Neither a replica nor a proof keeps it current, and it needs to be.
  Instant table_doubted_at_ = kLongAgo;
  bool has_had_even_share_ = false;
  OverrideMode override_mode_ = OverrideMode::kNone;
  Instant override_until_ = kLongAgo;
  Instant proves_anew_by_ = kLongAgo;
  Instant others_served_since_ = kLongAgo;
  Instant others_served_at_ = kLongAgo;
};

}  // namespace tidegate
