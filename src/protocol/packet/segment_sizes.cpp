#include "packet/segment_sizes.h"

#include <numeric>

namespace tidegate {
namespace {

constexpr std::size_t kPlaces = 65'536;

// What Linux's least path MTU of 552 bytes leaves, with TCP timestamps. A smaller divisor is chance.
constexpr std::uint32_t kLeastSegmentSize = 500;

constexpr std::uint32_t kLargestWindow = 1U << 30U;  // RFC 7323. Nothing older is resent.

// Sequence numbers wrap round.
bool is_before(std::uint32_t one, std::uint32_t other) { return static_cast<std::int32_t>(one - other) < 0; }

void advance(std::uint32_t& mark, std::uint32_t to) {
  if (is_before(mark, to)) mark = to;
}

}  // namespace

std::optional<std::size_t> SegmentSizes::observe(std::size_t flow_hash, const TcpData& data) {
  if (data.length == 0 || (flows_.empty() && !data.is_cut)) return std::nullopt;
  flows_.resize(kPlaces);
  Flow& flow = flows_[flow_hash % kPlaces];
  if (const auto tag = static_cast<std::uint16_t>(flow_hash / kPlaces | 1U); flow.tag != tag) {
    if (!data.is_cut) return std::nullopt;
    flow = {.tag = tag, .cut_end = data.sequence, .cut_twice_end = data.sequence};
  }
  if (is_before(data.sequence, flow.cut_twice_end)) guess_size(flow, data.length);

  // Both marks keep up with new data, or they would seem to be ahead of it after 2 GiB.
  const std::uint32_t cut_end = data.sequence + (data.is_cut ? data.length : 0);
  advance(flow.cut_twice_end,
          is_before(data.sequence, flow.cut_end) ? cut_end : data.sequence - kLargestWindow);
  advance(flow.cut_end, cut_end);
  flow.last_length = data.length;
  if (flow.segment_size == 0) return std::nullopt;
  return flow.segment_size;
}

void SegmentSizes::guess_size(Flow& flow, std::uint32_t length) {
  if (length == flow.last_length) return;  // Perhaps one short packet, sent again and again.
  const std::uint32_t divisor = std::gcd(length, flow.last_length);
  const bool confirms = flow.segment_size != 0 && divisor % flow.segment_size == 0;
  if (!confirms && divisor >= kLeastSegmentSize && divisor <= UINT16_MAX) flow.segment_size = divisor;
}

}  // namespace tidegate
