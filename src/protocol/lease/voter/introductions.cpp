#include "lease/voter/introductions.h"

#include <utility>

namespace tidegate::lease {

void Introductions::on_heartbeat(NodeId from, const wire::Heartbeat& heartbeat) {
  if (heartbeat.address().empty() || heartbeat.version() <= version_) return;
  Listing& listing = listings_[from];
  if (heartbeat.version() <= listing.version) return;
  listing.version = heartbeat.version();
  if (std::exchange(listing.address, heartbeat.address()) != heartbeat.address()) ++changes_;
}

void Introductions::set_version(std::uint64_t version) {
  version_ = version;
  changes_ += absl::erase_if(listings_, [&](const auto& entry) { return entry.second.version <= version; });
}

void Introductions::forget() {
  if (listings_.empty()) return;
  listings_.clear();
  ++changes_;
}

void Introductions::append_to(std::vector<ReplicaEntry>& nodes) const {
  for (const auto& [server, listing] : listings_) nodes.push_back({server, listing.address});
}

}  // namespace tidegate::lease
