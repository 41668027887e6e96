#include "daemon/data_port.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "net/clock.h"
#include "net/event_loop.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kLongestDatagram = 9216;  // A 9,000-byte packet and its headers.
constexpr int kSocketBufferBytes = 4 << 20;
constexpr std::size_t kMaxHeldBytes = std::size_t{32} << 20;

// Even the smallest socket buffer holds more than this, so a shorter batch rules out an overflow.
constexpr std::size_t kCrowdedBatch = 4;

}  // namespace

absl::StatusOr<std::unique_ptr<DataPort>> DataPort::open(const RegionFile::Server& entry, PortUse use,
                                                         ServerHost& host) {
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(entry.data));
  TIDEGATE_ASSIGN(const Endpoint next_hop, Endpoint::resolve(entry.next_hop));
  if (listen == next_hop) return absl::InvalidArgumentError("the next hop is this server's own data port");
  TIDEGATE_ASSIGN(Fd inlet, bind_udp(listen, use));
  if (const int granted = enlarge_buffers(inlet, kSocketBufferBytes); granted < kSocketBufferBytes) {
    spdlog::warn("the data socket holds only {} bytes; raise net.core.rmem_max and wmem_max to {}", granted,
                 kSocketBufferBytes);
  }
  Fd outlet;
  if (listen.family() != next_hop.family() || (listen.is_loopback() && !next_hop.is_loopback())) {
    outlet = open_socket(next_hop.family(), SOCK_DGRAM);
    if (!outlet) return errno_status("cannot open a socket for " + next_hop.to_string());
    enlarge_buffers(outlet, kSocketBufferBytes);
  }
  spdlog::info("forwarding from {} to {}", listen.to_string(), next_hop.to_string());
  return std::make_unique<DataPort>(std::move(inlet), std::move(outlet), next_hop, host);
}

DataPort::DataPort(Fd inlet, Fd outlet, const Endpoint& next_hop, ServerHost& host)
    : loop_(host.loop()),
      node_(host.node()),
      counters_(host.counters()),
      inlet_(std::move(inlet)),
      outlet_(std::move(outlet)),
      batch_(kBatchSize, kLongestDatagram),
      sender_(outlet_ ? outlet_ : inlet_, next_hop) {
  watch();
}

void DataPort::watch() {
  loop_.watch(inlet_, EventLoop::Lane::kUrgent, [this] { serve(); });
}

void DataPort::serve() {
  Instant turn_end = kNever;
  Instant now;
  do {
    parse(batch_.read(inlet_));
    now = local_now();
    turn_end = std::min(turn_end, now + kTurnLength);
    release(now);
    admit(now);
    send();
  } while (batch_.was_full() && now < turn_end);

  if (backlogged_ == batch_.was_full()) return;
  backlogged_ = batch_.was_full();
  if (backlogged_) {
    loop_.forget(inlet_);
  } else {
    watch();
  }
}

void DataPort::send_released() {
  release(local_now());
  send();
}

void DataPort::parse(std::span<const std::string_view> datagrams) {
  datagrams_.clear();
  headers_.clear();
  for (const std::string_view datagram : datagrams) {
    PacketHeader header;
    if (parse_vxlan(std::as_bytes(std::span(datagram)), header) != PacketFault::kNone) continue;
    datagrams_.push_back(datagram);
    headers_.push_back(header);
  }
  counters_.packets_received += datagrams.size();
  counters_.packets_malformed += datagrams.size() - datagrams_.size();
  if (datagrams.size() >= kCrowdedBatch) {
    const std::uint32_t before = std::exchange(overflowed_, datagrams_overflowed(inlet_));
    counters_.packets_overflowed += overflowed_ - before;
  }
}

void DataPort::admit(Instant now) {
  decisions_.resize(headers_.size());
  node_.admit(now, headers_, decisions_);
  for (std::size_t i = 0; i < decisions_.size(); ++i) {
    if (decisions_[i].verdict == Verdict::kForward) outgoing_.push_back(datagrams_[i]);
    if (decisions_[i].verdict == Verdict::kHold) hold(decisions_[i].ticket, datagrams_[i]);
  }
}

void DataPort::hold(Ticket ticket, std::string_view datagram) {
  if (ticket >= held_.size()) held_.resize(ticket + 1);
  if (held_bytes_ + datagram.size() > kMaxHeldBytes) return;
  held_[ticket] = datagram;
  held_bytes_ += datagram.size();
}

void DataPort::release(Instant now) {
  released_.clear();
  node_.release(now, released_);
  for (const Decision& decision : released_) {
    std::string datagram = std::exchange(held_[decision.ticket], {});
    held_bytes_ -= datagram.size();
    if (decision.verdict != Verdict::kForward) continue;
    if (datagram.empty()) {
      ++counters_.packets_cancelled;
    } else {
      leaving_.push_back(std::move(datagram));
    }
  }
  outgoing_.assign(leaving_.begin(), leaving_.end());
}

void DataPort::send() {
  if (outgoing_.empty() && released_.empty()) return;
  const std::size_t taken = sender_.send(outgoing_, node_.send_deadline());
  node_.sent(local_now());
  counters_.packets_forwarded += taken;
  counters_.packets_cancelled += outgoing_.size() - taken;
  leaving_.clear();
}

}  // namespace tidegate
