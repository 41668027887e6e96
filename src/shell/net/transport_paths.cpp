// The part of the Transport that chooses between two networks.
#include "net/clock.h"
#include "net/transport.h"

namespace tidegate {
namespace {

constexpr std::size_t kUdpHeaderBytes = 8;
constexpr std::size_t kPaddingsOverhead = 4;  // Its tag and its length, and a longer length of the check.

std::size_t ip_header_bytes(const Endpoint& to) { return to.family() == AF_INET ? 20 : 40; }

}  // namespace

std::optional<Routes::Route> Transport::route_to(Instant now, NodeId node) const {
  std::optional<Routes::Route> route = routes_.find(now, node);
  if (route && route->second && (!options_.second || options_.second->family() != route->second->family()))
    route->second.reset();
  return route;
}

Paths::Choice Transport::choose_path(Instant now, NodeId to, const Routes::Route& route,
                                     const wire::Envelope& message) {
  if (!route.second || to == options_.self) return {.is_blind = false};
  if (message.has_path_check()) return {.datagrams = message.path_check().is_on_second(), .is_blind = false};
  if (trunk_ == nullptr) {
    paths_.note_sent(now, to, message);
    return paths_.choice(to);
  }
  if (Paths::is_repeat(message))
    trunk_->loop_.post([trunk = trunk_, to] { trunk->paths_.suspect(local_now(), to); });
  const auto found = briefing_->choices.find(to);
  return found == briefing_->choices.end() ? Paths::Choice{} : found->second;
}

void Transport::send_datagram(std::size_t network, NodeId to, const Routes::Route& route, std::string frame) {
  if (options_.second && options_.faults != nullptr && options_.faults->is_cut_on(network, options_.self, to))
    return;
  const Endpoint& address = network == 0 ? route.address : *route.second;
  counters_.bytes_sent += ip_header_bytes(address) + kUdpHeaderBytes + frame.size();
  network == 0 ? queue_datagram(address, std::move(frame)) : second_sender_.add(address, std::move(frame));
}

// A network's faults come before the opening, or the copy on the other network would pass for a repeat.
bool Transport::crosses_at_once(std::string_view datagram, Instant now, std::size_t network) {
  if (!options_.second || options_.faults == nullptr || datagram.size() < kFrameOverhead) return true;
  const NodeId sender = FrameHeader::read(datagram).sender;
  if (Frame{sender, datagram.substr(kHeaderBytes)}.is_reminder()) return true;
  const std::optional<Duration> delay = options_.faults->cross_on(network, sender, options_.self, random_);
  if (delay > 0ns && !unopened_.push(now + *delay, {sender, datagram})) ++counters_.messages_shed;
  return delay == 0ns;
}

void Transport::probe_idle_ports(Instant now) {
  std::map<NodeId, Endpoint> ports;
  for (const auto& [peer, path] : paths_.choices()) {
    const std::optional<Endpoint> second = route_to(now, peer).value_or(Routes::Route{}).second;
    const bool talks_by_stream = peer.role == Role::kAllocator || options_.self.role == Role::kAllocator;
    if (second && talks_by_stream && !path.is_blind && routes_.heard_for(now, peer) > 0s)
      ports[peer] = *second;
  }
  idle_ports_.look(now, ports);
}

std::vector<NodeId> Transport::failing_paths(Instant now, std::size_t network) const {
  std::vector<NodeId> peers;
  std::ranges::set_union(paths_.failing(now, network),
                         network == 1 ? idle_ports_.closed() : stream_sender_.detoured(now),
                         std::back_inserter(peers));
  return peers;
}

void Transport::send_path_check(NodeId to, const wire::PathCheck& check) {
  if (const std::optional<Routes::Route> route = route_to(local_now(), to); !route || !route->second) return;
  wire::Envelope message;
  *message.mutable_path_check() = check;
  for (std::size_t i = 0; i < kNetworks && !check.is_answer(); ++i)
    message.mutable_path_check()->add_addresses(address(i).to_string());
  if (Paths::is_long(check)) {
    message.mutable_path_check()->clear_padding();
    message.mutable_path_check()->set_padding(
        std::string(kLongestDatagramPayload - kPaddingsOverhead - message.ByteSizeLong(), '\0'));
  }
  transmit(to, message);
}

void Transport::on_path_check(NodeId from, const wire::PathCheck& check) {
  const Instant now = local_now();
  if (!options_.second) {
    wire::Envelope answer;
    answer.mutable_path_check()->set_is_answer(true);
    answer.mutable_path_check()->add_addresses(address().to_string());
    if (!check.is_answer()) transmit(from, answer);
    return;
  }
  if (!check.addresses().empty()) {
    std::array<std::optional<Endpoint>, kNetworks> named;
    for (int i = 0; i < std::min<int>(check.addresses_size(), kNetworks); ++i) {
      if (const auto address = Endpoint::parse(check.addresses(i)); address.ok()) named.at(i) = *address;
    }
    if (!named[0] || !routes_.hear_pair(now, from, *named[0], named[1], !check.is_on_second())) return;
  }
  const std::optional<Routes::Route> route = route_to(now, from);
  route && route->second ? paths_.on_check(now, from, check) : paths_.forget(from);
}

}  // namespace tidegate
