// One server of a rehearsal. It knows tidegate only through the C library, as a provider's data plane does.
#include <absl/strings/numbers.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <thread>

#include "base/status.h"
#include "rehearsal/player.h"
#include "tidegate/tidegate.h"

namespace tidegate::rehearsal {
namespace {

class Worker final : public DataPlane {
 public:
  explicit Worker(tidegate_worker* worker) : worker_(worker) {}

  Duration now() override { return std::chrono::steady_clock::now().time_since_epoch(); }

  void sleep(Duration longest) override {
    std::this_thread::sleep_for(tidegate_worker_held(worker_) > 0 ? std::min(longest, kHoldingNap) : longest);
  }

  std::span<const tidegate_decision> release() override {
    now_ns_ = tidegate_now_ns();
    return std::span(released_).first(
        tidegate_worker_release(worker_, now_ns_, released_.data(), released_.size()));
  }

  void admit(std::span<const tidegate_packet> packets, std::span<tidegate_decision> decisions) override {
    tidegate_worker_admit(worker_, now_ns_, packets.data(), packets.size(), decisions.data());
  }

  bool may_send() override { return tidegate_worker_may_send(worker_); }
  void sent() override { tidegate_worker_sent(worker_, tidegate_now_ns()); }

 private:
  static constexpr Duration kHoldingNap = 700us;

  tidegate_worker* worker_;
  std::int64_t now_ns_ = 0;
  std::vector<tidegate_decision> released_{TIDEGATE_MAX_TICKETS};
};

// A data plane gives its control thread a core. Here many may share one, and waking costs more than a short
// round, so short rounds are kept apart.
void serve_round(tidegate_server* server) {
  constexpr Duration kRoundGap = 800us;
  tidegate_wait(server);
  const std::int64_t begun_ns = tidegate_now_ns();
  tidegate_serve(server);
  const Duration length{tidegate_now_ns() - begun_ns};
  if (tidegate_timeout_ns(server) > 0) std::this_thread::sleep_for(kRoundGap - 4 * length);
}

// Runs until the host ends it, as the other servers may not have finished.
absl::Status run(const char* region_file, const char* id, std::span<char*> descriptors) {
  std::vector<Board> boards;
  std::vector<ServerLoad> loads;
  for (const char* const text : descriptors) {
    int descriptor = -1;
    if (!absl::SimpleAtoi(text, &descriptor))
      return absl::InvalidArgumentError("a descriptor is not a number");
    TIDEGATE_ASSIGN(boards.emplace_back(), Board::attach(Fd(descriptor)));
    TIDEGATE_ASSIGN(loads.emplace_back(), decode(boards.back().load()));
  }
  std::array<char, 512> error{};
  const tidegate_options options{.workers = static_cast<std::uint32_t>(boards.size())};
  tidegate_server* const server = tidegate_open_with(region_file, id, &options, error.data(), error.size());
  if (server == nullptr) return absl::UnavailableError(error.data());
  std::vector<std::jthread> workers(options.workers);
  for (std::uint32_t i = 0; i < options.workers; ++i) {
    workers[i] = std::jthread([&, i] {
      Worker worker(tidegate_worker_at(server, i));
      play(loads[i], boards[i], worker);
    });
  }
  while (true) {
    serve_round(server);
    for (const Board& board : boards) {
      if (board.notes().waiting && !board.notes().ready) board.notes().ready = tidegate_ready(server);
    }
  }
}

}  // namespace
}  // namespace tidegate::rehearsal

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const absl::Status failure =
      argc > 3 ? tidegate::rehearsal::run(argv[1], argv[2], {argv + 3, argv + argc})
               : absl::InvalidArgumentError("`tidegate lab rehearse` starts this program");
  std::fprintf(stderr, "%s\n", tidegate::message_of(failure).c_str());
  return 2;
}
