#include "daemon/relay/hop_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

namespace tidegate {
namespace {

// The kernel asks once a second, and one question may be lost.
constexpr Duration kUnansweredAfter = 2s;

// A busy device always holds some datagrams, and tracing them has a cost.
constexpr Duration kTrustedFor = 2s;

constexpr Duration kForbiddenAfter = 1s;

// A firewall may forbid a knock and pass real traffic, so that gets another try after this long.
constexpr Duration kForbiddenFor = 30s;

}  // namespace

HopWatch::HopWatch(const std::vector<NextHop>& hops) : drop_watch_(hops) {
  for (const NextHop& hop : hops) hops_.push_back({hop});
}

bool HopWatch::can_send(Instant now) {
  for (Watched& watched : hops_) {
    watched.probe.drive(now);
    if (watched.probe.take_loss()) loss_reach_ = PathProbe::kLossReach;
  }
  if (now < next_check_) return problem_.empty();
  next_check_ = now + NextHop::kRouteCheckGap;
  std::string problem;
  for (Watched& watched : hops_) {
    const NextHop& hop = watched.hop;
    hop.follow_interface();
    hop.follow_route();
    hop.follow_carrier();
    watched.dead_ends.follow(now);
    judge_drops(now, watched);
    hop.signs().unanswered = !hop.address().is_loopback() && is_stuck(now, watched);
    if (!hop.longest_datagram()) {
      problem =
          "there is no route to the next hop " + hop.address().to_string() + ", or the data address is gone";
    } else if (hop.signs().unanswered) {
      problem =
          "nobody answers ARP or neighbour discovery on the way to the next hop " + hop.address().to_string();
    } else if (is_forbidden(now, watched)) {
      problem = "a firewall, routing rule or device of this machine refuses all that is for the next hop " +
                hop.address().to_string();
    }
  }
  if (std::exchange(problem_, problem) != problem)
    problem.empty() ? spdlog::info("there is a route to the next hop again") : spdlog::error("{}", problem);
  return problem_.empty();
}

// A queue also counts the datagrams that it refuses, and those are not billed.
void HopWatch::judge_drops(Instant now, Watched& watched) {
  NextHop::Signs& signs = watched.hop.signs();
  if (signs.unproved.exchange(false)) watched.unproved_at = now;
  if (signs.refused) watched.refused_at = now;
  const Instant dropped_at = signs.dropped_at;
  if (std::exchange(watched.dropped_at, dropped_at) == dropped_at) return;
  const Instant since = dropped_at - 2 * DropWatch::kGap;
  if (watched.unproved_at > since && watched.refused_at <= since)
    loss_reach_ = std::max(loss_reach_, now - since);
}

bool HopWatch::is_forbidden(Instant now, Watched& watched) {
  const bool refused = watched.hop.signs().refused.exchange(false);
  const bool taken = watched.hop.signs().taken.exchange(false);
  if (taken) taken_at_ = now;
  watched.refused_since = refused && !taken ? std::min(watched.refused_since, now) : kNever;
  if (now - kForbiddenAfter >= watched.refused_since) watched.forbidden_until = now + kForbiddenFor;
  if (now < watched.forbidden_until &&
      (taken || watched.hop.knock(/*may_be_full=*/now < taken_at_ + kForbiddenAfter)))
    watched.forbidden_until = kLongAgo;
  return now < watched.forbidden_until;
}

// It goes by the outlets alone, as rules may send their datagrams another way than any table or stand-in
// shows. They are stuck if some wait, and none reaches a device. Traffic is dropped then, so knocks keep the
// kernel asking, and find the end.
bool HopWatch::is_stuck(Instant now, Watched& watched) {
  const NextHop& hop = watched.hop;
  // This empties the error queues, so that an idle outlet keeps no stale ICMP errors.
  if (watched.stuck_since == kNever) std::ignore = hop.has_passed();
  if (now < watched.trusted_until) return false;
  const bool had_passed =
      watched.knocking && hop.has_passed();  // Errors leave no room for stamps until read.
  if (hop.signs().unanswered) hop.knock_like_traffic();
  if (watched.knocking) hop.knock_on_every_path();  // Last, so that the kernel asks in the link's name.
  const bool traced = watched.stuck_since != kNever;
  // In this order, one that only waits for its device has left a stamp.
  const bool holds = hop.holds_datagrams();
  const bool passed = holds && (hop.has_passed() || had_passed) && traced;
  const bool stuck = holds && !passed;
  if (stuck != traced && !hop.trace(stuck) && stuck) return false;
  if (passed) watched.trusted_until = now + kTrustedFor;
  watched.stuck_since = stuck ? std::min(watched.stuck_since, now) : kNever;
  return std::exchange(watched.knocking, stuck && traced) && now - kUnansweredAfter >= watched.stuck_since;
}

}  // namespace tidegate
