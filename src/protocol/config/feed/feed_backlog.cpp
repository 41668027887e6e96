#include "config/feed/feed_backlog.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidegate {
namespace {

// A window holds what was applied in this time. That is longer than a change and the heartbeat that reports
// it take to travel, and short enough for a server that is always so far behind to keep its lease.
constexpr Duration kWindowSpan = 300ms;

// The window after a quiet spell. It holds about a thousand small changes.
constexpr std::uint64_t kLeastWindow = std::uint64_t{32} << 10U;

constexpr std::uint64_t kWindowsWithinReach = 2;

// A server that catches up shows no new version until it has fetched everything, which may be a snapshot.
constexpr Duration kLongestCatchUp = 30s;

}  // namespace

void FeedBacklog::observe(Instant now, std::span<const Server> servers) {
  ConfigVersion fleet = log_.newest();
  ConfigVersion slowest = log_.newest();
  std::vector<ConfigVersion> versions;
  const auto before = std::exchange(catching_up_, {});
  for (const Server& server : servers) {
    versions.push_back(server.version);
    if (server.leased) {
      fleet = std::min(fleet, server.version);
    } else if (server.version < log_.newest()) {
      const auto known = before.find(server.index);
      const bool stands_still = known != before.end() && known->second.version == server.version;
      const Instant advanced_at = stands_still ? known->second.at : now;
      catching_up_[server.index] = {server.version, advanced_at};
      if (now < advanced_at + kLongestCatchUp) slowest = std::min(slowest, server.version);
    }
  }
  if (!versions.empty()) {
    const auto median = versions.begin() + std::ssize(versions) / 2;
    std::ranges::nth_element(versions, median);
    fleet = std::min(fleet, *median);
  }
  slowest = std::min(slowest, fleet);
  fleet_.note(now, log_.work_through(fleet), fleet == log_.newest());
  slowest_.note(now, log_.work_through(slowest), slowest == log_.newest());
}

bool FeedBacklog::has_room(std::uint64_t coming) const {
  return log_.work_through(log_.newest()) + coming <= fleet_.done() + fleet_.window();
}

bool FeedBacklog::is_within_reach(ConfigVersion version) const {
  return log_.work_through(version) <= fleet_.done() + kWindowsWithinReach * fleet_.window();
}

bool FeedBacklog::has_straggler() const {
  return log_.work_through(log_.newest()) > slowest_.done() + slowest_.window();
}

void FeedBacklog::Progress::note(Instant now, std::uint64_t done, bool is_idle) {
  if (done < this->done()) samples_.clear();  // A server that is further behind has appeared.
  if (samples_.empty() || done > this->done() || is_idle) samples_.push_back({now, done});
  const Instant start = now - kWindowSpan;
  while (samples_.size() > 1 && samples_[1].at <= start) samples_.pop_front();
  const Sample& first = samples_.front();
  done_lately_ = done - first.done;
  if (samples_.size() == 1 || first.at >= start) return;
  // Work that was reported at once counts as spread over the time that it took.
  const Sample& second = samples_[1];
  const double too_old = to_seconds(start - first.at) / to_seconds(second.at - first.at);
  done_lately_ -= static_cast<std::uint64_t>(too_old * static_cast<double>(second.done - first.done));
}

std::uint64_t FeedBacklog::Progress::window() const { return kLeastWindow + done_lately_; }

}  // namespace tidegate
