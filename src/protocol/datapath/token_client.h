#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <vector>

#include "base/ring.h"
#include "datapath/ask_order.h"
#include "enforce/flight.h"

namespace tidegate {

// Asks the pools for the held packets that slices cannot take, keeps the tokens, and says what became of
// each. A token pays only for the packets that its ask named.
class TokenClient {
 public:
  struct OpenAsk {
    absl::InlinedVector<Ticket, 2> packets;  // Some may have left, or have passed to a later ask.
    std::uint32_t waiting = 0;               // The others.
    Token token;
    Duration debt{};
    Fit fit = Fit::kNoRoom;
    bool answered = false;
    bool used = false;
  };

  explicit TokenClient(Queues& queues) : queues_(queues) {}

  // Notes that the queue has packets that need an ask.
  void want(Queue& queue);
  [[nodiscard]] bool has_asks() const { return !order_.empty(); }

  // Makes the asks of the queue whose turn it is: a few, or a part of the `room` that the brake leaves.
  // Packets that are well over `gap` old are a backlog, and count as demand only if their own group held them
  // up. Returns those that it has held up for too long, which must be dropped.
  [[nodiscard]] std::vector<Ticket> ask(Instant now, Duration gap, std::size_t room,
                                        absl::FunctionRef<void(const Ask&)> send);

  // Null if the packet has none.
  [[nodiscard]] OpenAsk* ask_of(const HeldPacket& packet) { return find(packet.ask); }

  // Returns the packets that the answer is for.
  [[nodiscard]] absl::InlinedVector<Ticket, 2> take(const Answer& answer);

  // The token has paid for a packet of this path.
  void note_use(OpenAsk& ask, const Path& path);

  // The packet no longer waits for its ask.
  void detach(HeldPacket& packet);

  // Gives up the tokens that have run out. `missed` must detach() each of their packets, or ask_again().
  void expire(Instant now, absl::FunctionRef<void(Ticket)> missed);
  void ask_again(HeldPacket& packet);

  // Tokens that are done with, but whose packets may not have left yet.
  struct Spent {
    std::vector<Receipt> receipts;
    std::vector<std::pair<Gate*, Duration>> debts;
    std::uint64_t session = 0;
  };
  [[nodiscard]] bool has_spent() const { return !flying_.empty() || !debts_.empty(); }
  [[nodiscard]] bool has_debts_in_flight() const { return debts_in_flight_ > 0; }
  void take_spent(Spent& spent);

  // Their packets have left, by `time`.
  void land(Spent& spent, Instant time);

  // All asks and tokens are void, as their session has ended.
  void reset();

  [[nodiscard]] bool has_receipts() const { return !receipts_.empty(); }
  [[nodiscard]] Instant receipts_since() const { return receipts_since_; }
  [[nodiscard]] Instant last_use() const { return last_use_; }  // Of any token that they are for.
  void take_receipts(absl::FunctionRef<void(const Receipt&)> send);

 private:
  [[nodiscard]] OpenAsk* find(AskId id);
  [[nodiscard]] absl::InlinedVector<Ticket, 2> waiting_for(AskId id);
  void close_if_done(AskId id);

  Queues& queues_;
  AskOrder order_;
  std::deque<OpenAsk> asks_;
  AskId first_ask_ = 1;
  std::uint64_t resets_ = 0;
  Ring<AskId> granted_;  // Roughly in order of expiry.

  std::vector<Receipt> flying_;                    // Their packets may not have left yet.
  std::vector<std::pair<Gate*, Duration>> debts_;  // For those packets.
  std::size_t debts_in_flight_ = 0;
  std::vector<Receipt> receipts_;
  Instant receipts_since_ = kNever;
  Instant last_use_ = kLongAgo;
};

}  // namespace tidegate
