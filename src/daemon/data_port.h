#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "daemon/server_host.h"
#include "net/datagram_batch.h"
#include "net/socket.h"
#include "net/timely_sender.h"
#include "packet/header.h"

namespace tidegate {

// A server's packet path: reads VXLAN datagrams, asks the node about each, and sends, keeps or drops them.
class DataPort {
 public:
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<DataPort>> open(const RegionFile::Server& entry,
                                                                      PortUse use, ServerHost& host);
  DataPort(Fd inlet, Fd outlet, const Endpoint& next_hop, ServerHost& host);

  // The host's loop calls serve() unless the port is backlogged. Then the caller must, in every round: a
  // socket that epoll watches takes a contended lock for each packet in and out.
  [[nodiscard]] bool backlogged() const { return backlogged_; }

  // Handles what is waiting in the socket, for one turn at most. A packet is policed as of when it is read,
  // however long ago it arrived.
  void serve();

  // Sends the held packets that the node has released.
  void send_released();

 private:
  void watch();
  void parse(std::span<const std::string_view> datagrams);
  void admit(Instant now);
  void hold(Ticket ticket, std::string_view datagram);
  void release(Instant now);
  void send();

  EventLoop& loop_;
  ServerNode& node_;
  NodeCounters& counters_;
  Fd inlet_;
  Fd outlet_;  // Open only if the inlet cannot reach the next hop.
  DatagramBatch batch_;
  TimelySender sender_;
  bool backlogged_ = false;
  std::uint32_t overflowed_ = 0;  // The kernel's count when it was last read.

  std::vector<std::string> held_;  // By ticket. Empty if there was no room to keep the packet.
  std::size_t held_bytes_ = 0;

  // The batch in hand.
  std::vector<std::string_view> datagrams_;
  std::vector<PacketHeader> headers_;
  std::vector<Decision> decisions_;
  std::vector<Decision> released_;
  std::vector<std::string> leaving_;  // Released packets, whose tickets may already be in use again.
  std::vector<std::string_view> outgoing_;
};

}  // namespace tidegate
