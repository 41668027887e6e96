#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/region.h"
#include "scenario/fault.h"
#include "sim/companion.h"
#include "sim/costs.h"
#include "sim/network.h"
#include "sim/processor.h"
#include "sim/world.h"
#include "wire/outbox.h"
#include "wire/paths.h"

namespace tidegate::sim {

// Calls `use` unless the bytes are no message.
void with_parsed(const std::string& bytes, absl::FunctionRef<void(const wire::Envelope&)> use);

// Stands in for a daemon and its machine: the clock, the control socket, the timer and the signals. A
// subclass holds the shipped node.
class Process : public Station, protected Outbox, private Sleeper {
 public:
  using State = scenario::ProcessState;
  using Step = std::function<void(Instant now)>;

  // `seeds` are the replicas that its configuration file names.
  Process(World& world, Network& network, Identity identity, std::vector<ReplicaEntry> seeds);

  [[nodiscard]] const Identity& identity() const final { return identity_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool stopping() const { return stopping_; }
  [[nodiscard]] bool has_been_ready() const { return has_been_ready_; }  // Since its last start.
  [[nodiscard]] Instant now() const { return clock_.read(world_.now()); }

  // Each does nothing in a state to which it does not apply.
  void start();
  void kill();
  void stop();
  void pause();
  virtual void resume();

  // Pauses it as a hypervisor does: its clock stands still too. See Conditions::clocks_stop_out_of_reach.
  void pause_machine();

  // All its threads queue for those cores from now on. Those that the daemon raises go first.
  virtual void share(SharedCores& cores) { processor_.value().share(cores, SharedCores::Priority::kUsual); }

  // Runs `step` on the node's event loop: now, at the end of a pause, or never if it is down by then.
  void post(Step step);

  void deliver(NodeId from, const std::string& bytes) final;
  void note_sender(const Identity& sender, std::size_t network) final;

  // For another of its threads, which runs on `processor` if that is not null.
  void send_on(Processor* processor, NodeId to, const wire::Envelope& message);

  // When a timer that is set now for `deadline` fires.
  [[nodiscard]] virtual TrueTime firing_time(Instant deadline);

  std::unique_ptr<Companion> companion;  // Null unless the nodes keep usage.
  Costs costs;
  TrueTime feed_lost_until = -kForever;
  TrueTime log_slow_from = -kForever;
  TrueTime log_slow_until = -kForever;
  bool seated = false;  // Whether the auditor means this process when it names the seat.

 protected:
  virtual void boot(Instant now, std::uint64_t seed) = 0;
  virtual void crash() = 0;
  virtual void receive(Instant now, NodeId from, const wire::Envelope& message) = 0;
  virtual void tick(Instant now) = 0;
  [[nodiscard]] virtual Instant next_deadline() const = 0;
  virtual void begin_stop(Instant now) = 0;
  [[nodiscard]] virtual bool has_stopped(Instant now) const = 0;
  virtual void end_stop(Instant /*now*/) {}
  [[nodiscard]] virtual const Region& region() const = 0;
  [[nodiscard]] virtual std::uint64_t region_changes() const = 0;

  // Replicas that it has heard of from its peers, and whose addresses override the region's.
  [[nodiscard]] virtual std::vector<ReplicaEntry> introduced() const { return {}; }

  // Whether a slice message has gone to a thread other than the node's.
  [[nodiscard]] virtual bool steer(NodeId /*from*/, const std::string& /*bytes*/) { return false; }

  // Follows each step of the event loop. It only looks.
  virtual void observe(Instant now) = 0;

  // Comes first at the end of a pause, as it carries on from the instruction at which the process froze.
  virtual void thaw() {}

  struct Reminder {
    NodeId from;
    wire::Envelope message;
  };

  // Those that came while its clock stood still, from replicas that had heard this server.
  [[nodiscard]] const std::vector<Reminder>& reminders() const { return reminders_; }

  // It has yet to read all the messages that came while its clock stood still.
  [[nodiscard]] bool catching_up() const { return catching_up_; }

  void arm_timer();
  void report_ready();
  [[nodiscard]] Stopwatch meter(Duration& total) const {
    return Stopwatch(world_.conditions.meter_cpu ? &total : nullptr);
  }
  [[nodiscard]] World& world() const { return world_; }
  [[nodiscard]] Processor* processor() { return processor_ ? &*processor_ : nullptr; }
  [[nodiscard]] std::vector<NodeId> seed_names() const;

 private:
  void send(NodeId to, const wire::Envelope& message) final { send_on(processor(), to, message); }
  void wake(std::uint32_t tag) final;
  void stall_now_and_then();
  [[nodiscard]] Processor::Lane lane_of(NodeId from, const std::string& bytes) const;
  void read_message(NodeId from, const std::string& bytes);
  void handle_message(Instant now, NodeId from, const std::string& bytes);
  void handle_timer(Instant now);
  void finish_step(Instant now);
  void send_path_check(NodeId to, const wire::PathCheck& check);
  void send_by_path(Station& station, NodeId to, const wire::Envelope& message);
  [[nodiscard]] Instant wakes_at() const {
    return std::min(next_deadline(), paths_ ? paths_->next_deadline() : kNever);
  }
  void learn_routes();
  void add_route(NodeId node, const std::string& address);
  [[nodiscard]] Station* route(NodeId node) const;

  World& world_;
  Network& network_;
  Identity identity_;
  std::vector<ReplicaEntry> seeds_;
  Clock clock_;
  State state_ = State::kDown;
  bool stopping_ = false;
  bool stalled_ = false;  // Its pause is no fault of the schedule.
  bool booted_ = false;
  bool has_been_ready_ = false;

  std::optional<Processor> processor_;  // Without one, code takes no time.
  std::vector<Step> backlog_;           // What came during a pause.
  std::size_t backlog_messages_ = 0;
  std::optional<TrueTime> clock_stopped_at_;
  std::vector<Reminder> reminders_;
  bool catching_up_ = false;

  Instant armed_for_ = kNever;
  std::uint32_t timer_ = 0;       // The tag of the one timer event that still counts.
  std::uint32_t idle_ticks_ = 0;  // In a row, that left the deadline in the past.

  std::array<std::vector<Station*>, 2> routes_;  // By Role, then index. Like the daemon's, they never lapse.
  std::uint64_t routes_changes_ = 0;
  struct Sender {
    const Identity* identity = nullptr;
    TrueTime heard_at = TrueTime::min();
  };
  std::vector<Sender> last_senders_;  // By allocator.
  std::optional<Paths> paths_;        // With two networks.
  std::string outgoing_;
};

}  // namespace tidegate::sim
