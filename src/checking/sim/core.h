#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "packet/header.h"
#include "packet/verdict.h"
#include "sim/world.h"

namespace tidegate::sim {

// The packets of one forwarding thread: in its socket, held, and in the batch that is about to leave. It
// writes the fate of each into World::packets, by whose index it knows them.
class Core {
 public:
  Core(World& world, std::string server) : world_(world), server_(std::move(server)) {}

  // Does nothing if the socket is full.
  void offer(std::uint32_t record, const PacketHeader& header);
  [[nodiscard]] std::size_t unread() const { return records_.size(); }

  using Police = absl::FunctionRef<void(std::span<const PacketHeader>, std::span<Decision>)>;
  void admit(std::size_t count, Police police);
  void release(std::span<const Decision> decisions);

  [[nodiscard]] std::size_t batch_size() const { return batch_.size(); }
  void send_batch();
  void keep_in_batch(absl::FunctionRef<bool(const PacketHeader&)> may_leave);

  void crash();

 private:
  struct Outgoing {
    std::uint32_t record = 0;
    PacketHeader header;
    bool marked = false;
  };

  [[nodiscard]] Duration unread_for(std::uint32_t record) const;
  void add_to_batch(Outgoing packet, Verdict verdict);
  void check_order(std::uint32_t record);

  World& world_;
  std::string server_;
  std::vector<PacketHeader> headers_;  // In the socket.
  std::vector<std::uint32_t> records_;
  std::vector<Outgoing> held_;  // By ticket.
  std::vector<Outgoing> batch_;
  std::vector<std::uint32_t> last_sent_;  // By row of the scenario.
  std::vector<Decision> decisions_;
};

}  // namespace tidegate::sim
