#include "embed/library_log.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace tidegate::embed {
namespace {

// Never destroyed, as a host may exit while its servers' threads log.
struct Log {
  Log() { logger.set_level(spdlog::level::trace); }

  std::shared_ptr<LogQueue> queue = std::make_shared<LogQueue>();
  spdlog::logger logger{"tidegate", queue};
  std::mutex mutex;
  std::weak_ptr<LogThread> thread;
};

Log& the_log() {
  static Log& log = *new Log();
  return log;
}

void pass_on(const spdlog::details::log_msg& line) {
  const std::shared_ptr<spdlog::logger> host = spdlog::default_logger();
  if (host == nullptr) return;
  // spdlog's own has no name, and writes to stdout. To block in there would hold up the host's exit().
  if (pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT}; host->name().empty()) poll(&output, 1, -1);
  host->log(line.time, line.source, line.level, line.payload);
}

}  // namespace

// The linker puts this in place of spdlog::default_logger_raw(), which spdlog::info() and its like call, for
// the library's code alone. See CMakeLists.txt.
spdlog::logger* queueing_logger() asm("__wrap__ZN6spdlog18default_logger_rawEv");
spdlog::logger* queueing_logger() { return &the_log().logger; }

std::shared_ptr<LogThread> open_log() {
  Log& log = the_log();
  const std::scoped_lock lock(log.mutex);
  std::shared_ptr<LogThread> thread = log.thread.lock();
  if (thread == nullptr) log.thread = thread = std::make_shared<LogThread>(log.queue, pass_on);
  return thread;
}

}  // namespace tidegate::embed
