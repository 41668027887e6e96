#include "sim/core.h"

#include <algorithm>
#include <utility>

namespace tidegate::sim {
namespace {

constexpr std::size_t kSocketPackets = 2048;

}  // namespace

void Core::offer(std::uint32_t record, const PacketHeader& header) {
  if (records_.size() == kSocketPackets ||
      (!records_.empty() && unread_for(records_.front()) > world_.conditions.longest_unread))
    return;  // A full socket drops it.
  headers_.push_back(header);
  records_.push_back(record);
}

Duration Core::unread_for(std::uint32_t record) const {
  return micros(static_cast<std::uint32_t>(to_micros(world_.now())) - world_.packets[record].sent_us);
}

void Core::admit(std::size_t count, Police police) {
  decisions_.resize(count);
  for (std::size_t i = 0; i < count && world_.conditions.knows_arrivals; ++i)
    headers_[i].unread_ms = std::min<std::int64_t>(unread_for(records_[i]) / 1ms, UINT16_MAX);
  police(std::span(headers_).first(count), decisions_);
  for (std::size_t i = 0; i < count; ++i) {
    const Decision decision = decisions_[i];
    const Outgoing packet{records_[i], headers_[i]};
    add_to_batch(packet, decision.verdict);
    if (decision.verdict != Verdict::kHold) continue;
    if (decision.ticket >= held_.size()) held_.resize(decision.ticket + 1);
    held_[decision.ticket] = packet;
  }
  headers_.erase(headers_.begin(), headers_.begin() + static_cast<std::ptrdiff_t>(count));
  records_.erase(records_.begin(), records_.begin() + static_cast<std::ptrdiff_t>(count));
}

void Core::release(std::span<const Decision> decisions) {
  for (const Decision decision : decisions) add_to_batch(held_[decision.ticket], decision.verdict);
}

void Core::add_to_batch(Outgoing packet, Verdict verdict) {
  if (!passes(verdict)) return;
  packet.marked = verdict == Verdict::kMark;
  if (packet.marked && !packet.header.markable)
    world_.report({"mark", fmt::format("{} marked a packet that does not allow it", server_), world_.now()});
  batch_.push_back(packet);
}

void Core::keep_in_batch(absl::FunctionRef<bool(const PacketHeader&)> may_leave) {
  std::erase_if(batch_, [&](const Outgoing& packet) { return !may_leave(packet.header); });
}

void Core::send_batch() {
  const auto received_us = static_cast<std::uint32_t>(to_micros(world_.now()));
  for (const Outgoing& packet : batch_) {
    world_.packets[packet.record].received_us = received_us;
    world_.marked_packets += packet.marked ? 1 : 0;
    check_order(packet.record);
    if (world_.deliver) world_.deliver(packet.record, packet.marked);
  }
  batch_.clear();
}

void Core::check_order(std::uint32_t record) {
  const std::uint32_t row = world_.packets[record].row;
  if (row >= last_sent_.size()) last_sent_.resize(row + 1);
  if (std::exchange(last_sent_[row], record) <= record) return;
  world_.report({"order", fmt::format("{} sent a packet of traffic row {} after a later one", server_, row),
                 world_.now()});
}

void Core::crash() {
  headers_.clear();
  records_.clear();
  batch_.clear();
}

}  // namespace tidegate::sim
