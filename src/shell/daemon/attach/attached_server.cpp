#include "daemon/attach/attached_server.h"

#include <fmt/ranges.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <future>

#include "base/status.h"
#include "daemon/attach/devices.h"
#include "daemon/attach/leftover_usage.h"
#include "daemon/attach/pins.h"
#include "daemon/attach/queue_watch.h"
#include "daemon/attach/route_copier.h"
#include "daemon/attach/succession.h"
#include "daemon/attach/tap_port.h"
#include "daemon/process.h"
#include "net/clock.h"
#include "store/handover_file.h"

namespace tidegate::attach {
namespace {

// A machine has room for one attached server, which puts a program on each of its devices.
absl::Status check_none_runs(const RegionFile& file) {
  for (const RegionFile::Server& server : file.servers) {
    if (has_taps(server.id))
      return absl::FailedPreconditionError(to_string(server.id) +
                                           " is running on this machine: stop it first");
  }
  return absl::OkStatus();
}

absl::StatusOr<DeviceNames> attached_names(const RegionFile& file, NodeId self) {
  TIDEGATE_ASSIGN(const RegionFile::Server entry, file.server(self));
  if (entry.attach.empty())
    return absl::InvalidArgumentError(to_string(self) + " has no `attach` in the configuration file");
  return entry.attach;
}

// A packet that waits costs as much as four that the kernel forwards. So one thread for eight processors
// carries 3% of what those can.
std::uint32_t count_threads(const RegionFile::Server& entry) {
  static_assert(RegionFile::kMostAttachedThreads == kMostTapThreads);
  constexpr std::uint32_t kProcessorsForEach = 8;
  cpu_set_t processors{};
  sched_getaffinity(0, sizeof processors, &processors);
  const std::uint32_t wanted =
      entry.threads != 0 ? entry.threads : CPU_COUNT(&processors) / kProcessorsForEach;
  return std::clamp<std::uint32_t>(wanted, 1, kMostTapThreads);
}

// Polices until the host has left.
absl::Status serve(const RegionFile::Server& entry, const Program& program, std::vector<Taps>& taps,
                   KernelCores& kernel, ServerHost& host, Process& process,
                   absl::FunctionRef<void()> each_turn) {
  host.count_unread_with(std::bind_front(&KernelCores::hand_in, &kernel));
  TableLoan table(program, host.node().addresses());
  std::deque<TapPort> ports;
  for (Taps& own : taps) ports.emplace_back(own, host, kernel);
  TIDEGATE_TRY(kernel.watch_reminders(host.reminders().socket()));
  const auto rule_out_pause = std::bind_front(&Reminders::rule_out_pause, &host.reminders());
  kernel.turn(rule_out_pause);
  if (std::optional<LeftoverUsage> leftover = take_leftover_usage())
    host.monitor().bill_predecessor(leftover->since, leftover->is_whole_run, leftover->usage);
  kernel.note_start(local_now());

  // Last, so that a start which fails leaves the devices as they were. The node wins its lease meanwhile.
  Attachment attachment(program, entry.attach, entry.xdp);
  std::future<absl::Status> attaching = std::async(std::launch::async, &Attachment::start, &attachment);

  for (Instant due = kLongAgo; !host.has_left();) {
    host.loop().run_once(due);
    if (attaching.valid() && attaching.wait_for(0s) == std::future_status::ready) {
      TIDEGATE_TRY(attaching.get());
      spdlog::info("attached to {}", fmt::join(entry.attach, ", "));
    }
    host.node().set_can_send(attachment.is_whole() && std::ranges::all_of(ports, &TapPort::is_whole));
    host.drive();
    kernel.turn(rule_out_pause);
    table.turn();
    host.obey(process);
    each_turn();
    due = host.flush();
    process.publish(host.gauges());
  }
  program.shared->usage.layout = 0;  // It has left nothing for the next daemon to bill.
  return host.node().failure();
}

}  // namespace

absl::Status run(RegionFile& file, RegionFile::Server& entry, Supervisor* supervisor) {
  Service service;
  const std::filesystem::path directory = file.directory_of(entry.id);
  Predecessor predecessor(directory);
  if (!predecessor.exists()) TIDEGATE_TRY(check_none_runs(file));
  // It would be too old once the programs are loaded.
  const std::optional<store::TakenHandover> handover = store::take_handover(directory);
  const std::string tap_prefix = unused_tap_prefix(entry.id);
  TIDEGATE_TRY(check_devices(entry.attach));
  TIDEGATE_TRY(check_devices(entry.xdp));
  TIDEGATE_TRY(check_can_open_programs());
  if (!predecessor.exists()) unpin_unused();  // Or starts that keep failing would fill the memory.
  TIDEGATE_ASSIGN(const Program program, Program::load());
  if (predecessor.exists()) TIDEGATE_TRY(check_xdp(program, entry.xdp));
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
  ServerHost host(entry.id, {.workers = threads, .kernel = &kernel});
  Process& process = outliving.emplace(host.loop(), entry.id, supervisor);
  if (!process.wait_for_own_names({&entry.control, &entry.health})) return absl::OkStatus();
  const QueueWatch queues(program, kernel.queue_board(), entry.attach);
  RouteCopier routes(program, entry.xdp);
  TIDEGATE_TRY(routes.start());
  if (predecessor.exists()) {
    const auto is_ready = [&] { return kernel.prepare() && queues.has_seen_a_second(); };
    TIDEGATE_ASSIGN(const bool is_replaced, predecessor.replace(file, host, process, service, is_ready));
    if (!is_replaced) return absl::OkStatus();
  }
  TIDEGATE_TRY(host.start(file, process.faults()));
  if (handover) host.inherit(*handover);
  {
    SuccessorPort successor_port(host, successor);
    TIDEGATE_TRY(successor_port.open(directory));
    service.watch(host.loop());
    const auto each_turn = [&] { service.turn(host, process, successor); };
    TIDEGATE_TRY(serve(entry, program, taps, kernel, host, process, each_turn));
  }
  host.let_go();
  successor = Fd();
  spdlog::info("stopped; the devices stay attached until `tidegate detach`");
  return absl::OkStatus();
}

absl::Status close_devices(const RegionFile& file, NodeId self) {
  TIDEGATE_ASSIGN(const DeviceNames names, attached_names(file, self));
  if (has_barrier()) return absl::OkStatus();
  Barrier closed;
  for (const std::string& name : names) closed.attached[name] = 0;
  return set_barrier(closed);
}

absl::Status detach(const RegionFile& file, NodeId self) {
  TIDEGATE_TRY(attached_names(file, self).status());
  TIDEGATE_TRY(check_none_runs(file));
  TIDEGATE_TRY(check_can_open_programs());
  const std::optional<LeftoverUsage> leftover = take_leftover_usage();
  TIDEGATE_TRY(detach_from_all_devices());
  unpin_unused();
  TIDEGATE_TRY(remove_barrier());
  // Last, as somebody who detaches a crashed server wants traffic to flow again at once.
  if (!leftover || leftover->usage.empty()) return absl::OkStatus();
  if (const absl::Status status = book(file, self, *leftover); !status.ok())
    spdlog::warn("its last second of usage may be lost: {}", message_of(status));
  return absl::OkStatus();
}

}  // namespace tidegate::attach
