#pragma once

#include <atomic>

#include "cluster/by_hand.h"
#include "tidegate/tidegate.h"

namespace tidegate {

// The clock of every server in this process, and how far it is ahead of the system's.
inline std::atomic<std::int64_t> own_clock_lead_ns = 8'000'000'000'000'000'000;  // Any epoch must do.
inline std::int64_t own_clock() {
  return std::chrono::steady_clock::now().time_since_epoch() / 1ns + own_clock_lead_ns;
}

inline tidegate_packet packet_to_member(std::uint32_t length) {
  tidegate_packet packet{.length = length};
  store_address(kOutsider, packet.source);
  store_address(kMember, packet.destination);
  return packet;
}

// Server s0 in the test's own process. The test's thread is both its control thread and its data plane.
class EmbeddedServer {
 public:
  EmbeddedServer(const std::string& config, tidegate_options options) {
    options.clock_ns = own_clock;
    server_.reset(tidegate_open_with(config.c_str(), "s0", &options, error_.data(), error_.size()));
  }

  [[nodiscard]] tidegate_server* get() const { return server_.get(); }
  [[nodiscard]] tidegate_worker* worker() const { return tidegate_worker_at(get(), 0); }

  void serve() const {
    tidegate_wait(get());
    tidegate_serve(get());
  }

  [[nodiscard]] testing::AssertionResult serve_until_ready() const {
    if (server_ == nullptr) return testing::AssertionFailure() << error_.data();
    for (const auto end = std::chrono::steady_clock::now() + kPatience; !tidegate_ready(get()); serve()) {
      if (std::chrono::steady_clock::now() > end) return testing::AssertionFailure() << "it is not ready";
    }
    return testing::AssertionSuccess();
  }

 private:
  std::array<char, 256> error_{};
  std::unique_ptr<tidegate_server, void (*)(tidegate_server*)> server_{nullptr, tidegate_close};
};

}  // namespace tidegate
