// A client's messages, of 16 bytes each, and after a connection the contents of its shared memory.
#include <unistd.h>

#include "base/check.h"
#include "input.h"
#include "ports/memif/handshake.h"

void tidegate::fuzz(std::string_view input) {
  using namespace ports;  // NOLINT(google-build-using-namespace)
  constexpr std::size_t kBuffers = 8;
  FramePool pool(SharedRegion::make(kBuffers * FramePool::kBufferBytes).value(), 0);
  const SharedRegion region = SharedRegion::make(4096).value();
  for (const std::size_t offset : {0, 256})
    reinterpret_cast<memif::RingHeader*>(&region.bytes()[offset])->cookie = memif::RingHeader::kCookie;
  const memif::Settings settings{.is_server = true};
  const auto handshake = memif::start_handshake(settings, {&pool, 1});
  while (handshake->connection() == nullptr) {
    memif::Message message;
    input.remove_prefix(input.copy(reinterpret_cast<char*>(&message), 16));
    if (!handshake->take(message, Fd(dup(region.descriptor()))).ok()) return;
  }
  input.copy(reinterpret_cast<char*>(region.bytes().data()), region.bytes().size());
  std::atomic<std::uint64_t> overflowed = 0;
  const auto rings = memif::server_rings(handshake->connection(), 0, pool, overflowed);
  std::array<Frame, kBuffers> room{};
  for (Frame& frame : std::span(room).first(rings->receive(room))) {
    if (frame.size == 0 || frame.size > FramePool::kBufferBytes || rings->send({&frame, 1}) == 0)
      pool.give(frame.bytes);
  }
  check(pool.left() == kBuffers, "no buffer is lost");
}
