#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>

#include "lease/server/server_context.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// Another node's stamp, and an instant on this server's clock.
struct Sighting {
  std::uint64_t stamp = 0;
  Instant at = kLongAgo;
};

// How a server stands with the replicas.
struct Majority {
  Instant overdue_at = kNever;  // It should have answered a heartbeat by then, and has not.
  Duration round_trip{};        // Of the last that it did answer.
  Sighting newest;              // The last answer of any replica, as it arrived.
};

// What a server has had from one replica.
struct Contact {
  std::uint64_t echo = 0;       // The stamp of its newest answer.
  Instant answered = kLongAgo;  // When the heartbeat that it answered so was sent.
  Instant met = kLongAgo;       // When that process first answered.

  // Its last answers, newest first, each with the sending of its heartbeat.
  std::array<Sighting, 8> answers;

  // Whether a process that makes `stamp` is another, and has run for longer than running clocks allow: it
  // began after this one's last answer.
  [[nodiscard]] bool is_outlived_by(Instant now, std::uint64_t stamp, std::uint32_t up_us) const;

  // Whether that process has run for longer, from its answer to `stamp`, than running clocks allow. This
  // needs no word of the replica's, which forgets a stop once it has taken a later heartbeat.
  [[nodiscard]] bool is_outrun_by(Instant now, std::uint64_t stamp) const;

  // The same for a peer's word that it has had this replica's `stamp` for `held_us`. It goes by an answer
  // from before that stamp, as the replica's own clock may have stood still since.
  [[nodiscard]] bool is_outrun_by(Instant now, std::uint64_t stamp, std::uint32_t held_us) const;
};

// Tells from reminders whether a server's clock has stood still.
//
// A reminder that echoes a recent stamp of the server's proves it. Others cannot: a replica that has
// restarted has no stamp, nor has a peer, and the allowance for drift since an old stamp hides a stop. Those
// are signs if they could not have been sent lately on running clocks. A long delay or a replay looks the
// same, and a false alarm costs a lease. So only the newest reminder of a sender's spell counts, and each
// spell raises one alarm at most.
class ClockStopDetector {
 public:
  ClockStopDetector(Instant now, const ServerContext& context) : context_(context), started_(now) {}

  // Call it at each heartbeat.
  void step(Instant now);

  // `contact` is null for a peer.
  [[nodiscard]] bool are_in(Instant now, const wire::Reminder& reminder, const Contact* contact);

  // A peer that has just started can only tell its age. This is whether that has run ahead of the server's
  // clock since its first reminder, which a late one explains too. Call it after are_in().
  [[nodiscard]] bool raises_doubt(Instant now, const wire::Reminder& reminder);

  // If so, and it shows no stop, then there was none that its sender did not share.
  [[nodiscard]] bool has_recent_echo(Instant now, const wire::Reminder& reminder) const;

 private:
  struct Spell {
    std::uint64_t newest = 0;  // The stamp of its newest reminder.
    Instant due = kLongAgo;    // Its reminders so far take until then to send, if none was late.
    bool heeded = false;
    std::optional<Instant>
        began;  // At the latest, by its first reminder. kLongAgo once it has raised a doubt.
  };

  [[nodiscard]] bool ends_backlog(Instant now, Duration gap, Spell& spell) const;

  const ServerContext& context_;
  Instant started_;
  Instant last_step_ = started_;
  Instant read_through_ = started_;  // All that came before then has been read.
  Instant last_unvouched_ = started_;
  Instant last_unproved_ = started_;  // Without proof of the pledges.
  absl::flat_hash_map<std::uint64_t, Spell> spells_;
};

}  // namespace tidegate::lease
