#pragma once

#include <cstdint>

#include "police/terms.h"
#include "wire/slice.pb.h"

// Between the policer's types and the wire. Decoding clamps every number to its range.
namespace tidegate {

void encode(const Demand& demand, wire::SliceDemand& out);
void encode(const Terms& terms, wire::SliceTerms& out);
void encode(const Report& report, wire::SliceReport& out);
void encode(Instant now, const Holding& holding, wire::SliceHolding& out);

[[nodiscard]] Demand decode(const wire::SliceDemand& demand);
[[nodiscard]] Terms decode(const wire::SliceTerms& terms);
[[nodiscard]] Report decode(const wire::SliceReport& report);
[[nodiscard]] Holding decode(Instant now, const wire::SliceHolding& holding);
[[nodiscard]] std::uint32_t encode_load(float load);
[[nodiscard]] float decode_load(std::uint32_t tenths);
[[nodiscard]] Share decode_share(std::uint32_t share);
[[nodiscard]] Instant decode_instant(std::int64_t count_us);

[[nodiscard]] constexpr bool is_cap(std::uint32_t cap) {
  return group_of(cap) != kNoGroup && group_of(cap) <= kMaxGroups;
}

// How long ago `since` was, rounded so that no other clock can take it for longer.
[[nodiscard]] std::uint32_t encode_age(Instant now, Instant since);

// How far off `time` is, negative if past, rounded so that no other clock can take it for earlier.
[[nodiscard]] std::int32_t encode_wait(Instant now, Instant time);

}  // namespace tidegate
