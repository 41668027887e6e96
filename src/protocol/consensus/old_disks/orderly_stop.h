#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Lets a replica that stops in order show, at its next start, that it has missed nothing. That matters while
// another replica and most witnesses are gone, since its gate cannot be passed then. It is enough for leases,
// and is never used for votes or acknowledgements.
//
// The replica takes a ticket from a *sponsor*, falls silent, syncs the sponsor's name, and tells it what is
// stable. For a few minutes, the sponsor repeats that to the next process that asks, and to no other.
//
// No process may have helped to save a change in between, though it may have run on any disk, out of the
// sponsor's reach. The RestartGate sees to that.
class OrderlyStop {
 public:
  // Long enough for a reboot. The wait starts later than the word, and is longer than any drift makes that.
  static constexpr Duration kWordLasts = 5min;
  static constexpr Duration kWaitForWords = kWordLasts + 15s;

  // `nonce` is that of this process's gate.
  OrderlyStop(Instant now, std::uint64_t nonce, Log& log, Messenger& messenger);

  void receive(Instant now, NodeIndex from, const wire::OrderlyStop& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // The process that stops. It sponsors nobody from then on.
  void retire() { retired_ = true; }
  void begin(Instant now);
  [[nodiscard]] bool is_under_way() const { return send_at_ != kNever; }
  [[nodiscard]] bool is_silent() const { return ticket_.has_value(); }

  // The sponsor. Returns GateAnswer::parted_at.
  [[nodiscard]] Index on_gate_ask(Instant now, NodeIndex from, std::uint64_t nonce);

  // The next process.
  void on_gate_answer(NodeIndex from, Index parted_at);
  [[nodiscard]] std::optional<NodeIndex> awaited_sponsor() const {
    return is_silent() ? std::nullopt : log_.sponsor();
  }

  // Every word of an earlier process has run out.
  [[nodiscard]] bool are_words_over(Instant now) const { return now >= waits_until_; }

  // Call it once no word can be borne out any more.
  void revoke() { log_.set_sponsor(std::nullopt); }

  // What was stable for the last process, if a sponsor has said so.
  [[nodiscard]] std::optional<Position> inherited() const { return inherited_; }

 private:
  struct Ward {
    std::uint64_t nonce = 0;
    std::uint64_t ticket = 0;
    Index stable = 0;  // Zero until its last word.
    Instant expires_at;
    std::optional<std::uint64_t> heir;  // The nonce of the next process.
  };

  void on_ask(Instant now, NodeIndex from, std::uint64_t nonce);
  void on_last_word(NodeIndex from, const wire::OrderlyStop& message);
  void send(NodeIndex to, wire::OrderlyStop::Step step, std::uint64_t nonce, std::uint64_t ticket);

  std::uint64_t nonce_;
  Log& log_;
  Messenger& messenger_;

  bool retired_ = false;
  Instant send_at_ = kNever;
  std::optional<std::uint64_t> ticket_;

  std::map<NodeIndex, Ward> wards_;
  std::uint64_t next_ticket_;

  Instant waits_until_;
  std::optional<Position> inherited_;
};

}  // namespace tidegate::consensus
