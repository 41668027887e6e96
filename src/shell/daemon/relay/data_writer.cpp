#include "daemon/relay/data_writer.h"

#include <utility>

namespace tidegate {
namespace {

[[nodiscard]] std::string_view view_of(const Datagram& datagram) {
  return {reinterpret_cast<const char*>(datagram.bytes.data()), datagram.bytes.size()};
}

[[nodiscard]] std::size_t queue_of(const Datagram& datagram) {
  return datagram.onward.hop * NextHop::kOutlets + datagram.onward.outlet;
}

// Threads share the flag, so it is written only when it changes.
void set_flag(std::atomic<bool>& flag) {
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
}

void note_taken(NextHop::Signs& signs, const Datagram& datagram) {
  if (signs.taken.load(std::memory_order_relaxed)) return;
  signs.looks = {datagram.onward.outlet, datagram.onward.traffic_class, network_of(datagram.bytes)};
  set_flag(signs.taken);
}

}  // namespace

DataWriter::DataWriter(const std::vector<NextHop>& hops)
    : hops_(hops), longest_(hops.size()), routed_(hops.size()), queues_(hops.size() * NextHop::kOutlets) {}

void DataWriter::follow_mtu(Instant now) {
  if (now < next_mtu_check_) return;
  next_mtu_check_ = now + NextHop::kRouteCheckGap;
  for (std::size_t hop = 0; hop < hops_.size(); ++hop) {
    const std::optional<std::size_t> longest = hops_[hop].longest_datagram();
    routed_[hop] = longest.has_value();
    longest_[hop] = longest.value_or(UINT16_MAX);
  }
}

std::size_t DataWriter::send(std::span<const Datagram> datagrams, Instant deadline, OwnDeadline own_deadline,
                             TimelySender::Revoked revoked) {
  static_assert(2 * NextHop::kOutlets <= kNoQueue);
  unsent_.clear();
  const auto differ = [](const Datagram& one, const Datagram& other) {
    return queue_of(one) != queue_of(other);
  };
  if (std::ranges::adjacent_find(datagrams, differ) == datagrams.end())
    return send_in_order(datagrams, deadline, own_deadline, revoked);

  std::size_t taken = 0;
  const auto flush = [&](std::size_t index) {
    taken += send_in_order(queues_[index], deadline, own_deadline, revoked);
    queues_[index].clear();
  };
  for (const Datagram& datagram : datagrams) {
    const std::size_t index = queue_of(datagram);
    // A flow whose outer source port has changed must not overtake itself through another outlet.
    const std::uint16_t flow = flows_.emplace_back(inner_flow_hash(datagram.bytes));
    const std::uint8_t earlier = std::exchange(queue_of_flow_[flow], index);
    if (earlier != index && earlier != kNoQueue) flush(earlier);
    if (queues_[index].empty()) in_use_.push_back(index);
    queues_[index].push_back(datagram);
  }
  for (const std::size_t index : in_use_) flush(index);
  for (const std::uint16_t flow : flows_) queue_of_flow_[flow] = kNoQueue;
  in_use_.clear();
  flows_.clear();
  return taken;
}

// All have the same hop and outlet.
std::size_t DataWriter::send_in_order(std::span<const Datagram> queue, Instant deadline,
                                      OwnDeadline own_deadline, TimelySender::Revoked revoked) {
  std::size_t taken = 0;
  for (auto next = queue.begin(); next != queue.end();) {
    const Onward onward = next->onward;
    for (run_.clear(); next != queue.end() && next->onward.traffic_class == onward.traffic_class; ++next)
      run_.push_back(view_of(*next));
    const NextHop& hop = hops_[onward.hop];
    const Endpoint to = hop.address();
    const TimelySender::Path path{hop.outlet(onward.outlet), to, onward.traffic_class};
    const std::size_t sent = sender_.send(path, run_, deadline, revoked);
    taken += sent;
    if (!sender_.refused().empty()) set_flag(hop.signs().refused);
    const std::span run = std::span(queue.begin(), next).last(run_.size());
    if (sent > 0) note_taken(hop.signs(), run.front());
    for (const std::size_t place : sender_.refused()) unsent_.push_back(run[place]);
    for (const Datagram& late : run.last(sender_.late())) {
      const Instant own = own_deadline(late);
      if (own != kLongAgo && sender_.send(path, std::array{view_of(late)}, own) == 1) {
        ++taken;
      } else {
        unsent_.push_back(late);
      }
    }
  }
  return taken;
}

}  // namespace tidegate
