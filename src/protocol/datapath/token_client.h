#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <vector>

#include "base/ring.h"
#include "base/shard_set.h"
#include "datapath/ask_order.h"
#include "enforce/flight.h"

namespace tidegate {

// Asks the pools for the held packets that slices cannot take, keeps the tokens, and says what became of
// each. A token pays only for the packets that its ask named. A packet needs one from each shard that has any
// of its pools. It asks them all at once, and withdraws its other asks if one refuses.
class TokenClient {
 public:
  struct OpenAsk {
    absl::InlinedVector<Ticket, 2> packets;  // Some may have left, or have passed to a later ask.
    std::uint32_t waiting = 0;               // The others.
    Token token;
    Instant lent_until = kLongAgo;
    Duration debt{};
    Fit fit = Fit::kNoRoom;
    bool is_partial = false;  // See Ask.
    bool answered = false;
    bool used = false;

    void end_by(Instant short_lease_until) { token.until = std::min(lent_until, short_lease_until); }
  };

  // The tokens that one packet has so far.
  struct Granted {
    absl::InlinedVector<Token*, kMostCaps> tokens;
    PathMask places = 0;     // That they pay.
    Instant until = kNever;  // The first of them runs out.
    bool marked = false;
  };

  TokenClient(Queues& queues, ShardMap shards) : queues_(queues), sessions_(shards.count) {}

  // The shards that have got asks or receipts to send since the last call.
  [[nodiscard]] ShardSet take_stirred() { return std::exchange(stirred_, {}); }

  // ---- Asking

  // Notes that the queue has packets that need an ask for these places of its path.
  void want(Queue& queue, PathMask places);
  [[nodiscard]] bool has_asks(ShardId shard) const { return !sessions_[shard].order.empty(); }

  // Makes the asks of the queue whose turn it is: a few, or a part of the `room` that the AskWindow leaves.
  // Packets that are well over `gap` old are a backlog, and count as demand only if their own group held them
  // up. Returns those that it has held up for too long, which must be dropped.
  [[nodiscard]] std::vector<Ticket> ask(Instant now, ShardId shard, Duration gap, std::size_t room,
                                        absl::FunctionRef<void(const Ask&)> send);

  // What an answer is for.
  struct Answered {
    absl::InlinedVector<Ticket, 2> packets;
    PathMask places = 0;
  };
  // A token ends when its owner says, or with the short lease if that is sooner.
  [[nodiscard]] Answered take(ShardId shard, const Answer& answer, Instant short_lease_until);
  // The same short lease has a new end.
  void prolong(Instant now, ShardId shard, Instant short_lease_until);

  // ---- Spending

  [[nodiscard]] Granted granted(const HeldPacket& packet);

  // The packet's tokens have paid for it.
  void note_use(const HeldPacket& packet);

  // The packet no longer waits for its asks, or for those of some whole shards' places.
  void detach(HeldPacket& packet, PathMask places = kAllPlaces);
  void ask_again(HeldPacket& packet, PathMask places = kAllPlaces);
  // Asks again for a token that ran out while the packet waited for another shard.
  void renew(Instant now, HeldPacket& packet, PathMask places);

  // Gives up the tokens that have run out. `missed` must call one of those three for the places that it gets.
  void expire(Instant now, absl::FunctionRef<void(Ticket, PathMask)> missed);

  // All asks and tokens of the shard are void, as their session has ended.
  void reset(ShardId shard);

  // ---- Receipts

  struct SessionId {
    ShardId shard = 0;
    std::uint32_t resets = 0;
  };

  // Tokens that are done with, but whose packets may not have left yet.
  struct Spent {
    std::vector<std::pair<SessionId, Receipt>> receipts;
    std::vector<std::pair<Gate*, Duration>> debts;
  };
  [[nodiscard]] bool has_spent() const { return !spent_.receipts.empty() || !spent_.debts.empty(); }
  [[nodiscard]] bool has_debts_in_flight(ShardId shard) const { return sessions_[shard].debts_in_flight > 0; }
  void take_spent(Spent& spent);

  // Their packets have left, by `time`.
  void land(Spent& spent, Instant time);

  // Since when the oldest has waited to be sent; kNever if none does.
  [[nodiscard]] Instant receipts_since(ShardId shard) const { return sessions_[shard].receipts_since; }
  // Of any token that they are for.
  [[nodiscard]] Instant last_use(ShardId shard) const { return sessions_[shard].last_use; }
  void take_receipts(ShardId shard, absl::FunctionRef<void(const Receipt&)> send);

 private:
  // What is open with one shard's owner.
  struct Session {
    AskOrder order;
    std::deque<OpenAsk> asks;
    AskId first_ask = 1;
    std::uint32_t resets = 0;
    std::size_t debts_in_flight = 0;
    std::vector<Receipt> receipts;
    Instant receipts_since = kNever;
    Instant last_use = kLongAgo;
  };

  [[nodiscard]] bool is_current(SessionId id) const { return sessions_[id.shard].resets == id.resets; }
  [[nodiscard]] OpenAsk* find(ShardId shard, AskId id);
  [[nodiscard]] absl::InlinedVector<Ticket, 2> waiting_for(ShardId shard, AskId id);
  void close_if_done(ShardId shard, AskId id);

  Queues& queues_;
  std::vector<Session> sessions_;              // By shard.
  Ring<std::pair<SessionId, AskId>> granted_;  // Roughly in order of expiry.
  Spent spent_;
  ShardSet stirred_;
};

}  // namespace tidegate
