#pragma once

#include <memory>
#include <span>
#include <vector>

#include "ports/frame_pool.h"
#include "ports/memif/layout.h"

namespace tidegate::ports::memif {

struct Ring {
  [[nodiscard]] Slot* slots() const { return reinterpret_cast<Slot*>(header + 1); }

  RingHeader* header = nullptr;
  std::uint16_t size = 0;  // A power of two.
  Fd bell;
};

// What a handshake has set up. There is a ring each way for each queue.
struct Connection {
  std::vector<SharedRegion> regions;  // Without a client's pools.
  std::vector<Ring> incoming;
  std::vector<Ring> outgoing;
};

// One thread's two rings of a connection: see Port. Whatever the peer writes to them, no frame is received
// twice, and no other memory is touched. A frame whose slots make no sense is received as an empty one.
class Rings {
 public:
  Rings() = default;
  Rings(const Rings&) = delete;
  Rings& operator=(const Rings&) = delete;
  virtual ~Rings() = default;

  [[nodiscard]] virtual std::size_t receive(std::span<Frame> frames) = 0;
  [[nodiscard]] virtual std::size_t send(std::span<const Frame> frames) = 0;
};

// These copy frames between the client's memory and the pool. A client that writes over slots which it has
// handed over loses them, and they are added to `overflowed`.
[[nodiscard]] std::unique_ptr<Rings> server_rings(std::shared_ptr<const Connection> connection,
                                                  std::size_t queue, FramePool& pool,
                                                  std::atomic<std::uint64_t>& overflowed);

// These copy nothing. They lend the server buffers of the pool, which it knows as the region `queue` + 1.
[[nodiscard]] std::unique_ptr<Rings> client_rings(std::shared_ptr<const Connection> connection,
                                                  std::size_t queue, FramePool& pool);

}  // namespace tidegate::ports::memif
