#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/lease_state.h"
#include "lease/outage/override.h"
#include "lease/roster.h"
#include "lease/sender.h"
#include "lease/server_quorum.h"
#include "lease/stamper.h"
#include "lease/terms.h"
#include "lease/timing.h"
#include "lease/voter/promises.h"
#include "lease/voter/version_bound.h"

namespace tidegate::lease {

// What a server said in its newest heartbeat.
struct ServerRecord {
  Instant heard = kLongAgo;
  Instant awake = kLongAgo;          // It still ran then, by any heartbeat, fresh or not.
  Instant beating = kLongAgo;        // When a new heartbeat last came, even if too late to count.
  Instant near = kLongAgo;           // The newest stamp that came back over a quick path.
  Instant counted = kLongAgo;        // When the last heartbeat that counted arrived, unless it is waived.
  Instant reported = kLongAgo;       // When an owner was last told that it is silent.
  Instant waivable_from = kLongAgo;  // The last such time before a heartbeat that counted.
  Instant short_until = kLongAgo;    // No heartbeat that it counted gives a short lease beyond this.
  Instant refused_until = kLongAgo;  // See Grantor::refuse().
  Instant echoed = kLongAgo;         // The heartbeat was sent after this.
  std::uint64_t newest_counted = 0;  // The server's stamp, as are the next two.
  std::uint64_t first_counted = 0;   // A recent one, after the last silence that may have gone into a proof.
  std::uint64_t stamp = 0;           // Of the heartbeat that was `heard`.
  std::uint64_t best_stamp = 0;      // That one, or a later one that shows a stop better, for reminders.
  Instant best_stamp_heard = kLongAgo;
  Instant answered = kLongAgo;       // When this replica last answered a heartbeat.
  std::uint64_t answered_stamp = 0;  // Of that heartbeat.
  Instant broadcast = kLongAgo;  // When every peer was asked to remind it, unless it has been heard since.
  bool awaits_broadcast = false;
  unsigned reminders = 0;  // Sent since it was last known to be awake.
  std::uint64_t version = 0;
  std::uint64_t prepared_version = 0;
  std::uint64_t recorded_version = 0;
  std::uint32_t grade = 0;  // Of its path to this replica.
  bool close = false;
  std::uint32_t distant_beats = 0;  // Heartbeats in a row that told of a slow answer.
  LeaseState lease_state = LeaseState::kStarting;
  Duration idle{};
  bool disk_fails = false;
  std::string port_fault;
  bool ready = false;
  bool vouched = false;
  bool outage_on_disk = false;
  Override override;
  OutagePolicy policy_in_use = OutagePolicy::kStop;
  Level newest_level = kFirstLevel;

  [[nodiscard]] bool is_leased(Instant now) const {
    return lease_state == LeaseState::kLeased && now - heard < kLeaseLength;
  }
};

// What every replica does: it answers heartbeats, promises ballots, and tells the owners whom it has not
// heard from. All of it is in memory, so it claims nothing about the time before its start.
class Grantor {
 public:
  Grantor(Instant now, const Roster& roster, const Stamper& stamper, Outbox& outbox)
      : roster_(roster),
        stamper_(stamper),
        outbox_(outbox),
        answers_(outbox),
        replies_(outbox),
        reminders_(outbox),
        relayed_reminders_(outbox),
        start_(now),
        next_reminder_(now + kRemindAfter),
        spell_(stamper.stamp(now)),
        promises_(roster, outbox) {}

  // Until it is open, it promises no ballot, and speaks for neither the configuration nor the vouches. It
  // counts heartbeats all the same after kLongestStartWait, since a server may have no other majority in
  // reach.
  void set_open(bool open) { open_ = open; }
  void set_version(std::uint64_t version) {
    version_ = version;
    promises_.set_version(version);
  }
  void set_index(std::uint64_t index) { index_ = index; }
  void roster_changed();

  // Gives the attestation for a heartbeat that wants one, or null if there is none.
  using Attest = std::function<const wire::Attestation*(Instant now)>;
  void set_attester(Attest attest) { attest_ = std::move(attest); }

  // Forgets every instant in the future. Silences stay: a clock that has stood still only understates them.
  void clock_stopped();

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return std::min(next_reminder_, next_broadcast()); }

  // The server's slices are about to be reused, and only one peer may be in its reach. So every peer is to
  // pass one reminder on, which then waits in its socket.
  void remind_through_all(Instant now, std::uint16_t server);

  void on_heartbeat(Instant now, NodeId from, const wire::Heartbeat& heartbeat);

  // Counts none of its heartbeats for a lease's length. A path may pass those and no slice messages, and an
  // owner can then learn what the server holds only by the end of its lease.
  void refuse(Instant now, std::uint32_t server) {
    if (server < records_.size()) records_[server].refused_until = now + kLeaseLength;
  }

  // All that a server outside the roster is told, so that it fetches the table which says so.
  void tell_version(Instant now, NodeId to, const wire::Heartbeat& heartbeat);

  void on_reminder_request(Instant now, NodeId from, const wire::ReminderRequest& request);

  // `own` are the ballots that this replica stands with. It confirms no lower ones for their shards.
  void on_roll_call(Instant now, NodeId from, const wire::RollCall& call, const Ballots& own);

  [[nodiscard]] Promises& promises() { return promises_; }
  [[nodiscard]] const Promises& promises() const { return promises_; }

  // An owner has lately shown that this replica lacks no change, whatever version a server claims.
  [[nodiscard]] bool is_current(Instant now) const;

  [[nodiscard]] bool is_near_most_servers(Instant now) const;
  [[nodiscard]] std::uint32_t sum_of_grades(Instant now) const;

  // Whether a server that may hold slices would be slow to greet this replica.
  [[nodiscard]] bool has_stragglers(Instant now) const;

  // Whether a change of owner would be over before any floor felt it, as far as this replica's paths go.
  [[nodiscard]] bool is_close_to_all(Instant now) const;

  [[nodiscard]] ServerRecord record(NodeId server) const {
    return server.index < records_.size() ? records_[server.index] : ServerRecord{};
  }

 private:
  // What became of a heartbeat.
  struct Verdict {
    bool eligible = false;  // The server may have a lease.
    bool counts = false;
    Duration late{};
  };

  static void note(Instant now, Instant echoed, ServerRecord& record, const wire::Heartbeat& heartbeat);
  static void count(Instant now, ServerRecord& record, const wire::Heartbeat& heartbeat);
  static void uncount(Instant now, ServerRecord& record, const wire::Heartbeat& heartbeat);
  void answer(Instant now, NodeId to, const wire::Heartbeat& heartbeat, Verdict verdict);
  void note_false_alarm(Instant now);
  void add_vouch(Instant now, std::uint16_t server, Instant until);
  [[nodiscard]] Instant next_broadcast() const { return lapsed_.empty() ? kNever : broadcast_at_; }
  [[nodiscard]] const wire::Reminder& reminder_for(Instant now, const ServerRecord& record);
  [[nodiscard]] bool add_relayed_reminder(
      NodeId server,
      const wire::Reminder& reminder);  // Returns whether the list is full.
  void remind(Instant now);
  void remind_one(Instant now, NodeId server);
  void broadcast(Instant now);
  void send_relayed_reminders(Instant now, std::size_t messengers);
  void send_silences(Instant now, NodeId to, wire::RollCallReply& reply);

  const Roster& roster_;
  const Stamper& stamper_;
  Outbox& outbox_;
  Sender answers_;
  Sender replies_;
  Sender reminders_;
  Sender relayed_reminders_;
  Instant start_;
  Instant next_reminder_;
  std::uint64_t reminder_rounds_ = 0;
  std::size_t last_repeated_ = 0;  // The place in the roster of the server that last had a repeated reminder.
  std::uint64_t spell_;            // See wire::Reminder.
  std::size_t messenger_ = 0;      // The place in the roster of the server that last relayed reminders.
  std::deque<NodeId> lapsed_;      // To be reminded through all.
  Instant broadcast_at_ = kLongAgo;
  bool open_ = false;
  std::uint64_t version_ = 0;
  std::uint64_t version_before_roster_ = 0;  // A roster is set before the version that brings it.
  std::uint64_t index_ = 0;
  VersionBound bound_;
  Attest attest_;

  // By server. It never shrinks: a server that leaves and returns must not look silent for longer than it
  // was.
  std::vector<ServerRecord> records_;
  ServerQuorum vouches_;

  Promises promises_;
};

}  // namespace tidegate::lease
