#include "cluster/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <map>

#include "base/status.h"
#include "cluster/files.h"
#include "cluster/memory.h"
#include "cluster/process.h"
#include "net/fd.h"
#include "net/signals.h"
#include "store/shared_number.h"

namespace tidegate {
namespace {

using scenario::ProcessState;

// The lifeline carries the options to the keeper, then kLaidOut or an error back, then perhaps kRelease.
constexpr std::string_view kLaidOut = "laid out";
constexpr std::string_view kRelease = "release";

void say(int lifeline, std::string_view text) { send(lifeline, text.data(), text.size(), MSG_NOSIGNAL); }

// Empty once the other side has gone.
std::string hear(int lifeline) {
  std::string text(std::size_t{128} << 10, '\0');
  text.resize(std::max<ssize_t>(TEMP_FAILURE_RETRY(recv(lifeline, text.data(), text.size(), 0)), 0));
  return text;
}

class Keeper {
 public:
  absl::Status lay_out(const ClusterOptions& options);
  void watch_until_told_to_end();
  void end_all();

 private:
  void start_requested();
  [[noreturn]] void become(NodeId node) const;
  bool note_change(int wait_flags);

  Fd signals_ = open_signals({SIGTERM, SIGINT, SIGHUP, SIGCHLD, kStartSignal});
  std::filesystem::path program_ = std::filesystem::read_symlink("/proc/self/exe");
  ClusterLayout layout_;
  RegionFile region_;
  KeeperClaim claim_;
  PortReservations ports_;
  std::map<pid_t, NodeId> children_;
};

absl::Status Keeper::lay_out(const ClusterOptions& options) try {
  layout_ = {options.dir};
  TIDEGATE_TRY(make_private_directory(layout_.dir));
  TIDEGATE_ASSIGN(claim_, claim_directory(layout_, options.networks));
  claim_.memory->servers = options.servers;
  claim_.memory->allocators = options.allocators;
  setenv(Harness::kDescriptorVariable, std::to_string(claim_.descriptor.get()).c_str(), 1);
  TIDEGATE_TRY(lay_out_cluster(options, ports_));
  TIDEGATE_ASSIGN(region_, load_region_file(layout_.region_file()));
  return absl::OkStatus();
} catch (const std::filesystem::filesystem_error& error) {
  return absl::FailedPreconditionError(error.what());
}

void Keeper::watch_until_told_to_end() {
  std::array<pollfd, 2> watched{{{signals_.get(), POLLIN}, {STDIN_FILENO, POLLIN}}};
  while (true) {
    poll(watched.data(), watched.size(), -1);
    if (watched[1].revents != 0) {
      if (hear(STDIN_FILENO) != kRelease) return;
      watched[1].fd = -1;
    }
    const int number = take_signal(signals_);
    if (number == SIGTERM || number == SIGINT || number == SIGHUP) return;
    while (note_change(WNOHANG | WUNTRACED | WCONTINUED)) {
    }
    if (number == kStartSignal) start_requested();
  }
}

void Keeper::end_all() {
  for (const auto& [pid, node] : children_) {
    claim_.memory->process(node).wanted = ProcessState::kDown;
    kill(pid, SIGKILL);
  }
  while (note_change(0)) {
  }
  // What servers keep through an outage would stay until the machine's next boot.
  for (const RegionFile::Server& server : region_.servers)
    store::SharedNumber(server.id, server.control).set(0);
}

void Keeper::start_requested() {
  for (const NodeId node : claim_.memory->nodes()) {
    NodeProcess& process = claim_.memory->process(node);
    if (!process.start_requested) continue;
    if (process.pid == 0) {
      const pid_t pid = fork();
      if (pid == 0) become(node);
      if (pid > 0) {
        children_[pid] = node;
        process.pid = pid;
      }
      if (process.wanted == ProcessState::kDown) process.signal(SIGKILL);
      if (process.wanted == ProcessState::kPaused) process.signal(SIGSTOP);
    }
    process.start_requested = false;
  }
}

void Keeper::become(NodeId node) const {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != claim_.memory->keeper) _exit(1);
  // Linux divides the processors among sessions first, where it can. With a session of its own, an allocator
  // is not one thread among a hundred servers'.
  if (node.role == Role::kAllocator) setsid();
  fcntl(claim_.descriptor.get(), F_SETFD, 0);
  dup2(STDOUT_FILENO, STDIN_FILENO);  // /dev/null in place of the lifeline.
  const int log = open(layout_.log(node).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);

  // A node runs this program, which alone takes faults, under the name that it has in a real region.
  // The signal mask is inherited, so a SIGTERM that comes early waits until the node can stop properly.
  std::vector<std::string> words{program_.parent_path() / "tidegate",
                                 node.role == Role::kServer ? "server" : "allocator",
                                 "--config",
                                 layout_.region_file(),
                                 "--id",
                                 to_string(node)};
  execv(program_.c_str(), as_arguments(words).data());
  std::perror(program_.c_str());
  _exit(1);
}

bool Keeper::note_change(int wait_flags) {
  int status = 0;
  rusage usage{};
  const pid_t pid = wait4(-1, &status, wait_flags, &usage);
  if (pid <= 0) return false;
  const NodeId node = children_.at(pid);
  NodeProcess& process = claim_.memory->process(node);
  process.frozen = WIFSTOPPED(status);
  if (WIFSTOPPED(status) || WIFCONTINUED(status)) return true;

  for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
    process.earlier_cpu_time += (std::chrono::seconds{time.tv_sec} + micros(time.tv_usec)).count();
  }
  process.earlier_peak_memory = std::max<std::uint64_t>(process.earlier_peak_memory, usage.ru_maxrss * 1024);
  const bool as_asked = WIFEXITED(status) ? WEXITSTATUS(status) == 0 : WTERMSIG(status) == SIGKILL;
  if (process.wanted != ProcessState::kDown || !as_asked) ++process.crashes;
  claim_.memory->harness.gauges_of(node).reset();
  process.pid = 0;
  children_.erase(pid);
  return true;
}

// The keeper gets a session of its own and none of the caller's descriptors, so that it holds no pipe or
// terminal open, and a Ctrl-C reaches it only through the lifeline.
absl::StatusOr<pid_t> spawn_keeper(const std::filesystem::path& program, const Fd& lifeline) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, lifeline.get(), STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_RDWR, 0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t every_signal;
  sigfillset(&every_signal);
  posix_spawnattr_setsigdefault(&attributes, &every_signal);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);

  std::vector<std::string> words{weakly_canonical(absolute(program)), "cluster", "keep"};
  pid_t pid = 0;
  errno = posix_spawn(&pid, words[0].c_str(), &actions, &attributes, as_arguments(words).data(), environ);
  const absl::Status outcome = errno == 0 ? absl::OkStatus() : errno_status("cannot run " + words[0]);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  TIDEGATE_TRY(outcome);
  return pid;
}

}  // namespace

void KeeperLink::release() const { say(lifeline.get(), kRelease); }

absl::StatusOr<KeeperLink> start_keeper(const ClusterOptions& options) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return errno_status("cannot start the cluster's keeper");
  }
  KeeperLink link{.lifeline = Fd(ends[0])};
  TIDEGATE_ASSIGN(link.pid, spawn_keeper(options.program, Fd(ends[1])));
  say(link.lifeline.get(), encode_options(options));
  const std::string answer = hear(link.lifeline.get());
  if (answer == kLaidOut) return link;
  waitpid(link.pid, nullptr, 0);
  return absl::FailedPreconditionError(answer.empty() ? "the cluster's keeper ended as it started" : answer);
}

void run_keeper() {
  raise_descriptor_limit();
  Keeper keeper;
  const absl::Status laid_out = keeper.lay_out(decode_options(hear(STDIN_FILENO)));
  say(STDIN_FILENO, laid_out.ok() ? std::string(kLaidOut) : message_of(laid_out));
  if (!laid_out.ok()) return;
  keeper.watch_until_told_to_end();
  keeper.end_all();
}

}  // namespace tidegate
