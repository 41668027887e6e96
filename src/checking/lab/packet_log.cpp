#include "lab/packet_log.h"

#include <string_view>

#include "base/check.h"
#include "net/secrets.h"
#include "packet/vxlan.h"

namespace tidegate::lab {

using audit::PacketRecord;

std::uint32_t seal_of(const void* datagram, Family family, bool is_tcp) {
  const std::size_t addresses = kVxlanOverhead + (family == Family::kIpv4 ? 12 : 8);
  const std::string_view headers(static_cast<const char*>(datagram), vxlan_payload_offset(family, is_tcp));
  return static_cast<std::uint32_t>(std::hash<std::string_view>{}(headers.substr(addresses)));
}

PacketLog::PacketLog(std::size_t capacity)
    : run_(static_cast<std::uint32_t>(random_seed())),
      capacity_(capacity),
      records_(static_cast<PacketRecord*>(std::calloc(capacity, sizeof(PacketRecord)))) {
  if (records_ == nullptr) throw std::bad_alloc();
}

void PacketLog::note_due(const scenario::TimedPacket& packet) {
  check(size_ < capacity_, "the log has room for the whole schedule");
  PacketRecord& record = records_[size_++];
  record.sent_us = PacketRecord::time_of(packet.at);
  record.row = packet.row;
  record.server = packet.server;
  record.bytes = packet.bytes;
}

Duration PacketLog::time_of(std::uint32_t number) const {
  return micros(std::atomic_ref(records_[number].sent_us).load(std::memory_order_relaxed));
}

scenario::TimedPacket PacketLog::note_sent(std::uint32_t number, Duration at) {
  PacketRecord& record = records_[number];
  const Duration due = time_of(number);
  std::atomic_ref(record.sent_us).store(PacketRecord::time_of(at), std::memory_order_relaxed);
  return {due, record.row, record.server, record.bytes};
}

void PacketLog::note_unsent(std::uint32_t number) {
  records_[number].received_us = ~PacketRecord::kLostByHarness;
}

PacketLog::Arrival PacketLog::note_received(const Identity& identity, Duration at) {
  if (identity.run != run_ || identity.number >= capacity_) return Arrival::kForeign;
  std::uint32_t nothing = 0;
  const bool first =
      std::atomic_ref(records_[identity.number].received_us)
          .compare_exchange_strong(nothing, ~PacketRecord::time_of(at), std::memory_order_relaxed);
  return first ? Arrival::kFirst : Arrival::kRepeat;
}

bool PacketLog::append(std::span<const PacketRecord> packets) {
  if (size_ + packets.size() > capacity_) return false;
  for (PacketRecord packet : packets) {
    packet.received_us = ~packet.received_us;
    records_[size_++] = packet;
  }
  return true;
}

std::span<PacketRecord> PacketLog::finish() {
  const std::span records(records_.get(), size_);
  for (PacketRecord& record : records) record.received_us = ~record.received_us;
  return records;
}

}  // namespace tidegate::lab
