// One server of a rehearsal. It knows tidegate only through the C library, as a provider's data plane does.
#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>

#include "base/status.h"
#include "net/clock.h"
#include "rehearsal/player.h"
#include "tidegate/tidegate.h"

namespace tidegate::rehearsal {
namespace {

class Library final : public DataPlane {
 public:
  explicit Library(tidegate_server* server) : server_(server) {}

  Duration now() override { return std::chrono::steady_clock::now().time_since_epoch(); }

  void sleep(Duration longest) override {
    pollfd watched{tidegate_fd(server_), POLLIN};
    const Duration due{tidegate_timeout_ns(server_)};
    const timespec timeout = to_timespec(std::min(longest, due));
    if (ppoll(&watched, 1, &timeout, nullptr) > 0 || due <= longest) next_serve_ = {};
  }

  bool ready() override { return tidegate_ready(server_); }

  std::span<const tidegate_decision> release() override {
    if (now() >= next_serve_) {
      tidegate_serve(server_);
      next_serve_ = now() + kServeGap;
    }
    std::size_t count = 0;
    const tidegate_decision* const first = tidegate_release(server_, &count);
    return {first, count};
  }

  void admit(std::span<const tidegate_packet> packets, std::span<tidegate_decision> decisions) override {
    tidegate_admit(server_, packets.data(), packets.size(), decisions.data());
  }

  bool may_send() override { return tidegate_may_send(server_); }
  void sent() override { tidegate_sent(server_); }

 private:
  static constexpr Duration kServeGap = 100us;

  tidegate_server* server_;
  Duration next_serve_{};
};

absl::Status run(const char* region_file, const char* id) {
  TIDEGATE_ASSIGN(const Board board, Board::attach(Fd(STDIN_FILENO)));
  TIDEGATE_ASSIGN(const ServerLoad load, decode(board.load()));
  std::array<char, 512> error{};
  tidegate_server* const server = tidegate_open(region_file, id, error.data(), error.size());
  if (server == nullptr) return absl::UnavailableError(error.data());
  Library library(server);
  play(load, board, library);
  while (true) {  // Until the host ends it. The other servers may not have finished.
    std::ignore = library.release();
    library.sent();
    library.sleep(1s);
  }
}

}  // namespace
}  // namespace tidegate::rehearsal

int main(int argc, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const absl::Status failure =
      argc == 3 ? tidegate::rehearsal::run(argv[1], argv[2])
                : absl::InvalidArgumentError("`tidegate lab rehearse` starts this program");
  std::fprintf(stderr, "%s\n", tidegate::message_of(failure).c_str());
  return 2;
}
