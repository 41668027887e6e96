// Finds the most asks a second under which every cap keeps its floor: see bench/README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <stdexcept>

#include "session/threads/host.h"
#include "trial.h"

namespace tidegate::bench {
namespace {

constexpr std::uint32_t kFewestCaps = 250;
constexpr std::uint32_t kMostCaps = 256'000;
constexpr int kHalvings = 3;

Outcome play_and_print(const Trial& trial) {
  const Outcome outcome = play(trial);
  fmt::print(
      "  {:6} caps: {:8.0f} asks a second, emptiest second {:5.1f}%, {:.2f} cores on {} threads and {:.2f} "
      "to receive, the busiest "
      "server {:.2f}; datagrams a second: {:.0f} of {:.0f} bytes in, {:.0f} of {:.0f} out\n",
      trial.caps, outcome.asks_per_second, 100 * outcome.emptiest_second, outcome.slice_cores,
      outcome.threads_in_use, outcome.receiving_cores, outcome.busiest_server, outcome.datagrams_in,
      outcome.bytes_in / outcome.datagrams_in, outcome.datagrams_out,
      outcome.bytes_out / outcome.datagrams_out);
  std::fflush(stdout);
  if (outcome.fullest_second > 1.01) throw std::runtime_error("a cap was passed");
  return outcome;
}

struct Capacity {
  std::uint32_t caps = 0;
  double asks_per_second = 0;
};

// Doubles the caps until a floor breaks, and then closes in.
Capacity search(Trial trial) {
  fmt::print("{} allocator(s) of {} thread(s)\n", trial.allocators, trial.threads);
  Capacity most;
  const auto holds = [&](std::uint32_t caps) {
    trial.caps = caps;
    const Outcome outcome = play_and_print(trial);
    if (outcome.emptiest_second < 0.9) return false;
    most = {caps, std::max(most.asks_per_second, outcome.asks_per_second)};
    return true;
  };
  std::uint32_t too_many = kFewestCaps * trial.allocators * trial.threads;
  while (too_many <= kMostCaps && holds(too_many)) too_many *= 2;
  for (int step = 0; step < kHalvings; ++step) {
    if (const std::uint32_t caps = (most.caps + too_many) / 2; !holds(caps)) too_many = caps;
  }
  return most;
}

void compare(const char* what, const Trial& small, const Trial& large) {
  const Capacity few = search(small);
  const Capacity many = search(large);
  fmt::print("{}: {:.0f} asks a second against {:.0f}, {:.2f} times; {} full caps against {}\n", what,
             many.asks_per_second, few.asks_per_second, many.asks_per_second / few.asks_per_second, many.caps,
             few.caps);
}

int run(int argc, char** argv) {
  Trial trial;
  std::vector<std::string> only{"threads", "allocators"};
  CLI::App app("Finds the most asks a second that keep the floor. It wants 32 idle cores.");
  app.add_option("--only", only, "The comparisons to make")->check(CLI::IsMember({"threads", "allocators"}));
  app.add_option("--seed", trial.seed, "Of the traffic");
  app.add_option("--servers", trial.servers, "Each is a thread")->check(CLI::Range(1, 1024));
  CLI::Option* const caps =
      app.add_option("--caps", trial.caps, "Only play so many caps, once")->check(CLI::Range(1U, kMostCaps));
  app.add_option("--allocators", trial.allocators)->check(CLI::Range(1, 9))->needs(caps);
  app.add_option("--threads", trial.threads, "Of each")->check(CLI::Range(1U, kMostSliceCores))->needs(caps);
  CLI11_PARSE(app, argc, argv);
  if (trial.caps > 0) return play_and_print(trial).emptiest_second < 0.9 ? 1 : 0;
  const auto with = [&](std::uint16_t allocators, std::uint32_t threads) {
    return Trial{allocators, threads, trial.servers, 0, trial.seed};
  };
  for (const std::string& name : only) {
    name == "threads" ? compare("8 threads against 1", with(1, 1), with(1, 8))
                      : compare("6 allocators against 3", with(3, 1), with(6, 1));
  }
  return 0;
}

}  // namespace
}  // namespace tidegate::bench

int main(int argc, char** argv) try {
  return tidegate::bench::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
