#include "lab/sinks.h"

#include <poll.h>

#include <array>
#include <thread>

#include "net/datagram_batch.h"
#include "net/socket.h"
#include "packet/vxlan.h"
#include "scenario/scenario.h"

namespace tidegate::lab {
namespace {

constexpr int kSocketBytes = 64 << 20;
constexpr int kRoomyBytes = 4 << 20;
constexpr Duration kRest = 2ms;
constexpr int kPollMillis = 20;

// The ECN field's values (RFC 3168).
constexpr unsigned kNotCapable = 0;
constexpr unsigned kCapable = 2;
constexpr unsigned kCongested = 3;

}  // namespace

// Reads only the start of each datagram, which holds its identity.
class Sinks::Reader {
 public:
  Reader(Sinks& sinks, const RunClock& clock, PacketLog& log) : sinks_(sinks), clock_(clock), log_(log) {
    for (std::size_t i = 0; i < kBatch; ++i) {
      slots_[i].piece = {slots_[i].start.data(), slots_[i].start.size()};
      messages_[i].msg_hdr = {
          nullptr, 0, &slots_[i].piece, 1, slots_[i].control.data(), slots_[i].control.size()};
    }
  }

  // Returns whether more may be waiting.
  bool read(int socket) {
    const int count = recvmmsg(socket, messages_.data(), kBatch, MSG_TRUNC, nullptr);
    std::uint64_t bytes = 0;
    for (int i = 0; i < count; ++i) {
      bytes += note(slots_[i], messages_[i]);
      messages_[i].msg_hdr.msg_controllen = slots_[i].control.size();
    }
    sinks_.bytes_received_.fetch_add(bytes, std::memory_order_relaxed);
    return count == kBatch;
  }

 private:
  static constexpr std::size_t kBatch = 64;

  struct Slot {
    std::array<unsigned char, vxlan_payload_offset(Family::kIpv6, true) + sizeof(Identity)> start{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    iovec piece{};
  };

  std::uint16_t note(const Slot& slot, const mmsghdr& message) {
    const cmsghdr* const stamp = CMSG_FIRSTHDR(&message.msg_hdr);
    const Family family = slot.start[kVxlanOverhead] >> 4U == 6 ? Family::kIpv6 : Family::kIpv4;
    const bool is_tcp = slot.start[kVxlanOverhead + (family == Family::kIpv6 ? 6 : 9)] == IPPROTO_TCP;
    Identity identity;
    timespec time{};
    unsigned ecn = kNotCapable;
    if (stamp != nullptr && message.msg_len >= kVxlanOverhead + scenario::kSmallestPacket) {
      std::memcpy(&identity, &slot.start[vxlan_payload_offset(family, is_tcp)], sizeof identity);
      std::memcpy(&time, CMSG_DATA(stamp), sizeof time);
      ecn = (slot.start[kVxlanOverhead + 1] >> (family == Family::kIpv6 ? 4U : 0U)) & 3U;
    }
    const RunClock::Wall::time_point arrived{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}};
    const PacketLog::Arrival arrival = log_.note_received(identity, clock_.of(arrived));
    if (arrival == PacketLog::Arrival::kForeign) {
      ++sinks_.foreign_;
      return 0;
    }
    const bool ecn_right = identity.markable != 0 ? ecn >= kCapable : ecn == kNotCapable;
    if (arrival == PacketLog::Arrival::kRepeat || message.msg_len != kVxlanOverhead + identity.bytes ||
        !ecn_right || identity.seal != seal_of(slot.start.data(), family, is_tcp))
      ++sinks_.spoilt_;
    if (ecn == kCongested) ++sinks_.marked_;
    return identity.bytes;
  }

  Sinks& sinks_;
  const RunClock& clock_;
  PacketLog& log_;
  std::array<Slot, kBatch> slots_{};
  std::array<mmsghdr, kBatch> messages_{};
};

absl::StatusOr<std::unique_ptr<Sinks>> Sinks::open(const Endpoint& local, std::size_t sockets) {
  auto sinks = std::make_unique<Sinks>();
  while (sinks->size() < sockets) {
    Fd socket = open_socket(local.family(), SOCK_DGRAM);
    if (!socket || !set_option(socket, SOL_SOCKET, SO_REUSEPORT, local.port() != 0) ||
        !set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1) ||
        bind(socket.get(), local.data(), local.size()) != 0) {
      return errno_status("cannot open a sink on " + local.to_string());
    }
    sinks->roomy_ &= enlarge_buffers(socket, kSocketBytes) >= kRoomyBytes;
    sinks->sockets_.push_back(std::move(socket));
  }
  return sinks;
}

std::string Sinks::address(std::size_t socket) const {
  return Endpoint::of_socket(sockets_[socket].get()).to_string();
}

std::uint32_t Sinks::overflowed(std::size_t socket) const { return datagrams_overflowed(sockets_[socket]); }

void Sinks::run(std::uint32_t part, std::uint32_t parts, const RunClock& clock, PacketLog& log,
                const std::stop_token& stop) {
  std::vector<pollfd> watched;
  for (std::size_t i = part; i < size(); i += parts) watched.push_back({sockets_[i].get(), POLLIN, 0});
  Reader reader(*this, clock, log);
  for (bool more = true; more;) {
    const bool stopping = stop.stop_requested();
    poll(watched.data(), watched.size(), stopping ? 0 : kPollMillis);
    more = false;
    for (const pollfd& socket : watched) more |= socket.revents != 0 && reader.read(socket.fd);
    // A thread that rests is not woken by each packet, which would cost the servers that send them.
    if (!more && roomy_) std::this_thread::sleep_for(kRest);
    more |= !stopping;
  }
}

}  // namespace tidegate::lab
