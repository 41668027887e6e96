#pragma once

#include <span>
#include <vector>

#include "datapath/gate_table.h"
#include "datapath/other_end_drops.h"
#include "datapath/stall_memory.h"
#include "datapath/token_client.h"
#include "packet/header.h"

namespace tidegate {

// Enforces one server's part of every cap. It has no sockets, threads or clock of its own.
//
// A packet pays each of its caps from the server's slice if that has room, and otherwise by a token from the
// cap's pool. It is held until it has all of them, and charged to none if one refuses.
//
// A data plane calls admit() for each batch that it receives and release() for the packets held earlier,
// sends what those say to pass, released packets first, and then calls sent(). It makes no other call in
// between. `now` never goes back.
class Policer {
 public:
  // Servers need different seeds, or under like traffic they all ask, or all drop, at the same moments.
  explicit Policer(std::uint64_t seed = 0, ShardMap shards = {})
      : gates_(shards), answer_times_(shards.count), random_(seed) {}

  // ---- The packet path

  // Fills in one decision for each packet. `charges` has their groups. They have `waited` so long for this
  // call, which comes off their holds.
  void admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
             std::span<Decision> decisions, Duration waited = {});

  // No packet was read for so long, though no timer need be late.
  void note_stall(Instant now, Duration stall) {
    if (stall > tuning::kTimerSlack / 2) stalls_.note(now, stall);
  }

  // A worker that has stalled may be reading its backlog until then.
  void expect_backlog(Instant until) { workers_backlog_until_ = std::max(workers_backlog_until_, until); }

  // For a packet that has left already: puts it to its shadow caps alone.
  void measure(Instant now, const PacketHeader& header, const Charge& charge);

  // Appends the verdict for each held packet whose wait has ended. Due at next_deadline().
  void release(Instant now, std::vector<Decision>& decisions);

  // Drops a held packet: the next release() says so. Does nothing if its wait has ended.
  void evict(Instant now, Ticket ticket);

  // Packets that have not left by then must be dropped.
  [[nodiscard]] Instant send_deadline() const { return flight_.deadline(); }

  // Its parts: see Flight. The ticket is that of a packet which the last release() has passed.
  [[nodiscard]] const Flight& flight() const { return flight_; }
  [[nodiscard]] Instant token_end(Ticket ticket) const { return token_ends_[ticket]; }

  // What admit() and release() let pass has left, or has been dropped.
  void sent(Instant now);

  // In place of sent(), for packets that other threads send: any call may come before they land.
  struct Departure {
    Flight flight;
    TokenClient::Spent tokens;
  };
  [[nodiscard]] bool has_departures() const { return !flight_.empty() || tokens_.has_spent(); }
  void take_off(Departure& departure);  // It must have landed, or be new.
  void land(Departure& departure, Instant time);

  [[nodiscard]] Instant next_deadline() const;

  // ---- For the server's agent

  [[nodiscard]] GateTable& gates() { return gates_; }
  [[nodiscard]] const GateTable& gates() const { return gates_; }
  [[nodiscard]] TokenClient& tokens() { return tokens_; }
  [[nodiscard]] const TokenClient& tokens() const { return tokens_; }
  [[nodiscard]] const OtherEndDrops& other_end_drops() const { return other_end_drops_; }

  // Whether no other thread can be sending on the shard's tokens, or on a share of it that was given up.
  // Holdings are known only then.
  [[nodiscard]] bool is_settled(ShardId shard) const {
    return !tokens_.has_debts_in_flight(shard) && !gates_.is_cutting(shard);
  }

  void take(Instant now, ShardId shard, const Answer& answer, Instant short_lease_until);

  // How long an ask takes to be answered, unless it waits at its pool.
  void set_answer_time(ShardId shard, Duration span) { answer_times_[shard] = span; }

  // How long a packet that has passed may take to leave. A token with less time left is not used: it would
  // set the deadline of a whole batch, and all of that would be dropped.
  void set_send_time(Duration span) { send_time_ = span; }

 private:
  [[nodiscard]] Duration answer_time(const Gate& gate) const { return answer_times_[gate.shard]; }
  // How long all of a packet's tokens take to come, unless they wait at their pools.
  [[nodiscard]] Duration answer_time(const Path& path, PathMask places) const;

  // ---- Arrivals (policer.cpp)
  [[nodiscard]] Decision admit(Instant now, const PacketHeader& header, const Charge& charge);
  void offer_to_shadow_caps(Instant now, const PacketHeader& header, const Charge& charge);
  [[nodiscard]] Path path_of(Instant now, QueueKey key);
  void keep_up(Instant now);
  void drop_diverted(Instant now);
  [[nodiscard]] Decision offer(Instant now, QueueKey key, const Path& path, const PacketHeader& header);
  [[nodiscard]] Packet describe(Instant now, const PacketHeader& header, bool is_shadow) const;
  [[nodiscard]] PathMask choose_payers(Instant now, const Path& path, Packet& packet, double excess,
                                       Duration held_up);
  [[nodiscard]] Decision refuse(QueueKey key, const Path& path, const Packet& packet, PathMask refusers);
  [[nodiscard]] bool fits_slice(Instant now, const Gate& gate, Packet& packet, Duration held_up) const;
  [[nodiscard]] double classify(Instant now, const Path& path, Packet& packet, std::uint8_t halvings);
  [[nodiscard]] float count_demand(Instant now, const Path& path, Gate& gate, Packet& packet, double weight);
  [[nodiscard]] Decision hold(Instant now, QueueKey key, const Path& path, const Packet& packet);

  // ---- Held packets (departures.cpp)
  [[nodiscard]] Instant try_pay(Instant now, const Path& path, const Packet& packet,
                                std::span<Token* const> tokens);
  void miss_token(Instant now, Ticket ticket, PathMask places);
  void serve(Instant now, Queue& queue);
  [[nodiscard]] Instant serve_first(Instant now, Queue& queue);
  [[nodiscard]] bool try_slices_instead(Instant now, HeldPacket& packet, bool overdue);
  [[nodiscard]] bool would_leave_hole(Instant now, const HeldPacket& packet);
  void note_paid(Instant now, Queue& queue, Ticket ticket);
  void postpone_overdue(Instant now, Queue& queue);
  void leave_slow_slices(Instant now, Queue& queue);
  void wake(Queue& queue, Instant at);
  void drop(Ticket ticket, std::size_t refuser, bool for_room = false);
  void finish(Ticket ticket, Verdict verdict);
  void count_drop(QueueKey key, const Path& path, const Packet& packet, Gate& refuser, bool for_room);

  OtherEndDrops other_end_drops_;
  GateTable gates_;
  Queues queues_;
  TokenClient tokens_{queues_, gates_.shards()};
  Flight flight_;
  Flight shadow_flight_;  // Lands at once.
  Timers<QueueKey> timers_;
  std::vector<Decision> released_;
  std::vector<Instant> token_ends_;  // By ticket.
  // Held packets that shadow caps are to judge, unless they are dropped first.
  absl::flat_hash_map<Ticket, std::pair<PacketHeader, Charge>> unmeasured_;
  std::vector<Duration> answer_times_;  // By shard.
  Duration send_time_{};
  Duration waited_{};   // By the packets that are being admitted.
  StallMemory stalls_;  // As far as timers have shown them.
  Instant workers_backlog_until_ = kLongAgo;
  std::uint64_t random_;
};

}  // namespace tidegate
