#include "lab/packet_log.h"

#include <algorithm>

#include "base/check.h"
#include "net/secrets.h"

namespace tidegate::lab {
namespace {

using audit::PacketRecord;

std::uint32_t recorded(Duration at) {
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(to_micros(at), 0, PacketRecord::kLostByHarness - 1));
}

}  // namespace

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
  record.sent_us = recorded(at);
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
  const bool first = std::atomic_ref(records_[identity.number].received_us)
                         .compare_exchange_strong(nothing, ~recorded(at), std::memory_order_relaxed);
  return first ? Arrival::kFirst : Arrival::kRepeat;
}

std::span<PacketRecord> PacketLog::finish() {
  const std::span records(records_.get(), claimed_.load());
  for (PacketRecord& record : records) record.received_us = ~record.received_us;
  return records;
}

}  // namespace tidegate::lab
