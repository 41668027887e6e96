#include "sim/monitors.h"

#include <optional>
#include <utility>

#include "base/status.h"
#include "telemetry/recorder.h"
#include "watch/hub_feed.h"
#include "watch/sampler.h"

namespace tidegate::sim {
namespace {

using telemetry::Database;

constexpr telemetry::Second kDay = 86'400;
constexpr Duration kBookingPatience = 500ms;  // As the daemon's.

// Keeps a Recorder or a Hub running, as monitor::Keeper does.
template <typename Core>
class Monitor : public Companion, protected Outbox {
 public:
  Monitor(World& world, Process& process) : world_(world), process_(process) {}

  void boot(Instant now, std::uint64_t seed) override {
    const auto complain = [this](const telemetry::StorageError& error) {
      world_.report({"bills", process_.identity().address + ": " + error.what(), world_.now()});
    };
    core_.emplace(process_.identity().name, *disk_, static_cast<Outbox&>(*this), seed, complain);
    core_->set_region({});
    take_turn(now);
  }

  void crash() override {
    core_.reset();
    armed_for_ = kNever;
    ++timer_;
  }

  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message) final {
    core_->receive(now, from, message);
    take_turn(now);
  }

  void save_disk() final { disk_->copy_to(*saved_disk_); }

  void replace_disk(bool with_saved_copy) final {
    disk_ = std::make_unique<Database>(":memory:");
    if (with_saved_copy) saved_disk_->copy_to(*disk_);
  }

 protected:
  // Returns when to call it again.
  virtual Instant look(Instant now) = 0;

  void take_turn(Instant now) {
    core_->clock().set_wall_clock(now, wall_time());
    core_->tick(now);
    const Instant next_look = look(now);
    while (core_->use_spare_time(now)) {
    }
    arm(std::max(now + 1us, std::min(next_look, core_->next_deadline())));
  }

  [[nodiscard]] Duration wall_time() const { return *world_.conditions.wall_clock + world_.now(); }
  [[nodiscard]] World& world() const { return world_; }
  [[nodiscard]] Core& core() { return *core_; }

 private:
  void send(NodeId to, const wire::Envelope& message) final { process_.send_on(nullptr, to, message); }

  void arm(Instant deadline) {
    if (deadline >= armed_for_) return;
    armed_for_ = deadline;
    world_.events.call_at(std::max(world_.now(), process_.firing_time(deadline)), [this, timer = ++timer_] {
      process_.post([this, timer](Instant now) {
        if (timer != timer_) return;
        armed_for_ = kNever;
        take_turn(now);
      });
    });
  }

  World& world_;
  Process& process_;
  std::unique_ptr<Database> disk_ = std::make_unique<Database>(":memory:");
  std::unique_ptr<Database> saved_disk_ = std::make_unique<Database>(":memory:");
  std::optional<Core> core_;
  Instant armed_for_ = kNever;
  std::uint64_t timer_ = 0;
};

class ServerMonitor final : public Monitor<telemetry::Recorder> {
 public:
  ServerMonitor(World& world, ServerProcess& server) : Monitor(world, server), server_(server) {}

  void boot(Instant now, std::uint64_t seed) override {
    run_ = {};
    Monitor::boot(now, seed);
  }

  void observe(Instant now) override {
    const std::uint64_t revocations = node().status(now).counters.revocations;
    if (std::exchange(run_.revocations, revocations) != revocations && run_.exit_by == kNever) {
      core().note_pause(now, sample(now, /*exiting=*/false));
      take_turn(now);
    }
    if (node().region_changes() != run_.region_changes) take_turn(now);
  }

  bool may_exit(Instant now) override {
    if (run_.exit_by == kNever) {
      core().record(now, sample(now, /*exiting=*/true));
      run_.exit_by = std::max(now, core().files_by(now)) + kBookingPatience;
      take_turn(now);
    }
    return now >= run_.exit_by || core().may_exit();
  }

 private:
  struct Run {
    monitor::Sampler sampler;
    std::uint64_t region_changes = 0;
    std::uint64_t revocations = 0;
    Instant exit_by = kNever;
  };

  ServerNode& node() { return *server_.node(); }

  Instant look(Instant now) override {
    // Simulated messages do not carry their region's id.
    if (std::exchange(run_.region_changes, node().region_changes()) != node().region_changes())
      core().set_region(node().region(), node().region().servers.empty() ? 0 : world().region_id);
    if (run_.exit_by != kNever) return run_.exit_by;
    if (now >= core().next_sample()) core().record(now, sample(now, /*exiting=*/false));
    return core().next_sample();
  }

  telemetry::Sample sample(Instant now, bool exiting) {
    const monitor::ServerLook seen{
        .at = now, .status = node().status(now), .collected = monitor::collect_traffic(now, node())};
    return run_.sampler.take(seen, exiting);
  }

  ServerProcess& server_;
  Run run_;
};

class AllocatorMonitor final : public Monitor<telemetry::Hub> {
 public:
  AllocatorMonitor(World& world, AllocatorProcess& allocator)
      : Monitor(world, allocator), allocator_(allocator) {}

  void boot(Instant now, std::uint64_t seed) override {
    feed_.emplace(now, [this](const wire::Command& command, const std::function<void()>& done) {
      allocator_.node()->submit(allocator_.now(), command, [done](Instant, const auto&) { done(); });
    });
    told_ = {};
    next_look_ = kLongAgo;
    Monitor::boot(now, seed);
  }

  absl::Status ask_for_bill(Instant now, telemetry::UsageSubject subject,
                            const telemetry::Hub::Done<telemetry::UsagePage>& done) {
    TIDEGATE_ASSIGN(const telemetry::Second horizon, core().horizon(now));
    TIDEGATE_TRY(feed_->identify(subject));
    const telemetry::Second interval = telemetry::interval_of(horizon);
    core().usage(now, subject, {interval - kDay, interval + telemetry::kInterval}, done);
    take_turn(now);
    return absl::OkStatus();
  }

 private:
  Instant look(Instant now) override {
    if (now < next_look_) return next_look_;
    AllocatorNode& node = *allocator_.node();
    if (const auto time = monitor::region_time(now, core()))
      node.note_region_time(time->at, time->since_epoch);
    monitor::Look seen = monitor::look_at(now, node, {}, feed_->groups().version());
    if (seen.region_id != consensus::kUnknownRegion) world().region_id = seen.region_id;
    if (const auto told = std::pair(seen.region, seen.region_id); std::exchange(told_, told) != told)
      core().set_region(seen.region, seen.region_id);
    feed_->absorb(seen, &core(), wall_time() / 1ms);
    return next_look_ = now + feed_->time_to_next_look();
  }

  AllocatorProcess& allocator_;
  std::optional<monitor::HubFeed> feed_;
  std::pair<Region, consensus::RegionId> told_;
  Instant next_look_ = kLongAgo;
};

}  // namespace

std::unique_ptr<Companion> monitor_for(World& world, ServerProcess& server) {
  return std::make_unique<ServerMonitor>(world, server);
}

std::unique_ptr<Companion> monitor_for(World& world, AllocatorProcess& allocator) {
  return std::make_unique<AllocatorMonitor>(world, allocator);
}

void ask_for_bill(AllocatorProcess& allocator, const std::string& group,
                  const telemetry::Hub::Done<telemetry::UsagePage>& done) {
  allocator.post([&allocator, group, done](Instant now) {
    auto& monitor = dynamic_cast<AllocatorMonitor&>(*allocator.companion);
    if (const absl::Status status = monitor.ask_for_bill(now, {group}, done); !status.ok()) done(status);
  });
}

}  // namespace tidegate::sim
