#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "lease/ballots.h"
#include "lease/election/token_debt.h"
#include "lease/roster.h"
#include "lease/sender.h"

namespace tidegate::lease {

// What a replica has promised to the owners of the shards, and which of them it is in touch with. Each shard
// has a promise of its own, so a ballot for some shards disturbs no other.
class Promises {
 public:
  Promises(const Roster& roster, Outbox& outbox) : roster_(roster), notices_(outbox) {}

  void set_version(std::uint64_t version) { version_ = version; }
  void clock_stopped();
  void set_stuck(bool is_stuck) { is_stuck_ = is_stuck; }  // Of its slice threads, which do the relaying.

  void learn(const wire::Ballots& ballots) { promised_.merge(ballots); }
  [[nodiscard]] const Ballots& promised() const { return promised_; }

  // Confirms the call's ballot for the shards that have no higher one, here or in `own`, the ballots that
  // this replica stands with. It writes its answer into `reply`, and returns whether it has confirmed any.
  bool on_roll_call(Instant now, const wire::RollCall& call, const Ballots& own, wire::RollCallReply& reply);

  // The ballot that it had confirmed before this one, or 0. None unless this one is confirmed and still
  // holds.
  [[nodiscard]] std::optional<Ballot> confirmed_before(Ballot ballot, ShardId shard) const;

  // A new owner must know of every server that an earlier one may have given slices to.
  [[nodiscard]] bool is_newest_roster(std::uint64_t roster_version) const;

  // The shards whose owners this replica is, or talks with both ways.
  [[nodiscard]] Ballots in_touch(Instant now) const;

  // Those of them for which servers should send it their slice messages.
  [[nodiscard]] ShardSet relays(Instant now) const;

 private:
  struct Contact {
    Ballot ballot = 0;
    ShardSet shards;
    Instant until = kLongAgo;
    int notices_left = 0;
    bool is_fit_peer = false;  // Another replica, and not stuck itself.
  };

  [[nodiscard]] Duration note_token_debt(const wire::RollCall& call, ShardSet shards);
  void note_contact(Instant now, Ballot ballot, ShardSet shards, bool is_fit_peer);
  [[nodiscard]] bool is_way_to(const Contact& contact) const { return !is_stuck_ || !contact.is_fit_peer; }

  const Roster& roster_;
  Sender notices_;
  std::uint64_t version_ = 0;
  bool is_stuck_ = false;

  Ballots promised_;
  Ballots confirmed_;  // Those that it has confirmed, and not merely heard of.
  Ballots confirmed_before_;
  std::array<DeclaredDebt, kMaxShards> token_debts_;
  std::vector<Contact> contacts_;

  // The newest configuration in any roll call that it has confirmed.
  std::uint64_t owners_version_ = 0;
  std::uint64_t owners_roster_version_ = 0;
};

}  // namespace tidegate::lease
