#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Lets a replica that stops in order show, at its next start, that it has missed nothing. That matters while
// another replica and most witnesses are gone, since its gate cannot be passed then. It is enough for leases,
// and is never used for votes or acknowledgements.
//
// The replica takes a ticket from a *sponsor*, falls silent, syncs the sponsor's name, and tells it what is
// stable. The sponsor repeats that to the next process that asks, and to no other. A process that finds the
// name on its disk stays out of Raft until the sponsor has answered or its word has run out. So no process
// can have helped to save a change in between, even if this disk is a copy, unless it ran on yet another
// disk.
//
// The sponsor may be down for good, so its word can also be *revoked*: by a fence that every witness has
// adopted. For that, the word is believed only together with one informed witness that has seen no new fence.
class OrderlyStop {
 public:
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

  void on_informed_witness(NodeIndex server, Term term);

  // Those that could bear the word out. Call revoke() once all have synced a new fence.
  [[nodiscard]] const std::set<NodeIndex>& witnesses() const { return witnesses_; }
  void revoke() { log_.set_sponsor(std::nullopt); }

  // What was stable for the last process, if a sponsor has said so and a witness bears it out.
  [[nodiscard]] std::optional<Index> inherited() const;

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
  std::set<NodeIndex> witnesses_;
  std::optional<Position> inherited_;
  std::optional<Term> lowest_witnessed_;
};

}  // namespace tidegate::consensus
