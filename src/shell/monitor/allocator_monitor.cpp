#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <optional>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "config/state/machine.h"
#include "monitor/answers.h"
#include "monitor/book_backups.h"
#include "monitor/book_health.h"
#include "monitor/explainer.h"
#include "monitor/foreign_usage_api.h"
#include "monitor/keeper.h"
#include "monitor/metrics.h"
#include "monitor/monitor.h"
#include "monitor/monitor_thread.h"
#include "monitor/quota_api.h"
#include "monitor/rates_api.h"
#include "monitor/status_page.h"
#include "monitor/subject.h"
#include "monitor/summary.h"
#include "monitor/words.h"
#include "node/allocator_node.h"
#include "telemetry/hub.h"
#include "watch/hub_feed.h"
#include "watch/rollout_watch.h"

namespace tidegate::monitor {
namespace {

using telemetry::Second;

constexpr std::chrono::seconds kRatesTimeout{40};  // Adding up millions of lines takes seconds.
constexpr Duration kStuckAfter = 10s;

absl::StatusOr<std::optional<telemetry::Serial>> serial_parameter(const http::Fields& query,
                                                                  const char* name) {
  const std::optional<std::string> text = http::find(query, name);
  if (!text) return std::nullopt;
  if (std::int64_t serial = 0; absl::SimpleAtoi(*text, &serial) && serial >= 0) return serial;
  return absl::InvalidArgumentError(fmt::format("{}: {} is not a group's serial", name, excerpt(*text)));
}

// Replies with `render` of the result, which an HTTP thread computes.
template <typename Result>
telemetry::Hub::Done<Result> reply_with(http::Reply reply, std::function<std::string(const Result&)> render) {
  return [reply = std::move(reply), render = std::move(render)](absl::StatusOr<Result> result) {
    if (!result.ok()) return reply(http::error_response(result.status()));
    reply({.render = [render, result = *std::move(result)] { return render(result); }});
  };
}

class AllocatorMonitor final : public Monitor {
 public:
  explicit AllocatorMonitor(MonitorHost<AllocatorNode> host)
      : thread_(std::move(host)), keeper_(thread_.host().self, thread_.host().directory, thread_) {
    thread_.start([this](Instant now) {
      const Instant deadline = turn(now);
      return thread_.is_idle() && keeper_.use_spare_time() ? now : deadline;
    });
  }
  ~AllocatorMonitor() override { thread_.stop(); }

  void receive(NodeId from, const wire::TelemetryMessage& message) override {
    thread_.offer([this, from, message](Instant now) {
      if (telemetry::Hub* hub = keeper_.core()) hub->receive(now, from, message);
    });
  }

  void add_routes(http::Router& router) override {
    add_route(router, "/metrics", &AllocatorMonitor::metrics, {});
    add_route(router, "/v1/overview", &AllocatorMonitor::overview, {});
    add_route(router, "/v1/rates", &AllocatorMonitor::rates, {"sort", "at_cap", "limit", "after", "group"},
              http::Access::kRead, kRatesTimeout);
    add_route(router, "/v1/explain/{subject}", &AllocatorMonitor::explain, {"at", "window", "by"});
    add_route(router, "/v1/usage", &AllocatorMonitor::usage, {"month", "from", "until", "after"});
    add_route(router, "/v1/usage/{name}", &AllocatorMonitor::usage, {"month", "from", "until", "serial"});
    add_route(router, "/v1/groups/{name}/quota", &AllocatorMonitor::quota, {});
    add_route(router, "/v1/foreign-usage", &AllocatorMonitor::list_foreign_usage, {});
    for (const char* pattern : {"/v1/foreign-usage/{region}/adopt", "/v1/foreign-usage/{region}/discard"})
      add_route(router, pattern, &AllocatorMonitor::decide_foreign_usage, {"server"}, http::Access::kWrite);
    add_status_page(router);
  }

  [[nodiscard]] std::vector<std::string> problems() const override {
    const bool is_stuck = local_now() > turned_at_.load() + kStuckAfter;
    return books_.problems(is_stuck ? std::optional(thread_.host().self) : std::nullopt);
  }

  [[nodiscard]] std::vector<std::string> notes() const override { return books_.notes(); }

  [[nodiscard]] absl::Status check_removal(NodeId leaver, const std::vector<NodeId>& remaining,
                                           bool for_good) const override {
    return books_.check_removal(leaver, remaining, for_good);
  }

  void count_quotas(const std::function<void(std::string)>& done) override {
    thread_.post([this, done](Instant now) {
      if (!horizon(now).ok()) return done("");
      feed_.quotas().count_all(now, *keeper_.core(), [done](wire::BackupCounts counts) {
        wire::ConfigImage part;
        if (!counts.serials().empty()) *part.mutable_counts() = std::move(counts);
        done(part.SerializeAsString());
      });
    });
  }

  UsageBackups* usage_backups() override { return &backups_; }

 private:
  void post_for_backup(const BookBackups::Task& task) {
    thread_.post([this, task](Instant now) {
      const bool knows_region = feed_.groups().version() != 0 && seen_.region_id != consensus::kUnknownRegion;
      task(now, knows_region ? keeper_.core() : nullptr, {seen_.region_id, feed_.groups().first_serial()});
    });
  }

  // Runs on the worker. It either returns an error or sees to the reply.
  using Call = absl::Status (AllocatorMonitor::*)(Instant, const http::Request&, const http::Reply&);

  void add_route(http::Router& router, const char* pattern, Call call,
                 std::vector<std::string_view> parameters, http::Access access = http::Access::kRead,
                 std::chrono::milliseconds timeout = http::Route{}.timeout) {
    auto handle = [this, call, parameters = std::move(parameters)](const http::Request& request,
                                                                   const http::Reply& reply) {
      if (const absl::Status known = http::check_parameters(request, parameters); !known.ok()) {
        return reply(http::error_response(known));
      }
      const bool taken = thread_.offer([this, call, request, reply](Instant now) {
        if (const absl::Status status = (this->*call)(now, request, reply); !status.ok()) {
          reply(http::error_response(status));
        }
      });
      if (!taken) reply(http::error_response(absl::UnavailableError("the monitor is behind")));
    };
    router.add({access == http::Access::kWrite ? "POST" : "GET", pattern, access, std::move(handle),
                http::Route{}.max_body, timeout});
  }

  absl::StatusOr<Second> horizon(Instant now) { return horizon_of(keeper_.core(), now); }

  // The fleet's health is served even when nothing can be said of its traffic.
  void with_busiest(Instant now, std::function<void(const telemetry::Busiest&)> use) {
    if (!horizon(now).ok()) return use({});
    keeper_.core()->busiest(now, [use = std::move(use)](const absl::StatusOr<telemetry::Busiest>& busiest) {
      use(busiest.value_or(telemetry::Busiest{}));
    });
  }

  absl::Status check_node_is_running(Instant now) const {
    if (now - seen_.at < 2s) return absl::OkStatus();
    return absl::UnavailableError("this replica's main thread is not running");
  }

  absl::Status metrics(Instant now, const http::Request& /*request*/, const http::Reply& reply) {
    TIDEGATE_TRY(check_node_is_running(now));
    thread_.visit_node(
        [this](Instant at, AllocatorNode&) { return thread_.host().look_for_problems(at); },
        [this, reply](Instant later, const std::function<std::size_t()>& count) {
          with_busiest(later, [this, reply, problems = count()](const telemetry::Busiest& busiest) {
            reply(render_metrics(
                AllocatorMetrics{seen_.fleet, seen_.counters, seen_.groups, seen_.members, rollouts_.delay(),
                                 rollouts_.times_late(), busiest, keeper_.health(), problems,
                                 thread_.host().certificate ? thread_.host().certificate() : std::nullopt}));
          });
        });
    return absl::OkStatus();
  }

  absl::Status overview(Instant now, const http::Request& /*request*/, const http::Reply& reply) {
    TIDEGATE_TRY(check_node_is_running(now));
    with_busiest(now, [this, reply](const telemetry::Busiest& busiest) {
      const KnownFleet fleet{seen_.fleet, seen_.region, seen_.healthy_replicas, thread_.host().api_urls};
      reply({.body = overview_json(fleet, seen_.groups, busiest)});
    });
    return absl::OkStatus();
  }

  absl::Status rates(Instant now, const http::Request& request, const http::Reply& reply) {
    TIDEGATE_ASSIGN(const RatesRequest read, read_rates_request(request));
    TIDEGATE_TRY(horizon(now).status());
    const auto list = [this, read, reply](Instant at, std::optional<telemetry::Serial> only) {
      telemetry::RateQuery query = read.query;
      query.only = only;
      keeper_.core()->rates(at, read.second, query, [read, reply](absl::StatusOr<telemetry::RatePage> page) {
        reply(page.ok() ? rates_response(read, *std::move(page)) : http::error_response(page.status()));
      });
    };
    const std::optional<std::string> name = http::find(request.query, "group");
    name ? with_group(*name, Lag::kAllowed, reply, list) : list(now, std::nullopt);
    return absl::OkStatus();
  }

  absl::Status explain(Instant now, const http::Request& request, const http::Reply& reply) {
    TIDEGATE_ASSIGN(const Second until, horizon(now));
    TIDEGATE_ASSIGN(const telemetry::Span span, explain_span(request.query, until));
    TIDEGATE_ASSIGN(const bool by_name, explain_by_name(request.query));
    const Subject subject(request.path_parameters.at("subject"), by_name, request.only_serial != 0);
    const std::optional<Second> moment = explain_moment(request.query, until);
    // The look brings a change of a moment ago into the log of earlier settings.
    look([=, this](Instant) { explainer_.explain(subject, moment, span, reply); });
    return absl::OkStatus();
  }

  absl::Status usage(Instant now, const http::Request& request, const http::Reply& reply) {
    TIDEGATE_ASSIGN(const Second until, horizon(now));
    TIDEGATE_ASSIGN(const telemetry::Span span, usage_span(request.query, until));
    TIDEGATE_ASSIGN(const auto serial, serial_parameter(request.query, "serial"));
    TIDEGATE_ASSIGN(const auto after, serial_parameter(request.query, "after"));
    telemetry::UsageSubject subject{http::find(request.path_parameters, "name"), serial, after.value_or(0)};
    // The look brings the names of groups created a moment ago.
    look([this, subject, span, reply](Instant later) mutable {
      if (const absl::Status status = horizon(later).status(); !status.ok())
        return reply(http::error_response(status));
      if (const absl::Status status = feed_.identify(subject); !status.ok())
        return reply(http::error_response(status));
      keeper_.core()->usage(later, subject, span,
                            reply_with<telemetry::UsagePage>(
                                reply, std::bind_front(subject.name ? group_usage_json : usage_list_json,
                                                       feed_.groups().in_shadow())));
    });
    return absl::OkStatus();
  }

  enum class Lag : std::uint8_t { kRefused, kAllowed };

  // Goes on with the serial of the group that has the name, after a look. That shows every acknowledged
  // change, unless a lag is allowed and this replica knows the name.
  void with_group(const std::string& name, Lag lag, const http::Reply& reply,
                  const std::function<void(Instant, telemetry::Serial)>& then) {
    const auto go_on = [=, this](const absl::StatusOr<telemetry::Serial>& serial) {
      if (!serial.ok()) return reply(http::error_response(serial.status()));
      look([=, this](Instant now) {
        const absl::Status status = horizon(now).status();
        status.ok() ? then(now, *serial) : reply(http::error_response(status));
      });
    };
    thread_.host().post([=, this](Instant now, AllocatorNode& node) {
      const auto find = [=, this, &node](Instant, const absl::Status& status) {
        const GroupPtr group = node.config().find(name);
        absl::StatusOr<telemetry::Serial> serial =
            status.ok() ? absl::NotFoundError("no group is named " + excerpt(name)) : status;
        if (status.ok() && group) serial = group->limits.serial;
        thread_.post([go_on, serial](Instant) { go_on(serial); });
      };
      lag == Lag::kAllowed&& node.config().find(name) ? find(now, absl::OkStatus()) : node.read(now, find);
    });
  }

  absl::Status quota(Instant /*now*/, const http::Request& request, const http::Reply& reply) {
    with_group(request.path_parameters.at("name"), Lag::kRefused, reply,
               [this, reply](Instant now, telemetry::Serial serial) {
                 feed_.quotas().report(now, serial, *keeper_.core(),
                                       reply_with<QuotaReport>(reply, quota_json));
               });
    return absl::OkStatus();
  }

  absl::Status list_foreign_usage(Instant now, const http::Request& /*request*/, const http::Reply& reply) {
    TIDEGATE_TRY(horizon(now).status());
    keeper_.core()->list_foreign_usage(now, reply_with_foreign_usage(reply));
    return absl::OkStatus();
  }

  absl::Status decide_foreign_usage(Instant now, const http::Request& request, const http::Reply& reply) {
    TIDEGATE_ASSIGN(const DecisionRequest read, read_decision(request, request.path.ends_with("/discard")));
    TIDEGATE_TRY(horizon(now).status());
    spdlog::info("{} calls {} for {}", request.caller, request.path,
                 read.server ? to_string(*read.server) : "every server");
    return keeper_.core()->decide_foreign_usage(now, read.decision, read.server,
                                                reply_with_foreign_usage(reply));
  }

  telemetry::ForeignUsage::Done reply_with_foreign_usage(const http::Reply& reply) {
    return [this, reply](Instant, const telemetry::ForeignUsageReport& report) {
      publish_foreign_usage();
      reply({.body = foreign_usage_json(report)});
    };
  }

  void publish_foreign_usage() {
    if (keeper_.core() != nullptr) books_.observe_foreign_usage(*keeper_.core());
  }

  Instant turn(Instant now) {
    turned_at_ = now;
    const Instant deadline = keeper_.tick(now);
    if (keeper_.core() != nullptr && std::exchange(has_old_disk_, false)) keeper_.core()->note_old_disk();
    if (now < next_look_) return std::min(deadline, next_look_);
    next_look_ = kNever;
    look([this](Instant later) { next_look_ = later + feed_.time_to_next_look(); });
    return deadline;
  }

  void look(std::function<void(Instant)> then) {
    const auto time = keeper_.core() != nullptr ? region_time(local_now(), *keeper_.core()) : std::nullopt;
    thread_.visit_node(
        [this, time, known = feed_.groups().version()](Instant now, AllocatorNode& node) {
          if (time) node.note_region_time(time->at, time->since_epoch);
          return look_at(now, node, thread_.host().counters(), known);
        },
        [this, then = std::move(then)](Instant now, Look seen) {
          absorb(std::move(seen));
          then(now);
        });
  }

  void absorb(Look seen) {
    rollouts_.observe(seen.at, seen.fleet);
    if (std::exchange(openings_, keeper_.openings()) != keeper_.openings()) feed_.note_new_hub();
    if (seen.region != seen_.region || seen.region_id != seen_.region_id)
      keeper_.set_region(seen.region, seen.region_id);
    feed_.absorb(seen, keeper_.core(), std::chrono::system_clock::now().time_since_epoch() / 1ms);
    books_.observe(seen.at, seen.fleet, keeper_.core(),
                   {.can_write = keeper_.can_write(seen.at), .stores_names = feed_.groups().unnamed() != 0});
    publish_foreign_usage();
    seen_ = std::move(seen);
  }

  void submit(const wire::Command& command, const std::function<void()>& done) {
    thread_.host().post([this, command, done](Instant now, AllocatorNode& node) {
      node.submit(now, command,
                  [this, done](Instant, const auto&) { thread_.post([done](Instant) { done(); }); });
    });
  }

  MonitorThread<AllocatorNode> thread_;
  Keeper<telemetry::Hub> keeper_;
  bool has_old_disk_ = thread_.host().trusts_disk;  // Until the hub has been told.
  RolloutWatch rollouts_;
  HubFeed feed_{local_now(), std::bind_front(&AllocatorMonitor::submit, this)};
  BookBackups backups_{std::bind_front(&AllocatorMonitor::post_for_backup, this)};
  Look seen_{.at = kLongAgo};
  Instant next_look_ = kLongAgo;
  std::atomic<Instant> turned_at_ = local_now();

  std::uint64_t openings_ = 0;
  BookHealth books_;
  Explainer explainer_{thread_, keeper_};
};

}  // namespace
}  // namespace tidegate::monitor

namespace tidegate {

std::unique_ptr<Monitor> Monitor::start(MonitorHost<AllocatorNode> host) {
  return std::make_unique<monitor::AllocatorMonitor>(std::move(host));
}

}  // namespace tidegate
