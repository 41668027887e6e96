#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/lease_state.h"
#include "lease/ballots.h"
#include "lease/clock_stop/detector.h"
#include "lease/fading_peak.h"
#include "lease/quorum.h"
#include "lease/sender.h"
#include "lease/server/heartbeat_pacer.h"
#include "lease/server/path_grade.h"
#include "lease/server/server_context.h"
#include "lease/server/version_gate.h"
#include "lease/timing.h"
#include "lease/voter/version_bound.h"

namespace tidegate::lease {

// Keeps a server's lease by heartbeats to every replica. It writes all of the LeaseTerms but for the pledges.
//
// Invariant: the server is leased at an instant only if a majority has counted one and the same heartbeat,
// sent less than L before it. Silence proofs rest on this. Different heartbeats would do for them, but would
// leave a server leased for longer than L after it last had a majority in reach.
//
// Invariant: a lease that has been proved over is never renewed, even if this server's clock has stood still.
// Each majority has a replica that gave a part of the proof, and that replica's counts extend no lease that
// was last renewed before its silence.
class LeaseRenewer {
 public:
  LeaseRenewer(Instant now, ServerContext& context, std::uint64_t random);

  // Call these when the context's roster or version has changed.
  void set_region(const Region& region);
  void version_changed();

  void stop_renewing() { leaving_ = true; }
  void end_start_wait(Instant now);

  // By then no replica counts a heartbeat from before this process's last waiver. Until then, a late copy of
  // the two could waive the next process's heartbeats.
  [[nodiscard]] Instant waivers_end() const { return waived_through_ + at_least(kEchoLife); }

  void set_greeted(Instant now, bool greeted);

  void on_answer(Instant now, NodeId from, const wire::HeartbeatAnswer& answer);
  void on_takeover(Instant now, NodeId from, const wire::Takeover& takeover);
  void on_reminder(Instant now, NodeId from, const wire::Reminder& reminder);

  // A peer has had this stamp, which may be a replica's, for at least so long.
  void on_passed_stamp(Instant now, std::uint64_t stamp, std::uint32_t held_us);

  // See LeaseClient::judge_clock().
  [[nodiscard]] bool judge_clock(Instant now, bool wall_clock_jumped);
  [[nodiscard]] bool take_suspicion() { return std::exchange(suspects_stop_, false); }

  void revoke(Instant now);
  void forget_ballots();  // They were those of a lost region.

  // Whether it has revoked the LeaseTerms since the last call. Every instant that peers gave is void then.
  [[nodiscard]] bool take_revocation() { return std::exchange(revoked_, false); }

  // Every vouch that this process has given ends by then.
  [[nodiscard]] Instant vouches_until() const { return vouches_until_; }

  // `lease state` and `ready` are only passed on, for operators.
  void tick(Instant now, LeaseState lease_state, bool ready);
  [[nodiscard]] Instant next_deadline() const;

  // Until then, the configuration in force lacks no change that was acknowledged over kMaxConfigLag ago.
  [[nodiscard]] Instant current_until() const { return current_until_; }

  // By the latest word of a majority, or of the owner.
  [[nodiscard]] VersionBound newest_version() const;

  // Until then it hears a replica that has been ahead of it ever since they met.
  [[nodiscard]] Instant behind_until() const;

  // The replicas that it hears, and that reach this owner or are that owner.
  [[nodiscard]] std::vector<NodeId> ways_to(Instant now, NodeId owner) const;

  // Whether or not they count its heartbeats.
  [[nodiscard]] bool hears_majority(Instant now) const;

  [[nodiscard]] const Majority& majority() const { return majority_; }

  [[nodiscard]] std::uint64_t leases_won() const { return leases_won_; }

 private:
  struct ReplicaState : Contact {
    Instant heard = kLongAgo;                                               // When `answered` last moved.
    std::array<Instant, 4> recent{kLongAgo, kLongAgo, kLongAgo, kLongAgo};  // Answered in time; newest first.
    Instant sound = kLongAgo;  // The path was good enough for a lease then.
    Instant clean = kLongAgo;  // It had answered four heartbeats of five then.
    VersionGate current;       // This server has all the configuration that the replica had by then.
    Ballots relays;            // Those whose owners it reaches, as of `relays_as_of`.
    Instant relays_as_of = kLongAgo;
    Instant saw_no_stop = kLongAgo;  // Of this server's clock, before then.
    PathGrade path;
    VersionBound named;  // Its own version, and when it was asked.
  };

  // One replica has counted the heartbeat that would make the lease last `until`.
  struct Count {
    std::size_t seat = 0;
    Instant until;
    Instant unbroken_from;  // It has had no long silence since the heartbeat that was sent then.
  };

  [[nodiscard]] bool has_clock_stopped(Instant now, Instant sent, const ReplicaState& replica_state,
                                       const wire::HeartbeatAnswer& answer) const;
  void follow_majority();
  void ask_for_reminders(Instant now);
  void judge_path(Instant now, Instant sent, bool counts, ReplicaState& replica_state) const;
  void extend_lease(Instant now, std::size_t counter, Instant sent, const wire::HeartbeatAnswer& answer);
  void extend_short_lease(Instant now, Instant until);
  [[nodiscard]] std::uint64_t begin_lease(Instant now);
  [[nodiscard]] bool asks(Instant now) const { return !leaving_ && now >= renew_from_ && now < renew_until_; }
  void note_progress(Instant now);
  void update_renewal();
  void choose_routes(Instant now);
  void choose_route(Instant now, OwnerRoute& route) const;
  [[nodiscard]] bool are_answers_slow() const { return majority_.round_trip > kQuickRoundTrip; }
  [[nodiscard]] Instant wants_to_hurry_at(Instant soonest) const;
  [[nodiscard]] Instant next_hurry() const;

  ServerContext& context_;
  Sender sender_;
  ClockStopDetector stop_detector_;
  Quorum quorum_;
  std::vector<ReplicaState> replica_states_;  // By seat.
  std::vector<Count> counts_;
  std::string address_;
  Majority majority_;
  Ballots ballots_;  // The highest that it has heard of.

  VersionGate bound_;  // This server has every change that was acknowledged by then.
  VersionBound owners_bound_;
  Instant current_until_ = kLongAgo;
  Instant renew_from_;
  Instant renew_until_ = kLongAgo;
  Instant owner_reached_ = kLongAgo;
  Instant adrift_since_ = kNever;  // It has asked since then, and lacks a lease that the owner knows of.
  bool greeted_ = true;
  bool leaving_ = false;
  bool awaits_first_ask_ = false;  // It has skipped its wait, and asks for a lease as soon as it may.
  bool revoked_ = false;
  bool suspects_stop_ = false;
  std::optional<Instant> doubted_at_;  // Its clock may have stood still before then.
  Instant next_question_ = kLongAgo;   // About that.
  Instant vouches_until_ = kLongAgo;

  std::deque<Instant> beats_;  // The last few, oldest first.
  HeartbeatPacer pacer_;
  Instant extra_beat_at_ = kNever;  // For a heartbeat that cannot wait for its turn.
  Instant met_owner_at_ = kNever;   // Since the last heartbeat, while it could not ask for a lease.
  Instant last_beat_ = kLongAgo;
  Instant lease_won_ = kLongAgo;
  Instant renewed_at_ = kNever;  // When the last heartbeat that renewed the lease was sent.
  FadingPeak renewal_wait_;      // From sending one heartbeat that renewed the lease to hearing of the next.
  Instant waived_through_ = kLongAgo;  // Heartbeats sent by then win nothing any more.
  std::uint64_t first_lease_;
  std::uint64_t leases_won_ = 0;
};

}  // namespace tidegate::lease
