#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "daemon/data_reader.h"
#include "daemon/data_writer.h"
#include "daemon/node_turns.h"
#include "daemon/read_pacer.h"
#include "daemon/server_host.h"
#include "enforce/flight.h"

namespace tidegate {

// The packets that a node holds. Whoever has the node may use them.
struct HeldDatagrams {
  struct Copy {
    std::vector<std::byte> bytes;  // Empty if there was no room to keep the packet.
    Onward onward;
  };

  std::vector<Copy> by_ticket;
  std::size_t bytes = 0;
};

// One thread's packet path: reads VXLAN datagrams, asks the node about each, and sends, keeps or drops them.
// A packet is policed as of when it is read, however long ago it arrived. It belongs to the thread that
// constructs it.
class DataPort {
 public:
  DataPort(const DataSocket& socket, HeldDatagrams& held, ServerHost& host);

  // When to serve the socket again; kNever if that should wait until it is readable.
  [[nodiscard]] Instant next_read() const { return reader_.was_full() ? kLongAgo : pacer_.next_read(); }
  void note_oversleep(Duration by) { pacer_.note_oversleep(by); }

  // For the thread that has the node to itself: handles what is waiting in the socket, for kTurnLength at
  // most.
  void serve();

  // Likewise: sends the held packets that the node has released. Returns the time afterwards.
  Instant send_released(Instant now);

  // For a thread that shares the node: handles one batch. It calls `changed` at the end of each turn.
  void serve_batch(NodeTurns& turns, const std::function<void()>& changed);

 private:
  Instant read();  // Returns the time afterwards, as does send().
  void admit(Instant now);
  void choose_hops(PacketBatch& batch);
  void pass_arp(Instant now);
  void drop_too_big(Instant now);
  void pass(Datagram datagram, Verdict verdict);
  void hold(Ticket ticket, const Datagram& datagram);
  void release(Instant now);
  Instant send(Instant now);
  void finish(Instant now, std::size_t taken);

  ServerNode& node_;
  NodeCounters& counters_;
  HeldDatagrams& held_;
  bool has_two_hops_;
  DataReader reader_;
  DataWriter writer_;
  ReadPacer pacer_;

  // The batch in hand.
  std::size_t received_ = 0;  // With the malformed.
  std::vector<Charge> groups_;
  std::vector<PacketHeader> too_big_;
  std::vector<Decision> decisions_;
  std::vector<Decision> released_;
  std::vector<HeldDatagrams::Copy> leaving_;  // Released packets, whose tickets may already be in use again.
  std::vector<Datagram> outgoing_;
  Flight flight_;
};

}  // namespace tidegate
