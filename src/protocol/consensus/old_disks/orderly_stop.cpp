#include "consensus/old_disks/orderly_stop.h"

#include <algorithm>
#include <utility>

#include "consensus/old_disks/witness_quorum.h"
#include "consensus/raft/raft_adapter.h"

namespace tidegate::consensus {
namespace {

constexpr Duration kSendEvery = 10ms;

// Long enough for a reboot. The wait starts later than the word, and is longer than any drift makes that.
constexpr Duration kWordLasts = 5min;
constexpr Duration kWaitForSponsor = kWordLasts + 15s;

}  // namespace

OrderlyStop::OrderlyStop(Instant now, std::uint64_t nonce, Log& log, Messenger& messenger)
    : nonce_(nonce),
      log_(log),
      messenger_(messenger),
      next_ticket_(nonce),
      waits_until_(now + kWaitForSponsor),
      witnesses_(members_of(witness_set_of(log.witnesses_entry(log.last_index())))) {}

void OrderlyStop::begin(Instant now) {
  // The disk has room for one name, and the last sponsor's word must be spent first.
  if (!log_.sponsor()) send_at_ = now;
}

void OrderlyStop::receive(Instant now, NodeIndex from, const wire::OrderlyStop& message) {
  const bool is_mine = message.nonce() == nonce_ && is_under_way();
  if (message.step() == wire::OrderlyStop::ASK) {
    on_ask(now, from, message.nonce());
  } else if (message.step() == wire::OrderlyStop::LAST_WORD) {
    on_last_word(from, message);
  } else if (message.step() == wire::OrderlyStop::TICKET && is_mine && !ticket_) {
    ticket_ = message.ticket();
    log_.set_sponsor(from);
  } else if (message.step() == wire::OrderlyStop::FILED && is_mine) {
    send_at_ = kNever;
  }
}

void OrderlyStop::on_ask(Instant now, NodeIndex from, std::uint64_t nonce) {
  if (retired_) return;
  if (const auto ward = wards_.find(from); ward == wards_.end() || ward->second.nonce != nonce)
    wards_[from] = {.nonce = nonce, .ticket = ++next_ticket_, .expires_at = now + kWordLasts};
  send(from, wire::OrderlyStop::TICKET, nonce, wards_[from].ticket);
}

// A late one finds its ticket gone, if another process has asked meanwhile.
void OrderlyStop::on_last_word(NodeIndex from, const wire::OrderlyStop& message) {
  const auto ward = wards_.find(from);
  if (ward == wards_.end() || ward->second.ticket != message.ticket()) return;
  ward->second.stable = message.stable();
  send(from, wire::OrderlyStop::FILED, message.nonce(), message.ticket());
}

Index OrderlyStop::on_gate_ask(Instant now, NodeIndex from, std::uint64_t nonce) {
  const auto found = wards_.find(from);
  if (found == wards_.end() || found->second.nonce == nonce) return 0;
  Ward& ward = found->second;
  if (ward.stable == 0 || now >= ward.expires_at || ward.heir.value_or(nonce) != nonce) {
    wards_.erase(found);
    return 0;
  }
  ward.heir = nonce;
  return ward.stable;
}

void OrderlyStop::on_gate_answer(NodeIndex from, Index parted_at) {
  if (from != awaited_sponsor()) return;
  if (parted_at != 0) inherited_ = log_.position_at(parted_at);
  log_.set_sponsor(std::nullopt);
}

void OrderlyStop::on_informed_witness(NodeIndex server, Term term) {
  if (witnesses_.contains(server)) lowest_witnessed_ = std::min(lowest_witnessed_.value_or(term), term);
}

std::optional<Index> OrderlyStop::inherited() const {
  if (!inherited_ || !lowest_witnessed_ || *lowest_witnessed_ / kEpoch > inherited_->term / kEpoch)
    return std::nullopt;
  return inherited_->index;
}

void OrderlyStop::tick(Instant now) {
  if (awaited_sponsor() && now >= waits_until_) log_.set_sponsor(std::nullopt);
  if (now < send_at_) return;
  send_at_ = now + kSendEvery;
  const std::optional<NodeIndex> sponsor = log_.sponsor();
  if (ticket_ && sponsor) {
    if (!log_.awaiting_sync()) send(*sponsor, wire::OrderlyStop::LAST_WORD, nonce_, *ticket_);
    return;
  }
  const wire::MemberList members = log_.members(log_.last_index());
  for (const NodeIndex voter : members.voters()) {
    if (voter != messenger_.self()) send(voter, wire::OrderlyStop::ASK, nonce_, 0);
  }
}

Instant OrderlyStop::next_deadline() const { return awaited_sponsor() ? waits_until_ : send_at_; }

void OrderlyStop::send(NodeIndex to, wire::OrderlyStop::Step step, std::uint64_t nonce,
                       std::uint64_t ticket) {
  Message message;
  message.mutable_orderly_stop()->set_step(step);
  message.mutable_orderly_stop()->set_nonce(nonce);
  message.mutable_orderly_stop()->set_ticket(ticket);
  message.mutable_orderly_stop()->set_stable(log_.stable());
  messenger_.to_replica(to, std::move(message));
}

}  // namespace tidegate::consensus
