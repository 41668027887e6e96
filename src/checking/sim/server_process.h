#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "node/estate.h"
#include "node/server_node.h"
#include "packet/header.h"
#include "sim/core.h"
#include "sim/process.h"
#include "sim/record_disk.h"

namespace tidegate::sim {

// A forwarding server with its data sockets, and with threads for them if Conditions::workers says so.
class ServerProcess final : public Process {
 public:
  using Observer = std::function<void(const ServerProcess& server)>;

  // `stepped` follows every message and timer.
  ServerProcess(World& world, Network& network, Identity identity, std::vector<ReplicaEntry> seeds,
                Observer stepped);

  // Puts a packet in a socket, unless that is full. notice_packets() then has all that is there policed.
  void offer(std::uint32_t record, const PacketHeader& header);
  void notice_packets();
  [[nodiscard]] TrueTime firing_time(Instant deadline) override;

  // A pause that falls between admitting a batch and sending it, or after `patience` if no batch comes.
  void pause_in_next_batch(Duration patience);
  void pause_machine_in_next_batch(Duration patience);

  // For the next process. Kill this one at once.
  void leave_will();

  void step_wall_clock();
  void resume() override;

  // Null while it is down.
  [[nodiscard]] const ServerNode* node() const { return node_ ? &*node_ : nullptr; }
  [[nodiscard]] ServerNode* node() { return node_ ? &*node_ : nullptr; }

  RecordDisk disk;
  RecordDisk::Contents saved_disk;
  TrueTime disk_lost_at = -kForever;  // When it was last wiped or rewound.

 private:
  struct Thread {
    Core core;

    // Of a worker.
    bool is_sending = false;
    bool is_frozen = false;  // As it was about to send.
    bool will_poll = false;
  };

  void boot(Instant now, std::uint64_t seed) override;
  void crash() override;
  void receive(Instant now, NodeId from, const wire::Envelope& message) override;
  void tick(Instant now) override;
  [[nodiscard]] Instant next_deadline() const override { return node_->next_deadline(); }
  void begin_stop(Instant now) override { node_->leave(now); }
  [[nodiscard]] bool has_stopped(Instant now) const override { return node_->has_left(now); }
  void end_stop(Instant now) override;
  [[nodiscard]] const Region& region() const override { return node_->region(); }
  [[nodiscard]] std::uint64_t region_changes() const override { return node_->region_changes(); }
  [[nodiscard]] std::vector<ReplicaEntry> introduced() const override { return node_->introduced(); }
  void observe(Instant now) override;
  void thaw() override;

  [[nodiscard]] bool has_workers() const { return world().conditions.workers.count > 0; }
  [[nodiscard]] TrueTime next_waking(TrueTime from) const;
  void read_socket();

  // ---- Without workers
  void police(std::size_t packets);
  void release(Instant now);
  void send_batch(Instant now);

  // ---- With them
  void begin_batch(std::size_t index);
  void end_batch(std::size_t index);
  void call_after(Duration span, std::function<void()> step);  // Unless the process has ended by then.

  [[nodiscard]] bool freezes_with(const Core& core);
  void send_batch(Instant now, std::size_t index);
  void take_message(Instant now, NodeId from, const wire::Envelope& message);
  void follow_doubt();
  void freeze();
  void trace_state(Instant now);

  Observer stepped_;
  std::shared_ptr<Estate> estate_;
  std::optional<ServerNode> node_;
  std::optional<std::string> handover_;  // Of the last process, which stopped at `stopped_at_`.
  TrueTime stopped_at_{};
  bool pause_in_batch_ = false;
  bool pauses_machine_ = false;  // That pause stops its clock too.
  bool in_doubt_ = false;        // Of its clock.
  bool awaits_core_ = false;     // To read its socket.
  TrueTime read_at_{};
  bool will_read_ = false;
  std::string traced_state_;

  std::uint64_t crashes_ = 0;
  std::vector<Thread> threads_;
  std::vector<Decision> decisions_;
};

}  // namespace tidegate::sim
