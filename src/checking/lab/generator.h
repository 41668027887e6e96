#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <span>
#include <stop_token>
#include <vector>

#include "audit/quantiles.h"
#include "lab/dispatcher.h"
#include "lab/packet_log.h"
#include "lab/run_clock.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate::lab {

// Sends the packets that a dispatcher deals it. One thread runs it.
class Generator {
 public:
  // A packet that is later than this is not sent, and counts as lost by the harness.
  static constexpr Duration kTooLate = 50ms;

  Generator(const scenario::Scenario& scenario, Dispatcher& dispatcher, std::span<const Endpoint> servers,
            PacketLog& log);

  void run(const RunClock& clock, const std::stop_token& stop);

  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }  // From any thread.
  [[nodiscard]] const audit::Histogram& lateness() const { return lateness_; }

 private:
  static constexpr std::size_t kBatch = Dispatcher::kLargestBatch;

  struct Outgoing {
    std::uint16_t server = 0;
    std::uint32_t number = 0;
    iovec piece{};
  };

  [[nodiscard]] std::size_t fill_batch(const Dispatcher::Batch& dealt, Duration now);
  void send_batch(std::size_t count);

  const scenario::Scenario& scenario_;
  std::span<const Endpoint> servers_;
  PacketLog& log_;
  Dispatcher& dispatcher_;
  Fd socket_;
  std::vector<std::byte> buffers_;
  std::array<Outgoing, kBatch> batch_{};
  std::array<mmsghdr, kBatch> messages_{};
  std::atomic<std::uint64_t> bytes_sent_ = 0;
  audit::Histogram lateness_;
};

}  // namespace tidegate::lab
