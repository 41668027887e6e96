// The calls that run a whole batch, and so take every duty off the data plane but moving the packets.
#include <boost/container/static_vector.hpp>

#include "embed/batch.h"
#include "net/clock.h"
#include "packet/vxlan.h"

namespace tidegate::embed {
namespace {

// Nothing wakes a worker when the verdict on a held packet is ready.
constexpr Duration kReleaseGap = 200us;

// Packets whose waits for memory overlap. They leave in shorter runs.
constexpr std::size_t kAdmitted = 2 * kRun;

template <typename Item>
using Run = boost::container::static_vector<Item, kRun>;

class WholeBatch {
 public:
  WholeBatch(tidegate_worker& handle, ServerNode* node, const tidegate_data_plane& plane)
      : handle_(handle), worker_(handle.worker), node_(node), plane_(plane) {}

  // Releases are a batch of their own, so that new packets do not share the short deadline of their tokens.
  void run(std::span<const tidegate_buffer> buffers) {
    if (worker_.held() > 0 || node_ != nullptr) {
      release(local_now());
      end();
    }
    format_ = plane_.format;
    for (std::size_t first = 0; first < buffers.size(); first += kAdmitted)
      admit(local_now(), buffers.subspan(first, std::min(kAdmitted, buffers.size() - first)));
    end();
    worker_.rest();
  }

 private:
  void release(Instant now) {
    handle_.duties->owe(Duties::kEndBatch);
    handle_.duties->fulfil(Duties::kRelease);
    if (node_ != nullptr) {
      handle_.released.clear();
      node_->release(now, handle_.released);
      return carry_out_releases(handle_.released);
    }
    std::array<Decision, kRun> decisions;
    for (std::size_t count = kRun; count == kRun;) {
      count = worker_.release(now, decisions);
      carry_out_releases(std::span(decisions).first(count));
    }
  }

  void carry_out_releases(std::span<const Decision> decisions) {
    for (const Decision& decision : decisions) {
      const HeldBuffers::Entry entry = handle_.held->take(decision.ticket);
      if (entry.format != format_) flush();
      format_ = entry.format;
      carry_out(entry.buffer, entry.charge, decision);
    }
    flush();
  }

  void admit(Instant now, std::span<const tidegate_buffer> buffers) {
    handle_.duties->owe(Duties::kEndBatch);
    std::array<const tidegate_buffer*, kAdmitted> policed{};
    std::array<PacketHeader, kAdmitted> headers;
    std::size_t count = 0;
    for (const tidegate_buffer& buffer : buffers) {
      PacketHeader& header = headers[count];
      const PacketFault fault = parse(buffer, header);
      if (passes_uncharged(now, buffer, fault, header)) {
        send_at_once(buffer);
      } else if (fault == PacketFault::kNone && header.length <= kLongestPacket) {
        policed[count++] = &buffer;
      } else {
        handle_.counters.malformed.add(1);
        plane_.free(plane_.context, &buffer, 1);
      }
    }
    handle_.counters.received.add(buffers.size());

    const std::span packets = std::span(headers).first(count);
    std::array<Charge, kAdmitted> charges;
    std::array<Decision, kAdmitted> decisions;
    worker_.classify(packets, std::span(charges).first(count));
    if (node_ != nullptr) {
      node_->admit(now, packets, std::span(decisions).first(count));
    } else {
      worker_.admit(now, packets, std::span(charges).first(count), std::span(decisions).first(count));
    }
    for (std::size_t i = 0; i < count; ++i) carry_out(*policed[i], charges[i], decisions[i]);
    flush();
  }

  // A tunnel may lead anywhere, so ARP has a limit there. On a link it ends at the next router.
  [[nodiscard]] bool passes_uncharged(Instant now, const tidegate_buffer& buffer, PacketFault fault,
                                      const PacketHeader& header) {
    if (format_ == TIDEGATE_PLAIN_IP) return false;
    const std::span bytes = bytes_of(buffer);
    if (format_ == TIDEGATE_VXLAN) return handle_.admits_neighbours(now, bytes, fault, header, buffer.from);
    if (fault != PacketFault::kNone)
      return fault == PacketFault::kArp || (fault == PacketFault::kNotIp && ethernet::is_link_control(bytes));
    return header.stays_on_link() ||
           (header.source.family == Family::kIpv6 && ethernet::is_neighbour_discovery(bytes, header) &&
            handle_.neighbours->admit_frame(now, bytes, header));
  }

  void send_at_once(tidegate_buffer buffer) {
    handle_.counters.arp_passed.add(1);
    handle_.counters.forwarded.add(1);
    buffer.marked = false;
    if (plane_.send(plane_.context, &buffer, 1) == 0) plane_.free(plane_.context, &buffer, 1);
  }

  // A buffer is marked after it has been copied, as a copy would wait for a change of one byte.
  void carry_out(const tidegate_buffer& buffer, const Charge& charge, Decision decision) {
    if (decision.verdict == Verdict::kHold)
      return handle_.held->keep(decision.ticket, {buffer, charge, format_}, plane_);
    if (decision.verdict == Verdict::kMark) mark_ip_congestion(ip_in(bytes_of(buffer)));
    if (passes(decision.verdict)) {
      leaving_.emplace_back(buffer).marked = decision.verdict == Verdict::kMark;
      charges_.push_back(charge);
    } else {
      dropped_.push_back(buffer);
    }
    if (leaving_.size() + dropped_.size() == kRun) flush();
  }

  // It never retries: a packet that leaves after the deadline may use a share that another server now has.
  void flush() {
    for (std::size_t first = 0, count = 0; first < leaving_.size(); first += count) {
      count = worker_.fit_in_one_call({&charges_[first], charges_.size() - first});
      const bool is_in_time = handle_.deadline() != kLongAgo;
      if (!is_in_time) count = 1;
      const bool may_send = is_in_time || handle_.may_send_late(header_of(leaving_[first]));
      const std::size_t sent =
          may_send ? std::min(count, plane_.send(plane_.context, &leaving_[first], count)) : 0;
      handle_.counters.forwarded.add(sent);
      for (const tidegate_buffer& buffer : std::span(&leaving_[first] + sent, count - sent)) {
        worker_.count_unsent(header_of(buffer));
        handle_.counters.cancelled.add(1);
        dropped_.push_back(buffer);
      }
    }
    if (!dropped_.empty()) plane_.free(plane_.context, dropped_.data(), dropped_.size());
    leaving_.clear();
    charges_.clear();
    dropped_.clear();
  }

  void end() {
    handle_.close_books();
    node_ != nullptr ? node_->sent(local_now()) : worker_.sent(local_now());
  }

  [[nodiscard]] static std::span<std::byte> bytes_of(const tidegate_buffer& buffer) {
    return {static_cast<std::byte*>(buffer.bytes), buffer.size};
  }

  [[nodiscard]] PacketFault parse(const tidegate_buffer& buffer, PacketHeader& header) const {
    if (format_ == TIDEGATE_PLAIN_IP) return parse_ip(bytes_of(buffer), header);
    if (format_ == TIDEGATE_VXLAN) return parse_vxlan(bytes_of(buffer), header);
    header.payers = payers_of(format_);
    return ethernet::parse(bytes_of(buffer), header);
  }

  [[nodiscard]] std::span<std::byte> ip_in(std::span<std::byte> bytes) const {
    if (format_ == TIDEGATE_PLAIN_IP) return bytes;
    return bytes.subspan(format_ == TIDEGATE_VXLAN ? inner_offset(bytes) : ethernet::payload_offset(bytes));
  }

  // Of a buffer that has been parsed before.
  [[nodiscard]] PacketHeader header_of(const tidegate_buffer& buffer) const {
    PacketHeader header;
    std::ignore = parse(buffer, header);
    return header;
  }

  tidegate_worker& handle_;
  Worker& worker_;
  ServerNode* node_;
  const tidegate_data_plane& plane_;
  tidegate_format format_ = TIDEGATE_PLAIN_IP;  // Of the buffers in hand.
  Run<tidegate_buffer> leaving_;
  Run<Charge> charges_;  // Of those.
  Run<tidegate_buffer> dropped_;
};

}  // namespace

void run_batch(tidegate_worker& worker, ServerNode* node, std::span<const tidegate_buffer> buffers,
               const tidegate_data_plane& plane) {
  WholeBatch(worker, node, plane).run(buffers);
}

}  // namespace tidegate::embed

int64_t tidegate_worker_run(tidegate_worker* worker, const tidegate_buffer* buffers, size_t count,
                            const tidegate_data_plane* plane) {
  namespace embed = tidegate::embed;
  worker->worker.promise_batches();
  embed::run_batch(*worker, nullptr, {buffers, count}, *plane);
  return (worker->worker.held() > 0 ? embed::kReleaseGap : tidegate::Worker::kIdleBatchGap).count();
}
