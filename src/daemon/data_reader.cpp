#include "daemon/data_reader.h"

#include <utility>

#include "absl/hash/hash.h"
#include "net/clock.h"
#include "packet/unfinished.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kSegmentBytes = kBatchSize * UnfinishedPacket::kMostSegmentBytes;

// More than UDP carries, and no power of two, so that the buffers' first lines do not compete in the cache.
constexpr std::size_t kLongestDatagram = 65'536 + 192;

// Linux's default socket buffer holds more than this, so a smaller batch rules out an overflow.
constexpr std::size_t kCrowdedPackets = 12;
constexpr std::size_t kCrowdedBytes = 50'000;

}  // namespace

DataReader::DataReader(const DataSocket& socket)
    : socket_(socket),
      batch_(kBatchSize, kLongestDatagram, DatagramBatch::Headers::kKept),
      segments_(std::make_unique_for_overwrite<std::byte[]>(kSegmentBytes)) {}

std::size_t DataReader::read(std::size_t longest_datagram) {
  const std::size_t count = batch_.read(socket_.inlet).size();
  packets_.resize(0);
  arp_.resize(0);
  segment_room_ = {segments_.get(), kSegmentBytes};
  std::size_t bytes = 0;
  for (std::size_t i = 0; i < count; ++i) {
    const Datagram datagram{batch_.writable(i), onward_of(i)};
    bytes += datagram.bytes.size();
    PacketHeader header;
    const PacketFault fault = parse_vxlan(datagram.bytes, header);
    if (fault == PacketFault::kNone) {
      take_ip(datagram, header, longest_datagram);
    } else if (fault == PacketFault::kArp) {
      take_arp(datagram, header, batch_.sender(i));
    } else {
      ++tally_.malformed;
    }
  }
  tally_.received += count;
  if (count >= kCrowdedPackets || bytes >= kCrowdedBytes) {
    const std::uint32_t before = std::exchange(overflowed_, datagrams_overflowed(socket_.inlet));
    tally_.overflowed += overflowed_ - before;
  }
  return count;
}

Onward DataReader::onward_of(std::size_t index) const {
  const Endpoint& sender = batch_.sender(index);
  const Address host = sender.host();
  const std::size_t flow = absl::Hash<std::pair<Address, std::uint16_t>>{}({host, sender.port()});
  Onward onward{.outlet = static_cast<std::uint8_t>(flow % NextHop::kOutlets),
                .traffic_class = batch_.traffic_class(index)};
  const std::vector<NextHop>& hops = *socket_.next_hops;
  if (hops.size() == 1) return onward;

  // What one next hop sends is for the other, whatever its addresses.
  const bool from_main = host == hops[Onward::kMainHop].address().host();
  const bool from_ingress = host == hops[Onward::kIngressHop].address().host();
  if (from_main == from_ingress) {
    onward.hop = Onward::kByDestination;
  } else if (from_main) {
    onward.hop = Onward::kIngressHop;
  }
  return onward;
}

void DataReader::take_ip(const Datagram& datagram, PacketHeader header, std::size_t longest_datagram) {
  const auto unfinished = UnfinishedPacket::find(datagram.bytes, header, longest_datagram);
  if (!unfinished) return packets_.add(datagram, header);
  ++tally_.finished;
  const std::size_t segments = unfinished->segments();
  if (segments == 1) {
    unfinished->finish();
    return packets_.add(datagram, header);
  }
  for (std::size_t i = 0; i < segments; ++i) {
    const std::span<std::byte> segment = unfinished->write_segment(i, segment_room_, header);
    segment_room_ = segment_room_.subspan(segment.size());
    packets_.add({segment, datagram.onward}, header);
  }
}

void DataReader::take_arp(const Datagram& datagram, const PacketHeader& header, const Endpoint& sender) {
  if (arp_limiter_.admit(local_now(),
                         {sender.host(), sender.port(), source_mac(datagram.bytes), header.source})) {
    arp_.add(datagram, header);
  } else {
    ++tally_.arp_limited;
  }
}

void DataReader::hand_in(NodeCounters& counters) {
  const Tally tally = std::exchange(tally_, {});
  counters.packets_received += tally.received;
  counters.packets_malformed += tally.malformed;
  counters.packets_finished += tally.finished;
  counters.packets_overflowed += tally.overflowed;
  counters.arp_limited += tally.arp_limited;
}

}  // namespace tidegate
