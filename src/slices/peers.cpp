#include "slices/peers.h"

#include <utility>

#include "slices/codec.h"
#include "slices/shares.h"

namespace tidegate {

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
  wire::SliceGrant& grant = *batch(server, due).add_grants();
  grant.set_cap(cap);
  encode(terms, *grant.mutable_terms());
  grant.set_age_us(encode_age(now, std::max(since, known_since)));
  grant.set_cut(reply == Reply::kRelease);
  grant.set_probe(reply == Reply::kIfSilent);
  ++stats_.slice_entries;
}

void Peers::give_tokens(std::uint16_t server, CapId cap, const Tokens& tokens) {
  wire::SliceTokens& entry = *batch(server).add_tokens();
  entry.set_cap(cap);
  entry.set_bytes(tokens.bytes);
  entry.set_until_us(to_micros(by_index_[server].no_later_than(tokens.until)));
  if (tokens.wait > 0s) entry.set_wait_us(static_cast<std::uint32_t>(to_micros(at_least(tokens.wait))));
  entry.set_debt_us(static_cast<std::uint32_t>(to_micros(at_least(tokens.debt))));
  entry.set_load_tenths(encode_load(tokens.load));
  entry.set_refused_through(tokens.refused_through);
  entry.set_with(tokens.with);
  entry.set_place(tokens.place);
  entry.set_other_load_tenths(encode_load(tokens.other_load));
  ++stats_.token_entries;
}

wire::SliceBatch& Peers::batch(std::uint16_t server, Instant due) {
  constexpr std::size_t kEntryBytes = 48;
  if (!std::exchange(by_index_[server].has_news, true)) news_.push_back(server);
  return by_index_[server].link->batch(kEntryBytes, due);
}

std::vector<std::uint16_t> Peers::take_news() {
  for (const std::uint16_t server : news_) by_index_[server].has_news = false;
  return std::exchange(news_, {});
}

}  // namespace tidegate
