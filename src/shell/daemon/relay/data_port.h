#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "daemon/relay/data_reader.h"
#include "daemon/relay/data_writer.h"
#include "daemon/relay/kernel_backlog.h"
#include "daemon/relay/read_pacer.h"
#include "daemon/relay/too_big_replies.h"
#include "daemon/server_host.h"
#include "node/worker.h"

namespace tidegate {

// One thread's packet path: reads VXLAN datagrams, asks the node about each, and sends, keeps or drops them.
// A packet is policed as of when it is read, and its time in the socket comes off its hold. It belongs to the
// thread that constructs it.
class DataPort {
 public:
  DataPort(const DataSocket& socket, ServerHost& host, std::size_t worker);

  // When to serve the socket again; kNever if that should wait until it is readable.
  [[nodiscard]] Instant next_read() const { return reader_.was_full() ? kLongAgo : pacer_.next_read(); }
  [[nodiscard]] Instant rest_until(Instant woke, Duration frame_gap) const {
    return reader_.was_full() ? kLongAgo : pacer_.rest_until(woke, frame_gap);
  }
  void note_oversleep(Duration by) { pacer_.note_oversleep(by); }
  void note_empty(Instant time) { reader_.note_empty(time); }

  // Handles what is waiting in the socket, for kTurnLength at
  // most.
  void serve();

  // Sends the held packets that the node has released. Returns the time afterwards.
  Instant send_released(Instant now);

  [[nodiscard]] Worker& worker() { return worker_; }

 private:
  struct Copy {
    std::vector<std::byte> bytes;  // Empty if there was no room to keep the packet.
    Onward onward;
    PacketHeader header;
  };

  Instant read();  // Returns the time afterwards, as does send().
  void admit(Instant now);
  void shed(Instant now);
  double count_filtered(Instant now, const Datagram& datagram, PacketHeader header);
  void follow_shedder(Instant now);
  void choose_hops(PacketBatch& batch);
  void limit_discovery(Instant now);
  void pass_discovery(Instant now);
  void drop_undeliverable(Instant now);
  void drop_too_big(Instant now, const Datagram& datagram, const PacketHeader& header);
  void pass(Datagram datagram, const PacketHeader& header, Verdict verdict);
  void hold(Ticket ticket, const Datagram& datagram, const PacketHeader& header);
  void release(Instant now);
  Instant send(Instant now);
  std::size_t send_in_one_call(std::span<const Datagram> datagrams);

  ServerHost& host_;
  ServerNode* node_;  // Null unless this is the node's own thread, which then does the worker's control work.
  Worker& worker_;
  PacketCounters& counters_;
  std::vector<Copy> held_;  // By ticket.
  std::size_t held_bytes_ = 0;
  bool has_two_hops_;
  std::optional<NeighbourGate> neighbours_;  // Made when first needed, as it takes 2.5 MB.
  DataReader reader_;
  DataWriter writer_;
  KernelBacklog backlog_{writer_, worker_};
  TooBigReplies too_big_replies_;
  ReadPacer pacer_;
  Shedder shedder_;

  // The batch in hand.
  std::vector<Charge> groups_;
  std::vector<Decision> decisions_;
  std::vector<Decision> released_;
  std::vector<Copy> leaving_;  // Released packets, whose tickets may already be in use again.
  PacketBatch outgoing_;

  std::atomic<Instant> rules_since_ = kLongAgo;
  std::atomic<bool> are_rules_refused_ = false;
  std::optional<BackgroundThread> filter_thread_;  // Last, so that it ends first.
};

}  // namespace tidegate
