#include "daemon/relay/probe_sources.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <atomic>
#include <cstring>
#include <memory>

#include "net/background.h"
#include "net/socket.h"

namespace tidegate {
namespace {

constexpr Duration kListGap = 30s;  // Listing is slow on a machine with many devices.

std::vector<Endpoint> list_sources(const Endpoint& preferred) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {preferred};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<Endpoint> sources = {preferred};
  bool may_be_anycast = false;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != preferred.family()) continue;
    Endpoint address;
    std::memcpy(address.data(), entry->ifa_addr, preferred.size());
    if (address.has_host_of(preferred)) {
      may_be_anycast |= (entry->ifa_flags & (IFF_LOOPBACK | IFF_NOARP)) != 0;
    } else if (!address.is_loopback() && address.scope() == 0) {
      sources.push_back(address);
    }
  }
  if (!may_be_anycast) sources.resize(1);
  return sources;
}

}  // namespace

struct ProbeSources::Listing {
  std::vector<Endpoint> sources;
  std::atomic<bool> is_done = false;
};

std::optional<Endpoint> ProbeSources::next(Instant now, const Endpoint& to) {
  const Fd socket = open_socket(to.family(), SOCK_DGRAM);
  if (connect(socket.get(), to.data(), to.size()) != 0) return std::nullopt;  // Connecting sends nothing.
  const Endpoint preferred = Endpoint::of_socket(socket.get());
  if (sources_.empty() || !preferred.has_host_of(sources_.front())) {
    sources_ = {preferred};
    listed_at_ = kLongAgo;
  }
  if (now >= listed_at_ + kListGap) {
    listed_at_ = now;
    listing_ = std::make_shared<Listing>();
    try_in_background([listing = listing_, preferred] {
      listing->sources = list_sources(preferred);
      listing->is_done = true;
    });
  }
  if (listing_ && listing_->is_done) sources_ = std::exchange(listing_, nullptr)->sources;
  return sources_[turn_++ % sources_.size()];
}

}  // namespace tidegate
