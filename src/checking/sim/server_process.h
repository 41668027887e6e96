#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "node/server_node.h"
#include "packet/header.h"
#include "sim/process.h"
#include "sim/record_disk.h"

namespace tidegate::sim {

// A forwarding server with its data socket. It writes the fate of each packet into World::packets.
class ServerProcess final : public Process {
 public:
  using Observer = std::function<void(const ServerProcess& server)>;

  // `stepped` follows every message and timer.
  ServerProcess(World& world, Network& network, Identity identity, std::vector<ReplicaEntry> seeds,
                Observer stepped);

  // Puts a packet in the socket, unless that is full. read_socket() then polices all that is there.
  void offer(std::uint32_t record, const PacketHeader& header);
  void read_socket();

  // A pause that falls between admitting a batch and sending it, or after `patience` if no batch comes.
  void pause_in_next_batch(Duration patience);
  void pause_machine_in_next_batch(Duration patience);
  void resume() override;

  // Null while it is down.
  [[nodiscard]] const ServerNode* node() const { return node_ ? &*node_ : nullptr; }

  RecordDisk disk;
  RecordDisk::Contents saved_disk;
  TrueTime disk_lost_at = -kForever;  // When it was last wiped or rewound.

 private:
  struct Outgoing {
    std::uint32_t record = 0;
    bool markable = false;
    bool marked = false;
  };

  void boot(Instant now, std::uint64_t seed) override;
  void crash() override;
  void receive(Instant now, NodeId from, const wire::Envelope& message) override;
  void tick(Instant now) override;
  [[nodiscard]] Instant next_deadline() const override { return node_->next_deadline(); }
  void begin_stop(Instant now) override { node_->leave(now); }
  [[nodiscard]] bool has_stopped(Instant now) const override { return node_->has_left(now); }
  [[nodiscard]] const Region& region() const override { return node_->region(); }
  [[nodiscard]] std::uint64_t region_changes() const override { return node_->region_changes(); }
  void observe(Instant now) override;
  void thaw() override;

  void police(std::size_t packets);
  void admit(Instant now, std::size_t first, std::size_t count);
  void release(Instant now);
  void add_to_batch(Outgoing packet, Verdict verdict);
  void send_batch(Instant now);
  void freeze();
  void check_order(std::uint32_t record);
  void trace_state(Instant now);

  Observer stepped_;
  std::optional<ServerNode> node_;
  bool pause_in_batch_ = false;
  bool pauses_machine_ = false;  // That pause stops its clock too.
  bool awaits_core_ = false;     // To read its socket.
  std::string traced_state_;

  // Packets are known by their index in World::packets.
  std::vector<PacketHeader> socket_headers_;
  std::vector<std::uint32_t> socket_records_;
  std::vector<Outgoing> held_;            // By ticket.
  std::vector<Outgoing> batch_;           // Admitted, and not yet sent.
  std::vector<std::uint32_t> last_sent_;  // By row of the scenario.
  std::vector<Decision> decisions_;
};

}  // namespace tidegate::sim
