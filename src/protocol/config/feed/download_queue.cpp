#include "config/feed/download_queue.h"

#include <algorithm>
#include <ranges>

namespace tidegate {
namespace {

// A server that takes longer over one chunk is slow or gone. It may go on, but holds up no other.
constexpr Duration kPlaceKeptFor = 100ms;

}  // namespace

bool DownloadQueue::admit(Instant now, NodeId server, const wire::ChunkRequest& request) {
  if (request.index() == 0) {
    places_.erase(server);  // One that keeps starting over goes to the back.
    if (!waiters_.empty() || !has_place(now)) {
      const auto known = std::ranges::find(waiters_, server, &Waiter::server);
      (known == waiters_.end() ? waiters_.emplace_back() : *known) = {server, request, now};
      return false;
    }
  }
  release(server);
  places_[server] = now + kPlaceKeptFor;
  return true;
}

void DownloadQueue::release(NodeId server) {
  places_.erase(server);
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.server == server; });
}

bool DownloadQueue::has_place(Instant now) {
  absl::erase_if(places_, [&](const auto& place) { return now >= place.second; });
  return places_.size() < kPlaces;
}

std::optional<std::pair<NodeId, wire::ChunkRequest>> DownloadQueue::take(Instant now) {
  while (!waiters_.empty() && now >= waiters_.front().asked + 2 * kWaitingPoll) waiters_.pop_front();
  if (waiters_.empty() || !has_place(now)) return std::nullopt;
  Waiter first = std::move(waiters_.front());
  waiters_.pop_front();
  places_[first.server] = now + kPlaceKeptFor;
  return std::pair(first.server, std::move(first.request));
}

Instant DownloadQueue::next_deadline() const {
  if (waiters_.empty()) return kNever;
  return places_.size() < kPlaces ? kLongAgo : std::ranges::min(std::views::values(places_));
}

}  // namespace tidegate
