#include "daemon/process.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "net/signals.h"

namespace tidegate {

Process::Process(EventLoop& loop, NodeId self, Supervisor* supervisor)
    : signals_(open_signals({SIGTERM, SIGINT, SIGHUP})), supervisor_(supervisor) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(to_string(self)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %n %l: %v");
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  loop.watch(signals_, EventLoop::Lane::kUrgent, [this] {
    const int number = take_signal(signals_);
    if (number == SIGHUP)
      spdlog::info("SIGHUP ignored: keys and tokens reload by themselves, other settings at a restart");
    stop_requested_ |= number == SIGTERM || number == SIGINT;
  });
}

void Process::publish(const Gauges& gauges) {
  if (supervisor_ != nullptr) supervisor_->publish(gauges);
}

}  // namespace tidegate
