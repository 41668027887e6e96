#pragma once

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "audit/records.h"
#include "scenario/schedule.h"

namespace tidegate::lab {

// What each packet carries as its payload. It fits a 64-byte IPv6 packet of UDP.
struct Identity {
  std::uint32_t run = 0;
  std::uint32_t number = 0;  // Of its record.
  std::uint16_t bytes = 0;
  std::uint16_t markable = 0;
  std::uint32_t seal = 0;
};
static_assert(sizeof(Identity) == 16);

// A digest of the inner packet's addresses and ports, which no server may change.
[[nodiscard]] std::uint32_t seal_of(const void* datagram, Family family, bool is_tcp);

// A record of every packet of a run. Generators and sinks write to it at once, never to the same field.
class PacketLog {
 public:
  explicit PacketLog(std::size_t capacity);

  [[nodiscard]] std::uint32_t run() const { return run_; }

  // Adds a record. They are numbered from 0, and one thread adds them all.
  void note_due(const scenario::TimedPacket& packet);

  // When the packet is due, until note_sent(). Any thread may ask.
  [[nodiscard]] Duration time_of(std::uint32_t number) const;

  // Returns the packet as it was due.
  scenario::TimedPacket note_sent(std::uint32_t number, Duration at);
  void note_unsent(std::uint32_t number);

  enum class Arrival : std::uint8_t { kFirst, kRepeat, kForeign };
  [[nodiscard]] Arrival note_received(const Identity& identity, Duration at);

  // Adds another log's finished records to one that no generator writes. False if there is no room.
  [[nodiscard]] bool append(std::span<const audit::PacketRecord> packets);

  // Call it once, after all writers have ended.
  [[nodiscard]] std::span<audit::PacketRecord> finish();

 private:
  struct Free {
    void operator()(audit::PacketRecord* records) const { std::free(records); }
  };

  std::uint32_t run_;
  std::size_t capacity_;
  std::size_t size_ = 0;
  // Zeroed pages that take memory only once used. Until finish(), `received_us` is kept inverted, so that
  // zero means "not received" without a generator's writing it.
  std::unique_ptr<audit::PacketRecord[], Free> records_;
};

}  // namespace tidegate::lab
