#include "bump/wire_server.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <thread>
#include <vector>

#include "base/status.h"
#include "bump/forwarder.h"
#include "bump/port_pair.h"
#include "bump/port_watch.h"
#include "daemon/process.h"
#include "net/clock.h"

namespace tidegate::bump {
namespace {

// For so long, a port may have taken frames after its link was lost. Linux can be a second late to say so.
constexpr Duration kUnseenLinkLoss = 1200ms;

// So do the threads that this one starts.
absl::Status keep_off(std::span<const unsigned> busy_cores) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return errno_status("cannot list the cores");
  for (const unsigned core : busy_cores) CPU_CLR(core, &cores);
  if (sched_setaffinity(0, sizeof cores, &cores) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError("cores: leave one for the server's other threads");
}

absl::Status pin(std::jthread& thread, unsigned core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  if (pthread_setaffinity_np(thread.native_handle(), sizeof cores, &cores) == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("cores: this process may not run on core {}", core));
}

void serve(Process& process, ServerHost& host, const PortWatch& watch) {
  host.count_unread_with([&watch](PacketCounters& counters) { counters.overflowed.set(watch.overflowed()); });
  const char* told = nullptr;
  for (Instant due = kLongAgo; !host.has_left(); due = host.flush()) {
    host.loop().run_once(due);
    const char* const dead_link = watch.dead_link();
    const char* const reversal = watch.reversal();
    const char* const fault = dead_link != nullptr ? dead_link : reversal;
    if (dead_link != nullptr && host.missed_duty() == nullptr && host.node().ready(local_now()))
      host.monitor().doubt_bill(kUnseenLinkLoss);
    host.set_missed_duty(dead_link);
    if (watch.has_lost_device()) host.leave();
    host.node().set_port_fault(fault != nullptr ? fault : "");
    if (reversal != nullptr && reversal != told) spdlog::error("{}", reversal);
    told = reversal;
    host.drive();
    host.obey(process);
    process.show_life(local_now());
  }
  host.count_unread_with(nullptr);
}

}  // namespace

absl::Status run(const RegionFile& file, NodeId self) {
  TIDEGATE_TRY(file.server(self).status());
  RegionFile resolved = file;
  RegionFile::Server& entry = *std::ranges::find(resolved.servers, self, &RegionFile::Server::id);
  if (entry.wire.outside.empty()) return absl::InvalidArgumentError(to_string(self) + " has no `wire`");

  // It ends after the host's threads, as spdlog's default logger may not be replaced while one could use it.
  std::optional<Process> outliving;
  ServerHost host(self, {.workers = entry.threads});
  Process& process = outliving.emplace(host.loop(), self, nullptr);
  if (!process.wait_for_own_names({&entry.control, &entry.health})) return absl::OkStatus();
  TIDEGATE_TRY(keep_off(entry.wire.cores));
  PortPair ports;
  TIDEGATE_TRY(ports.open({entry.wire.outside, entry.wire.members}, entry.threads, Forwarder::kMostFrames));
  TIDEGATE_TRY(host.start(resolved, nullptr));

  std::deque<Forwarder> forwarders;
  std::vector<std::jthread> threads;
  for (std::uint32_t queue = 0; queue < entry.threads; ++queue) {
    Forwarder& forwarder = forwarders.emplace_back(host, queue, ports.outside(), ports.members());
    threads.emplace_back([&forwarder](const std::stop_token& stop) { forwarder.run(stop); });
    if (!entry.wire.cores.empty()) TIDEGATE_TRY(pin(threads.back(), entry.wire.cores[queue]));
  }
  const PortWatch watch(ports.outside(), ports.members(), forwarders);
  serve(process, host, watch);
  if (watch.has_lost_device()) return absl::FailedPreconditionError("a port's device is gone");
  TIDEGATE_TRY(host.node().failure());
  spdlog::info("stopped");
  return absl::OkStatus();
}

}  // namespace tidegate::bump
