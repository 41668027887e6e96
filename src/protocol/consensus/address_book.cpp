#include "consensus/address_book.h"

#include <algorithm>

namespace tidegate::consensus {
namespace {

constexpr Duration kSendEvery = 200ms;

bool lists(const std::vector<ReplicaEntry>& replicas, const ReplicaEntry& replica) {
  return std::ranges::find(replicas, replica) != replicas.end();
}

}  // namespace

void AddressBook::on_listing(const wire::ReplicaListing& listing, const Region& region, Index applied) {
  if (listing.applied() <= std::max(applied, introduced_at_)) return;
  introduced_at_ = listing.applied();
  std::vector<ReplicaEntry> news;
  for (const auto& listed : listing.replicas()) {
    if (listed.index() >= kMaxNodeIndex) return;
    ReplicaEntry replica{allocator_id(static_cast<std::uint16_t>(listed.index())), listed.address()};
    if (!lists(region.replicas, replica) && !lists(region.next_replicas, replica))
      news.push_back(std::move(replica));
  }
  set_introduced(std::move(news));
}

void AddressBook::tick(Instant now, const Region& region, Index applied) {
  if (applied >= introduced_at_) set_introduced({});
  if (now < send_at_) return;
  send_at_ = now + kSendEvery;

  Message message;
  wire::ReplicaListing& listing = *message.mutable_listing();
  listing.set_applied(applied);
  const auto add = [&](const ReplicaEntry& replica) {
    auto* listed = listing.add_replicas();
    listed->set_index(replica.id.index);
    listed->set_address(replica.address);
  };
  std::ranges::for_each(region.replicas, add);
  for (const ReplicaEntry& replica : region.next_replicas) {
    if (!lists(region.replicas, replica)) add(replica);
  }
  for (const auto& listed : listing.replicas()) {
    if (listed.index() != link_.self()) link_.to_replica(listed.index(), message);
  }
}

std::string AddressBook::address_of(NodeIndex replica, const Region& region) const {
  for (const auto* list : {&introduced_, &region.next_replicas, &region.replicas}) {
    for (const ReplicaEntry& entry : *list) {
      if (entry.id.index == replica) return entry.address;
    }
  }
  return {};
}

void AddressBook::set_introduced(std::vector<ReplicaEntry> replicas) {
  if (replicas == introduced_) return;
  introduced_ = std::move(replicas);
  ++changes_;
}

}  // namespace tidegate::consensus
