#include "slices/peers.h"

#include <utility>

#include "slices/codec.h"
#include "slices/shares.h"

namespace tidegate {
namespace {

// Tokens that are booked ahead wait for a frame to ride on, until this long before their turn.
constexpr Duration kTokenLead = 4ms;

}  // namespace

Peers::Peers(const Region& region, SliceServiceStats& stats)
    : even(even_share(region)),
      default_slice(tidegate::default_slice(region)),
      alone(alone_share(region)),
      stats_(stats) {
  for (const RosterEntry& entry : region.servers) add(entry.id.index);
}

void Peers::add(std::uint16_t server) {
  if (server >= by_index_.size()) by_index_.resize(server + 1);
  by_index_[server].in_roster = true;
  roster_.push_back(server);
}

void Peers::remove(std::uint16_t server) {
  by_index_[server].in_roster = false;
  by_index_[server].link.reset();
  std::erase(roster_, server);
}

void Peers::grant(Instant now, std::uint16_t server, CapId cap, Terms terms, Instant since, Reply reply,
                  Instant due) {
  if (terms.overdraft > 0) terms.overdraft_until = by_index_[server].no_later_than(terms.overdraft_until);
  mail_[shard_of(cap)].grants.push_back(
      {server, due, {cap, terms, age_of(now, std::max(since, known_since)), reply}});
}

void Peers::give_tokens(Instant now, std::uint16_t server, CapId cap, const Tokens& tokens, bool vital) {
  TokensEntry entry{cap, tokens, now};
  entry.tokens.until = by_index_[server].no_later_than(tokens.until);
  entry.tokens.wait = tokens.wait > 0s ? at_least(tokens.wait) : 0s;
  entry.tokens.debt = at_least(tokens.debt);
  mail_[shard_of(cap)].tokens.push_back({server, now + tokens.wait - kTokenLead, entry, vital});
}

void Peers::post() {
  for (Mail& mail : mail_) {
    for (const auto& grant : mail.grants) batch(grant.server, grant.due).grants.push_back(grant.entry);
    for (const auto& [server, due, entry, vital] : mail.tokens) {
      batch(server, due).tokens.push_back(entry);
      if (vital) by_index_[server].link->send_batch_twice();
    }
    for (const auto& [server, account] : mail.holders) insert(by_index_[server].may_hold, account);
    stats_.slice_entries += mail.grants.size();
    stats_.token_entries += mail.tokens.size();
    mail.grants.clear();
    mail.tokens.clear();
    mail.holders.clear();
  }
}

SliceBatch& Peers::batch(std::uint16_t server, Instant due) {
  constexpr std::size_t kEntryBytes = 48;
  if (!std::exchange(by_index_[server].has_news, true)) news_.push_back(server);
  return by_index_[server].link->batch(kEntryBytes, due);
}

std::vector<std::uint16_t> Peers::take_news() {
  for (const std::uint16_t server : news_) by_index_[server].has_news = false;
  return std::exchange(news_, {});
}

}  // namespace tidegate
