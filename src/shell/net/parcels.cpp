#include "net/parcels.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::size_t kPartsPerRound = 8;
constexpr std::size_t kLongestFrame = std::size_t{4} << 20U;  // Above any message of the feed.
constexpr std::size_t kMostOutgoingBytes = std::size_t{96} << 20U;

constexpr Duration kFirstRepeatAfter = 50ms;
constexpr Duration kGivenUpAfter = 3s;

}  // namespace

void Parcels::post(Instant now, NodeId to, const std::string& frame) {
  if (outgoing_.contains(to) || frame.size() > kLongestFrame || outgoing_bytes_ > kMostOutgoingBytes) return;
  outgoing_bytes_ += frame.size();
  send_parts(now, to, outgoing_[to] = {.id = ++last_id_, .frame = frame, .advanced_at = now}, 1);
}

// The wait doubles with each repeat.
void Parcels::send_parts(Instant now, NodeId to, Outgoing& outgoing, std::size_t count) {
  wire::Envelope message;
  wire::Parcel& part = *message.mutable_parcel();
  part.set_id(outgoing.id);
  part.set_size(outgoing.frame.size());
  const std::size_t end = std::min(outgoing.frame.size(), outgoing.acknowledged + count * kPartBytes);
  for (std::size_t offset = outgoing.acknowledged; offset < end; offset += kPartBytes) {
    part.set_offset(offset);
    part.set_data(outgoing.frame.substr(offset, kPartBytes));
    part.set_wants_receipt(offset + kPartBytes >= end);
    send_(to, message);
  }
  outgoing.repeat_at = now + kFirstRepeatAfter + (now - outgoing.advanced_at);
  deadline_ = std::min(deadline_, outgoing.repeat_at);
}

std::optional<std::string> Parcels::receive(Instant now, NodeId from, const wire::Parcel& parcel) {
  if (parcel.data().empty()) {
    on_receipt(now, from, parcel);
    return std::nullopt;
  }
  const std::size_t end = parcel.offset() + parcel.data().size();
  if (end > parcel.size() || parcel.size() > kLongestFrame) return std::nullopt;
  Incoming& incoming = incoming_[from];
  if (incoming.id != parcel.id()) incoming = {.id = parcel.id()};
  incoming.forget_at = now + kGivenUpAfter;
  deadline_ = std::min(deadline_, incoming.forget_at);
  const bool is_next = parcel.offset() == incoming.received;
  if (is_next) {
    incoming.bytes += parcel.data();
    incoming.received = end;
    arriving_at_ = end < parcel.size() ? now : kLongAgo;
  }
  if (parcel.wants_receipt()) {
    wire::Envelope receipt;
    receipt.mutable_parcel()->set_id(incoming.id);
    receipt.mutable_parcel()->set_offset(incoming.received);
    send_(from, receipt);
  }
  if (!is_next || end < parcel.size()) return std::nullopt;
  return std::exchange(incoming.bytes, {});
}

void Parcels::on_receipt(Instant now, NodeId from, const wire::Parcel& receipt) {
  const auto found = outgoing_.find(from);
  if (found == outgoing_.end()) return;
  Outgoing& outgoing = found->second;
  if (receipt.id() != outgoing.id || receipt.offset() <= outgoing.acknowledged) return;
  if (receipt.offset() >= outgoing.frame.size()) return drop(from);
  outgoing.acknowledged = receipt.offset();
  outgoing.advanced_at = now;
  send_parts(now, from, outgoing, kPartsPerRound);
}

void Parcels::tick(Instant now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  for (auto next = outgoing_.begin(); next != outgoing_.end();) {
    auto& [to, outgoing] = *next++;
    if (now < outgoing.repeat_at) {
      deadline_ = std::min(deadline_, outgoing.repeat_at);
    } else if (now < outgoing.advanced_at + kGivenUpAfter) {
      send_parts(now, to, outgoing, 1);
    } else {
      drop(to);
    }
  }
  std::erase_if(incoming_, [&](const auto& entry) { return now >= entry.second.forget_at; });
  for (const auto& [from, incoming] : incoming_) deadline_ = std::min(deadline_, incoming.forget_at);
}

void Parcels::drop(NodeId to) { outgoing_bytes_ -= outgoing_.extract(to).mapped().frame.size(); }

}  // namespace tidegate
