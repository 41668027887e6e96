#include "rehearsal/nodes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/status.h"
#include "cluster/files.h"
#include "cluster/process.h"

namespace tidegate::rehearsal {
namespace {

using scenario::FaultAction;

std::filesystem::path own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

std::optional<double> scrape_control_bytes(http::Connection& health) {
  constexpr std::string_view kMetric = "\ntidegate_control_sent_bytes_total ";
  const auto answer = health.send({.method = "GET", .path = "/metrics"}, 300ms);
  const std::size_t found = answer.ok() ? answer->body.find(kMetric) : std::string::npos;
  if (found == std::string::npos) return std::nullopt;
  return std::strtod(&answer->body[found + kMetric.size()], nullptr);
}

bool has_ended(pid_t pid) {
  siginfo_t ended{};
  return waitid(P_PID, pid, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid != 0;
}

}  // namespace

absl::Status Nodes::start_allocator(NodeId id) {
  if (!harness_) {
    TIDEGATE_ASSIGN(harness_memory_, create_memory(sizeof(Harness)));
    TIDEGATE_ASSIGN(const std::shared_ptr<char> bytes, map_memory(harness_memory_, sizeof(Harness)));
    harness_ = std::reinterpret_pointer_cast<Harness>(bytes);
  }
  return spawn(nodes_.emplace_back(id),
               {own_program(), "allocator", "--config", layout_.region_file(), "--id", to_string(id)},
               {harness_memory_.get()});
}

absl::Status Nodes::start_server(NodeId id, const ServerLoad& load, std::uint32_t workers) {
  TIDEGATE_ASSIGN(const RegionFile::Server entry, file_.server(id));
  Node& node = nodes_.emplace_back(id);
  TIDEGATE_ASSIGN(node.health,
                  http::Connection::create("http://" + entry.health, {.allow_plain_http = true}));
  std::vector<std::string> words = {own_program().replace_filename("tidegate-rehearsal-server"),
                                    layout_.region_file(), to_string(id)};
  std::vector<int> descriptors;
  for (std::uint32_t worker = 0; worker < workers; ++worker) {
    TIDEGATE_ASSIGN(node.boards.emplace_back(), Board::create(part_of(load, worker, workers)));
    words.push_back(std::to_string(descriptors.emplace_back(node.boards.back().memory().get())));
  }
  return spawn(node, std::move(words), descriptors);
}

absl::Status Nodes::spawn(Node& node, std::vector<std::string> words, const std::vector<int>& inherited) {
  if (access(words[0].c_str(), X_OK) != 0) return errno_status("cannot run " + words[0]);
  const Fd log(open(layout_.log(node.id).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log) return errno_status(layout_.log(node.id).string());
  std::vector<std::string> settings;
  if (node.id.role == Role::kAllocator)
    settings.push_back(fmt::format("{}={}", Harness::kDescriptorVariable, harness_memory_.get()));
  for (char** setting = environ; *setting != nullptr; ++setting) settings.emplace_back(*setting);
  const std::vector<char*> arguments = as_arguments(words);
  const std::vector<char*> environment = as_arguments(settings);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return errno_status("cannot start " + to_string(node.id));
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(1);
    if (node.id.role == Role::kAllocator) setsid();  // For a fair share of the cores, as in a local cluster.
    for (const int descriptor : inherited) fcntl(descriptor, F_SETFD, 0);
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    execve(arguments[0], arguments.data(), environment.data());
    _exit(1);
  }
  node.pid = child;
  return absl::OkStatus();
}

void Nodes::apply(const scenario::ResolvedFault& fault) {
  if (fault.action == FaultAction::kKill || fault.action == FaultAction::kPause) {
    for (Node& node : nodes_) {
      if (std::ranges::count(fault.target, node.id) == 0 || has_ended(node.pid)) continue;
      node.struck = true;
      kill(node.pid, fault.action == FaultAction::kKill ? SIGKILL : SIGSTOP);
    }
    return;
  }
  if (!harness_) return;
  if (fault.action == FaultAction::kHeal) harness_->faults.heal();
  for (const NodeId near : fault.target) {
    for (const NodeId far : fault.others) {
      harness_->faults.cut(near, far);
      if (fault.action == FaultAction::kPartition) harness_->faults.cut(far, near);
    }
  }
}

absl::Status Nodes::check_alive() const {
  for (const Node& node : nodes_) {
    if (!node.struck && has_ended(node.pid))
      return absl::AbortedError(to_string(node.id) + " ended by itself; " + last_words(layout_, node.id));
  }
  return absl::OkStatus();
}

Spent Nodes::spent(const Node& node, const Spent& last) const {
  if (node.struck) return last;
  double running_ns = 0;
  double waiting_ns = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", node.pid)) >> running_ns >> waiting_ns;
  Spent spent{0, to_seconds(cpu_time_of(node.pid)), running_ns / 1e9, waiting_ns / 1e9};
  spent.control_bytes =
      node.health ? scrape_control_bytes(*node.health).value_or(last.control_bytes)
                  : static_cast<double>(harness_->gauges_of(node.id).load().counters.control_bytes_sent);
  return spent;
}

void Nodes::end() {
  for (const Node& node : nodes_) {
    if (node.pid > 0) kill(node.pid, SIGKILL);
  }
  for (Node& node : nodes_) {
    if (const pid_t pid = std::exchange(node.pid, 0); pid > 0) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  }
}

}  // namespace tidegate::rehearsal
