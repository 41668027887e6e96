#include "daemon/attach/service.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <system_error>

#include "base/status.h"
#include "net/clock.h"
#include "net/signals.h"

namespace tidegate::attach {
namespace {

constexpr int kRestart = SIGUSR2;  // As in the unit's RestartKillSignal.
constexpr int kParentMayEnd = SIGUSR1;
constexpr Duration kRestartPatience = 10s;  // For the new process to connect, which it does first of all.

const char* notify_socket() { return secure_getenv("NOTIFY_SOCKET"); }

[[noreturn]] void stand_for(pid_t child, const sigset_t& signals) {
  for (int result = 0;;) {
    const int number = sigwaitinfo(&signals, nullptr);
    if (number == kParentMayEnd) _exit(0);
    if (number > 0 && number != SIGCHLD) kill(child, number);
    if (waitpid(child, &result, WNOHANG) == child)
      _exit(WIFEXITED(result) ? WEXITSTATUS(result) : 128 + WTERMSIG(result));
  }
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

Service::Service() : signals_(open_signals({kRestart})) {
  if (notify_socket() == nullptr) return;
  sigset_t passed{};
  sigset_t before{};
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGCHLD, kRestart, kParentMayEnd})
    sigaddset(&passed, number);
  pthread_sigmask(SIG_BLOCK, &passed, &before);
  parent_ = getpid();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot fork");
  if (child > 0) stand_for(child, passed);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // systemd kills only the main process.
  if (getppid() != parent_) raise(SIGKILL);
}

void Service::watch(EventLoop& loop) {
  loop.watch(signals_, EventLoop::Lane::kUrgent, [this] {
    if (take_signal(signals_) != kRestart || parent_ == 0 || abandoned_at_ != kNever) return;
    spdlog::info("restarting: it forwards on until the new process takes over");
    abandoned_at_ = local_now() + kRestartPatience;
    prctl(PR_SET_PDEATHSIG, 0);
    kill(parent_, kParentMayEnd);
  });
}

void Service::turn(ServerHost& host, const Process& process, const Fd& successor) const {
  if (parent_ == 0) return;
  if (!successor && local_now() >= abandoned_at_) host.withdraw();
  if (!successor || !process.stop_requested()) return;
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(successor.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.pid > 0)
    kill(peer.pid, SIGTERM);
}

// See sd_notify(3).
void Service::become_main() const {
  const char* const path = notify_socket();
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const std::string notice = fmt::format("MAINPID={}", parent_);
  if (sendto(Fd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)).get(), notice.data(), notice.size(), 0,
             reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length) < 0)
    spdlog::warn("{}", message_of(errno_status("cannot tell systemd of the new process")));
}

}  // namespace tidegate::attach
