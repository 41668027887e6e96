#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <vector>

#include "daemon/background_thread.h"
#include "daemon/control_port.h"
#include "daemon/gauges.h"
#include "daemon/override_route.h"
#include "daemon/packet_counters.h"
#include "daemon/region_file.h"
#include "daemon/reminders.h"
#include "http/server.h"
#include "monitor/monitor.h"
#include "net/event_loop.h"
#include "node/estate.h"
#include "node/server_node.h"
#include "store/handover_file.h"

namespace tidegate {

class Process;

// All of a forwarding server but its packets: the node, its control port and its health port. `tidegate
// server` adds a data port to it, and the C library lets a provider add its own.
class ServerHost {
 public:
  struct Options {  // As in ServerOptions.
    std::size_t workers = 0;
    bool never_hold = false;
    KernelPath* kernel = nullptr;
    Estate* estate = nullptr;
    std::atomic<RecordMark>* recorded = nullptr;  // As in MonitorHost.
  };

  // The last process's. One that has stopped in order leaves only `health`.
  struct Sockets {
    Transport::Sockets control;
    Fd health;
    bool was_ready;   // Routers are told no other until this process has had its chance.
    bool holds_disk;  // Until own_disk().
  };

  ServerHost(NodeId self, Options options)
      : self_(self), options_(options), counters_(std::max<std::size_t>(1, options.workers)) {}

  // `faults` is null outside a loopback cluster.
  [[nodiscard]] absl::Status start(const RegionFile& file, const Faults* faults, Sockets given = {});
  void own_disk();

  // The health port's, and then the control port's.
  [[nodiscard]] std::vector<int> descriptors() const;

  // May come before start(), while the server's last process still runs. Until then the caller gives the
  // node its messages, as ServerNode::take_over() says, and calls idle() in every turn. `outbox` takes the
  // node's.
  [[nodiscard]] absl::Status stand_by(const RegionFile& file, Outbox& outbox);
  void idle(Instant now);

  // After start(), for a handover that the caller has taken. Otherwise start() looks for one.
  void inherit(const store::TakenHandover& handover);
  void inherit(const Will& will);

  // A successor is about to take over, so routers are not to hear that this process stops.
  void expect_successor() { expects_successor_ = true; }

  [[nodiscard]] bool ping_health_port() { return !health_ || health_->ping(); }

  // For the health port: the process that is ready to take over, or 0.
  void show_standby(pid_t process) { standby_ = process; }

  // The last process's side: it gets each message of the feed, and sends those of its successor.
  void copy_feed_to(std::function<void(NodeId from, const wire::Envelope&)> take) {
    copy_feed_ = std::move(take);
  }
  [[nodiscard]] Outbox& outbox() { return outbox_; }
  [[nodiscard]] const Keyring& keys() const {
    return control_ ? control_->transport().keys() : keys_->contents();
  }

  // Sleeps until `latest` at most, then serves the sockets and the timers. Afterwards take the node's
  // released packets, unless it has workers, and then call flush().
  void serve(Instant latest);

  // serve() for a caller that has run the loop itself.
  void drive() {
    reminders_->answer();
    node_->note_message_arriving(control_->transport().frame_arriving_at());
    control_->drive(*node_);
  }

  // Sends the node's messages, and returns when serve() is next due.
  Instant flush();

  [[nodiscard]] Monitor& monitor() { return *monitor_; }
  [[nodiscard]] Reminders& reminders() { return *reminders_; }

  // For a data plane that embeds the server. Unless it is null, the server is not ready, and gives this
  // reason. The text must last for ever.
  void set_missed_duty(const char* duty);
  [[nodiscard]] const char* missed_duty() const { return missed_duty_; }

  // A planned stop that loses no packet: fails readiness, and leaves once the traffic has.
  void withdraw();

  // For a daemon. The first stop signal withdraws. A second one, or the node's failure, leaves at once.
  void obey(const Process& process);

  void leave();
  [[nodiscard]] bool is_stopping() const { return withdrawing_ || leaving_; }
  [[nodiscard]] bool has_left() const;

  // Once it has left: closes its ports and files, as the rest takes long to free. Only destroy it afterwards.
  void let_go();

  [[nodiscard]] EventLoop& loop() { return loop_; }
  [[nodiscard]] ServerNode& node() { return *node_; }

  // The counters of packets are the data plane's to keep.
  [[nodiscard]] PacketCounters& counters(std::size_t worker) { return counters_.at(worker); }
  [[nodiscard]] bool has_workers() const { return options_.workers > 0; }
  [[nodiscard]] Gauges gauges() const;  // As of the last flush().

  // For a data plane that can count the packets lost before it read them. `count` adds those since its last
  // call. It runs on the control thread, before each sample of the traffic and a few times a second.
  void count_unread_with(std::function<void(PacketCounters&)> count) { count_unread_ = std::move(count); }

 private:
  struct OutboxSwitch final : Outbox {
    void send(NodeId to, const wire::Envelope& message) override { present->send(to, message); }

    Outbox* present = nullptr;
  };

  void make_node(const RegionFile& file, const Faults* faults);
  void take_up_handover();
  void follow_key(Instant now);
  void recall_revocation();
  void count_unread(Instant now);
  [[nodiscard]] Instant last_stalled(Instant now) const;
  void start_monitor(const RegionFile& file, bool owns_disk);
  absl::Status open_health_port(const std::string& address, const Fd& listener);
  [[nodiscard]] NodeVisitor visitor();
  void receive(Instant now, NodeId from, const wire::Envelope& message);

  NodeId self_;
  Options options_;
  std::vector<PacketCounters> counters_;
  PacketCounters unread_;
  std::function<void(PacketCounters&)> count_unread_;
  Instant next_unread_count_ = kLongAgo;
  Instant stall_ended_ = kLongAgo;
  EventLoop loop_;
  std::optional<ControlPort::KeyFile> keys_;  // While it stands by.
  std::optional<std::uint64_t> revoked_key_;
  Instant next_key_check_ = kLongAgo;
  std::optional<ControlPort> control_;
  OutboxSwitch outbox_;
  std::function<void(NodeId, const wire::Envelope&)> copy_feed_;
  std::filesystem::path directory_;
  std::optional<store::TakenHandover> handover_;  // Until the node gets it.
  Instant handover_taken_at_;
  std::optional<Reminders> reminders_;
  std::optional<BackgroundThread> table_thread_;
  std::optional<BackgroundThread> change_thread_;  // The lease ends if a change takes it a second.
  std::unique_ptr<ServerDisk> disk_;
  std::optional<std::promise<void>> disk_wait_;  // The disk is this process's once that has ended.
  std::optional<ServerNode> node_;
  ServerStatus status_;
  Instant deadline_ = kLongAgo;
  Instant passes_for_ready_until_ = kLongAgo;  // Around a handover, so that no route is withdrawn.
  bool expects_successor_ = false;
  bool leaving_ = false;
  bool finishing_ = false;  // The node has left, and its usage is being handed in.
  bool has_left_ = false;
  std::unique_ptr<Monitor> monitor_;

  // For other threads.
  std::atomic<Instant> last_flush_ = kLongAgo;
  std::atomic<LeaseState> lease_state_ = LeaseState::kStarting;
  std::atomic<bool> ready_ = false;
  std::atomic<bool> passes_for_ready_ = false;
  std::atomic<bool> withdrawing_ = false;
  std::atomic<bool> has_failed_ = false;  // The node's failure() does not change after this.
  std::atomic<const char*> missed_duty_ = nullptr;
  std::atomic<pid_t> standby_ = 0;
  std::unique_ptr<http::Server> health_;
};

}  // namespace tidegate
