#include "daemon/standby/service.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <set>
#include <system_error>

#include "base/status.h"
#include "daemon/systemd.h"
#include "net/clock.h"
#include "net/signals.h"

namespace tidegate::standby {
namespace {

constexpr int kRestart = SIGUSR2;  // As in the unit's RestartKillSignal.
constexpr int kWatchdog = SIGABRT;
constexpr Duration kRestartPatience = 10s;  // For the new process to connect, which it does first of all.

// From a child to the parent.
constexpr int kMayEnd = SIGUSR1;
int serves_signal() { return SIGRTMIN; }
int wants_standby_signal() { return SIGRTMIN + 1; }

// Returns only in a new standby. The parent's exit code is that of the last child that served.
void stand_for(pid_t server, const sigset_t& signals) {
  std::set children{server};
  int exit_code = 0;
  for (bool is_stopping = false; !children.empty();) {
    siginfo_t info{};
    const int number = sigwaitinfo(&signals, &info);
    is_stopping |= number == SIGTERM || number == SIGINT || number == kWatchdog;
    if (number == kMayEnd) _exit(0);
    if (number == serves_signal()) {
      server = info.si_pid;
    } else if (number == wants_standby_signal()) {
      const pid_t standby = is_stopping ? -1 : fork();
      if (standby == 0) return;
      if (standby > 0) children.insert(standby);
    } else if (number > 0 && number != SIGCHLD &&
               info.si_code != SI_KERNEL) {  // A terminal signals them all.
      for (const pid_t child : children) kill(child, number == kWatchdog ? SIGKILL : number);
    }
    for (int result = 0, ended = 0; (ended = waitpid(-1, &result, WNOHANG)) > 0; children.erase(ended)) {
      if (ended != server) continue;
      exit_code = WIFEXITED(result) ? WEXITSTATUS(result) : 128 + WTERMSIG(result);
      // Nobody is left to replace a stopped standby, and its devices and sockets bar a new start.
      for (const pid_t child : children) {
        if (child != ended) kill(child, SIGCONT);
      }
    }
  }
  _exit(exit_code);
}

}  // namespace

// It forks twice, so that the server is the child of systemd, which then sees it end.
absl::StatusOr<std::optional<Caller>> Caller::leave_waiting() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return errno_status("cannot fork");
  const Fd own(ends[0]);
  Fd servers(ends[1]);
  const pid_t child = fork();
  if (child < 0) return errno_status("cannot fork");
  if (child == 0) {
    if (setsid() < 0 || fork() != 0) _exit(0);
    return Caller(std::move(servers));
  }
  servers = Fd();
  waitpid(child, nullptr, 0);
  if (char sign = 0; TEMP_FAILURE_RETRY(read(own.get(), &sign, 1)) == 1) return std::nullopt;
  return absl::AbortedError("the new process has ended without taking over");
}

void Caller::tell_of_success() {
  if (line_) send(std::exchange(line_, Fd()).get(), "", 1, MSG_NOSIGNAL);
}

Service::Service(bool has_standbys) : signals_(open_signals({kRestart})) {
  if (!has_standbys && !systemd::is_supervising()) return;
  sigset_t taken{};
  sigset_t before{};
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGCHLD, kRestart, kWatchdog, kMayEnd, serves_signal(),
                           wants_standby_signal()})
    sigaddset(&taken, number);
  pthread_sigmask(SIG_BLOCK, &taken, &before);
  parent_ = getpid();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot fork");
  is_standby_ = child > 0;
  if (is_standby_) stand_for(child, taken);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (has_standbys) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // systemd kills only the main process.
  if (getppid() != parent_) raise(SIGKILL);
}

void Service::tell_parent(int signal) const {
  if (getppid() == parent_) kill(parent_, signal);
}

void Service::start_standby() const { tell_parent(wants_standby_signal()); }

void Service::serve(EventLoop& loop) {
  if (parent_ == 0) return;
  tell_parent(serves_signal());
  loop.watch(signals_, EventLoop::Lane::kUrgent, [this] {
    if (take_signal(signals_) != kRestart || !systemd::is_supervising() || is_restarting()) return;
    spdlog::info("restarting: it forwards on until the new process takes over");
    abandoned_at_ = local_now() + kRestartPatience;
    prctl(PR_SET_PDEATHSIG, 0);
    tell_parent(kMayEnd);
  });
}

bool Service::is_abandoned() const { return is_restarting() && local_now() >= abandoned_at_; }

void Service::pass_stop_to(pid_t successor) const {
  if (parent_ != 0 && systemd::is_supervising() && successor > 0) kill(successor, SIGTERM);
}

void Service::become_main() const { systemd::notify(fmt::format("MAINPID={}", parent_)); }

}  // namespace tidegate::standby
