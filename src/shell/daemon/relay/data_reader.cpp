#include "daemon/relay/data_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "absl/hash/hash.h"
#include "net/clock.h"
#include "packet/unfinished.h"
#include "packet/vxlan.h"
#include "policy/tuning.h"

namespace tidegate {
namespace {

constexpr std::size_t kChunkSize = 64;

// Each outlet takes a system call and a trip through the stack of its own. So a backlog is read on until
// there is a chunk for each outlet, or this much. But a thread that is late reads one chunk at a time, or its
// asks, tokens and heartbeats would wait for the whole batch.
constexpr std::size_t kEnoughPackets = 512;
constexpr std::size_t kEnoughBytes = std::size_t{2} << 20;

// Linux hands over this much BIG TCP at once, inside a tunnel too.
constexpr std::size_t kLongestDatagram = std::size_t{512} << 10;

// Only the last chunk can take a read beyond kEnoughBytes.
constexpr std::size_t kSegmentBytes =
    (kEnoughBytes + kChunkSize * kLongestDatagram) * UnfinishedPacket::kMostGrowth;

// The kernel dates a datagram by the wall clock. One that seems to have come while the socket was still empty
// shows only that this clock has been stepped since.
std::uint16_t unread_ms(Duration age, Duration since_empty) {
  if (age < 0s || age > since_empty + tuning::kTimerSlack) return 0;
  return static_cast<std::uint16_t>(std::min<Duration::rep>(age / 1ms, UINT16_MAX));
}

}  // namespace

DataReader::DataReader(const DataSocket& socket)
    : socket_(socket),
      empty_at_(local_now()),
      capacity_(receive_buffer_of(socket.inlet).capacity),
      segments_(std::make_unique_for_overwrite<std::byte[]>(kSegmentBytes)) {}

std::size_t DataReader::read(std::size_t longest_datagram) {
  packets_.resize(0);
  discovery_.resize(0);
  discovery_sources_.clear();
  long_senders_.clear();
  segment_room_ = {segments_.get(), kSegmentBytes};
  bytes_ = 0;
  outlets_.reset();
  std::size_t count = 0;
  do {
    const std::size_t chunk = count / kChunkSize;
    if (chunk == chunks_.size())
      chunks_.emplace_back(kChunkSize, kLongestDatagram, DatagramBatch::Headers::kKept);
    count += take_chunk(chunks_[chunk], longest_datagram);
  } while (was_full_ && count < std::min(kChunkSize * outlets_.count(), kEnoughPackets) &&
           bytes_ < kEnoughBytes && newest_age() <= tuning::kTimerSlack);

  tally_.received += count;
  follow_backlog();
  return count;
}

Duration DataReader::newest_age() const {
  return packets_.headers.empty() ? 0ms : packets_.headers.back().unread_ms * 1ms;
}

Shedder::Socket DataReader::socket_state() const {
  return {backlog_.is_behind(), backlog_age(), datagrams_overflowed(socket_.inlet)};
}

// Rules that cannot be replaced would go on dropping what no longer needs it.
bool DataReader::set_rules(std::span<const ShedRule> rules) {
  *socket_.filtered_until = kNever;
  if (!rules.empty() && set_shed_rules(socket_.inlet, rules)) return true;
  std::ignore = set_shed_rules(socket_.inlet, {});
  *socket_.filtered_until = local_now();
  return rules.empty();
}

void DataReader::follow_backlog() {
  backlog_age_ = was_full_ ? newest_age() : 0ms;
  const std::size_t limit = backlog_.limit();
  was_full_ ? backlog_.note_read(local_now(), newest_age(), receive_buffer_of(socket_.inlet).used, capacity_)
            : backlog_.note_empty();
  if (backlog_.limit() != limit) resize_receive_buffer(socket_.inlet, std::min(backlog_.limit(), capacity_));
}

std::size_t DataReader::take_chunk(DatagramBatch& chunk, std::size_t longest_datagram) {
  const Instant began = local_now();
  const std::size_t count = chunk.read(socket_.inlet).size();
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  const Duration since_empty = local_now() - empty_at_;
  was_full_ = chunk.was_full();
  if (!was_full_) note_empty(began);
  Onward onward;
  for (std::size_t i = 0; i < count; ++i) {
    if (i == 0 || chunk.sender(i) != chunk.sender(i - 1) || chunk.traffic_class(i) != onward.traffic_class)
      onward = onward_of(chunk.sender(i), chunk.traffic_class(i));
    const Datagram datagram{chunk.writable(i), onward};
    bytes_ += datagram.bytes.size();
    outlets_.set(datagram.onward.outlet);
    PacketHeader header;
    const PacketFault fault = parse_vxlan(datagram.bytes, header);
    header.unread_ms = unread_ms(wall - chunk.arrival_time(i).value_or(wall), since_empty);
    if (fault == PacketFault::kNone && !is_neighbour_discovery(datagram.bytes, header)) {
      if (datagram.bytes.size() > longest_datagram) long_senders_[datagram.bytes.data()] = chunk.sender(i);
      take_ip(datagram, header, longest_datagram);
    } else if (fault == PacketFault::kNone || fault == PacketFault::kArp) {
      take_discovery(datagram, header, chunk.sender(i));
    } else {
      ++tally_.malformed;
    }
  }
  return count;
}

Onward DataReader::onward_of(const Endpoint& sender, std::uint8_t traffic_class) {
  const Address host = sender.host();
  const std::size_t flow = absl::Hash<std::pair<Address, std::uint16_t>>{}({host, sender.port()});
  Onward onward{.outlet = static_cast<std::uint8_t>(flow % NextHop::kOutlets),
                .traffic_class = traffic_class};
  const std::vector<NextHop>& hops = *socket_.next_hops;
  if (hops.size() == 1) return onward;

  // What one next hop sends is for the other, whatever its addresses.
  const bool from_main = host == hops[Onward::kMainHop].address().host();
  const bool from_ingress = host == hops[Onward::kIngressHop].address().host();
  if (!from_main && !from_ingress && !std::exchange(has_warned_, true)) {
    spdlog::warn(
        "{} is neither next hop, so what it sends to no member goes to next_hop; if it is a side's, give its "
        "tunnel that side's address as `local`",
        to_string(host));
  }
  if (from_main == from_ingress) {
    onward.hop = Onward::kByDestination;
  } else if (from_main) {
    onward.hop = Onward::kIngressHop;
  }
  return onward;
}

void DataReader::take_ip(const Datagram& datagram, PacketHeader header, std::size_t longest_datagram) {
  const auto unfinished = offloads_.find(datagram.bytes, header, longest_datagram, socket_.inner_mtu);
  if (!unfinished) return packets_.add(datagram, header);
  if (!unfinished->can_be_finished()) {
    ++tally_.unfinishable;
    return packets_.add(datagram, header);
  }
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

void DataReader::take_discovery(const Datagram& datagram, const PacketHeader& header,
                                const Endpoint& sender) {
  discovery_.add(datagram, header);
  discovery_sources_.push_back({sender.host(), sender.port()});
}

const Endpoint* DataReader::sender_of_long(const Datagram& datagram) const {
  const auto found = long_senders_.find(datagram.bytes.data());
  return found == long_senders_.end() ? nullptr : &found->second;
}

void DataReader::hand_in(PacketCounters& counters) {
  const Tally tally = std::exchange(tally_, {});
  counters.received.add(tally.received);
  counters.malformed.add(tally.malformed);
  counters.finished.add(tally.finished);
  counters.unfinishable.add(tally.unfinishable);
}

}  // namespace tidegate
