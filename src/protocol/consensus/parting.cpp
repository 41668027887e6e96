#include "consensus/parting.h"

#include <algorithm>
#include <utility>

#include "consensus/raft_adapter.h"
#include "consensus/witness_quorum.h"

namespace tidegate::consensus {
namespace {

constexpr Duration kSendEvery = 10ms;

// Long enough for a reboot. The wait starts later than the word, and is longer than any drift makes that.
constexpr Duration kWordLasts = 5min;
constexpr Duration kWaitForSponsor = kWordLasts + 15s;

}  // namespace

Parting::Parting(Instant now, std::uint64_t nonce, Log& log, Link& link)
    : nonce_(nonce),
      log_(log),
      link_(link),
      next_ticket_(nonce),
      waits_until_(now + kWaitForSponsor),
      witnesses_(members_of(witness_set_of(log.witnesses_entry(log.last_index())))) {}

void Parting::begin(Instant now) {
  // The disk has room for one name, and the last sponsor's word must be spent first.
  if (!log_.sponsor()) send_at_ = now;
}

void Parting::receive(Instant now, NodeIndex from, const wire::Parting& message) {
  const bool is_mine = message.nonce() == nonce_ && is_under_way();
  if (message.step() == wire::Parting::ASK) {
    on_ask(now, from, message.nonce());
  } else if (message.step() == wire::Parting::LAST_WORD) {
    on_last_word(from, message);
  } else if (message.step() == wire::Parting::TICKET && is_mine && !ticket_) {
    ticket_ = message.ticket();
    log_.set_sponsor(from);
  } else if (message.step() == wire::Parting::FILED && is_mine) {
    send_at_ = kNever;
  }
}

void Parting::on_ask(Instant now, NodeIndex from, std::uint64_t nonce) {
  if (retired_) return;
  if (const auto ward = wards_.find(from); ward == wards_.end() || ward->second.nonce != nonce)
    wards_[from] = {.nonce = nonce, .ticket = ++next_ticket_, .expires_at = now + kWordLasts};
  send(from, wire::Parting::TICKET, nonce, wards_[from].ticket);
}

// A late one finds its ticket gone, if another process has asked meanwhile.
void Parting::on_last_word(NodeIndex from, const wire::Parting& message) {
  const auto ward = wards_.find(from);
  if (ward == wards_.end() || ward->second.ticket != message.ticket()) return;
  ward->second.stable = message.stable();
  send(from, wire::Parting::FILED, message.nonce(), message.ticket());
}

Index Parting::on_gate_ask(Instant now, NodeIndex from, std::uint64_t nonce) {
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

void Parting::on_gate_answer(NodeIndex from, Index parted_at) {
  if (from != awaited_sponsor()) return;
  if (parted_at != 0) inherited_ = log_.position_at(parted_at);
  log_.set_sponsor(std::nullopt);
}

void Parting::on_informed_witness(NodeIndex server, Term term) {
  if (witnesses_.contains(server)) lowest_witnessed_ = std::min(lowest_witnessed_.value_or(term), term);
}

std::optional<Index> Parting::inherited() const {
  if (!inherited_ || !lowest_witnessed_ || *lowest_witnessed_ / kEpoch > inherited_->term / kEpoch)
    return std::nullopt;
  return inherited_->index;
}

void Parting::tick(Instant now) {
  if (awaited_sponsor() && now >= waits_until_) log_.set_sponsor(std::nullopt);
  if (now < send_at_) return;
  send_at_ = now + kSendEvery;
  const std::optional<NodeIndex> sponsor = log_.sponsor();
  if (ticket_ && sponsor) {
    if (!log_.awaiting_sync()) send(*sponsor, wire::Parting::LAST_WORD, nonce_, *ticket_);
    return;
  }
  const wire::MemberList members = log_.members(log_.last_index());
  for (const NodeIndex voter : members.voters()) {
    if (voter != link_.self()) send(voter, wire::Parting::ASK, nonce_, 0);
  }
}

Instant Parting::next_deadline() const { return awaited_sponsor() ? waits_until_ : send_at_; }

void Parting::send(NodeIndex to, wire::Parting::Step step, std::uint64_t nonce, std::uint64_t ticket) {
  Message message;
  message.mutable_parting()->set_step(step);
  message.mutable_parting()->set_nonce(nonce);
  message.mutable_parting()->set_ticket(ticket);
  message.mutable_parting()->set_stable(log_.stable());
  link_.to_replica(to, std::move(message));
}

}  // namespace tidegate::consensus
