#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "lease/standing.h"
#include "slices/batch.h"
#include "wire/slice.pb.h"

// Between frames and the wire. Reading clamps every number to its range, and rounding never leaks a cap.
namespace tidegate {

// Sets the message's ballot and body.
void write_frame(const SliceFrame& frame, Spelling spelling, Ballot ballot, wire::SliceMessage& out);

// Returns false unless the message holds a whole frame under `ballot`, which names its session or is of
// `session`.
[[nodiscard]] bool read_frame(const wire::SliceMessage& message, Ballot ballot, std::int64_t session,
                              SliceFrame& out);

[[nodiscard]] std::size_t written_bytes(const SliceFrame& frame, Spelling spelling);

// ---- The packed spelling (codec_packed.cpp)
void pack(const SliceFrame& frame, std::string& out);
[[nodiscard]] bool unpack(std::string_view bytes, SliceFrame& out);

// ---- The plain spelling (codec_plain.cpp)
void encode(const SliceFrame& frame, wire::SliceFrame& out);
void decode(const wire::SliceFrame& frame, SliceFrame& out);

// ---- Numbers, in either spelling
[[nodiscard]] std::uint32_t encode_load(float load);
[[nodiscard]] float decode_load(std::uint32_t tenths);
[[nodiscard]] std::uint32_t encode_life(Duration life);
[[nodiscard]] Duration decode_life(std::uint64_t count_ms);
[[nodiscard]] std::uint32_t encode_patience(Duration patience);
[[nodiscard]] Duration decode_patience(std::uint64_t count_ms);
[[nodiscard]] Regime decode_regime(std::uint64_t regime);
[[nodiscard]] Share decode_share(std::uint64_t share);
[[nodiscard]] std::uint32_t decode_length(std::uint64_t length);
[[nodiscard]] Demand decode_demand(double rate, std::uint32_t lump, std::uint32_t arrivals);
[[nodiscard]] std::uint32_t encode_lump(const Demand& demand);
[[nodiscard]] std::uint32_t encode_arrivals(const Demand& demand);
[[nodiscard]] Instant decode_instant(std::int64_t count_us);

[[nodiscard]] constexpr bool is_cap(std::uint32_t cap) {
  return group_of(cap) != kNoGroup && group_of(cap) <= kMaxGroups;
}

// How long ago `since` was, such that no other clock can take it for longer.
[[nodiscard]] Duration age_of(Instant now, Instant since);

// How far off `time` is, negative if past, such that no other clock can take it for earlier.
[[nodiscard]] Duration wait_for(Instant now, Instant time);

}  // namespace tidegate
