#include "daemon/data_writer.h"

namespace tidegate {
namespace {

constexpr Duration kMtuCheckInterval = 200ms;

}  // namespace

DataWriter::DataWriter(const std::vector<NextHop>& hops)
    : hops_(hops), longest_(hops.size()), queues_(hops.size() * NextHop::kOutlets) {}

void DataWriter::follow_mtu(Instant now) {
  if (now < next_mtu_check_) return;
  next_mtu_check_ = now + kMtuCheckInterval;
  std::ranges::transform(hops_, longest_.begin(), &NextHop::longest_datagram);
}

std::size_t DataWriter::send(std::span<const Datagram> datagrams, Instant deadline) {
  for (const Datagram& datagram : datagrams) {
    const std::size_t index = datagram.onward.hop * NextHop::kOutlets + datagram.onward.outlet;
    if (queues_[index].empty()) in_use_.push_back(index);
    queues_[index].push_back(datagram);
  }
  std::size_t taken = 0;
  for (const std::size_t index : in_use_) {
    taken += send_queue(queues_[index], deadline);
    queues_[index].clear();
  }
  in_use_.clear();
  return taken;
}

std::size_t DataWriter::send_queue(std::span<const Datagram> queue, Instant deadline) {
  std::size_t taken = 0;
  for (auto next = queue.begin(); next != queue.end();) {
    const Onward onward = next->onward;
    for (run_.clear(); next != queue.end() && next->onward.traffic_class == onward.traffic_class; ++next)
      run_.emplace_back(reinterpret_cast<const char*>(next->bytes.data()), next->bytes.size());
    const NextHop& hop = hops_[onward.hop];
    taken += sender_.send({hop.outlet(onward.outlet), hop.address(), onward.traffic_class}, run_, deadline);
  }
  return taken;
}

}  // namespace tidegate
