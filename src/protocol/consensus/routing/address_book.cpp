#include "consensus/routing/address_book.h"

#include <algorithm>

namespace tidegate::consensus {
namespace {

constexpr Duration kSendEvery = 200ms;

bool lists(const std::vector<ReplicaEntry>& replicas, const ReplicaEntry& replica) {
  return std::ranges::find(replicas, replica) != replicas.end();
}

bool names(const std::vector<ReplicaEntry>& replicas, NodeId replica) {
  return std::ranges::count(replicas, replica, &ReplicaEntry::id) > 0;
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
  listed_ = std::move(news);
  introduce();
}

void AddressBook::tick(Instant now, const Region& region, Index applied) {
  if (applied >= introduced_at_) listed_.clear();
  forgotten_ = forgotten_members(region);
  introduce();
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
  std::ranges::for_each(forgotten_, add);
  for (const auto& listed : listing.replicas()) {
    if (listed.index() != messenger_.self()) messenger_.to_replica(listed.index(), message);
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

std::vector<ReplicaEntry> AddressBook::forgotten_members(const Region& region) const {
  std::vector<ReplicaEntry> forgotten;
  if (region.replicas.empty()) return forgotten;
  for (const Index up_to : {log_.last_index(), log_.stable()}) {
    const wire::MemberList members = log_.members(up_to);
    for (const wire::ReplicaAddress& member : members.addresses()) {
      if (member.index() >= kMaxNodeIndex) continue;
      const NodeId id = allocator_id(static_cast<std::uint16_t>(member.index()));
      if (!names(region.replicas, id) && !names(region.next_replicas, id) && !names(forgotten, id))
        forgotten.push_back({id, member.address()});
    }
  }
  return forgotten;
}

void AddressBook::introduce() {
  std::vector<ReplicaEntry> replicas = listed_;
  for (const ReplicaEntry& replica : forgotten_) {
    if (!names(listed_, replica.id)) replicas.push_back(replica);
  }
  if (replicas == introduced_) return;
  introduced_ = std::move(replicas);
  ++changes_;
}

}  // namespace tidegate::consensus
