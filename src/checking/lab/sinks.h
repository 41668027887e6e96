#pragma once

#include <atomic>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "lab/packet_log.h"
#include "lab/run_clock.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate::lab {

// The sockets that servers forward to. Packets are timed by the kernel as they arrive, so reading them can
// wait.
class Sinks {
 public:
  // With port 0, each socket takes a port of its own. Otherwise they share the port, and the kernel picks.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Sinks>> open(const Endpoint& local,
                                                                   std::size_t sockets);

  [[nodiscard]] std::size_t size() const { return sockets_.size(); }
  [[nodiscard]] std::string address(std::size_t socket) const;

  // Reads the sockets whose number is `part` modulo `parts` until told to stop, and then empties them.
  void run(std::uint32_t part, std::uint32_t parts, const RunClock& clock, PacketLog& log,
           const std::stop_token& stop);

  [[nodiscard]] std::uint32_t overflowed(std::size_t socket) const;
  [[nodiscard]] std::uint64_t bytes_received() const { return bytes_received_; }
  [[nodiscard]] std::uint64_t foreign() const { return foreign_; }  // Not of this run.
  [[nodiscard]] std::uint64_t spoilt() const { return spoilt_; }    // Of this run, but repeated or altered.
  [[nodiscard]] std::uint64_t marked() const { return marked_; }    // With "congestion experienced".

 private:
  class Reader;

  std::vector<Fd> sockets_;
  bool roomy_ = true;  // Every socket can hold many milliseconds of packets.
  std::atomic<std::uint64_t> bytes_received_ = 0;
  std::atomic<std::uint64_t> foreign_ = 0;
  std::atomic<std::uint64_t> spoilt_ = 0;
  std::atomic<std::uint64_t> marked_ = 0;
};

}  // namespace tidegate::lab
