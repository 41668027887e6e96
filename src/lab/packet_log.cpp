#include "lab/packet_log.h"

#include "base/check.h"
#include "net/secrets.h"

namespace tidegate::lab {

using audit::PacketRecord;

PacketLog::PacketLog(std::size_t capacity)
    : run_(random_seed()),
      capacity_(capacity),
      records_(static_cast<PacketRecord*>(std::calloc(capacity, sizeof(PacketRecord)))) {
  if (records_ == nullptr) throw std::bad_alloc();
}

std::uint32_t PacketLog::claim_chunk() {
  const std::size_t first = claimed_.fetch_add(kChunk);
  check(first + kChunk <= capacity_, "the log has room for the whole schedule");
  return static_cast<std::uint32_t>(first);
}

void PacketLog::note_sent(const Identity& identity, std::uint32_t row, Duration at) {
  PacketRecord& record = records_[identity.number];
  record.sent_us = PacketRecord::time_of(at);
  record.row = row;
  record.server = identity.server;
  record.bytes = identity.bytes;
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
  if (claimed_ + packets.size() > capacity_) return false;
  PacketRecord* next = &records_[claimed_.fetch_add(packets.size())];
  for (PacketRecord packet : packets) {
    packet.received_us = ~packet.received_us;
    *next++ = packet;
  }
  return true;
}

std::span<PacketRecord> PacketLog::finish() {
  const std::span records(records_.get(), claimed_.load());
  for (PacketRecord& record : records) record.received_us = ~record.received_us;
  return records;
}

}  // namespace tidegate::lab
