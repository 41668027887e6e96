#include "daemon/process.h"

#include <fcntl.h>
#include <google/protobuf/stubs/logging.h>
#include <link.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <span>
#include <utility>

#include "daemon/name_lookups.h"
#include "daemon/systemd.h"
#include "net/clock.h"
#include "net/signals.h"

namespace tidegate {
namespace {

constexpr const char* kLogPattern = "%Y-%m-%dT%H:%M:%S.%e%z %n %l: %v";

// Not through stdio, whose lock a stuck thread would keep.
LogThread::Write to_standard_error() {
  return [formatter = std::make_shared<spdlog::pattern_formatter>(kLogPattern)](
             const spdlog::details::log_msg& line) {
    spdlog::memory_buf_t text;
    formatter->format(line, text);
    std::ignore = write_all(STDERR_FILENO, {text.data(), text.size()});
  };
}

// By itself it would write to standard error, on whichever thread called it.
void log_for_protobuf(google::protobuf::LogLevel /*level*/, const char* /*file*/, int /*line*/,
                      const std::string& message) {
  spdlog::error("protobuf: {}", message);
}

// A thread that wakes among many others finds none of its pages in the TLB. Huge ones, which all processes of
// the program share, save a twelfth of a wake-up. Kernels and file systems that cannot make them refuse.
void use_huge_pages(void* code, std::size_t length) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1.
  constexpr std::size_t kHugePage = 2 << 20;
  // Each call waits for every core of the machine, even if the range is too short for such a page.
  if (length >= kHugePage) madvise(code, length, kCollapse);
}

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
    if ((segment.p_flags & PF_X) != 0) use_huge_pages(start, length);
    mlock2(start, length, MLOCK_ONFAULT);
  }
  return 0;
}

// A process with threads waits some 20 ms each time that its table of descriptors grows.
void make_room_for_descriptors() {
  constexpr int kUsualMost = 1000;
  raise_descriptor_limit();
  const Fd highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kUsualMost));
}

}  // namespace

Process::Process(EventLoop& loop, NodeId self, Supervisor* supervisor)
    : loop_(loop),
      signals_(open_signals({SIGTERM, SIGINT, SIGHUP})),
      supervisor_(supervisor),
      next_sign_of_life_(systemd::is_supervising() ? kLongAgo : kNever),
      log_thread_(log_, to_standard_error()) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(to_string(self), log_));
  google::protobuf::SetLogHandler(log_for_protobuf);
  std::signal(SIGPIPE, SIG_IGN);
  make_room_for_descriptors();
  dl_iterate_phdr(keep_in_memory, nullptr);
  loop.watch(signals_, EventLoop::Lane::kUrgent, [this] {
    const int number = take_signal(signals_);
    if (number == SIGHUP)
      spdlog::info("SIGHUP ignored: keys and tokens reload by themselves, other settings at a restart");
    if (number == SIGTERM || number == SIGINT) stop_requested_again_ = std::exchange(stop_requested_, true);
  });
}

// Later lines, and the program's last error, are written at once. So a log that is stuck is given up.
Process::~Process() {
  pollfd log{.fd = STDERR_FILENO, .events = POLLOUT};
  if (!log_thread_.finish() || poll(&log, 1, kLogPatience / 1ms) == 0)
    dup2(Fd(open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), STDERR_FILENO);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      spdlog::default_logger()->name(), std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_pattern(kLogPattern);
}

bool Process::wait_for_own_names(const std::vector<std::string*>& names) {
  const auto wait = [this] {
    show_life(loop_.run_once(local_now() + kResolverPoll));
    return !stop_requested_;
  };
  std::vector<std::string> asked;
  asked.reserve(names.size());
  for (const std::string* name : names) asked.push_back(*name);
  const auto addresses = wait_for_resolver(std::move(asked), wait);
  if (!addresses) return false;
  for (std::size_t i = 0; i < names.size(); ++i) *names[i] = (*addresses)[i];
  return true;
}

void Process::show_life(Instant now) {
  if (now < next_sign_of_life_) return;
  next_sign_of_life_ = now + 1s;
  systemd::notify("WATCHDOG=1");
}

void Process::publish(const Gauges& gauges) {
  if (next_sign_of_life_ != kNever) show_life(local_now());
  if (supervisor_ != nullptr) supervisor_->publish(gauges);
}

}  // namespace tidegate
