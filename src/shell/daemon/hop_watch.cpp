#include "daemon/hop_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "net/neighbour.h"

namespace tidegate {
namespace {

// The kernel asks once a second, and one question may be lost.
constexpr Duration kUnansweredAfter = 2s;

constexpr Duration kForbiddenAfter = 1s;

// A firewall may forbid a knock and pass real traffic, so that gets another try after this long.
constexpr Duration kForbiddenFor = 30s;

}  // namespace

HopWatch::HopWatch(const std::vector<NextHop>& hops) {
  for (const NextHop& hop : hops) {
    hops_.emplace_back(hop);
    if (!hop.address().is_loopback() && !thread_) thread_.emplace();
  }
}

bool HopWatch::can_send(Instant now) {
  if (now < next_check_) return problem_.empty();
  next_check_ = now + NextHop::kRouteCheckGap;
  std::string problem;
  for (Watched& watched : hops_) {
    const NextHop& hop = watched.hop;
    if (thread_ && !watched.looking.exchange(true))
      thread_->offload()([now, &watched] { look_at_neighbour(now, watched); });
    if (!hop.longest_datagram()) {
      problem = "there is no route to the next hop " + hop.address().to_string();
    } else if (hop.signs().unanswered) {
      problem =
          "nobody answers ARP or neighbour discovery on the way to the next hop " + hop.address().to_string();
    } else if (is_forbidden(now, watched)) {
      problem = "a firewall of this machine forbids sending to the next hop " + hop.address().to_string();
    }
  }
  if (std::exchange(problem_, problem) != problem)
    problem.empty() ? spdlog::info("there is a route to the next hop again") : spdlog::error("{}", problem);
  return problem_.empty();
}

bool HopWatch::is_forbidden(Instant now, Watched& watched) {
  const bool refused = watched.hop.signs().refused.exchange(false);
  const bool taken = watched.hop.signs().taken.exchange(false);
  watched.refused_since = refused && !taken ? std::min(watched.refused_since, now) : kNever;
  if (now - kForbiddenAfter >= watched.refused_since) watched.forbidden_until = now + kForbiddenFor;
  if (now < watched.forbidden_until && (taken || watched.hop.knock())) watched.forbidden_until = kLongAgo;
  return now < watched.forbidden_until;
}

// The kernel's tables only raise the suspicion, as rules may send datagrams another way than they show. So
// may a knock's. The proof is traffic that waits while none reaches a device. Traffic is dropped from then
// on, so the knocks keep the kernel asking, and find the end.
void HopWatch::look_at_neighbour(Instant now, Watched& watched) {
  using enum NextHop::Sent;
  const NextHop& hop = watched.hop;
  const bool suspected = is_unresolved(hop.source(), hop.address());
  if (suspected && !hop.holds(kKnocks)) hop.knock();
  const bool knock_is_stuck = !hop.has_passed(kKnocks) && suspected && hop.holds(kKnocks);
  if (std::exchange(watched.traced, knock_is_stuck) != knock_is_stuck) hop.trace_traffic(knock_is_stuck);
  // In this order, what is only waiting for its device has left a stamp.
  const bool lost = knock_is_stuck && (hop.signs().unanswered || hop.holds(kTraffic));
  const bool all_is_stuck = knock_is_stuck && !hop.has_passed(kTraffic);
  watched.unresolved_since = all_is_stuck ? std::min(watched.unresolved_since, now) : kNever;
  hop.signs().unanswered = lost && now - kUnansweredAfter >= watched.unresolved_since;
  watched.looking = false;
}

}  // namespace tidegate
