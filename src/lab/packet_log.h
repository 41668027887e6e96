#pragma once

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "audit/records.h"

namespace tidegate::lab {

// What each packet carries as its payload. It fits a 64-byte IPv6 packet.
struct Identity {
  std::uint64_t run = 0;
  std::uint32_t number = 0;  // Of its record.
  std::uint16_t bytes = 0;
  std::uint16_t server = 0;
};
static_assert(sizeof(Identity) == 16);

// A record of every packet of a run. Generators and sinks write to it at once, never to the same field.
class PacketLog {
 public:
  static constexpr std::uint32_t kChunk = 4096;

  explicit PacketLog(std::size_t capacity);

  [[nodiscard]] std::uint64_t run() const { return run_; }

  // The number of the first of kChunk records that are the caller's to fill.
  [[nodiscard]] std::uint32_t claim_chunk();
  void note_sent(const Identity& identity, std::uint32_t row, Duration at);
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

  std::uint64_t run_;
  std::size_t capacity_;
  std::atomic<std::size_t> claimed_ = 0;
  // Zeroed pages that take memory only once used. Until finish(), `received_us` is kept inverted, so that
  // zero means "not received" without a generator's writing it.
  std::unique_ptr<audit::PacketRecord[], Free> records_;
};

}  // namespace tidegate::lab
