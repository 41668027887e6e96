#include "telemetry/lines.h"

#include <zstd.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "base/check.h"

namespace tidegate::telemetry {
namespace {

constexpr std::size_t kMaxUnpackedBytes = std::size_t{4} << 20;

// Making a context costs more than a page's compression, so each thread keeps its own.
std::string compress(const std::string& plain) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), packed.data(), packed.size(), plain.data(), plain.size(), 1);
  check(!ZSTD_isError(size), "a buffer of zstd's own bound is large enough");
  packed.resize(size);
  return packed;
}

std::optional<std::string> decompress(std::string_view packed) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMaxUnpackedBytes) return std::nullopt;  // zstd's error values are larger too.
  std::string plain(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), packed.data(), packed.size()) != size) {
    return std::nullopt;
  }
  return plain;
}

bool is_rectangular(const wire::Lines& columns) {
  const int rows = columns.key_steps_size();
  return columns.forwarded_size() == rows && columns.offered_beyond_forwarded_size() == rows &&
         columns.dropped_size() == rows * static_cast<int>(kDropCauses) && columns.slice_ppm_size() == rows &&
         columns.cap_bits_per_second_size() == rows && columns.shadow_size() == rows;
}

}  // namespace

std::uint64_t Line::all_dropped() const { return std::reduce(dropped.begin(), dropped.end(), too_big); }

void Line::add(const Line& other) {
  offered += other.offered;
  forwarded += other.forwarded;
  for (std::size_t cause = 0; cause < kDropCauses; ++cause) dropped[cause] += other.dropped[cause];
  too_big += other.too_big;
  slice_ppm += other.slice_ppm;
  cap = std::max(cap, other.cap);
  shadow = shadow || other.shadow;
}

std::string pack(std::span<const Line> lines) {
  wire::Lines columns;
  Key previous = 0;
  for (const Line& line : lines) {
    columns.add_key_steps(line.key - previous);
    previous = line.key;
    columns.add_forwarded(line.forwarded);
    columns.add_offered_beyond_forwarded(static_cast<std::int64_t>(line.offered - line.forwarded));
    columns.add_slice_ppm(line.slice_ppm);
    columns.add_cap_bits_per_second(line.cap.bits_per_second);
    columns.add_shadow(line.shadow);
  }
  for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
    for (const Line& line : lines) columns.add_dropped(line.dropped[cause]);
  }
  if (std::ranges::any_of(lines, &Line::too_big)) {
    for (const Line& line : lines) columns.add_too_big(line.too_big);
  }
  return compress(columns.SerializeAsString());
}

std::optional<std::vector<Line>> unpack(std::string_view packed) {
  const std::optional<std::string> plain = decompress(packed);
  wire::Lines columns;
  if (!plain || !columns.ParseFromString(*plain) || !is_rectangular(columns)) return std::nullopt;

  const int rows = columns.key_steps_size();
  std::vector<Line> lines(rows);
  Key key = 0;
  for (int row = 0; row < rows; ++row) {
    Line& line = lines[row];
    line.key = key += columns.key_steps(row);
    line.forwarded = columns.forwarded(row);
    line.offered = line.forwarded + static_cast<std::uint64_t>(columns.offered_beyond_forwarded(row));
    for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
      line.dropped[cause] = columns.dropped(static_cast<int>(cause) * rows + row);
    }
    line.slice_ppm = columns.slice_ppm(row);
    line.cap = Rate{columns.cap_bits_per_second(row)};
    line.shadow = columns.shadow(row);
    if (row < columns.too_big_size()) line.too_big = columns.too_big(row);
  }
  return lines;
}

wire::Tallies to_wire(const Tallies& tallies, KeyRange keys) {
  wire::Tallies columns;
  Key previous = 0;
  for (auto it = tallies.lower_bound(keys.first); it != tallies.end() && it->first <= keys.last; ++it) {
    columns.add_key_steps(it->first - previous);
    columns.add_bytes(it->second);
    previous = it->first;
  }
  return columns;
}

void add_to(Tallies& tallies, const wire::Tallies& more, KeyRange keys) {
  Key key = 0;
  for (int row = 0; row < std::min(more.key_steps_size(), more.bytes_size()); ++row) {
    key += more.key_steps(row);
    if (keys.contains(key)) tallies[key] += more.bytes(row);
  }
}

}  // namespace tidegate::telemetry
