#include "daemon/attach/attached_server.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <future>

#include "absl/cleanup/cleanup.h"
#include "base/status.h"
#include "daemon/attach/attachment.h"
#include "daemon/attach/devices.h"
#include "daemon/attach/leftover_usage.h"
#include "daemon/attach/pins.h"
#include "daemon/attach/queue_watch.h"
#include "daemon/attach/route_copier.h"
#include "daemon/attach/tap_port.h"
#include "daemon/process.h"
#include "daemon/standby/predecessor.h"
#include "daemon/standby/successor_port.h"
#include "net/clock.h"
#include "store/handover_file.h"

namespace tidegate::attach {
namespace {

absl::StatusOr<PortList> ports_of(const RegionFile& file, NodeId self) {
  TIDEGATE_ASSIGN(const RegionFile::Server entry, file.server(self));
  if (entry.ports.entries.empty())
    return absl::InvalidArgumentError(to_string(self) +
                                      " has no `attach` or `uplinks` in the configuration file");
  return entry.ports;
}

// A packet that waits costs as much as four that the kernel forwards. So one thread for eight processors
// carries 3% of what those can. But all TCP at a full cap waits, and one such cap can be too much for a
// thread. So a small router has more, which sleep until they are needed.
std::uint32_t count_threads(const RegionFile::Server& entry) {
  static_assert(RegionFile::kMostAttachedThreads == kMostTapThreads);
  constexpr std::uint32_t kProcessorsForEach = 8;
  constexpr std::uint32_t kForOneFastCap = 4;
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  const std::uint32_t processors = CPU_COUNT(&allowed);
  const std::uint32_t usual =
      std::max(processors / kProcessorsForEach, std::min(processors / 2, kForOneFastCap));
  const std::uint32_t wanted = entry.threads != 0 ? entry.threads : usual;
  return std::clamp<std::uint32_t>(wanted, 1, kMostTapThreads);
}

class KernelPlane final : public standby::DataPlane {
 public:
  KernelPlane(const Program& program, KernelCores& kernel, const QueueWatch& queues)
      : program_(program), kernel_(kernel), queues_(queues) {}

  [[nodiscard]] std::uint64_t id() const override { return map_id_of(program_.shared_map); }

  bool prepare() override {
    if (!earlier_ && queues_.has_seen_a_second()) earlier_.emplace();
    return kernel_.prepare() && earlier_;
  }

  bool find_earlier(std::uint64_t id) override { return earlier().single_out(id); }
  void fence_earlier() override { earlier().fence(); }
  const Bucket* earlier_bucket(CapId cap) override { return earlier_->bucket_of(cap); }

  std::optional<LeftoverUsage> take_earlier_usage(RecordMark recorded) override {
    const absl::Cleanup free = [this] { earlier_.reset(); };
    return earlier().take_usage(recorded);
  }

 private:
  EarlierMemory& earlier() { return earlier_ ? *earlier_ : earlier_.emplace(); }

  const Program& program_;
  KernelCores& kernel_;
  const QueueWatch& queues_;
  std::optional<EarlierMemory> earlier_;
};

bool has_ended(const std::future<void>& job) { return job.wait_for(0s) == std::future_status::ready; }

// Polices until the host has left.
absl::Status serve(const Program& program, Attachment& attachment, std::vector<Taps>& taps,
                   KernelCores& kernel, ServerHost& host, Process& process,
                   absl::FunctionRef<std::jthread()> inherit, absl::FunctionRef<void()> each_turn) {
  host.count_unread_with(std::bind_front(&KernelCores::hand_in, &kernel));
  TableLoan table(program, host.node().addresses());
  std::deque<TapPort> ports;
  for (Taps& own : taps) ports.emplace_back(own, host, kernel);
  for (const int socket : host.reminders().sockets()) TIDEGATE_TRY(kernel.watch_reminders(socket));
  const auto rule_out_pause = std::bind_front(&Reminders::rule_out_pause, &host.reminders());
  kernel.turn(rule_out_pause);
  const std::jthread settling = inherit();
  kernel.note_start(local_now());

  // Last, so that a start which fails leaves the devices as they were. The node wins its lease meanwhile.
  attachment.start();
  for (Instant due = kLongAgo; !host.has_left();) {
    host.loop().run_once(due);
    const bool one_hangs =
        std::ranges::count_if(ports, [now = local_now()](TapPort& port) { return port.hangs(now); }) > 0;
    host.set_missed_duty(one_hangs ? "a thread that carries packets hangs" : nullptr);
    host.node().set_can_send(!one_hangs && attachment.can_forward() &&
                             std::ranges::all_of(ports, &TapPort::is_whole));
    if (const Duration past = attachment.take_unmarked_past(); past > 0s) host.monitor().doubt_bill(past);
    host.drive();
    kernel.turn(rule_out_pause);
    table.turn();
    host.obey(process);
    each_turn();
    if (host.node().has_left(local_now())) program.shared->has_closed_bills.update(true);
    due = host.flush();
    process.publish(host.gauges());
  }
  program.shared->usage.layout = 0;  // It has left nothing for the next daemon to bill.
  return host.node().failure();
}

// All that can fail comes before the old process is asked to stop.
absl::Status run(RegionFile& file, RegionFile::Server& entry, Supervisor* supervisor, standby::Caller caller,
                 bool is_reload) {
  standby::Service service(entry.has_standby);
  const std::filesystem::path directory = file.directory_of(entry.id);
  standby::Predecessor predecessor(directory, service);
  if ((is_reload || service.is_standby()) && !predecessor.exists())
    return absl::FailedPreconditionError(to_string(entry.id) + " is not running here");
  if (!predecessor.exists()) TIDEGATE_TRY(check_no_server_runs());
  // It would be too old once the programs are loaded.
  const std::optional<store::TakenHandover> handover = store::take_handover(directory);
  TIDEGATE_ASSIGN(const std::string tap_prefix,
                  unused_tap_prefix(entry.id, [&] { return predecessor.has_hung_up(); }));
  resolve_names(entry.ports.entries);
  resolve_names(entry.xdp);
  TIDEGATE_TRY(check_can_open_programs());
  if (!predecessor.exists()) unpin_unused();  // Or starts that keep failing would fill the memory.
  bool is_attached = false;
  const absl::Cleanup unpin = [&] {
    if (!is_attached) unpin_own();
  };
  TIDEGATE_ASSIGN(const Program program, Program::load(entry.ports.are_uplinks));
  Attachment attachment(program, entry.ports, entry.xdp);
  TIDEGATE_TRY(attachment.prepare(predecessor.exists() && !service.is_standby()));
  // Without a barrier, the machine has been detached, or has booted so.
  if (!predecessor.exists() && (!has_barrier_tables() || attachment.has_been_open())) {
    if (const absl::Status status = mark_path_open(directory); !status.ok())
      spdlog::warn("its bills may lack a gap for the time since its stop: {}", message_of(status));
  }
  const std::uint32_t threads = program.shared->tap_threads = count_threads(entry);
  KernelCores kernel(program);
  std::vector<Taps> taps;
  while (taps.size() < threads) {
    TIDEGATE_ASSIGN(Taps more, Taps::open(program, kernel.pages(), tap_prefix, taps.size()));
    taps.push_back(std::move(more));
  }

  // It ends after the host's threads, as spdlog's default logger may not be replaced while one could use it.
  std::optional<Process> outliving;
  Fd successor;  // It starts when this closes.
  const standby::SharedEstate estate = standby::SharedEstate::make();
  ServerHost host(
      entry.id,
      {.workers = threads, .kernel = &kernel, .estate = &estate->estate, .recorded = &estate->recorded});
  Process& process = outliving.emplace(host.loop(), entry.id, supervisor);
  if (!process.wait_for_own_names({&entry.control, &entry.health})) return absl::OkStatus();
  const QueueWatch queues(program, kernel.queue_board());
  RouteCopier routes(program, entry.xdp);
  TIDEGATE_TRY(routes.start());
  KernelPlane plane(program, kernel, queues);
  estate->data_plane = plane.id();
  if (predecessor.exists()) {
    attachment.stand_by();
    TIDEGATE_ASSIGN(const bool has_outlasted, predecessor.outlast(file, entry, host, process, plane));
    if (!has_outlasted) return absl::OkStatus();
  }
  {
    TIDEGATE_TRY(predecessor.start(file, host, process.faults()));
    if (handover) host.inherit(*handover);
    estate->stalls = predecessor.stalls();
    standby::SuccessorPort successor_port(entry, host, estate, successor);
    if (const absl::Status status = successor_port.open(directory); !status.ok())
      spdlog::warn("it has no standby, and cannot be reloaded: {}", message_of(status));
    service.serve(host.loop());
    // These two may be waiting for nft or the kernel, and traffic must not.
    std::future<void> stopping;
    std::future<void> recruiting;
    const auto each_turn = [&] {
      is_attached = true;
      host.node().set_port_fault(attachment.faults().summary());
      if (attachment.has_begun()) caller.tell_of_success();
      successor_port.turn(process, service);
      if (attachment.has_begun() && (!recruiting.valid() || has_ended(recruiting)) &&
          successor_port.take_want_of_standby()) {
        recruiting = std::async(std::launch::async, [&] {
          unpin_unused();  // The last standby's.
          service.start_standby();
        });
      }
      if (!successor_port.is_asked_to_stop()) return;
      if (!stopping.valid()) stopping = std::async(std::launch::async, [&] { attachment.stop(); });
      if (has_ended(stopping)) successor_port.make_way();
    };
    TIDEGATE_TRY(serve(
        program, attachment, taps, kernel, host, process, [&] { return predecessor.inherit(host, plane); },
        each_turn));
  }
  if (!successor && entry.has_standby) unpin_unused();
  attachment.stop();
  if (const absl::Status status = successor ? absl::OkStatus() : attachment.shut(); !status.ok())
    spdlog::warn("{}", message_of(status));
  host.let_go();
  successor = Fd();
  spdlog::info("stopped; the devices stay attached until `tidegate detach`");
  return absl::OkStatus();
}

absl::Status close_usage_by_file(const std::filesystem::path& region_file, std::optional<NodeId> self,
                                 const std::optional<LeftoverUsage>& leftover) {
  TIDEGATE_ASSIGN(const RegionFile file, load_region_file(region_file));
  std::vector<NodeId> candidates;
  for (const RegionFile::Server& server : file.servers) {
    std::error_code ignored;
    if (self
            ? server.id == *self
            : !server.ports.entries.empty() && std::filesystem::exists(file.directory_of(server.id), ignored))
      candidates.push_back(server.id);
  }
  if (candidates.size() != 1)
    return absl::NotFoundError("the region's file does not show which server it was");
  return close_usage(file, candidates.front(), leftover);
}

}  // namespace

absl::Status run(RegionFile& file, RegionFile::Server& entry, Supervisor* supervisor) {
  return run(file, entry, supervisor, {}, /*is_reload=*/false);
}

absl::Status reload(const RegionFile& file, NodeId self) {
  TIDEGATE_TRY(ports_of(file, self).status());
  TIDEGATE_ASSIGN(std::optional<standby::Caller> caller, standby::Caller::leave_waiting());
  if (!caller) return absl::OkStatus();
  RegionFile resolved = file;
  return run(resolved, *std::ranges::find(resolved.servers, self, &RegionFile::Server::id), nullptr,
             *std::move(caller), /*is_reload=*/true);
}

absl::Status close_devices(const RegionFile& file, NodeId self) {
  TIDEGATE_ASSIGN(const PortList ports, ports_of(file, self));
  const bool was_open = !has_barrier_tables() && is_any_up_without_programs(ports);
  TIDEGATE_TRY(ensure_barrier(ports));
  if (std::error_code ignored; !was_open || !std::filesystem::exists(file.directory_of(self), ignored))
    return absl::OkStatus();
  if (const absl::Status status = close_usage(file, self, std::nullopt); !status.ok())
    spdlog::warn("its bills may lack a gap for the time since its stop: {}", message_of(status));
  return absl::OkStatus();
}

absl::StatusOr<bool> detach(const std::filesystem::path& region_file, std::optional<NodeId> self) {
  TIDEGATE_TRY(check_no_server_runs());
  TIDEGATE_TRY(check_can_open_programs());
  const std::optional<LeftoverUsage> leftover = EarlierMemory().take_usage();
  TIDEGATE_ASSIGN(const bool was_attached, detach_from_all_devices());
  unpin_unused();
  if (!was_attached) return false;
  // Last, as somebody who detaches a crashed server wants traffic to flow again at once.
  if (const absl::Status status = close_usage_by_file(region_file, self, leftover); !status.ok())
    spdlog::warn("its last usage may be lost, or its bills lack a gap from now on: {}", message_of(status));
  return true;
}

}  // namespace tidegate::attach
