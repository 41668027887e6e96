#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "daemon/packet_counters.h"
#include "daemon/relay/data_socket.h"
#include "daemon/relay/packet_batch.h"
#include "daemon/relay/shedder.h"
#include "daemon/relay/socket_backlog.h"
#include "net/datagram_batch.h"
#include "node/neighbour_gate.h"
#include "packet/offload_memory.h"

namespace tidegate {

// Reads a data socket, and makes of each batch the packets that a wire would have carried. It needs no node.
class DataReader {
 public:
  explicit DataReader(const DataSocket& socket);

  // Returns how many datagrams were waiting. Unfinished TCP packets are cut to fit `longest_datagram`.
  std::size_t read(std::size_t longest_datagram);
  [[nodiscard]] bool was_full() const { return was_full_; }
  [[nodiscard]] const SocketBacklog& backlog() const { return backlog_; }
  [[nodiscard]] Duration backlog_age() const { return backlog_age_; }  // 0 if it has read all.
  [[nodiscard]] Shedder::Socket socket_state() const;

  // On any one thread at a time. If the kernel refuses them, it returns false and leaves none.
  bool set_rules(std::span<const ShedRule> rules);

  // No datagram was waiting at that time.
  void note_empty(Instant time) { empty_at_ = time; }

  // Valid until the next read.
  [[nodiscard]] PacketBatch& packets() { return packets_; }
  [[nodiscard]] PacketBatch& discovery() { return discovery_; }  // ARP and IPv6 neighbour discovery.
  [[nodiscard]] std::span<const TunnelSource> discovery_sources() const { return discovery_sources_; }

  // The outer source of one of packets() that is longer than read() was told fits. Null for a piece that was
  // cut.
  [[nodiscard]] const Endpoint* sender_of_long(const Datagram& datagram) const;

  // Adds what it has counted since the last call.
  void hand_in(PacketCounters& counters);

 private:
  struct Tally {
    std::uint64_t received = 0;
    std::uint64_t malformed = 0;
    std::uint64_t finished = 0;
    std::uint64_t unfinishable = 0;
  };

  std::size_t take_chunk(DatagramBatch& chunk, std::size_t longest_datagram);
  [[nodiscard]] Duration newest_age() const;  // Of this read's packets.
  void follow_backlog();
  [[nodiscard]] Onward onward_of(const Endpoint& sender, std::uint8_t traffic_class);
  void take_ip(const Datagram& datagram, PacketHeader header, std::size_t longest_datagram);
  void take_discovery(const Datagram& datagram, const PacketHeader& header, const Endpoint& sender);

  const DataSocket& socket_;
  std::deque<DatagramBatch> chunks_;  // One for each system call of a read.
  bool was_full_ = false;
  Duration backlog_age_{};
  Instant empty_at_;
  std::size_t capacity_;  // Of the socket, unless the backlog limits it.
  SocketBacklog backlog_;
  bool has_warned_ = false;
  std::size_t bytes_ = 0;                   // Of this read.
  std::bitset<NextHop::kOutlets> outlets_;  // Likewise.
  OffloadMemory offloads_;
  PacketBatch packets_;
  PacketBatch discovery_;
  std::vector<TunnelSource> discovery_sources_;
  absl::flat_hash_map<const std::byte*, Endpoint> long_senders_;  // By the start of the datagram.
  std::unique_ptr<std::byte[]> segments_;  // Uninitialised, so only the pages that are used take memory.
  std::span<std::byte> segment_room_;      // The part that this batch has left.
  Tally tally_;
};

}  // namespace tidegate
