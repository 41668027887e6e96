#include <spdlog/spdlog.h>

#include "base/status.h"
#include "daemon/daemons.h"
#include "daemon/data_port.h"
#include "daemon/process.h"
#include "daemon/server_host.h"

namespace tidegate {

absl::Status run_server(const RegionFile& file, NodeId self) {
  ServerHost host(self);
  Process process(host.loop(), self);
  TIDEGATE_TRY(host.start(file, process.faults()));
  TIDEGATE_ASSIGN(const auto data, DataPort::open(*file.server(self), port_use(process.faults()), host));

  while (!host.has_left()) {
    if (process.stop_requested()) host.leave();
    if (data->backlogged()) data->serve();
    host.serve(data->backlogged() ? kLongAgo : kNever);
    data->send_released();
    host.flush();
    process.publish(host.gauges());
  }
  spdlog::info("stopped");
  return absl::OkStatus();
}

}  // namespace tidegate
