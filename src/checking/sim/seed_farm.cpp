#include "sim/seed_farm.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <vector>

#include "base/check.h"

namespace tidegate::sim {
namespace {

constexpr rlim_t kCpuSecondsPerSeed = 600;

struct Child {
  pid_t pid = 0;
  int pipe = -1;  // Its result, or its last words.
  std::uint64_t seed = 0;
  std::string output;
};

[[noreturn]] void be_child(const SeedFarm& farm, std::uint64_t seed, int pipe) {
  const rlimit cpu{kCpuSecondsPerSeed, kCpuSecondsPerSeed};
  const rlimit no_core{0, 0};
  setrlimit(RLIMIT_CPU, &cpu);
  setrlimit(RLIMIT_CORE, &no_core);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(pipe, STDERR_FILENO);
  const std::string result = farm.play(seed);
  _exit(std::fwrite(result.data(), 1, result.size(), stderr) == result.size() ? 0 : 1);
}

Child start_child(const SeedFarm& farm, std::uint64_t seed) {
  std::array<int, 2> ends{};
  check(pipe(ends.data()) == 0, "a pipe can be made");
  const pid_t pid = fork();
  check(pid >= 0, "a child can be started");
  if (pid == 0) be_child(farm, seed, ends[1]);
  close(ends[1]);
  return {.pid = pid, .pipe = ends[0], .seed = seed};
}

// False once the child has closed its pipe.
bool read_some(Child& child) {
  std::array<char, 4096> buffer{};
  const ssize_t size = read(child.pipe, buffer.data(), buffer.size());
  if (size > 0) child.output.append(buffer.data(), static_cast<std::size_t>(size));
  return size > 0;
}

void reap(const SeedFarm& farm, const Child& child) {
  close(child.pipe);
  int status = 0;
  waitpid(child.pid, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == 0) {
    farm.played(child.seed, child.output);
  } else if (child.output.empty()) {
    farm.crashed(child.seed, fmt::format("ended by signal {}", WTERMSIG(status)));
  } else {
    farm.crashed(child.seed, child.output.substr(0, child.output.find_last_not_of('\n') + 1));
  }
}

void serve_children(const SeedFarm& farm, std::vector<Child>& children) {
  std::vector<pollfd> pipes;
  pipes.reserve(children.size());
  for (const Child& child : children) pipes.push_back({.fd = child.pipe, .events = POLLIN});
  poll(pipes.data(), pipes.size(), -1);
  for (std::size_t i = children.size(); i-- > 0;) {
    if (pipes[i].revents == 0 || read_some(children[i])) continue;
    reap(farm, children[i]);
    children.erase(children.begin() + static_cast<std::ptrdiff_t>(i));
  }
}

}  // namespace

void SeedFarm::run(SeedRange seeds, unsigned jobs) const {
  std::vector<Child> children;
  std::uint64_t started = 0;
  while (started < seeds.count || !children.empty()) {
    if (started < seeds.count && children.size() < jobs) {
      children.push_back(start_child(*this, seeds.first + started++));
    } else {
      serve_children(*this, children);
    }
  }
}

}  // namespace tidegate::sim
