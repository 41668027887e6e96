#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "lease/clock_stop/detector.h"
#include "lease/peak.h"
#include "lease/sender.h"
#include "lease/server/server_context.h"

namespace tidegate::lease {

// Reminds the peers that may be asleep on this side of a partition, where no replica's reminders come.
//
// A server that misses its majority cannot tell those from the peers on the other side. So it reminds all
// that follow it in the roster, up to the first that answers, and leaves the rest to that one. A side then
// sends about one message a round for each server. One that answers gets roll calls instead of reminders,
// which would hold up its workers.
//
// A process that gets no table has no roster either. For a while it reminds the peers of its region file, as
// the one that could lend it a table may be asleep.
class PeerWatch {
 public:
  static constexpr std::size_t kSeedsReminded = 32;  // The first so many servers among the seeds.

  explicit PeerWatch(ServerContext& context)
      : context_(context), reminders_(context.outbox), calls_(context.outbox), replies_(context.outbox) {}

  void set_replicas(const Region& region);

  // Whether the peer's owner is none of this server's replicas, at the address that it has for that one.
  [[nodiscard]] bool has_unknown_owner(const wire::RollCallReply& reply) const;

  // To a peer's reminder or roll call. It names no version that this server would not forward by.
  void answer(Instant now, NodeId peer, const Majority& majority);
  void on_reply(Instant now, NodeId peer, const wire::RollCallReply& reply);

  void set_seeds(Instant now, const std::vector<NodeId>& seeds, bool has_run_before);

  void tick(Instant now, const Majority& majority);
  [[nodiscard]] Instant next_deadline(const Majority& majority) const {
    return std::min(next_seeds_round_, std::max(next_round_, majority.overdue_at));
  }

 private:
  static constexpr Duration kSlowPathsRemembered = 5s;

  // How many peers a round reminds: of the next in the roster, and of the others, who take turns.
  struct Reach {
    std::size_t next = 0;
    std::size_t in_turn = 0;
  };

  void judge_silence(Instant now, const Majority& majority);
  [[nodiscard]] Reach peers_to_try(Instant now, const Majority& majority, Duration gap) const;
  void remind_seeds(Instant now);
  void remind(Instant now, NodeId peer, const Sighting& newest, bool wants_reply = true);

  ServerContext& context_;
  Sender reminders_;
  Sender calls_;
  Sender replies_;

  std::vector<NodeId> seeds_;  // The servers among them.
  Instant started_;
  Instant next_seeds_round_ = kNever;

  std::map<NodeId, std::uint32_t> replicas_;  // A digest of each one's name and address, never zero.

  std::vector<Sighting> peers_;  // By server: its newest reply, as it arrived.
  Sighting passed_on_;           // The newest of a replica's stamps in any reply, as it first arrived.
  Peak round_trip_{kSlowPathsRemembered};  // To a majority.
  Instant slow_silence_at_ = kLongAgo;     // When no replica last answered, though they had been slow.
  bool ignores_budget_ = false;            // In the first such silence for a while.
  Instant next_round_ = kLongAgo;
  std::uint64_t spell_ = 0;   // See wire::Reminder.
  Instant began_ = kNever;    // That spell.
  std::int64_t unheard_ = 0;  // Its last rounds that came to no peer who answers.
  std::size_t turn_ = 0;
  std::size_t found_at_ = 0;  // How far along the roster the round before those did.
};

}  // namespace tidegate::lease
