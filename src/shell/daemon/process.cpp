#include "daemon/process.h"

#include <link.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <span>

#include "net/signals.h"

namespace tidegate {
namespace {

constexpr std::size_t kMostWaitingLines = 1024;

// A page of code that had to be read from a slow disk would stall the loop, and traffic with it. So each is
// read ahead now, and stays once it is used, as far as the limit on locked memory allows.
int keep_in_memory(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  const auto page = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const std::uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    void* const start =
        reinterpret_cast<void*>(address - address % page);  // NOLINT(performance-no-int-to-ptr)
    const std::size_t length = address % page + segment.p_filesz;
    madvise(start, length, MADV_WILLNEED);
    mlock2(start, length, MLOCK_ONFAULT);
  }
  return 0;
}

}  // namespace

Process::Process(EventLoop& loop, NodeId self, Supervisor* supervisor)
    : signals_(open_signals({SIGTERM, SIGINT, SIGHUP})),
      supervisor_(supervisor),
      log_thread_(std::make_shared<spdlog::details::thread_pool>(kMostWaitingLines, 1)) {
  // A log that is slow to take its lines must not stall the loop either. It loses the oldest instead.
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      to_string(self), std::make_shared<spdlog::sinks::stderr_sink_mt>(), log_thread_,
      spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %n %l: %v");
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  dl_iterate_phdr(keep_in_memory, nullptr);
  loop.watch(signals_, EventLoop::Lane::kUrgent, [this] {
    const int number = take_signal(signals_);
    if (number == SIGHUP)
      spdlog::info("SIGHUP ignored: keys and tokens reload by themselves, other settings at a restart");
    stop_requested_ |= number == SIGTERM || number == SIGINT;
  });
}

// The thread writes its last lines as it ends. Later ones are written at once.
Process::~Process() {
  const std::shared_ptr<spdlog::logger> log = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(log->name(), log->sinks().front()));
}

void Process::publish(const Gauges& gauges) {
  if (supervisor_ != nullptr) supervisor_->publish(gauges);
}

}  // namespace tidegate
