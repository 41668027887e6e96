#include "lab/generator.h"

#include <netinet/in.h>
#include <sys/prctl.h>

#include <algorithm>
#include <thread>

#include "net/socket.h"
#include "packet/vxlan.h"

namespace tidegate::lab {
namespace {

constexpr std::size_t kBufferBytes = 9216;
constexpr int kSocketBytes = 8 << 20;

static_assert(kBufferBytes >= kVxlanOverhead + scenario::kLargestPacket);

}  // namespace

Generator::Generator(const scenario::Scenario& scenario, Dispatcher& dispatcher,
                     std::span<const Endpoint> servers, PacketLog& log)
    : scenario_(scenario),
      servers_(servers),
      log_(log),
      dispatcher_(dispatcher),
      socket_(open_socket(servers.front().family(), SOCK_DGRAM)),
      buffers_(kBatch * kBufferBytes) {
  enlarge_buffers(socket_, kSocketBytes);
  // A datagram that may be fragmented takes a number from a counter that all threads share.
  if (std::ranges::all_of(servers, &Endpoint::is_loopback))
    set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
}

void Generator::run(const RunClock& clock, const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 1);  // For this thread alone.
  while (!stop.stop_requested()) {
    const Duration now = clock.now();
    const std::optional<Dispatcher::Batch> dealt = dispatcher_.deal(now);
    if (!dealt) return;
    send_batch(fill_batch(*dealt, now));
    std::this_thread::sleep_until(clock.steady(dealt->come_back_at));
  }
}

std::size_t Generator::fill_batch(const Dispatcher::Batch& dealt, Duration now) {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (std::uint32_t number = dealt.first; number < dealt.end; ++number) {
    const scenario::TimedPacket packet = log_.note_sent(number, now);
    const scenario::Row& row = scenario_.rows[packet.row];
    lateness_.add(static_cast<std::uint32_t>(to_micros(now - packet.at)));
    if (now - packet.at > kTooLate) {
      log_.note_unsent(number);
      continue;
    }
    const std::span buffer = std::span(buffers_).subspan(count * kBufferBytes, kBufferBytes);
    const std::size_t length = build_vxlan(row.header(packet.bytes), buffer);
    const Identity identity{log_.run(), number, packet.bytes, row.ecn,
                            seal_of(buffer.data(), row.source.family, row.tcp)};
    std::memcpy(&buffer[vxlan_payload_offset(row.source.family, row.tcp)], &identity, sizeof identity);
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
