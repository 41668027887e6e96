#include "daemon/relay/path_probe.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "net/route_mtu.h"
#include "net/socket.h"

namespace tidegate {
namespace {

// Traceroute's port: nothing listens there, so no tunnel sees a probe.
constexpr std::uint16_t kProbePort = 33'434;

constexpr Duration kBusyProbeGap = 200ms;
constexpr Duration kIdleProbeGap = 1s;
constexpr Duration kReadGap = 10ms;
constexpr std::size_t kMostScouts = 20;  // So each waits at least a second for its answer.
constexpr std::size_t kMostLinks = 8;

// Linux answers one probe a second, and an answer may be lost.
constexpr Duration kBlockedAfter = 3s;

// Routers limit their ICMP errors. So the more rarely a link has answered, the longer it is believed.
constexpr int kGapsBelieved = 8;
constexpr Duration kLeastBelief = 2s;
constexpr Duration kMostBelief = 60s;
constexpr Duration kRememberedFor = 2 * kMostBelief;

}  // namespace

void PathProbe::drive(Instant now) {
  has_traffic_ |= hop_.signs().taken.load(std::memory_order_relaxed);
  if (now < read_at_ + kReadGap || hop_.address().is_loopback()) return;
  read_at_ = now;
  if (now >= probed_at_ + (is_busy() ? kBusyProbeGap : kIdleProbeGap)) {
    probed_at_ = now;
    follow_traffic(now);
    read_all_answers(now);
    send_probes(now);
    has_traffic_ = false;
  }
  if (!scouts_.empty()) read_answers(now, scouts_.back());
  publish(now);
}

void PathProbe::follow_traffic(Instant now) {
  const std::size_t datagram = hop_.signs().longest.exchange(0);
  if (now >= half_ends_) {
    half_ends_ = now + kLossReach / 2;
    recent_bytes_ = {0, recent_bytes_[0]};
  }
  if (datagram > 0) recent_bytes_[0] = std::max(recent_bytes_[0], datagram + udp_overhead(hop_.address()));
}

void PathProbe::read_answers(Instant now, const Socket& socket) {
  for (std::size_t i = 0; i < kMostLinks; ++i) {
    const std::optional<QueuedError> error = take_queued_error(socket->socket);
    if (!error) return;
    if (!error->is_about_datagram_to(hop_.address().with_port(socket->port))) continue;
    if (error->ee_errno != EMSGSIZE && error->sender.host() == hop_.address().host())
      unanswered_since_ = kNever;
    if (const std::optional<std::size_t> mtu = reported_mtu(*error)) note_link(now, *mtu, socket);
  }
}

void PathProbe::note_link(Instant now, std::size_t mtu, const Socket& socket) {
  NarrowLink& link = links_[mtu];
  // If a link has been given up and only traffic finds it again, its old socket may now take another path.
  if (socket || now >= link.believed_until) link.socket = socket;
  if (link.heard_at == now) return;
  const Duration gap = link.heard_at == kLongAgo ? Duration::zero() : now - link.heard_at;
  link.heard_at = now;
  link.believed_until = now + std::clamp(kGapsBelieved * gap, kLeastBelief, kMostBelief);
}

void PathProbe::read_all_answers(Instant now) {
  std::vector<Socket> sockets(scouts_.begin(), scouts_.end());
  for (const auto& [mtu, link] : links_) {
    if (link.socket) sockets.push_back(link.socket);
  }
  for (const Socket& socket : sockets) read_answers(now, socket);
  if (const std::size_t mtu = hop_.signs().reported_mtu.exchange(NextHop::kNoMtu); mtu != NextHop::kNoMtu)
    note_link(now, mtu, nullptr);

  std::erase_if(links_, [&](const auto& entry) { return now >= entry.second.heard_at + kRememberedFor; });
  while (links_.size() > kMostLinks)
    links_.erase(
        std::ranges::min_element(links_, {}, [](const auto& entry) { return entry.second.heard_at; }));
}

// Each link gets the size that would be sent without it. So one that has widened only in part tells its new
// MTU before the old one is forgotten. Scouts stay too long for a link that only traffic has found, so that
// one of them finds it too.
void PathProbe::send_probes(Instant now) {
  std::size_t size = hop_.route_mtu().value_or(NextHop::kNoMtu);
  if (size >= UINT16_MAX) return;  // There is no route, or the next hop is on this machine.
  bool has_missed_link = false;
  for (const auto& [mtu, link] : std::views::reverse(links_)) {
    if (mtu >= size || now >= link.believed_until) continue;
    has_missed_link = !link.socket;
    if (has_missed_link) continue;
    send_probe(*link.socket, size);
    size = mtu;
  }
  const std::optional<Endpoint> source = sources_.next(now, hop_.address());
  if (!source) return;
  send_scout(*source, kProbePort, size);
  unanswered_since_ = std::min(unanswered_since_, now);
  // A link that only traffic has found would be forgotten before the next hop's silence shows a firewall.
  if (has_missed_link || (is_busy() && now - unanswered_since_ > kBlockedAfter))
    send_scout(*source, hop_.address().port(), size);
}

void PathProbe::send_scout(const Endpoint& source, std::uint16_t port, std::size_t ip_bytes) {
  Fd socket = open_udp_sender(source);
  if (!socket || !forbid_fragments(socket, source.family()) || !report_send_errors(socket, source.family()))
    return;
  scouts_.push_back(std::make_shared<const Flow>(Flow{std::move(socket), port}));
  send_probe(*scouts_.back(), ip_bytes);
  if (scouts_.size() > kMostScouts) scouts_.pop_front();
}

// Zeros are no valid VXLAN header, so a tunnel drops them.
void PathProbe::send_probe(const Flow& flow, std::size_t ip_bytes) const {
  const Endpoint to = hop_.address().with_port(flow.port);
  const std::vector<std::byte> zeros(ip_bytes - std::min(ip_bytes, udp_overhead(to)));
  std::ignore = sendto(flow.socket.get(), zeros.data(), zeros.size(), 0, to.data(), to.size());
}

void PathProbe::publish(Instant now) {
  const auto narrowest =
      std::ranges::find_if(links_, [&](const auto& entry) { return now < entry.second.believed_until; });
  const std::size_t mtu = narrowest == links_.end() ? NextHop::kNoMtu : narrowest->first;
  if (hop_.signs().path_mtu == mtu) return;
  follow_traffic(now);
  has_lost_ |= mtu < std::min(hop_.signs().path_mtu.exchange(mtu), std::ranges::max(recent_bytes_));
  if (mtu == NextHop::kNoMtu) {
    spdlog::info("the path to the next hop {} has the MTU of its route again", hop_.address().to_string());
  } else {
    spdlog::warn("a link on the way to the next hop {} has an MTU of only {}", hop_.address().to_string(),
                 mtu);
  }
}

}  // namespace tidegate
