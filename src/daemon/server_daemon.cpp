#include <spdlog/spdlog.h>

#include "base/status.h"
#include "daemon/daemons.h"
#include "daemon/data_port.h"
#include "daemon/data_threads.h"
#include "daemon/process.h"
#include "daemon/server_host.h"

namespace tidegate {
namespace {

// Sleeps until `latest` at most, and returns when the next round is due.
Instant serve_round(Process& process, ServerHost& host, DataPort& port, Instant latest) {
  host.serve(latest);
  if (process.stop_requested()) host.leave();
  port.send_released();
  const Instant due = host.flush();
  process.publish(host.gauges());
  return due;
}

// A socket that epoll watches takes a contended lock for each packet in and out, so a backlogged one is
// served in every round instead.
void run_on_one_thread(Process& process, ServerHost& host, DataPort& port, const Fd& inlet) {
  bool watched = false;
  while (!host.has_left()) {
    if (port.backlogged()) port.serve();
    if (watched == port.backlogged()) {
      watched = !watched;
      if (watched) {
        host.loop().watch(inlet, EventLoop::Lane::kUrgent, [&port] { port.serve(); });
      } else {
        host.loop().forget(inlet);
      }
    }
    serve_round(process, host, port, watched ? kNever : kLongAgo);
  }
}

}  // namespace

absl::Status run_server(const RegionFile& file, NodeId self) {
  ServerHost host(self);
  Process process(host.loop(), self);
  TIDEGATE_TRY(host.start(file, process.faults()));
  TIDEGATE_ASSIGN(const std::vector<DataSocket> sockets,
                  open_data_sockets(*file.server(self), port_use(process.faults())));

  HeldDatagrams held;
  DataPort port(sockets[0], held, host);
  if (sockets.size() == 1) {
    run_on_one_thread(process, host, port, sockets[0].inlet);
  } else {
    DataThreads threads(sockets, held, host);
    while (!host.has_left()) threads.run_control([&] { return serve_round(process, host, port, kLongAgo); });
  }
  spdlog::info("stopped");
  return absl::OkStatus();
}

}  // namespace tidegate
