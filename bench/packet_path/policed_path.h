#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "path.h"
#include "server.h"

namespace tidegate::bench {

// One worker, as shipped, with the sampling of top talkers.
class PolicedPath : public Path {
 public:
  explicit PolicedPath(const Traffic& traffic) : server(Instant{}, traffic, 1) {}

  std::size_t police(Instant now, std::span<const PacketHeader> packets,
                     std::span<const Charge> charges) final {
    const auto passing = [](std::span<const Decision> decisions) {
      std::size_t count = 0;
      for (const Decision decision : decisions) count += static_cast<std::size_t>(passes(decision.verdict));
      return count;
    };
    std::size_t forwarded = passing(std::span(released_).first(worker.release(now, released_)));
    worker.admit(now, packets, charges, decisions_);
    forwarded += passing(decisions_);
    worker.sent(now);
    return forwarded;
  }

  [[nodiscard]] bool has_control_work(Instant now) const final { return now >= server.next_deadline(); }
  void control(Instant now) override { server.serve(now); }
  void run_region(Instant now) final { server.serve_region(now); }

 protected:
  Server server;
  Worker& worker = server.worker(0);

 private:
  std::array<Decision, kBatch> decisions_;
  std::array<Decision, 8 * kBatch> released_;
};

}  // namespace tidegate::bench
