#include "node/outlines/exchange.h"

#include <algorithm>
#include <utility>

#include "wire/features.h"

namespace tidegate {

void OutlineExchange::set_region(const Region& region) {
  const auto has_zone = [](const RosterEntry& server) { return !server.zone.empty(); };
  is_wanted_ = has(region.level, kOutlines) && region.replicas.size() > 1 &&
               std::ranges::any_of(region.servers, has_zone);
  if (is_wanted_) offices_.resize(slices_.shards().count);
  const lease::Quorum before = std::exchange(quorum_, lease::Quorum(region));
  if (!copies_.empty() && before.members() == quorum_.members() && before.voters() == quorum_.voters())
    return;
  // A majority of these replicas need not meet the one that had an old entry.
  copies_.clear();
  for (ShardId shard = 0; shard < slices_.shards().count; ++shard) copies_.emplace_back(++last_name_);
}

void OutlineExchange::receive(Instant now, NodeId from, const wire::LeaseMessage& message) {
  if (!quorum_.seat_of(from)) return;
  if (message.has_outlines()) {
    wire::Envelope answer;
    if (follow(message.outlines(), *answer.mutable_lease()->mutable_outline_receipt()))
      outbox_.send(from, answer);
  }
  if (!message.has_outline_receipt()) return;
  const ShardId shard = message.outline_receipt().shard();
  if (shard >= offices_.size()) return;
  if (std::optional<Office>& office = offices_[shard]) {
    office->log.receive(now, from, message.outline_receipt());
    tell_owner(now, shard, *office);
  }
}

bool OutlineExchange::follow(const wire::Outlines& message, wire::OutlineReceipt& receipt) {
  if (message.shard() >= copies_.size()) return false;
  const std::optional<Ballot> before = lease_.promises().confirmed_before(message.ballot(), message.shard());
  if (before) copies_[message.shard()].receive(message, *before, receipt);
  return before.has_value();
}

void OutlineExchange::tick(Instant now) {
  for (ShardId shard = 0; shard < offices_.size(); ++shard) {
    std::optional<Office>& office = offices_[shard];
    const OwnerLease& owner_lease = lease_.owner_lease(shard);
    if (office && (office->log.ballot() != owner_lease.ballot || now >= owner_lease.until)) office.reset();
    if (!office && is_wanted_ && now < owner_lease.until)
      office.emplace(OutlineLog(shard, owner_lease.ballot));
    if (!office) continue;
    OutlineLog& log = office->log;
    for (OutlineEntry& entry : slices_.take_outlines(shard, log.ballot())) log.append(now, std::move(entry));
    while (now >= log.next_deadline()) {
      std::vector<wire::OutlineReceipt> own;
      log.tick(now, quorum_, [&](NodeId to, const wire::Outlines& message) {
        if (to == self_) {
          if (!follow(message, own.emplace_back())) own.pop_back();
          return;
        }
        wire::Envelope envelope;
        *envelope.mutable_lease()->mutable_outlines() = message;
        outbox_.send(to, envelope);
      });
      for (const wire::OutlineReceipt& receipt : own) log.receive(now, self_, receipt);
      tell_owner(now, shard, *office);
    }
  }
}

void OutlineExchange::tell_owner(Instant now, ShardId shard, Office& office) {
  const OutlineLog& log = office.log;
  OutlineNews news{.ballot = log.ballot(), .recorded = office.log.take_recorded(quorum_)};
  news.begins = !office.has_begun && log.is_prompt(quorum_);
  const OutlineCopy& own = copies_[shard];
  if (!office.has_inherited && own.ballot() == log.ballot() && log.confirms(quorum_, own.last()))
    news.inherited = own.last().book;
  office.has_begun |= news.begins;
  office.has_inherited |= news.inherited != nullptr;
  if (news.begins || news.inherited || !news.recorded.empty()) slices_.tell(now, shard, std::move(news));
}

Instant OutlineExchange::next_deadline() const {
  Instant deadline = kNever;
  for (const std::optional<Office>& office : offices_) {
    if (office) deadline = std::min(deadline, office->log.next_deadline());
  }
  return deadline;
}

}  // namespace tidegate
