#include "daemon/relay/outlet.h"

#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <tuple>

#include "net/clock.h"
#include "net/route_mtu.h"

namespace tidegate {
namespace {

// Enough for the inner packet's addresses and length, so datagrams that look alike are billed alike.
constexpr std::size_t kHeadBytes = 96;

// A device with several queues may reorder a socket's datagrams by this much while all is well.
constexpr Duration kUsualReordering = 20ms;

constexpr std::size_t kDescriptorBytes = 512;  // What the kernel keeps about each datagram.

constexpr int kReportsPerRead = 8;
constexpr int kMostReads = 1024;  // ICMP errors can refill the queue without end.

struct Report {
  std::array<char, 384> packet;  // The outer headers, and then at least kHeadBytes.
  alignas(cmsghdr) std::array<char, 256> control;
  iovec part;
  sockaddr_in6 name;
};

bool is_settled(const std::shared_ptr<Trace>& trace) { return trace->fate != Trace::Fate::kHeld; }

// The most kernel memory that the datagrams which nothing has overtaken can take.
std::size_t most_memory_in_order(std::span<const std::shared_ptr<Trace>> traces) {
  std::size_t bytes = 0;
  for (const std::shared_ptr<Trace>& trace : traces) {
    if (!trace->overtaken) bytes += kernel_memory_of(trace->size);
  }
  return bytes;
}

}  // namespace

// It has a descriptor, and a buffer with room for headers, whose size is a power of two.
std::size_t kernel_memory_of(std::size_t datagram_bytes) {
  constexpr std::size_t kHeaderRoom = 512;
  return std::bit_ceil(datagram_bytes + kHeaderRoom) + kDescriptorBytes;
}

std::size_t least_kernel_memory_of(std::size_t datagram_bytes) { return datagram_bytes + kDescriptorBytes; }

std::size_t Outlet::held_memory() const {
  int bytes = 0;
  return ioctl(socket_.get(), SIOCOUTQ, &bytes) == 0 ? bytes : 0;
}

std::shared_ptr<Trace> Outlet::trace(Instant now, std::string_view datagram, std::uint8_t traffic_class,
                                     std::uint32_t number) {
  auto trace = std::make_shared<Trace>();
  trace->number = number;
  trace->head = datagram.substr(0, kHeadBytes);
  trace->size = datagram.size();
  trace->traffic_class = traffic_class;
  trace->begun_at = now;
  const std::scoped_lock lock(mutex_);
  return traces_.emplace_back(std::move(trace));
}

// A driver stamps a datagram before it frees it. So once the socket holds nothing, one more read finds every
// stamp that the datagrams sent until then will ever get.
//
// A busy socket is never empty. There, a datagram that others have overtaken has either been dropped, or
// waits in a slower queue than theirs. The socket's memory tells which.
void Outlet::update_traces() {
  const std::scoped_lock lock(mutex_);
  if (!read_reports()) return;
  std::erase_if(traces_, is_settled);
  if (traces_.empty()) return;

  const Instant now = local_now();
  const std::size_t memory = held_memory();
  const bool is_empty = memory == 0;
  if (!is_empty && std::ranges::none_of(traces_, &Trace::overtaken)) return;
  if (!read_reports() || memory > most_memory_in_order(traces_)) return;
  for (const std::shared_ptr<Trace>& trace : traces_) {
    const Instant sent_at = trace->sent_at;
    if (is_settled(trace) || sent_at >= now) continue;
    if (is_empty || (trace->overtaken && now - sent_at > kUsualReordering)) {
      trace->fate = trace->overtaken ? Trace::Fate::kDropped : Trace::Fate::kVanished;
      ++taken_for_lost_;
    }
  }
}

void Outlet::update_traces_by_memory(bool may_reorder) {
  const std::scoped_lock lock(mutex_);
  const Instant now = local_now();
  const std::uint64_t sent = sent_memory_;
  const std::size_t held = held_memory();
  if (!read_reports()) return;
  for (const std::shared_ptr<Trace>& trace : traces_) {
    const bool is_freed = may_reorder ? held < least_kernel_memory_of(trace->size)
                                      : trace->memory_before + trace->memory_passed + held < sent;
    if (!is_settled(trace) && trace->sent_at.load() < now && is_freed) trace->fate = Trace::Fate::kVanished;
  }
  std::erase_if(traces_, is_settled);
}

bool Outlet::take_stamped() {
  const std::uint64_t stamps = count_stamps();
  return std::exchange(stamps_taken_, stamps) != stamps;
}

std::uint64_t Outlet::count_stamps() {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) std::ignore = read_reports();
  return stamps_;
}

// Returns whether it reached the end of the queue.
bool Outlet::read_reports() {
  std::array<Report, kReportsPerRead> reports;
  std::array<mmsghdr, kReportsPerRead> headers{};
  for (int reads = 0; reads < kMostReads; ++reads) {
    for (int i = 0; i < kReportsPerRead; ++i) {
      Report& report = reports[i];
      report.part = {report.packet.data(), report.packet.size()};
      headers[i].msg_hdr = {.msg_name = &report.name,
                            .msg_namelen = sizeof report.name,
                            .msg_iov = &report.part,
                            .msg_iovlen = 1,
                            .msg_control = report.control.data(),
                            .msg_controllen = report.control.size()};
    }
    const int count =
        recvmmsg(socket_.get(), headers.data(), kReportsPerRead, MSG_ERRQUEUE | MSG_DONTWAIT, nullptr);
    for (int i = 0; i < count; ++i) {
      const QueuedError error = error_in(headers[i].msg_hdr);
      if (const std::optional<std::size_t> mtu = reported_mtu(error); mtu && error.is_about_datagram_to(to_))
        reported_mtu_ = *mtu;
      if (error.ee_origin != SO_EE_ORIGIN_TIMESTAMPING) continue;
      ++stamps_;
      if (error.ee_info == SCM_TSTAMP_SND)
        note_departure({reports[i].packet.data(), headers[i].msg_len}, error.ee_data);
    }
    if (count < kReportsPerRead) return true;
  }
  return false;
}

// The stamp shows an encrypted packet, or none. A tunnel may give no stamp for a datagram that it cuts into
// fragments, so this does not make the link one with stamps.
bool Outlet::note_unreadable_departure(std::uint32_t number) {
  const auto found = std::ranges::find(traces_, number, &Trace::number);
  if (found == traces_.end() || is_settled(*found)) return false;
  (*found)->fate = Trace::Fate::kLeftUnreadable;
  for (const std::shared_ptr<Trace>& earlier : std::span(traces_.begin(), found))
    earlier->memory_passed += least_kernel_memory_of((*found)->size);
  return true;
}

void Outlet::note_departure(std::string_view packet, std::uint32_t number) {
  const auto found = std::ranges::find_if(traces_, [&](const std::shared_ptr<Trace>& trace) {
    return !is_settled(trace) && packet.find(trace->head) != std::string_view::npos;
  });
  if (found == traces_.end()) {
    if (note_unreadable_departure(number)) return;
    if (taken_for_lost_ == 0) return;  // Stacked devices may each stamp a datagram.
    --taken_for_lost_;
    misjudged_ = true;
    return;
  }
  Trace& left = **found;
  left.fate = Trace::Fate::kLeft;
  // A queue may serve one traffic class before another.
  for (const std::shared_ptr<Trace>& earlier : std::span(traces_.begin(), found)) {
    earlier->overtaken |=
        earlier->traffic_class == left.traffic_class && earlier->sent_at.load() <= left.begun_at;
  }
}

}  // namespace tidegate
