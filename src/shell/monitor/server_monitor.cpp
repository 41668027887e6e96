#include <algorithm>
#include <atomic>
#include <optional>

#include "absl/cleanup/cleanup.h"
#include "monitor/keeper.h"
#include "monitor/metrics.h"
#include "monitor/monitor.h"
#include "monitor/monitor_thread.h"
#include "telemetry/recorder.h"
#include "telemetry/startup_recorder.h"
#include "watch/sampler.h"

namespace tidegate::monitor {
namespace {

// Until the region's clock is set, it watches for the region, which says whom to ask.
constexpr Duration kStartingLookInterval = 100ms;

// How long a server that has stopped waits for the replicas to book its last statements.
constexpr Duration kBookingPatience = 500ms;

// Lets the monitor's own sample come first.
constexpr Duration kAlarmDelay = 20ms;

constexpr Duration kIntervalLength = telemetry::kInterval * 1s;

// Its thread takes a turn every second.
constexpr Duration kStuckAfter = 10s;

constexpr std::size_t kMostWaitingLines = 200'000;

using Look = ServerLook;

consensus::RegionId region_id_of(const ServerNode& node) {
  wire::Envelope message;
  node.stamp(message);
  return message.region();
}

// Of the moments from `first` on that are `step` apart, the last that has come by `time`.
Instant last_by(Instant time, Instant first, Duration step) {
  return first > time ? kLongAgo : time - (time - first) % step;
}

Instant first_after(Instant time, Instant first, Duration step) {
  return first > time ? first : last_by(time, first, step) + step;
}

class ServerMonitor final : public Monitor {
 public:
  ServerMonitor(MonitorHost<ServerNode> host, consensus::RegionId last_region)
      : last_region_(last_region),
        thread_(std::move(host)),
        alarm_(thread_.host()),
        keeper_(thread_.host().self, thread_.host().directory, thread_,
                std::bind_front(&ServerMonitor::offload, this)),
        startup_recorder_(std::in_place, local_now(), std::chrono::system_clock::now().time_since_epoch(),
                          thread_.host().self, thread_, random_seed()) {
    keeper_.set_region(Region{}, consensus::kUnknownRegion, last_region_);
    // A start that fails never runs the node, and must not leave the mark of a run on the disk.
    thread_.visit_node([](Instant, ServerNode&) { return true; },
                       [this](Instant, bool runs) { node_runs_ = runs; });
    thread_.start([this](Instant now) {
      const Instant deadline = node_runs_ ? turn(now) : kNever;
      return thread_.is_idle() && keeper_.use_spare_time() ? now : deadline;
    });
    absl::Cleanup undo = [this] { thread_.stop(); };  // No destructor runs if the second thread cannot start.
    alarm_.start([this](Instant now) { return sample_if_overdue(now); }, "alarm");
    std::move(undo).Cancel();
  }
  ~ServerMonitor() override {
    alarm_.stop();
    thread_.stop();
  }

  void receive(NodeId from, const wire::TelemetryMessage& message) override {
    thread_.offer([this, from, message](Instant now) {
      if (startup_recorder_) startup_recorder_->receive(now, from, message);
      if (telemetry::Recorder* recorder = keeper_.core()) recorder->receive(now, from, message);
    });
  }

  void add_routes(http::Router& router) override {
    // Public, like the health checks beside it: it names no customer.
    router.add(
        {"GET", "/metrics", http::Access::kPublic, [this](const http::Request&, const http::Reply& reply) {
           const bool taken = thread_.offer([this, reply](Instant) {
             look(Collect::kNothing, [this, reply](const Look& seen) {
               reply(render_metrics(ServerMetrics{seen.status, seen.counters, totals_, keeper_.health()}));
             });
           });
           if (!taken) reply(http::error_response(absl::UnavailableError("the monitor is behind")));
         }});
  }

  [[nodiscard]] bool can_store(Instant now) const override { return now < can_store_until_.load(); }
  [[nodiscard]] bool has_marked_run() const override { return has_marked_run_; }

  void doubt_bill(Duration reach) override { doubted_seconds_ = reach / 1s; }

  void note_pause() override {
    thread_.visit_node(
        [this](Instant now, ServerNode& node) { return look_at(now, node, collected_at_ != kNever); },
        [this](Instant, const Look& seen) {
          if (!seen.collected) return;
          telemetry::Sample sample = take_sample(seen, /*exiting=*/false);
          if (startup_recorder_) return startup_recorder_->hold(seen.at, std::move(sample));
          if (keeper_.core() != nullptr) keeper_.core()->note_pause(seen.at, std::move(sample));
        });
  }

  void before_packets(Instant now, ServerNode& node) override {
    const Instant end = interval_end_;
    if (end > now - kAlarmDelay) return;
    if (std::optional<Look> seen = sample_unless_taken(now, node, end))
      thread_.post([this, seen = *std::move(seen)](Instant) mutable { record_late(seen); });
  }

  void bill_predecessor(const LeftoverUsage& leftover) override {
    thread_.post([leftover, this](Instant) {
      leftover_ = {leftover.since, sample_of({.usage = leftover.usage}).lines, leftover.is_whole_run,
                   leftover.recorded_until};
      if (leftover.last_sample) leftover_->last_sample = sample_of({.usage = *leftover.last_sample}).lines;
    });
  }

  void own_disk() override {
    thread_.post([this](Instant) { owns_disk_ = true; });
  }

  // The last sample does not wait for the monitor's thread, which may be on a stuck disk.
  void finish(std::function<void()> done) override {
    thread_.visit_node(
        [this](Instant now, ServerNode& node) {
          Look seen = look_at(now, node, /*collect=*/true);
          seen.region = node.region();
          collected_at_ = kNever;
          return seen;
        },
        [this, done = std::move(done)](Instant, Look seen) {
          finished_ = true;
          follow_region(seen);
          record(seen, /*exiting=*/true);
          exit_ = done;
        });
  }

 private:
  enum class Collect : std::uint8_t { kNothing, kUnlessOneIsOnItsWay };

  // The alarm has nothing to do unless the monitor's thread is on the file.
  void offload(std::function<void()> work, std::function<void()> then) {
    alarm_.post([this, work = std::move(work), then = std::move(then)](Instant) {
      work();
      thread_.post([then](Instant) { then(); });
    });
  }

  // Before anything that may wait for the disk.
  void follow_recorder(Instant now) {
    telemetry::Recorder* recorder = keeper_.core();
    if (std::exchange(openings_, keeper_.openings()) != keeper_.openings() && recorder != nullptr) {
      // What an earlier recorder of this process held is lost.
      startup_recorder_ ? recorder->take_over(startup_recorder_->hand_over()) : recorder->note_lost_samples();
      startup_recorder_.reset();
    }
    if (recorder != nullptr && leftover_) recorder->take_leftover(*std::exchange(leftover_, std::nullopt));
    const telemetry::Second filed =
        recorder != nullptr && keeper_.can_write(now) ? recorder->filed_until() : 0;
    if (std::atomic<RecordMark>* const mark = thread_.host().recorded; mark != nullptr && filed != 0)
      *mark = {static_cast<std::uint32_t>(recorded_), static_cast<std::uint32_t>(filed)};
    const Instant end = recorder != nullptr ? recorder->interval_end(now) : kNever;
    next_sample_ = end != kNever ? recorder->next_sample() : kNever;
    if (interval_end_.exchange(end) > end) alarm_.post([](Instant) {});
  }

  Instant turn(Instant now) {
    follow_recorder(now);
    Instant deadline = owns_disk_ ? keeper_.tick(now) : kNever;
    follow_recorder(now);
    if (startup_recorder_) deadline = std::min(deadline, startup_recorder_->tick(now));
    if (!startup_recorder_) can_store_until_ = keeper_.can_write(now) ? local_now() + kStuckAfter : kLongAgo;
    if (!startup_recorder_ && keeper_.can_write(now) && !has_marked_run_.exchange(true))
      thread_.host().post([](Instant, ServerNode&) {});  // Its host may be waiting for that.
    if (exit_) return std::min(deadline, exit_once_booked(now));
    if (looking_ || finished_) return deadline;

    // Without a recorder the totals must still be counted for /metrics.
    telemetry::Recorder* recorder = keeper_.core();
    Instant next_sample = startup_recorder_ ? startup_recorder_->next_sample() : sampler_.last_taken() + 1s;
    if (recorder != nullptr) next_sample = recorder->next_sample();
    const bool starting = recorder == nullptr || !recorder->clock().is_set();
    const Instant due = starting ? std::min(next_sample, last_look_ + kStartingLookInterval) : next_sample;
    if (now < due) return std::min(deadline, due);

    looking_ = true;
    last_look_ = now;
    look(now >= next_sample ? Collect::kUnlessOneIsOnItsWay : Collect::kNothing, [this](const Look& seen) {
      looking_ = false;
      if (seen.collected) record(seen);
    });
    return deadline;
  }

  Instant exit_once_booked(Instant now) {
    if (startup_recorder_ && (keeper_.is_opening() || !owns_disk_)) return kNever;
    if (exit_by_ == kNever) exit_by_ = local_now() + kBookingPatience;
    if (keeper_.core() != nullptr)
      exit_by_ = std::max(exit_by_, keeper_.core()->files_by(now) + kBookingPatience);
    if (now < exit_by_ && keeper_.core() != nullptr && !keeper_.core()->may_exit()) return exit_by_;
    thread_.host().post([done = std::exchange(exit_, nullptr)](Instant, ServerNode&) { done(); });
    return kNever;
  }

  // On a thread of its own. While the monitor waits for its disk, the server forwards on. A sample of several
  // seconds gives no rates, and one that spanned two intervals could not be billed. The samples wait in
  // memory, so once they are many it takes only those at the intervals' ends.
  Instant sample_if_overdue(Instant now) {
    const Instant time = now - kAlarmDelay;
    const Instant first_due = next_sample_;
    const bool has_room = waiting_lines_ < kMostWaitingLines || time - kStuckAfter <= first_due;
    const Instant second = has_room ? last_by(time, first_due, 1s) : kLongAgo;
    const Instant due = std::max(second, last_by(time, interval_end_, kIntervalLength));
    if (due > alarm_rang_) {
      alarm_rang_ = due;
      thread_.visit_node(
          [this, due](Instant at, ServerNode& node) { return sample_unless_taken(at, node, due); },
          [this](Instant, std::optional<Look> seen) {
            if (seen) record_late(*seen);
          });
    }
    return std::min({first_after(time, first_due, 1s), first_after(time, interval_end_, kIntervalLength),
                     now + 1s}) +
           kAlarmDelay;
  }

  // On the node's thread.
  std::optional<Look> sample_unless_taken(Instant now, ServerNode& node, Instant due) {
    if (collected_at_ >= due - kAlarmDelay) return std::nullopt;
    Look seen = look_at(now, node, /*collect=*/true);
    seen.region = node.region();
    seen.waiting_lines = node.region().servers.size() +
                         (seen.collected ? seen.collected->usage.size() + seen.collected->talks.size() : 0);
    waiting_lines_ += seen.waiting_lines;
    return seen;
  }

  void record_late(Look& seen) {
    waiting_lines_ -= seen.waiting_lines;
    follow_region(seen);
    record(seen);
  }

  // On the node's thread.
  Look look_at(Instant now, ServerNode& node, bool collect) {
    Look seen{.at = now,
              .last_stalled = thread_.host().last_stalled(now),
              .status = node.status(now),
              .counters = thread_.host().counters(),
              .region_id = region_id_of(node),
              .region_changes = node.region_changes()};
    if (!collect) return seen;
    seen.collected = collect_traffic(now, node);
    collected_at_ = now;
    ++collections_;
    return seen;
  }

  void look(Collect collect, std::function<void(const Look&)> use) {
    thread_.visit_node(
        [this, collect, known = region_changes_, id = region_id_, recorded = recorded_](Instant now,
                                                                                        ServerNode& node) {
          Look seen = look_at(now, node, collect != Collect::kNothing && collections_ == recorded);
          if (seen.region_changes != known || seen.region_id != id) seen.region = node.region();
          return seen;
        },
        [this, use = std::move(use)](Instant, Look seen) {
          follow_region(seen);
          use(seen);
        });
  }

  void follow_region(Look& seen) {
    const bool changed = seen.region_changes != region_changes_ || seen.region_id != region_id_;
    if (!changed || !seen.region) return;
    region_changes_ = seen.region_changes;
    region_id_ = seen.region_id;
    if (startup_recorder_) startup_recorder_->set_region(*seen.region);
    keeper_.set_region(*std::move(seen.region), seen.region_id, last_region_);
  }

  void record(const Look& seen, bool exiting = false) {
    telemetry::Sample sample = take_sample(seen, exiting);
    if (startup_recorder_) return startup_recorder_->hold(seen.at, std::move(sample));
    if (telemetry::Recorder* recorder = keeper_.core()) recorder->record(seen.at, std::move(sample));
  }

  telemetry::Sample take_sample(const Look& seen, bool exiting) {
    ++recorded_;
    telemetry::Sample sample = sampler_.take(seen, exiting, doubted_seconds_.exchange(0));
    tell_if_unbilled(sample, seen, thread_.host().allocators, thread_);
    totals_.add_second(sample.lines);
    return sample;
  }

  consensus::RegionId last_region_;
  MonitorThread<ServerNode> thread_;
  MonitorThread<ServerNode> alarm_;
  Keeper<telemetry::Recorder> keeper_;
  std::optional<telemetry::StartupRecorder> startup_recorder_;
  std::optional<telemetry::Recorder::Leftover> leftover_;  // Until there is a recorder.
  ByteTotals totals_;
  Sampler sampler_;
  Instant last_look_ = kLongAgo;
  std::uint64_t region_changes_ = 0;
  consensus::RegionId region_id_ = consensus::kUnknownRegion;
  bool node_runs_ = false;
  bool owns_disk_ = thread_.host().owns_disk;
  bool looking_ = false;
  bool finished_ = false;
  std::uint64_t openings_ = 0;
  std::uint64_t recorded_ = 0;
  std::function<void()> exit_;
  Instant exit_by_ = kNever;

  std::atomic<Instant> can_store_until_ = local_now() + kStuckAfter;
  std::atomic<telemetry::Second> doubted_seconds_ = 0;
  std::atomic<std::size_t> waiting_lines_ = 0;
  std::atomic<bool> has_marked_run_ = false;
  std::atomic<Instant> next_sample_ = kNever;
  std::atomic<Instant> interval_end_ = kNever;
  Instant alarm_rang_ = kLongAgo;  // On the alarm's thread.

  // On the node's thread.
  Instant collected_at_ = kLongAgo;
  std::uint64_t collections_ = 0;
};

}  // namespace
}  // namespace tidegate::monitor

namespace tidegate {

std::unique_ptr<Monitor> Monitor::start(MonitorHost<ServerNode> host, consensus::RegionId last_region) {
  return std::make_unique<monitor::ServerMonitor>(std::move(host), last_region);
}

absl::Status mark_path_open(const std::filesystem::path& directory) {
  const std::filesystem::path path = monitor::telemetry_file_in(directory);
  absl::Status status;
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return status;
  const auto complain = [&](const telemetry::StorageError& error) {
    status = absl::UnavailableError(path.string() + ": " + error.what());
  };
  telemetry::survive(complain, [&] {
    telemetry::Database database(path);
    telemetry::ServerLog(database).mark_running(true);
    database.flush();
  });
  return status;
}

}  // namespace tidegate
