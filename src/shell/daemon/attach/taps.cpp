#include "daemon/attach/taps.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <unistd.h>
#include <thread>
#include "net/clock.h"

#include "base/status.h"
#include "daemon/attach/hook.h"
#include "packet/address_table.h"
#include "packet/ip.h"
#include "packet/octets.h"

namespace tidegate::attach {
namespace {

// A TAP puts a virtio header before each frame, which says how the kernel is to finish and cut it.
constexpr std::size_t kVirtioHeaderBytes = 10;
constexpr std::size_t kSegmentationOffset = 1;  // 0 there means that it is a single packet.

// The extra VLAN tag, which follows the frame's two addresses.
constexpr std::size_t kTagOffset = kVirtioHeaderBytes + 12;
constexpr std::size_t kTagIndexOffset = kTagOffset + 2;
constexpr std::size_t kTagBytes = 4;

constexpr int kQueueLength = INT16_MAX;  // The most that recent kernels allow.
constexpr std::size_t kRecordsKept = 1024;
constexpr std::uint32_t kLargestInstalment = 9000;  // Of a debt: a jumbo packet.

// A core may be interrupted between describing a packet and queueing it.
constexpr std::uint32_t kLooksUntilLost = 2;

std::string name_of(const std::string& prefix, std::uint32_t thread, Tap tap) {
  return fmt::format("{}{}{}", prefix, tap == kWholeTap ? "whole" : "cut",
                     thread == 0 ? "" : std::to_string(thread));
}

// Returns the device's index.
absl::StatusOr<int> bring_up(const Fd& any, ifreq request) {
  request.ifr_qlen = kQueueLength;
  const bool has_queue = ioctl(any.get(), SIOCSIFTXQLEN, &request) == 0;
  request.ifr_flags = IFF_UP | IFF_NOARP;
  if (!has_queue || ioctl(any.get(), SIOCSIFFLAGS, &request) != 0 ||
      ioctl(any.get(), SIOCGIFINDEX, &request) != 0)
    return errno_status(fmt::format("cannot bring {} up", request.ifr_name));
  return request.ifr_ifindex;
}

std::array<std::string, 2> prefixes_of(NodeId server) {
  return {"tg-" + to_string(server) + "-", "tg-" + to_string(server) + "_"};
}

bool is_in_use(const std::string& prefix) {
  return if_nametoindex(name_of(prefix, 0, kCuttingTap).c_str()) != 0;
}

}  // namespace

PacketBytes PacketBytes::take(std::size_t size) {
  const bool is_few = size < room_ / 2;
  PacketBytes taken(is_few ? size : room_);
  if (is_few) std::ranges::copy(all().first(size), taken.memory_.get());
  if (!is_few) std::swap(memory_, taken.memory_);
  taken.size_ = size;
  return taken;
}

absl::StatusOr<std::string> unused_tap_prefix(NodeId server, absl::FunctionRef<bool()> is_turned_away) {
  const auto [first, second] = prefixes_of(server);
  // Just after a reload, the process before the running one may still be ending.
  for (const Instant end = local_now() + 5s; is_in_use(first) && is_in_use(second) && local_now() < end;) {
    if (is_turned_away()) return absl::ErrnoToStatus(EBUSY, "another process is taking over");
    std::this_thread::sleep_for(10ms);
  }
  return is_in_use(first) ? second : first;
}

Taps::Taps(const Program& program, const CapPages& pages, std::string prefix, std::uint32_t thread)
    : shared_(program.shared),
      pages_(&pages),
      returning_(&program.returning),
      prefix_(std::move(prefix)),
      thread_(thread),
      channel_(&shared_->channels.at(thread)),
      any_socket_(required(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot watch the TAP devices")) {}

absl::StatusOr<Taps> Taps::open(const Program& program, const CapPages& pages, std::string prefix,
                                std::uint32_t thread) {
  Taps taps(program, pages, std::move(prefix), thread);
  for (const Tap tap : {kCuttingTap, kWholeTap}) TIDEGATE_TRY(taps.make(tap));
  return taps;
}

absl::Status Taps::restore() {
  absl::Status status;
  for (const Tap tap : {kCuttingTap, kWholeTap}) {
    if (taps_[tap] && is_up(name_of(prefix_, thread_, tap))) continue;
    if (taps_[tap])
      spdlog::warn("{} was set down or deleted: making it anew", name_of(prefix_, thread_, tap));
    status.Update(make(tap));
  }
  return status;
}

absl::Status Taps::make(Tap tap) {
  taps_[tap] = Fd();  // This removes an earlier device.
  Fd fd(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!fd) return errno_status("cannot open /dev/net/tun");
  ifreq request{};
  name_of(prefix_, thread_, tap).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  const unsigned offloads = TUN_F_CSUM | (tap == kWholeTap ? TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN : 0);
  if (ioctl(fd.get(), TUNSETIFF, &request) != 0 || ioctl(fd.get(), TUNSETOFFLOAD, offloads) != 0)
    return errno_status("cannot make the device " + name_of(prefix_, thread_, tap));
  TIDEGATE_ASSIGN(const int device, bring_up(any_socket_, request));
  TIDEGATE_TRY((Hook{device, Hook::Side::kIncoming}.attach(*returning_, Fd())));
  channel_->tap_devices[tap] = device;
  taps_[tap] = std::move(fd);
  return absl::OkStatus();
}

bool Taps::is_up(const std::string& name) const {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(any_socket_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_UP) != 0;
}

bool Taps::read(std::size_t most, std::vector<TakenPacket>& packets) {
  std::size_t emptied = 0;
  for (const Tap tap : {kCuttingTap, kWholeTap}) {
    for (std::size_t i = 0; i < most; ++i) {
      const ssize_t size = ::read(taps_[tap].get(), buffer_.all().data(), buffer_.room());
      if (size <= 0) {
        ++emptied;
        break;
      }
      if (std::optional<TakenPacket> packet = describe(tap, size)) packets.push_back(*std::move(packet));
    }
  }
  return emptied == kTaps;
}

// None for the frames that the machine itself sends to any device, which have no tag.
std::optional<TakenPacket> Taps::describe(Tap tap, std::size_t size) {
  const octets::Bytes bytes = buffer_.all().first(size);
  if (bytes.size() < kTagOffset + kTagBytes || octets::read16(bytes, kTagOffset) != ETH_P_8021Q)
    return std::nullopt;
  TapRecord& record = wrapped_at(channel_->records, octets::read16(bytes, kTagIndexOffset));
  const std::uint32_t state = record.state.load();
  if (state != TapRecord::kSent && state != TapRecord::kRead) return std::nullopt;
  const TapRecord::Packet& packet = record.packet;
  if (state == TapRecord::kSent) note_read(record);
  if (record.awaited > 0) {
    --record.awaited;
  } else {
    count_away(record, 1);  // It has more segments than the kernel had counted.
  }

  PacketHeader header{kNoAddress, kNoAddress, packet.length, packet.markable};
  header.halvings = packet.halvings;
  const Origin& origin = packet.origin;
  const bool is_egress = origin.toll.direction == Direction::kEgress;
  (is_egress ? header.source : header.destination) = is_egress ? origin.source : origin.destination;
  const std::size_t ip_offset = kVirtioHeaderBytes + kTagBytes + packet.link_bytes;
  const octets::Bytes ip = bytes.subspan(std::min(ip_offset, bytes.size()));
  header.tcp_flow = tcp_flow_of(ip);
  if (header.tcp_flow == kNotTcp && packet.wraps_tcp) header.tcp_flow = kSomeTcpFlow;
  if (packet.is_offloaded && octets::read8(bytes, kSegmentationOffset) == 0) header.length = ip.size();
  const std::uint64_t flood = packet.flood == 0 ? 0 : std::uint64_t{packet.flood} << 32U | record.read++;
  const Address peer = origin.hides_peer ? kNoAddress : is_egress ? origin.destination : origin.source;
  return TakenPacket{buffer_.take(size), header, origin, packet.cap, packet.flow, tap, peer, flood};
}

void Taps::note_read(TapRecord& record) {
  record.state = TapRecord::kRead;
  record.read = 0;
  record.awaited = record.packet.places;
  pages_->state(record.packet.cap).unread -= record.packet.places;
  lately_read_.push_back(&record);
  if (lately_read_.size() <= kRecordsKept) return;
  stop_awaiting(*lately_read_.front());
  lately_read_.front()->state = TapRecord::kFree;
  lately_read_.pop_front();
}

void Taps::count_away(const TapRecord& record, int segments) {
  shared_->add_away(pages_->state(record.packet.cap), record.packet.flow, segments);
}

void Taps::stop_awaiting(TapRecord& record) {
  if (record.awaited > 0) count_away(record, -static_cast<int>(std::exchange(record.awaited, 0)));
}

Release& Taps::write(TakenPacket& packet, CapId payer, bool marks_congestion, Instant deadline) {
  return write_at(1 + next_release_++ % (kReleases - 1), packet, payer, marks_congestion, deadline);
}

Release& Taps::write_copy(TakenPacket& copy, bool marks_congestion, Instant deadline) {
  return write_at(0, copy, /*payer=*/0, marks_congestion, deadline);
}

Release& Taps::write_at(std::uint32_t place, TakenPacket& packet, CapId payer, bool marks_congestion,
                        Instant deadline) {
  const std::uint32_t index = thread_ * kReleases + place;
  Release& release = shared_->releases[index];
  release.marks_congestion = marks_congestion;
  release.payer = payer;
  release.origin = packet.origin;
  release.cap = packet.cap;
  release.deadline = deadline;
  release.state = Release::kPending;
  octets::write16(packet.bytes.all(), kTagIndexOffset, index);
  if (::write(taps_[packet.tap].get(), packet.bytes.all().data(), packet.bytes.all().size()) < 0)
    release.state = Release::kDropped;
  return release;
}

void Taps::take_on_debt(TakenPacket& packet) {
  std::atomic<std::uint64_t>& word = wrapped_at(shared_->surcharged, packet.cap).debt;
  std::uint64_t seen = word.load();
  const auto debt = std::bit_cast<SurchargeDebt>(seen);
  if (debt.bytes == 0 || debt.cap != packet.cap ||
      !word.compare_exchange_strong(seen, std::bit_cast<std::uint64_t>(SurchargeDebt{debt.cap, 0})))
    return;
  packet.debt = debt;
  packet.header.length += std::min(debt.bytes, kLargestInstalment);
}

void Taps::settle_debt(const TakenPacket& packet, bool has_paid) {
  SurchargeDebt debt = packet.debt;
  if (debt.bytes == 0) return;
  if (has_paid) debt.bytes -= std::min(debt.bytes, kLargestInstalment);
  wrapped_at(shared_->surcharged, debt.cap).debt = debt.bytes == 0 ? 0 : std::bit_cast<std::uint64_t>(debt);
}

std::size_t Taps::forget_lost() {
  std::size_t lost = 0;
  for (TapRecord& record : channel_->records) {
    const bool is_unread = record.state.load() == TapRecord::kSent;
    if ((!is_unread && record.awaited == 0) || ++record.packet.age < kLooksUntilLost) continue;
    if (is_unread) note_read(record);
    stop_awaiting(record);
    lost += is_unread ? 1 : 0;
  }
  return lost;
}

}  // namespace tidegate::attach
