#include "lab/generator.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "net/socket.h"
#include "packet/vxlan.h"

namespace tidegate::lab {
namespace {

constexpr std::size_t kBufferBytes = 9216;
constexpr int kSocketBytes = 8 << 20;
constexpr int kNiceness = -10;

// Waking for each packet would cost more than sending it.
constexpr Duration kShortestSleep = 100us;
constexpr Duration kLongestSleep = 50ms;

static_assert(kBufferBytes >= kVxlanOverhead + scenario::kLargestPacket);

}  // namespace

Generator::Generator(const scenario::Scenario& scenario, std::span<const std::uint16_t> part,
                     std::span<const Endpoint> servers, PacketLog& log)
    : scenario_(scenario),
      servers_(servers),
      log_(log),
      schedule_(scenario, part),
      socket_(open_socket(servers.front().family(), SOCK_DGRAM)),
      buffers_(kBatch * kBufferBytes) {
  enlarge_buffers(socket_, kSocketBytes);
}

void Generator::run(const RunClock& clock, const std::stop_token& stop) {
  // Both apply to this thread alone. The second needs privileges, and lateness is measured either way.
  prctl(PR_SET_TIMERSLACK, 1);
  setpriority(PRIO_PROCESS, 0, kNiceness);
  while (!schedule_.done() && !stop.stop_requested()) {
    const Duration now = clock.now();
    if (schedule_.packet().at > now) {
      std::this_thread::sleep_for(std::clamp(schedule_.packet().at - now, kShortestSleep, kLongestSleep));
    } else {
      send_batch(fill_batch(now));
    }
  }
}

std::size_t Generator::fill_batch(Duration now) {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (; count < kBatch && !schedule_.done() && schedule_.packet().at <= now; schedule_.advance()) {
    const scenario::TimedPacket& packet = schedule_.packet();
    if (next_number_ % PacketLog::kChunk == 0) next_number_ = log_.claim_chunk();
    const Identity identity{log_.run(), next_number_++, packet.bytes, packet.server};
    log_.note_sent(identity, packet.row, now);
    lateness_.add(static_cast<std::uint32_t>(to_micros(now - packet.at)));
    if (now - packet.at > kTooLate) {
      log_.note_unsent(identity.number);
      continue;
    }
    const scenario::Row& row = scenario_.rows[packet.row];
    const std::span buffer = std::span(buffers_).subspan(count * kBufferBytes, kBufferBytes);
    const std::size_t length = build_vxlan({row.source, row.destination, packet.bytes}, buffer);
    std::memcpy(&buffer[vxlan_payload_offset(row.source.family)], &identity, sizeof identity);
    batch_[count++] = {packet.server, identity.number, {buffer.data(), length}};
    bytes += packet.bytes;
  }
  bytes_sent_.fetch_add(bytes, std::memory_order_relaxed);
  return count;
}

// Waking a server costs several times as much as sending it a packet. With each server's packets together, a
// generator that falls behind pays for fewer wakings, and so catches up.
void Generator::send_batch(std::size_t count) {
  std::ranges::stable_sort(std::span(batch_).first(count), {}, &Outgoing::server);
  for (std::size_t i = 0; i < count; ++i) {
    const Endpoint& server = servers_[batch_[i].server];
    messages_[i].msg_hdr = {const_cast<sockaddr*>(server.data()), server.size(), &batch_[i].piece, 1};
  }
  for (std::size_t next = 0; next < count;) {
    const int sent = sendmmsg(socket_.get(), &messages_[next], static_cast<unsigned>(count - next), 0);
    if (sent > 0) {
      next += static_cast<std::size_t>(sent);
    } else if (errno != EINTR) {
      log_.note_unsent(batch_[next++].number);
    }
  }
}

}  // namespace tidegate::lab
