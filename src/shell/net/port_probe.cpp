#include "net/port_probe.h"

#include <sys/socket.h>

#include <algorithm>

#include "net/socket.h"

namespace tidegate {
namespace {

constexpr Duration kGap = 30s;
constexpr std::size_t kMostAtOnce = 32;
constexpr unsigned kFailuresToShow = 4;

}  // namespace

void PortProbe::look(Instant now, const std::map<NodeId, Endpoint>& ports) {
  std::erase_if(ports_, [&](const auto& known) { return !ports.contains(known.first); });
  std::vector<std::pair<Instant, NodeId>> due;
  for (const auto& [node, address] : ports) {
    Port& port = ports_[node];
    if (const Fd attempt = std::exchange(port.attempt, {})) {
      Endpoint peer;
      socklen_t size = sizeof peer;
      port.failures = getpeername(attempt.get(), peer.data(), &size) == 0 ? 0 : port.failures + 1;
      port.next_try = port.failures == 0 ? now + kGap : now;
    }
    if (now >= port.next_try) due.emplace_back(port.next_try, node);
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kMostAtOnce));
  for (const auto& [since, node] : due) {
    const Endpoint& address = ports.at(node);
    const Fd& attempt = ports_[node].attempt = open_socket(address.family(), SOCK_STREAM);
    if (attempt) std::ignore = connect(attempt.get(), address.data(), address.size());
  }
}

std::vector<NodeId> PortProbe::closed() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, port] : ports_) {
    if (port.failures >= kFailuresToShow) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tidegate
